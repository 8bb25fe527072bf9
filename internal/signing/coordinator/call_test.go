package coordinator_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The signers answer probes and nothing else. The API server would take Unavailable for a reason to forward the request.
func TestRefusalAtTheCallersDeadlineNamesItsCause(t *testing.T) {
	request := signingtest.NewGroup(t, 1).NewRequest(keyid.Ed25519, 0)
	synctest.Test(t, func(t *testing.T) {
		var c *coordinator.Coordinator
		c = coordinator.NewForClient(coordinator.Config{Send: func(to seat.Index, _ *wire.Message) bool {
			c.HandleMessage(to, &wire.Message{Kind: wire.KindProbeReply})
			return true
		}})
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			request.ExpiresAtMS = time.Now().Add(time.Minute).UnixMilli()
			_, err := c.Sign(ctx, request, coordinator.RequestTimeout, nil)
			cancel()
			require.Equal(t, apierror.Overloaded, apierror.GetCode(err), err)
		}
	})
}

// 3 signers deny the request, 3 are silent, and one has closed its connection. Redials have used all hedges.
func TestUnconfirmedDenialFallsBackToAMember(t *testing.T) {
	request := signingtest.NewGroup(t, 1).NewRequest(keyid.ECDSA, 0)
	synctest.Test(t, func(t *testing.T) {
		var c *coordinator.Coordinator
		budget := new(retry.Budget)
		for budget.TakeHedge() {
		}
		c = coordinator.NewForClient(coordinator.Config{Budget: budget, Send: func(to seat.Index, m *wire.Message) bool {
			if to < 3 {
				go c.HandleMessage(to, &wire.Message{Kind: wire.KindReply, Scheme: m.Scheme, AttemptID: m.AttemptID, Status: wire.StatusDenied, Payload: []byte("unauthenticated revoked")})
			}
			return to != 3
		}})
		request.ExpiresAtMS = time.Now().Add(time.Minute).UnixMilli()
		ctx, cancel := context.WithCancel(t.Context())
		_, err := c.Sign(ctx, request, coordinator.RequestTimeout, cancel)
		require.Equal(t, apierror.Unavailable, apierror.GetCode(err), err)
	})
}
