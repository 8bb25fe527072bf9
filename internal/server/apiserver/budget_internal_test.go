package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestFewChangesWithoutTheirRoleReachTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publicKey := roster.GetPublicKey(newCredentialKey)
		server := &Server{config: Config{Backend: laggingBackend{adoptionTime: time.Now().Add(24 * time.Hour), oldCredentials: []topology.Credential{
			{ID: "reader", PublicKey: publicKey, Roles: []topology.Role{topology.RoleRead}},
			{ID: "second", PublicKey: publicKey, Roles: []topology.Role{topology.RoleRead}},
			{ID: "operator", PublicKey: publicKey, Roles: topology.AllRoles},
		}}}}
		countAdmitted := func(credentialID string) (admittedCount int) {
			for range 1000 {
				request := &auth.Request{Operation: auth.DisableKey, KeyID: keyid.New(0, 0, 0, keyid.Ed25519, nil), RequestID: "request", ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
				request.Sign("", credentialID, newCredentialKey)
				message := &dilmunv1.UpdateKeyRequest{KeyId: request.KeyID.String(), Authorization: apiwire.EncodeAuthorization(request)}
				if _, err := server.admitRequest(t.Context(), auth.DisableKey, message, time.Now().Add(-credentialWaitTime)); err == nil {
					admittedCount++
				} else {
					require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), "%v", err)
					require.False(t, apierror.IsRejected(err))
				}
			}
			return admittedCount
		}
		burstCount := countAdmitted("reader")
		require.InDelta(t, 200, burstCount, 100)
		require.Zero(t, countAdmitted("reader"))
		require.Equal(t, burstCount, countAdmitted("second"), "each credential has its own budget")
		require.Equal(t, 1000, countAdmitted("operator"))
		time.Sleep(time.Hour)
		require.Equal(t, burstCount, countAdmitted("reader"))
	})
}
