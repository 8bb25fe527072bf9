package walletsecret_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletsecret"
)

const (
	// testMnemonic is the phrase of the vectors in BIP-39, BIP-84 and BIP-86.
	testMnemonic = "abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon abandon about"
	// firstWIF is the key at m/84'/0'/0'/0/0 in BIP-84, and accountKey that at m/84'/0'/0'.
	firstWIF   = "KyZpNDKnfs94vbrwhJneDi77V6jF64PWPF8x5cdJb8ifgg2DUc9d"
	accountKey = "zprvAdG4iTXWBoARxkkzNpNh8r6Qag3irQB8PzEMkAFeTRXxHpbF9z4QgEvBRmfvqWvGp42t42nvgGpNgYSJA9iefm1yYNZKEm7z6qUWCroSQnE"
	// hexKey is that of the first account of Hardhat and Anvil.
	hexKey = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"
	// seedHex is the key of the first test in RFC 8032, section 7.1.
	seedHex = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
)

func getKeypair() ed25519.PrivateKey {
	seed, _ := hex.DecodeString(seedHex)
	return ed25519.NewKeyFromSeed(seed)
}

func formatArray(data []byte) string { return strings.ReplaceAll(fmt.Sprintf("%d", data), " ", ", ") }

type validExport struct {
	export  walletsecret.Export
	address string
}

func listValidExports() []validExport {
	const hardhatAddress, firstAddress = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266", "bc1qcr8te4kr609gcawutmrza0j4xv80jy8z306fyu"
	keypair := getKeypair()
	solanaAddress := base58.Encode(keypair[32:])
	return []validExport{
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: hexKey}, hardhatAddress},
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: " 0X" + strings.ToUpper(hexKey) + "\r\n"}, hardhatAddress},
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: strings.Repeat("Test \u00a0", 11) + "junk", Path: "m/44'/60'/0'/0/0"}, hardhatAddress},
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: firstWIF}, firstAddress},
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: accountKey, Path: "0/0"}, firstAddress},
		{walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: testMnemonic, Path: "m/84h/0H/0'/0/0"}, firstAddress},
		{walletsecret.Export{Scheme: keyid.BIP340, PrivateKey: testMnemonic, Path: "m/86'/0'/0'/0/0"}, "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr"},
		{walletsecret.Export{Scheme: keyid.Ed25519, PrivateKey: seedHex}, solanaAddress},
		{walletsecret.Export{Scheme: keyid.Ed25519, PrivateKey: "0x" + hex.EncodeToString(keypair)}, solanaAddress},
		{walletsecret.Export{Scheme: keyid.Ed25519, PrivateKey: base58.Encode(keypair)}, solanaAddress},
		{walletsecret.Export{Scheme: keyid.Ed25519, PrivateKey: formatArray(keypair)}, solanaAddress},
		{walletsecret.Export{Scheme: keyid.Ed25519, PrivateKey: testMnemonic, Path: "m/44'/501'/0'/0'"}, "HAgk14JpMQLgt6rVgv7cBQFJWFto5Dqxi472uT3DKpqk"},
	}
}

func TestEachFormGivesItsWalletsAddress(t *testing.T) {
	for _, valid := range listValidExports() {
		secret, err := walletsecret.Parse(valid.export)
		require.NoError(t, err, "%+v", valid.export)
		addresses, err := walletkey.Root{Scheme: valid.export.Scheme, PublicKey: secret.PublicKey}.DeriveAddresses(walletkey.AddressOptions{})
		require.NoError(t, err)
		require.Contains(t, []string{addresses.Ethereum, addresses.Bitcoin, addresses.Solana}, valid.address, "%+v", valid.export)
	}
}

func TestMnemonicWithPassphraseGivesTheExtendedKeyOfBIP39(t *testing.T) {
	const expectedKey = "xprv9s21ZrQH143K3h3fDYiay8mocZ3afhfULfb5GX8kCBdno77K4HiA15Tg23wpbeF1pLfs1c5SPmYHrEpTuuRhxMwvKDwqdKiGJS9XFKzUsAF"
	expected, err := walletsecret.Parse(walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: expectedKey})
	require.NoError(t, err)
	require.Len(t, expected.ChainCode, walletsecret.ChainCodeSize)
	// The full-width T has the same form NFKD.
	for _, passphrase := range []string{"TREZOR", "\uff34REZOR"} {
		actual, err := walletsecret.Parse(walletsecret.Export{Scheme: keyid.ECDSA, PrivateKey: testMnemonic, Passphrase: passphrase, Path: "m"})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestInvalidExportGetsItsCauseWithoutItsSecret(t *testing.T) {
	keypair, chainCode := getKeypair(), bytes.Repeat([]byte{1}, 32)
	const publicAccountKey = "zpub6rFR7y4Q2AijBEqTUquhVz398htDFrtymD9xYYfG1m4wAcvPhXNfE3EfH1r1ADqtfSdVCToUG868RvUUkgDKf31mGDtKsAYz2oz2AGutZYs"
	for cause, export := range map[string]walletsecret.Export{
		"scheme is missing":             {PrivateKey: hexKey},
		"private_key is missing":        {Scheme: keyid.ECDSA, PrivateKey: " "},
		"at most 1024":                  {Scheme: keyid.ECDSA, PrivateKey: strings.Repeat(hexKey, 17)},
		"63 hex digits":                 {Scheme: keyid.ECDSA, PrivateKey: hexKey[1:]},
		"31 bytes":                      {Scheme: keyid.ECDSA, PrivateKey: hexKey[2:]},
		"no hex digit":                  {Scheme: keyid.ECDSA, PrivateKey: "0x" + hexKey[1:] + "o"},
		"is 0":                          {Scheme: keyid.BIP340, PrivateKey: strings.Repeat("0", 64)},
		"not below the order":           {Scheme: keyid.ECDSA, PrivateKey: strings.Repeat("f", 64)},
		"WIF, but a wrong checksum":     {Scheme: keyid.ECDSA, PrivateKey: firstWIF[:51] + "e"},
		"xprv, but a wrong checksum":    {Scheme: keyid.ECDSA, PrivateKey: accountKey[:110] + "F"},
		"extended public key":           {Scheme: keyid.ECDSA, PrivateKey: publicAccountKey},
		"check the scheme":              {Scheme: keyid.ECDSA, PrivateKey: base58.Encode(keypair)},
		"38 bytes, expected a keypair":  {Scheme: keyid.Ed25519, PrivateKey: firstWIF},
		"no address":                    {Scheme: keyid.Ed25519, PrivateKey: base58.Encode(keypair[32:])},
		"not the public key":            {Scheme: keyid.Ed25519, PrivateKey: seedHex + hexKey},
		"numbers from 0 to 255":         {Scheme: keyid.Ed25519, PrivateKey: "[256, " + formatArray(keypair[1:])[1:]},
		"11 words":                      {Scheme: keyid.ECDSA, PrivateKey: testMnemonic[8:], Path: "m"},
		"word 12":                       {Scheme: keyid.ECDSA, PrivateKey: testMnemonic + "s", Path: "m"},
		"mnemonic has a wrong checksum": {Scheme: keyid.ECDSA, PrivateKey: strings.Replace(testMnemonic, "about", "above", 1), Path: "m"},
		"needs the path":                {Scheme: keyid.ECDSA, PrivateKey: testMnemonic},
		"component 1 of path":           {Scheme: keyid.ECDSA, PrivateKey: testMnemonic, Path: hexKey},
		"component 2 of path":           {Scheme: keyid.ECDSA, PrivateKey: testMnemonic, Path: "m/0/2147483648"},
		"all hardened":                  {Scheme: keyid.Ed25519, PrivateKey: testMnemonic, Path: "m/44'/501'/0'/0"},
		"one or more indexes":           {Scheme: keyid.Ed25519, PrivateKey: testMnemonic, Path: "m"},
		"path is set":                   {Scheme: keyid.ECDSA, PrivateKey: hexKey, Path: "m/0"},
		"passphrase is set":             {Scheme: keyid.ECDSA, PrivateKey: accountKey, Passphrase: hexKey},
		"has its own":                   {Scheme: keyid.ECDSA, PrivateKey: accountKey, ChainCode: chainCode},
		"derives no child keys":         {Scheme: keyid.Ed25519, PrivateKey: seedHex, ChainCode: chainCode},
		"chain_code has 31 bytes":       {Scheme: keyid.ECDSA, PrivateKey: hexKey, ChainCode: chainCode[1:]},
	} {
		_, err := walletsecret.Parse(export)
		require.ErrorContains(t, err, cause)
		for _, secret := range []string{hexKey[4:12], seedHex[:8], firstWIF[4:12], accountKey[20:28], "abandon", "about"} {
			require.NotContains(t, err.Error(), secret)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, valid := range listValidExports() {
		f.Add(uint8(valid.export.Scheme), valid.export.PrivateKey, valid.export.Path, "", []byte{})
	}
	f.Fuzz(func(t *testing.T, scheme uint8, privateKey, path, passphrase string, chainCode []byte) {
		secret, err := walletsecret.Parse(walletsecret.Export{Scheme: keyid.Scheme(scheme), PrivateKey: privateKey, Path: path, Passphrase: passphrase, ChainCode: chainCode})
		if err != nil {
			// No message has a longer word, unless it quotes the input.
			require.NotRegexp(t, `\S{24}`, err.Error())
			return
		}
		require.Equal(t, keyid.Scheme(scheme).GetCurve(), secret.Scalar.GetCurve())
		require.False(t, secret.Scalar.IsZero())
		require.Equal(t, new(curve.Point).MultiplyBase(&secret.Scalar).Encode(), secret.PublicKey)
	})
}
