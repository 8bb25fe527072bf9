package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestLongestSessionAllowsForAClockOffset(t *testing.T) {
	_, sdk := startCluster(t, 1)
	owner, sessionKey := apitest.DeriveKey("owner"), apitest.DeriveKey("session")
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: owner[ed25519.SeedSize:], OwnerType: client.OwnerEd25519})
	require.NoError(t, err)
	getExpiry := func(expiresAt time.Time) int64 {
		encoded, err := sdk.Delegate(t.Context(), key.ID, owner, sessionKey[ed25519.SeedSize:], expiresAt)
		require.NoError(t, err)
		certificate, _, _ := auth.CutSessionCertificate(encoded)
		return certificate.ExpiresAtMS
	}
	shorter := time.Now().Add(client.MaxSessionLifetime - time.Hour)
	require.Equal(t, shorter.UnixMilli(), getExpiry(shorter))
	longest := getExpiry(time.Now().Add(client.MaxSessionLifetime))
	memberClock := time.Now().Add(-150 * time.Second)
	require.LessOrEqual(t, longest, memberClock.Add(client.MaxSessionLifetime).UnixMilli())
}

// Each second call reaches another agent. The last cases follow a first call that has decided otherwise.
func TestLongestSessionOfTheAgentAllowsForAClockOffset(t *testing.T) {
	_, sdk := startCluster(t, 1)
	owner, sessionKey := apitest.DeriveKey("owner"), apitest.DeriveKey("session")
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: owner[ed25519.SeedSize:], OwnerType: client.OwnerEd25519})
	require.NoError(t, err)
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	delegate := func(expiresAt time.Time, signature []byte) *dilmunv1.DelegateResponse {
		response, err := sdk.NewAgent(1).Delegate(t.Context(), &dilmunv1.DelegateRequest{
			KeyId: key.ID, SessionPublicKey: sessionKey[ed25519.SeedSize:], ExpiresAtMs: expiresAt.UnixMilli(), OwnerSignature: signature,
		})
		require.NoError(t, err)
		return response
	}
	completeStatement := func(expiresAt time.Time, statement []byte) auth.SessionCertificate {
		certificate, _, _ := auth.CutSessionCertificate(delegate(expiresAt, ed25519.Sign(owner, statement)).GetCertificate())
		require.Equal(t, string(statement), string(certificate.BuildStatement(apitest.ClusterID, id)))
		return certificate
	}
	longest, shorter := time.Now().Add(client.MaxSessionLifetime), time.Now().Add(client.MaxSessionLifetime-time.Hour)
	require.Equal(t, shorter.UnixMilli(), completeStatement(shorter, []byte(delegate(shorter, nil).GetStatement())).ExpiresAtMS)
	certificate := completeStatement(longest, []byte(delegate(longest, nil).GetStatement()))
	require.LessOrEqual(t, certificate.ExpiresAtMS, longest.Add(-150*time.Second).UnixMilli())

	margin := longest.UnixMilli() - certificate.ExpiresAtMS
	certificate.ExpiresAtMS = longest.UnixMilli()
	completeStatement(longest, certificate.BuildStatement(apitest.ClusterID, id))
	certificate.ExpiresAtMS = shorter.UnixMilli() - margin
	statement := certificate.BuildStatement(apitest.ClusterID, id)
	completeStatement(shorter, statement)

	challenge, encode := sha256.Sum256(statement), base64.RawURLEncoding.EncodeToString
	assertion := fmt.Appendf(nil, `{"clientDataJSON":%q}`, encode(fmt.Appendf(nil, `{"challenge":%q}`, encode(challenge[:]))))
	require.Equal(t, string(statement), delegate(shorter, assertion).GetStatement(), "a passkey's assertion")
}
