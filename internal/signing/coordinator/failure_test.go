package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// A member that has restarted declines until it has caught up, and one that has expired makes its peers abort.
func TestLastingFaultOfOneMemberDelaysFewRequests(t *testing.T) {
	for name, addFault := range map[string]func(*signingtest.Group){
		"not serving":      func(g *signingtest.Group) { g.Rings[2].SetServing(false) },
		"refused by peers": func(g *signingtest.Group) { g.AuthorizePeers(seat.Full.Without(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			g := signingtest.NewGroup(t, 1)
			c := g.ConnectClient()
			addFault(g)
			for _, outcome := range sendLoad(c, 600, 100*time.Millisecond) {
				g.AwaitSignature(outcome)
			}
			require.Less(t, int(c.Counters.Attempts[retry.Failover].Load()), 50)
		})
	}
}

func alterPsi(g *signingtest.Group, corrupt seat.Set) {
	g.Intercept = func(e *signingtest.Envelope) bool {
		if corrupt.Has(e.From) {
			signingtest.AlterPsi.AlterMessage(&e.Message)
		}
		return true
	}
}

// A request has time for about 10 of the 35 sets, and the failures have expired when the next one starts.
func TestLightClientFindsTheOnlyHonestSetAcrossRequests(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(33 * time.Millisecond)
	c := g.ConnectClient()
	alterPsi(g, seat.NewSet(1, 3, 5))
	refusalCount := 0
	for ; g.AwaitOutcome(c.StartRequest(keyid.ECDSA)).Err != nil && refusalCount < 15; refusalCount++ {
		g.AdvanceTime(7 * time.Second)
	}
	require.LessOrEqual(t, refusalCount, 4)
}

func TestOneUnidentifiedCorruptSignerCostsAtMostTwoFailovers(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	for position := range seat.Threshold {
		g.Intercept = nil
		c := g.ConnectClient()
		alterPsi(g, seat.NewSet(slices.Collect(g.AwaitECDSA(c.StartRequest(keyid.ECDSA)).Signers.All())[position]))
		g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
		require.Contains(t, []uint64{1, 2}, c.Counters.Attempts[retry.Failover].Load(), "position %d", position)
	}
}
