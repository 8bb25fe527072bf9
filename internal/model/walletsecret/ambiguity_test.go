package walletsecret_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletsecret"
)

// overwriteBytes changes Base58Check text at an offset, and corrects its checksum.
func overwriteBytes(text string, offset int, values ...byte) string {
	decoded := base58.Decode(text)
	copy(decoded[offset:], values)
	return base58.CheckEncode(decoded[1:len(decoded)-4], decoded[0])
}

func TestAmbiguousOrInvalidExportIsRefused(t *testing.T) {
	const depthOffset = 4
	for name, test := range map[string]struct {
		export walletsecret.Export
		cause  string
	}{
		"account with its path":      {walletsecret.Export{PrivateKey: accountKey, Path: "m/84'/0'/0'"}, "has depth 3"},
		"account with a child's":     {walletsecret.Export{PrivateKey: accountKey, Path: " M/84'/0'/0'/0/0"}, "has depth 3"},
		"path of a descriptor":       {walletsecret.Export{PrivateKey: accountKey, Path: "84h/0h/0h"}, "has depth 3"},
		"short path from the master": {walletsecret.Export{PrivateKey: accountKey, Path: "m/0/0"}, "has depth 3"},
		"version of an xpub":         {walletsecret.Export{PrivateKey: overwriteBytes(accountKey, 0, 0x04, 0x88, 0xb2, 0x1e)}, "not the version"},
		"unknown version":            {walletsecret.Export{PrivateKey: overwriteBytes(accountKey, 0, 2, 3, 4, 5)}, "not the version"},
		"master with a parent":       {walletsecret.Export{PrivateKey: overwriteBytes(accountKey, depthOffset, 0, 1, 1, 1, 1, 0, 0, 0, 0)}, "has depth 0"},
		"master with an index":       {walletsecret.Export{PrivateKey: overwriteBytes(accountKey, depthOffset, 0, 0, 0, 0, 0, 0, 0, 0, 9)}, "has depth 0"},
		"compressed point":           {walletsecret.Export{PrivateKey: base58.CheckEncode([]byte(hexKey[:32]), 2)}, "version byte"},
		"WIF of no network":          {walletsecret.Export{PrivateKey: overwriteBytes(firstWIF, 0, 0)}, "version byte"},
		"31 combining marks":         {walletsecret.Export{PrivateKey: testMnemonic, Path: "m", Passphrase: "e" + strings.Repeat("\u0301", 31)}, "more than 30"},
		"31 Hangul vowels":           {walletsecret.Export{PrivateKey: testMnemonic, Path: "m", Passphrase: "\u034fa" + strings.Repeat("\u3160", 31)}, "more than 30"},
		"passphrase in Latin-1":      {walletsecret.Export{PrivateKey: testMnemonic, Path: "m", Passphrase: "caf\xe9"}, "not UTF-8"},
		"misdecoded passphrase":      {walletsecret.Export{PrivateKey: testMnemonic, Path: "m", Passphrase: "caf\ufffd"}, "U+FFFD"},
	} {
		t.Run(name, func(t *testing.T) {
			test.export.Scheme = keyid.ECDSA
			_, err := walletsecret.Parse(test.export)
			require.ErrorContains(t, err, test.cause)
		})
	}
}

func TestUnambiguousExportIsAccepted(t *testing.T) {
	exports := []walletsecret.Export{
		{PrivateKey: accountKey, Path: "m"},
		{PrivateKey: accountKey, Path: "0/1/2/3"},
		{PrivateKey: accountKey, Path: "0'/1"},
		{PrivateKey: overwriteBytes(firstWIF, 0, 0xef)},
		{PrivateKey: testMnemonic, Path: "m", Passphrase: "\u034fe" + strings.Repeat("\u0301", 30)},
	}
	for prefix, version := range map[string]uint32{
		"xprv": 76066276, "yprv": 77428856, "zprv": 78791436, "Yprv": 43364357, "Zprv": 44726937, "tprv": 70615956, "uprv": 71978536,
		"vprv": 73341116, "Uprv": 37914037, "Vprv": 39276616, "Ltpv": 27106558, "Mtpv": 28469138, "ttpv": 70709117, "dgpv": 49988504,
	} {
		text := overwriteBytes(accountKey, 0, binary.BigEndian.AppendUint32(nil, version)...)
		require.Equal(t, prefix, text[:len(prefix)])
		exports = append(exports, walletsecret.Export{PrivateKey: text})
	}
	for _, export := range exports {
		export.Scheme = keyid.ECDSA
		_, err := walletsecret.Parse(export)
		require.NoError(t, err, "%+v", export)
	}
}
