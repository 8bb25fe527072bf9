package client_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The test makes the calls of TypeScript's createKey with newOwnerSigner, with request IDs of the form that it generates.
func TestSignedCreationSucceedsBesideAStoppedGroup(t *testing.T) {
	cluster, sdk := startCluster(t, 2)
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetFaults(apitest.Faults{IsWiped: true, Err: apierror.New(apierror.NoQuorum, "3 members are voting")})
	}
	agent, owner := sdk.NewAgent(1), apitest.DeriveKey("owner")
	creator := cluster.NewClient(client.Options{}).NewAgent(1)
	var creationErr error
	for i := 0; i < 16 && creationErr == nil; i++ {
		message := &dilmunv1.CreateKeysRequest{
			Scheme: client.Ed25519.String(), Count: 1, Owner: owner[ed25519.SeedSize:], OwnerType: string(client.OwnerEd25519),
			Authorization: &dilmunv1.Authorization{RequestId: fmt.Sprint(auth.GeneratedIDPrefix, i)},
		}
		draft, err := agent.BuildStatement(t.Context(), &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_CreateKeys{CreateKeys: message}})
		require.NoError(t, err)
		message.Authorization = draft.GetAuthorization()
		message.Authorization.NewOwnerSignatures = [][]byte{ed25519.Sign(owner, []byte(draft.GetStatement()))}
		_, creationErr = creator.CreateKeys(t.Context(), message)
	}
	require.NotContains(t, []apierror.Code{apierror.InvalidArgument, apierror.PermissionDenied}, client.GetErrorCode(creationErr))
	testenv.ExpectFailure(t, "A signed creation needs a random group", func(t require.TestingT) { require.NoError(t, creationErr) })
}

func TestLongestSessionOfTheAgentAllowsForAClockOffset(t *testing.T) {
	_, sdk := startCluster(t, 1)
	owner, sessionKey := apitest.DeriveKey("owner"), apitest.DeriveKey("session")
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: owner[ed25519.SeedSize:], OwnerType: client.OwnerEd25519})
	require.NoError(t, err)
	start := time.Now()
	response, err := sdk.NewAgent(1).Delegate(t.Context(), &dilmunv1.DelegateRequest{
		KeyId: key.ID, SessionPublicKey: sessionKey[ed25519.SeedSize:], ExpiresAtMs: start.Add(client.MaxSessionLifetime).UnixMilli(), OwnerSignature: make([]byte, ed25519.SignatureSize),
	})
	require.NoError(t, err)
	certificate, _, _ := auth.CutSessionCertificate(response.GetCertificate())
	testenv.ExpectFailure(t, "The agent's longest session allows no clock offset", func(t require.TestingT) {
		require.Less(t, certificate.ExpiresAtMS, start.Add(client.MaxSessionLifetime).UnixMilli())
	})
}
