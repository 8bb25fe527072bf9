package coordinator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Each refresh of another shard empties the pools. A request that finds one empty takes a second round trip.
func TestBusyClientRarelyWaitsForNoncesAcrossRefreshes(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c, random := connectRegionalClient(g), rand.New(rand.NewPCG(1, 1))
	const requestCount, rampUpCount = 2000, 50
	var rampUpWaitCount uint64
	for index := range requestCount {
		if index == rampUpCount {
			rampUpWaitCount = c.Counters.NonceWaits.Load()
		}
		if index%200 == 199 {
			g.RefreshShard(keyid.BIP340, seat.Full)
		}
		c.StartRequest(keyid.Ed25519)
		g.AdvanceTime(time.Duration(random.ExpFloat64() * float64(time.Millisecond)))
	}
	// The pools of a new connection grow from one nonce within the first 4 round trips.
	require.Less(t, int(c.Counters.NonceWaits.Load()-rampUpWaitCount), requestCount/250)
}
