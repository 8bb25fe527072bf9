package coordinator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// A denial brings no nonce back, so each waiting attempt depends on a request for nonces. The request may also wait one round trip for a credit.
func TestRequestAfterDeniedOnesWaitsOneRoundTripForNonces(t *testing.T) {
	g, random := signingtest.NewGroup(t, 1), rand.New(rand.NewPCG(1, 1))
	for index := range 40 {
		c, deniedCount := connectRegionalClient(g), 3+index/4
		for range deniedCount {
			c.StartRequest(keyid.Ed25519, func(request *auth.Request) { request.KeyID.Slot = 3000 })
			g.AdvanceTime(time.Duration(random.ExpFloat64() * float64(nearRoundTrip/8)))
		}
		require.LessOrEqual(t, c.RequireSignature(keyid.Ed25519).Latency, 3*nearRoundTrip, "after %d denied requests", deniedCount)
	}
}
