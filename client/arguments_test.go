package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func getError[Value any](_ Value, err error) error { return err }

func TestNilSignerMeansNoOwner(t *testing.T) {
	_, sdk := startCluster(t, 1)
	for _, owner := range []crypto.Signer{nil, ed25519.PrivateKey(nil), ed25519.PrivateKey{}, (*ed25519.PrivateKey)(nil), (*ecdsa.PrivateKey)(nil), (*client.Signer)(nil)} {
		key := createKey(t, sdk, client.Ed25519)
		signer, err := sdk.NewSigner(key, client.SignOptions{Owner: owner})
		require.NoError(t, err)
		signature, err := signer.Sign(nil, digest[:], (*ed25519.Options)(nil))
		require.NoError(t, err, "%T", owner)
		require.True(t, ed25519.Verify(key.PublicKey, digest[:], signature))
		requireCode(t, client.CodeInvalidArgument, getError(sdk.SetOwner(t.Context(), key.ID, owner, nil)))
		require.NoError(t, getError(sdk.ScheduleDeletion(t.Context(), key.ID, time.Hour, owner)))
	}
}

func TestUnusableSignerIsRefused(t *testing.T) {
	_, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	otherCurveKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	seed := ed25519.PrivateKey(digest[:])
	for _, owner := range []crypto.Signer{seed, &seed, seed[:5], otherCurveKey, &ecdsa.PrivateKey{}, &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: elliptic.P256()}}} {
		requireCode(t, client.CodeInvalidArgument, getError(sdk.Sign(t.Context(), key.ID, digest[:], client.SignOptions{Owner: owner})))
		requireCode(t, client.CodeInvalidArgument, getError(sdk.SetOwner(t.Context(), key.ID, owner, nil)))
		requireCode(t, client.CodeInvalidArgument, getError(sdk.NewSigner(key, client.SignOptions{Owner: owner})))
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	_, sdk := startCluster(t, 1)
	// JSON does not keep the chain code and the compressed public key.
	var decodedKey client.Key
	data, err := json.Marshal(createKey(t, sdk, client.BIP340))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &decodedKey))
	errs := []error{
		getError(client.New(t.Context(), nil, client.Options{})),
		getError(client.New(t.Context(), &client.Profile{}, client.Options{Timeout: -1})),
		getError(client.New(t.Context(), &client.Profile{}, client.Options{Protocol: 9})),
		getError(client.EncodeOwner(nil)),
		getError(client.EncodeOwner((*ecdsa.PublicKey)(nil))),
		getError((*client.Signature)(nil).EncodeDER()),
		getError(sdk.CreateKey(t.Context(), 0, client.CreateOptions{})),
		getError(sdk.CreateKey(t.Context(), 9, client.CreateOptions{})),
		getError(sdk.CreateKeys(t.Context(), client.Ed25519, -1, client.CreateOptions{})),
		getError(sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1 << 16)})),
		getError(sdk.WithNode(-1).GetKey(t.Context(), decodedKey.ID)),
		getError(sdk.GetNodeStatus(t.Context(), 7)),
		getError(sdk.FetchRoster(t.Context(), -1)),
		getError(sdk.ListKeys(t.Context(), client.ListOptions{PageToken: "-1"})),
		getError(sdk.ScheduleDeletion(t.Context(), decodedKey.ID, -time.Hour, nil)),
		getError(sdk.SignBatch(t.Context(), nil)),
	}
	for _, key := range []*client.Key{nil, {}, &decodedKey} {
		errs = append(errs, getError(sdk.NewSigner(key, client.SignOptions{})), getError(key.DerivePublicKey(client.Derivation{})),
			getError(key.DeriveAddresses(client.AddressOptions{})), getError(key.FormatXpub(nil)))
	}
	for i, err := range errs {
		require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(err), "case %d: %v", i, err)
	}
}

func TestSignerKeepsItsDerivation(t *testing.T) {
	_, sdk := startCluster(t, 1)
	path := []uint32{1}
	signer, err := sdk.NewSigner(createKey(t, sdk, client.ECDSA), client.SignOptions{Derivation: client.Derivation{Path: path}})
	require.NoError(t, err)
	path[0] = 2
	signature, err := signer.Sign(nil, digest[:], crypto.SHA256)
	require.NoError(t, err)
	require.True(t, ecdsa.VerifyASN1(signer.Public().(*ecdsa.PublicKey), digest[:], signature))
}
