package test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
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
	// The log decides on the owners' signatures only once the credential has signed those.
	wrongProof := buildRequest(adminID, adminKey, firstOwner, secondOwner)
	for _, uncovered := range []*auth.Request{buildRequest(adminID, adminKey, firstOwner, nil), wrongProof} {
		for _, node := range allNodes {
			failure := c.sendChange(node, uncovered)
			require.NotNil(t, failure, "node %d applied the request", node)
			require.Equal(t, [2]any{apierror.PermissionDenied, apierror.OutcomeUnknown}, [2]any{failure.Code, failure.Outcome}, failure)
		}
	}
	wrongProof.SignWithOwnerSignatures(clusterID, adminKey)
	c.requireRejection(apierror.PermissionDenied, wrongProof)
	c.requireSignatures([]client.Key{key})

	owned, err := c.sdk.SetOwner(c.ctx, key.ID, firstOwner, nil)
	require.NoError(t, err)
	require.Equal(t, client.OwnerEd25519, owned.OwnerType)

	// The second owner signs a transfer before it owns the key, and the same bytes are sent again afterwards.
	early := buildRequest("signer", signerKey, firstOwner, firstOwner)
	require.NoError(t, early.SignAsOwner(clusterID, secondOwner))
	early.SignWithOwnerSignatures(clusterID, signerKey)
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

func TestCreationWithASignerLocksNoKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	publicKey, owner, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	mistake, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signer := &countingSigner{Signer: owner, publicKey: mistake}
	_, err = c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "user", Owner: mistake, OwnerSigners: []crypto.Signer{owner}})
	require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(err), err)
	_, err = c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "user", OwnerSigners: []crypto.Signer{signer}})
	require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), err)
	require.True(t, client.IsRejected(err))

	// The owner signs once for several batches.
	signer = &countingSigner{Signer: owner, publicKey: publicKey}
	keys, err := c.sdk.CreateKeys(c.ctx, client.Ed25519, testShardSize+1, client.CreateOptions{OwnerSigners: []crypto.Signer{signer}})
	require.NoError(t, err)
	require.Equal(t, 1, signer.signCount)
	_, err = c.signWithOptions(c.sdk, keys[testShardSize], client.SignOptions{Owner: owner})
	require.NoError(t, err)

	agent, creation := c.startAgent(), &dilmunv1.CreateKeysRequest{Scheme: "ed25519", Count: 1, Label: "user", OwnerType: "ed25519"}
	for _, creation.Owner = range [][]byte{mistake, publicKey} {
		creation.Authorization = nil
		prepared, err := agent.BuildStatement(c.ctx, &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_CreateKeys{CreateKeys: creation}})
		require.NoError(t, err)
		creation.Authorization = prepared.Authorization
		creation.Authorization.NewOwnerSignatures = [][]byte{ed25519.Sign(owner, []byte(prepared.Statement))}
		if _, err = agent.CreateKeys(c.ctx, creation); mistake.Equal(ed25519.PublicKey(creation.Owner)) {
			requireAgentError(t, err, apierror.PermissionDenied, apierror.OutcomeRejected)
		} else {
			require.NoError(t, err)
		}
	}

	path := filepath.Join(t.TempDir(), "owner.key")
	encoded, err := pki.EncodePrivateKey(owner)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	_, stderr, _ := c.runCommand("key", "create", "--scheme=ed25519", "--new-owner-key", path, "--owner", hex.EncodeToString(mistake))
	require.Contains(t, stderr, "--new-owner-key has the public key")
	var created struct{ Owner string }
	c.requireCommand(&created, "key", "create", "--scheme=ed25519", "--label=user", "--new-owner-key", path)
	require.Equal(t, hex.EncodeToString(publicKey), created.Owner)
}

// countingSigner reports publicKey, which may be that of another private key.
type countingSigner struct {
	crypto.Signer
	publicKey ed25519.PublicKey
	signCount int
}

func (s *countingSigner) Public() crypto.PublicKey { return s.publicKey }

func (s *countingSigner) Sign(random io.Reader, statement []byte, options crypto.SignerOpts) ([]byte, error) {
	s.signCount++
	return s.Signer.Sign(random, statement, options)
}
