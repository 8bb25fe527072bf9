package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// expectRefusals asserts that all outcomes are signatures, which the known issue prevents.
func expectRefusals(t *testing.T, g *signingtest.Group, issue string, outcomes []*signingtest.Outcome) {
	refusalCounts := map[apierror.Code]int{}
	for _, outcome := range outcomes {
		if err := g.AwaitOutcome(outcome).Err; err != nil {
			refusalCounts[apierror.GetCode(err)]++
		}
	}
	testenv.ExpectFailure(t, issue, func(t require.TestingT) { require.Empty(t, refusalCounts) })
}

// The member signs all of these requests if they arrive at once.
func TestMemberRefusesNoSmallerBurstThatArrivesSlowly(t *testing.T) {
	const delay, requestCount = 40 * time.Millisecond, 850
	g, outcomes := startSlowBurst(t, delay, requestCount, 0)
	requireNoRefusal(t, g, outcomes)
	g, outcomes = startSlowBurst(t, delay, requestCount, time.Millisecond)
	expectRefusals(t, g, "A busy client's burst is refused", outcomes)
}

func TestDistantMembersSignABurstAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 75*time.Millisecond, signingtest.FirstSigners, 50)
	expectRefusals(t, g, "ECDSA is refused at the start of a partition", outcomes)
}

// For 2 s, as during `key refresh` on few CPUs, the group signs about 150 of 200 requests per second. In order of arrival, none would wait for 1 s.
func TestSteadyLoadOutlastsAShortSlowdown(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	client := g.ConnectClient()
	g.AwaitECDSA(client.StartRequest(keyid.ECDSA))
	g.SetDelay(60 * time.Millisecond)
	var outcomes []*signingtest.Outcome
	for range 400 {
		outcomes = append(outcomes, client.StartRequest(keyid.ECDSA))
		g.AdvanceTime(5 * time.Millisecond)
	}
	g.SetDelay(signingtest.LinkDelay)
	expectRefusals(t, g, "`key refresh` causes refusals under load", outcomes)
}
