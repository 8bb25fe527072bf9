package kms

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// failingLookupVault signs, but the home groups of its labels have no quorum.
type failingLookupVault struct{ Vault }

func (failingLookupVault) FindKey(context.Context, client.Scheme, string) (*client.Key, error) {
	return nil, apierror.New(apierror.NoQuorum, "scripted")
}

func TestCachedAliasSignsWhileLookupsFail(t *testing.T) {
	vault := &labelVault{keyIDs: map[string]string{}, state: client.KeyEnabled}
	vault.addKey("alice")
	h := &handler{Config: Config{Vault: vault}}
	signWithAlias := func(name string) error {
		_, err := h.signMessage(t.Context(), &request{KeyID: name, Message: []byte{1}, SigningAlgorithm: "ED25519_SHA_512"})
		return err
	}
	require.NoError(t, signWithAlias("alias/ed25519/alice"))
	h.Vault = failingLookupVault{vault}
	require.NoError(t, signWithAlias("alias/alice"))
	testenv.ExpectFailure(t, "A KMS alias with a scheme needs a second group", func(t require.TestingT) {
		require.NoError(t, signWithAlias("alias/ed25519/alice"))
	})
}

// The handler gets the same answers as in TestCachedAliasSignsWhileLookupsFail, so a fix of that issue needs another source.
func TestAliasGivesNoOtherKeyWhileTheGroupOfANewLabelIsDown(t *testing.T) {
	vault := &labelVault{keyIDs: map[string]string{}, state: client.KeyEnabled}
	vault.addKey("alice")
	h := &handler{Config: Config{Vault: vault}}
	signRequest := &request{KeyID: "alias/ed25519/alice", Message: []byte{1}, SigningAlgorithm: "ED25519_SHA_512"}
	_, err := h.signMessage(t.Context(), signRequest)
	require.NoError(t, err)
	vault.addKey("ed25519/alice")
	h.Vault = failingLookupVault{vault}
	_, err = h.signMessage(t.Context(), signRequest)
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
}
