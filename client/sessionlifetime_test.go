package client_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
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
