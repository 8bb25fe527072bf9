package test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/hex"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// findAmbiguousOwner returns a secp256k1 public key that is also a valid owner, without its first offset bytes.
func findAmbiguousOwner(offset int) auth.Owner {
	for scalar := byte(1); ; scalar++ {
		if owner := auth.Owner(secp256k1.PrivKeyFromBytes([]byte{scalar}).PubKey().SerializeCompressed()[offset:]); owner.Validate() == nil {
			return owner
		}
	}
}

func TestNoOwnerChangeLocksAKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	clusterID, adminID := c.loadTopology().ClusterID, c.loadProfile().CredentialID
	_, adminKey := c.openRawClient(0)
	_, signerKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	c.addCredential("signer", "sign", signerKey)
	_, firstOwner, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	secondOwner, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	// buildRequest returns a request for owner that prover signs as the new owner, unless it is nil.
	buildRequest := func(credentialID string, credentialKey ed25519.PrivateKey, owner, prover crypto.Signer) *auth.Request {
		encoded, err := auth.NewOwner(owner.Public())
		require.NoError(t, err)
		request := c.signChange(auth.Request{Operation: auth.SetOwner, KeyID: c.parseKeyID(key), Owner: encoded}, credentialID, credentialKey)
		if prover != nil {
			require.NoError(t, request.SignAsNewOwner(clusterID, prover))
		}
		return request
	}

	c.requireRejection(apierror.PermissionDenied, buildRequest("signer", signerKey, firstOwner, firstOwner))
	c.requireRejection(apierror.PermissionDenied, buildRequest(adminID, adminKey, firstOwner, nil))
	c.requireRejection(apierror.PermissionDenied, buildRequest(adminID, adminKey, firstOwner, secondOwner))
	c.requireSignatures([]client.Key{key})

	owned, err := c.sdk.SetOwner(c.ctx, key.ID, firstOwner, nil)
	require.NoError(t, err)
	require.Equal(t, client.OwnerEd25519, owned.OwnerType)

	// The second owner signs a transfer before it owns the key, and the same bytes are sent again afterwards.
	early := buildRequest("signer", signerKey, firstOwner, firstOwner)
	require.NoError(t, early.SignAsOwner(clusterID, secondOwner))
	c.requireRejection(apierror.PermissionDenied, early)
	transfer := buildRequest("signer", signerKey, secondOwner, secondOwner)
	require.NoError(t, transfer.SignAsOwner(clusterID, firstOwner))
	require.Nil(t, c.sendChange(0, transfer), "the sign role suffices to replace an owner")
	c.requireRejection(apierror.PermissionDenied, early)
	_, err = c.signWithOptions(c.sdk, key, client.SignOptions{Owner: secondOwner})
	require.NoError(t, err)
}

func TestAmbiguousOwnerNeedsAType(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	for ownerType, owner := range map[client.OwnerType]auth.Owner{client.OwnerP256: findAmbiguousOwner(0), client.OwnerEd25519: findAmbiguousOwner(1)} {
		_, stderr, err := c.runCommand("key", "create", "--scheme", "ed25519", "--owner", hex.EncodeToString(owner))
		require.Error(t, err)
		require.Contains(t, stderr, "owner is ambiguous")
		require.Contains(t, stderr, "--owner-type")

		options := client.CreateOptions{RequestID: string(ownerType), Owner: owner}
		_, err = c.sdk.CreateKey(c.ctx, client.Ed25519, options)
		require.ErrorContains(t, err, "owner is ambiguous")
		options.OwnerType = "secp256k1"
		_, err = c.sdk.CreateKey(c.ctx, client.Ed25519, options)
		require.ErrorContains(t, err, `owner_type is "secp256k1"`)
		options.OwnerType = ownerType
		key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, options)
		require.NoError(t, err)
		require.Equal(t, ownerType, key.OwnerType)

		options.OwnerType = ""
		repeated, err := c.sdk.CreateKey(c.ctx, client.Ed25519, options)
		require.NoError(t, err, "a repetition creates nothing, so it needs no type")
		require.Equal(t, key.ID, repeated.ID)
	}
}
