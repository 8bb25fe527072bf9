package client_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// Three members lag by one beacon at the second call.
func TestAgentKeepsItsStatementWhenTheGenerationChangesBetweenItsCalls(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	owner, sessionKey := apitest.DeriveKey("owner"), apitest.DeriveKey("session")
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: owner[ed25519.SeedSize:], OwnerType: client.OwnerEd25519})
	require.NoError(t, err)
	agent, request := sdk.NewAgent(1), &dilmunv1.DelegateRequest{KeyId: key.ID, SessionPublicKey: sessionKey[ed25519.SeedSize:], ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}
	draft, err := agent.Delegate(t.Context(), request)
	require.NoError(t, err)
	for _, node := range cluster.Nodes[3:] {
		node.SetSessionBeacons(new(keyring.SessionBeacons).AddBeacon(keyring.SessionAnchor{1}, 0))
	}
	request.OwnerSignature = ed25519.Sign(owner, []byte(draft.GetStatement()))
	response, err := agent.Delegate(t.Context(), request)
	require.NoError(t, err)
	certificate, _, _ := auth.CutSessionCertificate(response.GetCertificate())
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	require.Equal(t, draft.GetStatement(), string(certificate.BuildStatement(apitest.ClusterID, id)))

	request.OwnerSignature = nil
	nextDraft, err := agent.Delegate(t.Context(), request)
	require.NoError(t, err)
	require.NotEqual(t, draft.GetStatement(), nextDraft.GetStatement())
}
