package main

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// writeKeyPair writes name.key and name.pub as openssl does.
func (s shell) writeKeyPair(name string, key crypto.Signer) {
	privateDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(s.t, err)
	publicDER, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(s.getPath(name+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateDER}), 0o600))
	require.NoError(s.t, os.WriteFile(s.getPath(name+".pub"), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER}), 0o600))
}

func TestClientCommands(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	s.writeKeyPair("ed25519", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	p256Key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	s.writeKeyPair("p256", p256Key)
	for name, check := range map[string]func(shell){
		"schemes": checkSchemes, "derivation": checkDerivation, "paging": checkPaging,
		"lifecycle": checkLifecycle, "owners": checkOwners, "owner sets": checkOwnerSets, "credentials": checkCredentials,
	} {
		t.Run(name, func(t *testing.T) {
			check(shell{t: t, executable: s.executable, directory: s.directory, profile: s.profile})
		})
	}
}

func checkSchemes(s shell) {
	for scheme, publicKeySize := range map[string]int{"ed25519": 32, "bip340": 32, "ecdsa-secp256k1": 33} {
		key := s.createKey(scheme)
		require.Equal(s.t, scheme, key.Scheme)
		require.Len(s.t, key.PublicKey, publicKeySize)
		require.NotZero(s.t, key.Addresses)
		require.Equal(s.t, key, runJSON[keyResult](s, "key get %s", key.KeyID)[0])
		require.Contains(s.t, s.runCommand("key get %s", key.KeyID), key.PublicKey.String())

		refreshed := runJSON[keyResult](s, "key refresh %s", key.KeyID)[0]
		require.Greater(s.t, refreshed.Epoch, key.Epoch)
		require.GreaterOrEqual(s.t, s.signAndVerify(key, key.PublicKey, "").Epoch, refreshed.Epoch)
		if scheme == "ed25519" {
			signature := runJSON[signResult](s, "sign %s --message-hex=", key.KeyID)[0].Signature
			require.True(s.t, ed25519.Verify(ed25519.PublicKey(key.PublicKey), nil, signature))
		} else {
			s.requireFailure("exactly 32 bytes", "sign %s --message-hex 0xAB", key.KeyID)
		}
		s.requireFailure("invalid_argument", "key get %s", key.KeyID[:len(key.KeyID)-1])
	}
}

func checkDerivation(s shell) {
	bip340Key, ecdsaKey := s.createKey("bip340"), s.createKey("ecdsa-secp256k1")
	for flags, key := range map[string]keyResult{
		"--taproot": bip340Key, "--taproot --path 7 --merkle-root " + testDigest: bip340Key, "--path 0/5": ecdsaKey,
	} {
		derived := runJSON[keyResult](s, "key derive %s %s", key.KeyID, flags)[0]
		require.NotEqual(s.t, key.PublicKey, derived.PublicKey)
		s.signAndVerify(key, derived.PublicKey, flags)
	}
	require.Contains(s.t, s.runCommand("key derive %s --bitcoin-prefix tb", bip340Key.KeyID), " tb1p")
	for prefix, expected := range map[string]string{"bc": " xpub661My", "tb": " tpubD6NzV", "bcrt": " tpubD6NzV"} {
		require.Contains(s.t, s.runCommand("key derive %s --bitcoin-prefix %s", bip340Key.KeyID, prefix), expected)
	}
}

func checkPaging(s shell) {
	const create = "key create --scheme ed25519 --count 20 --request-id import-1"
	require.ElementsMatch(s.t, runJSON[keyResult](s, create), runJSON[keyResult](s, create))
	all := runJSON[object](s, "key list")
	first := runJSON[object](s, "key list --page-size 5")
	require.Len(s.t, first, 6)
	require.Equal(s.t, all, append(first[:5:5], runJSON[object](s, "key list --page-token %s", first[5]["next_page_token"])...))
}

func checkLifecycle(s shell) {
	key := s.createKey("ed25519")
	for _, step := range []struct {
		command  string
		expected client.KeyState
	}{
		{"disable", client.KeyDisabled}, {"enable", client.KeyEnabled},
		{"delete", client.KeyPendingDeletion}, {"cancel", client.KeyDisabled}, {"enable", client.KeyEnabled},
	} {
		result := runJSON[keyResult](s, "key %s %s", step.command, key.KeyID)[0]
		require.Equal(s.t, step.expected, result.State)
		require.Equal(s.t, step.expected == client.KeyPendingDeletion, result.DeleteAt != "")
		if step.expected == client.KeyEnabled {
			s.signAndVerify(key, key.PublicKey, "")
		} else {
			s.requireFailure("dilmun key enable", "sign %s --message-hex 00", key.KeyID)
		}
	}
}

func checkOwners(s shell) {
	key := runJSON[keyResult](s, "key create --scheme bip340 --owner p256.pub")[0]
	require.Len(s.t, key.Owner, 33)
	require.EqualValues(s.t, "p256", key.OwnerType)
	s.requireFailure("--owner-key", "sign %s --message-hex %s", key.KeyID, testDigest)
	s.signAndVerify(key, key.PublicKey, "--owner-key p256.key")

	s.requireFailure("permission_denied", "key set-owner %s --new-owner-key ed25519.key --owner-key ed25519.key", key.KeyID)
	s.requireFailure("--new-owner-key is missing", "key set-owner %s --owner ed25519.pub --owner-key p256.key", key.KeyID)
	s.requireFailure("but --owner is", "key set-owner %s --owner p256.pub --new-owner-key ed25519.key --owner-key p256.key", key.KeyID)
	s.runCommand("key set-owner %s --owner ed25519.pub --new-owner-key ed25519.key --owner-key p256.key", key.KeyID)
	s.requireFailure("permission_denied", "sign %s --message-hex %s --owner-key p256.key", key.KeyID, testDigest)
	s.signAndVerify(key, key.PublicKey, "--owner-key ed25519.key")
}

func checkOwnerSets(s shell) {
	for _, name := range []string{"backup", "tablet"} {
		_, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(s.t, err)
		s.writeKeyPair(name, privateKey)
	}
	s.requireFailure("0 owners", "key create --scheme bip340 --recovery-owner backup.pub")
	s.requireFailure("no recovery owner", "key create --scheme bip340 --owner p256.pub --recovery-delay 1h")
	key := runJSON[keyResult](s, "key create --scheme bip340 --owner p256.pub --owner ed25519.pub --recovery-owner backup.pub")[0]
	require.Equal(s.t, "168h0m0s", key.RecoveryDelay)
	s.requireFailure("--owner-type p256", "key create --scheme bip340 --owner %s --owner ed25519.pub", key.Owners[0])
	s.signAndVerify(key, key.PublicKey, "--owner-key ed25519.key")

	pending := runJSON[keyResult](s, "key recover %s --recovery-key backup.key --new-owner-key tablet.key", key.KeyID)[0]
	require.Len(s.t, pending.PendingOwners, 1)
	require.Contains(s.t, s.runCommand("key get %s", key.KeyID), "next owner   "+pending.PendingOwners[0].String())
	s.requireFailure("permission_denied", "key cancel-recovery %s --owner-key backup.key", key.KeyID)
	require.Empty(s.t, runJSON[keyResult](s, "key cancel-recovery %s --owner-key p256.key", key.KeyID)[0].RecoverAt)

	changed := runJSON[keyResult](s, "key set-owner %s --owner %s --owner tablet.pub --recovery-owner %s --recovery-delay 1h --owner-key p256.key --new-owner-key tablet.key",
		key.KeyID, key.Owners[0], key.RecoveryOwner)[0]
	require.Equal(s.t, ownerSetResult{Owners: []hexBytes{key.Owners[0], pending.PendingOwners[0]}, RecoveryOwner: key.RecoveryOwner, RecoveryDelay: "1h0m0s"}, changed.ownerSetResult)
}

func checkCredentials(s shell) {
	key := s.createKey("ed25519")
	s.runCommand("credential add backend --role sign,READ --rate-limit 1000 --out backend")
	require.Regexp(s.t, `backend .* \[sign read\] +1000 requests/s`, s.runCommand("credential list"))
	backend := s.useProfile("backend/profile.json")
	backend.signAndVerify(key, key.PublicKey, "")
	backend.requireFailure("permission_denied", "key create --scheme ed25519")
	backend.requireFailure("not an operator directory", "credential revoke admin")

	s.requireFailure("expected an Ed25519 key", "credential add own --role sign --out own --public-key p256.pub")
	s.runCommand("credential add own --role sign --out own --public-key ed25519.pub")
	require.NoError(s.t, os.Link(s.getPath("ed25519.key"), s.getPath("own/credential.key")))
	s.useProfile("own/profile.json").signAndVerify(key, key.PublicKey, "")

	s.requireFailure("uses credential admin", "credential revoke admin")
	s.runCommand("credential revoke backend")
	backend.requireFailure("unauthenticated", "sign %s --message-hex 00", key.KeyID)
}
