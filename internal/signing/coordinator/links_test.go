package coordinator_test

import (
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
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

func TestDistantMembersSignABurstAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 75*time.Millisecond, signingtest.FirstSigners, 50)
	requireNoRefusal(t, g, outcomes)
}
