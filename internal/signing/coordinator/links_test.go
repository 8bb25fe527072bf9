package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// startBurstInPartition sends requestCount ECDSA requests when the partition begins. delay is one-way.
func startBurstInPartition(t *testing.T, delay time.Duration, majority seat.Set, requestCount int) (*signingtest.Group, []*signingtest.Outcome) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(delay)
	client := g.ConnectClient()
	g.AwaitECDSA(client.StartRequest(keyid.ECDSA))
	splitMembers(g, majority)
	return g, startECDSABurst(client, requestCount)
}

func TestDistantMembersSignAtTheStartOfAPartition(t *testing.T) {
	for _, c := range []struct {
		source       string
		delay        time.Duration
		requestCount int
	}{{"", 75 * time.Millisecond, 1}, {signingtest.SourceBoth, 25 * time.Millisecond, 100}} {
		signingtest.RunWithSource(t, c.source, func(t *testing.T) {
			for _, majority := range []seat.Set{signingtest.FirstSigners, seat.NewSet(0, 3, 4, 5)} {
				g, outcomes := startBurstInPartition(t, c.delay, majority, c.requestCount)
				requireNoRefusal(t, g, outcomes)
			}
		})
	}
}

func TestVeryDistantMembersSignAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 150*time.Millisecond, signingtest.FirstSigners, 1)
	requireNoRefusal(t, g, outcomes)
}

func TestIdleGroupSignsALargeBurstAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 55*time.Millisecond, signingtest.FirstSigners, 250)
	for _, outcome := range outcomes {
		g.AwaitOutcome(outcome)
	}
	testenv.ExpectFailure(t, "ECDSA must find the only working set of a partition", func(t require.TestingT) {
		for _, outcome := range outcomes {
			require.NoError(t, outcome.Err)
		}
	})
}

func TestDistantMembersSignABurstAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 75*time.Millisecond, signingtest.FirstSigners, 50)
	requireNoRefusal(t, g, outcomes)
}
