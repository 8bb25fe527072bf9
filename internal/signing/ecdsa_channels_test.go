package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// signAcrossRefresh requires a signature for each of a stream of requests, and no fault.
func (g *testGroup) signAcrossRefresh() {
	var outcomes []*testOutcome
	for i := range 24 {
		switch i {
		case 2:
			g.prepareShard(ecdsaShard, firstSigners)
		case 12:
			g.refreshShard(keyid.ECDSA, firstSigners)
		}
		outcomes = append(outcomes, g.startRequest(seat.Index(i%seat.Threshold), g.newRequest(keyid.ECDSA, 0)))
		g.advanceTime(25 * time.Millisecond)
	}
	for _, outcome := range outcomes {
		g.awaitECDSA(outcome)
	}
	require.Zero(g.t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSASignsWhileOneConnectionLags(t *testing.T) {
	for name, delaysPrecomputation := range map[string]bool{"precomputation": true, "signing": false} {
		t.Run(name, func(t *testing.T) {
			g := newECDSAGroup(t, 1, firstSigners)
			g.intercept = func(e *envelope) bool {
				payload := e.encode()
				isDelayed := IsPrecomputation(payload) == delaysPrecomputation
				if isDelayed {
					g.deliverPayload(e.from, e.to, payload, 40*time.Millisecond)
				}
				return !isDelayed
			}
			g.signAcrossRefresh()
		})
	}
}

func TestECDSASignsWhenPrecomputationConnectsLate(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restart": true, "reconnection": false} {
		t.Run(name, func(t *testing.T) {
			g := newECDSAGroup(t, 1, firstSigners)
			if isRestarted {
				g.restartMember(2)
			}
			// This is the transport's longest dial backoff.
			connectionTime := g.Now().Add(time.Second)
			for index := range firstSigners.All() {
				g.services[index].config.Send = func(to seat.Index, payload []byte) bool {
					isDisconnected := IsPrecomputation(payload) && seat.NewSet(index, to).Has(2) && g.Now().Before(connectionTime)
					return !isDisconnected && g.routePayload(index, to, payload)
				}
			}
			g.signAcrossRefresh()
		})
	}
}
