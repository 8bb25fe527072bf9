package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestSignersThatBecomeSlowGetFewExtraAttempts(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	for range 20 {
		c.RequireSignature(keyid.Ed25519)
	}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			g.AfterFunc(600*time.Millisecond, func() { c.Connections[e.To].Receive(e.Encode()) })
		}
		return e.Kind != wire.KindStart
	}
	const requestCount = 100
	for _, outcome := range sendLoad(c, requestCount, 0) {
		g.AwaitSignature(outcome)
	}
	require.Less(t, int(c.Counters.Attempts[retry.Failover].Load()), 3*requestCount)
}
