package client_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// The test makes the calls of TypeScript's createKey with newOwnerSigner. Another agent sends the creation, and repeats it.
func TestSignedCreationSucceedsBesideAStoppedGroup(t *testing.T) {
	cluster, sdk := startCluster(t, 2)
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetFaults(apitest.Faults{IsWiped: true, Err: apierror.New(apierror.NoQuorum, "3 members are voting")})
	}
	agent, owner := sdk.NewAgent(1), apitest.DeriveKey("owner")
	creator := cluster.NewClient(client.Options{}).NewAgent(1)
	for range 16 {
		message := &dilmunv1.CreateKeysRequest{Scheme: client.Ed25519.String(), Count: 1, Owner: owner[ed25519.SeedSize:], OwnerType: string(client.OwnerEd25519)}
		draft, err := agent.BuildStatement(t.Context(), &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_CreateKeys{CreateKeys: message}})
		require.NoError(t, err)
		message.Authorization = draft.GetAuthorization()
		message.Authorization.NewOwnerSignatures = [][]byte{ed25519.Sign(owner, []byte(draft.GetStatement()))}
		created, err := creator.CreateKeys(t.Context(), message)
		require.NoError(t, err)
		repeated, err := agent.CreateKeys(t.Context(), message)
		require.NoError(t, err)
		require.Equal(t, created.GetKeys()[0].GetKeyId(), repeated.GetKeys()[0].GetKeyId())
	}
}
