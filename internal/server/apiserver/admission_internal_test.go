package apiserver

import (
	"bytes"
	"crypto/ed25519"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

var newCredentialKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// laggingBackend learns of the credential "new" at adoptionTime. Until then it has oldCredentials.
type laggingBackend struct {
	Backend
	oldCredentials []topology.Credential
	adoptionTime   time.Time
}

func (b laggingBackend) GetTopology() *topology.Signed {
	current := &topology.Topology{Credentials: b.oldCredentials, Groups: make([]topology.Group, 1)}
	if !time.Now().Before(b.adoptionTime) {
		current.Version = 1
		current.Credentials = []topology.Credential{{ID: "new", PublicKey: roster.GetPublicKey(newCredentialKey), Roles: topology.AllRoles}}
	}
	return &topology.Signed{Topology: current}
}

func newLaggingServer(oldCredentials ...topology.Credential) *Server {
	return &Server{config: Config{Backend: laggingBackend{oldCredentials: oldCredentials, adoptionTime: time.Now().Add(credentialWaitTime / 2)}}}
}

func admitStatusRequest(t *testing.T, server *Server, credentialID string) error {
	request := &auth.Request{Operation: auth.GetStatus, RequestID: "request", ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
	request.Sign("", credentialID, newCredentialKey)
	_, err := server.admitRequest(t.Context(), auth.GetStatus, &dilmunv1.GetStatusRequest{Authorization: apiwire.EncodeAuthorization(request)}, time.Now())
	return err
}

func TestLaggingNodeWaitsForANewCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLaggingServer()
		require.NoError(t, admitStatusRequest(t, server, "new"))

		start := time.Now()
		require.Equal(t, apierror.Unauthenticated, apierror.GetCode(admitStatusRequest(t, server, "unknown")))
		require.Equal(t, credentialWaitTime, time.Since(start))

		server.credentialWaitCount.Store(maxCredentialWaitCount)
		start = time.Now()
		require.Error(t, admitStatusRequest(t, server, "unknown"))
		require.NoError(t, admitStatusRequest(t, server, "new"))
		require.Zero(t, time.Since(start))
	})
}

func TestNewCredentialGetsNoFinalErrorBeyondTheWaitLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, results := newLaggingServer(), make([]error, auth.MaxBatchSize)
		var calls sync.WaitGroup
		for i := range results {
			calls.Go(func() { results[i] = admitStatusRequest(t, server, "new") })
		}
		calls.Wait()
		admittedCount := 0
		for _, err := range results {
			if err == nil {
				admittedCount++
			} else {
				require.Equal(t, apierror.Overloaded, apierror.GetCode(err))
			}
		}
		require.Equal(t, maxCredentialWaitCount, admittedCount)
		require.Zero(t, server.credentialWaitCount.Load())
	})
}

func TestLaggingNodeWaitsForAChangedCredential(t *testing.T) {
	for name, old := range map[string]topology.Credential{
		"other key":   {ID: "new", PublicKey: roster.GetPublicKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))), Roles: topology.AllRoles},
		"other roles": {ID: "new", PublicKey: roster.GetPublicKey(newCredentialKey)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.NoError(t, admitStatusRequest(t, newLaggingServer(old), "new"))
			})
		})
	}
}
