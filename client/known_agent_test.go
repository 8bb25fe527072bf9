package client_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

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
