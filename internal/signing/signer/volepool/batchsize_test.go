package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestBatchesGrowOnlyWhileTheyAreFast(t *testing.T) {
	signingtest.UseDefaultSource(t)
	const helperSeat, large, largest = 6, largeBatchSize, assisted.MaxCount
	for name, test := range map[string]struct {
		delay            time.Duration
		maxDeliveredSize uint16
		expectedSizes    []uint16
	}{
		"fast links":                     {time.Millisecond, largest, []uint16{large, 2 * large, largest, largest}},
		"a round trip of 66 ms":          {33 * time.Millisecond, largest, []uint16{large, large, large}},
		"a helper that drops large ones": {time.Millisecond, large, []uint16{large, 2 * large, minBatchSize, large}},
	} {
		g := newECDSAGroup(t, 1, seat.Full)
		g.AdvanceTime(time.Second)
		g.SetDelay(test.delay)
		var sizes []uint16
		g.Intercept = func(e *signingtest.Envelope) bool {
			var h header
			if e.Kind != wire.KindPairwise || !wire.DecodeFixed(e.Payload[:headerSize], &h) {
				return true
			}
			if h.Kind == assisted.KindOffer && e.From == 0 && e.To == 1 && h.Name.Sender == 1 {
				sizes = append(sizes, h.Name.Count)
			}
			return h.Kind != assisted.KindReply || e.From != helperSeat || h.Name.Count <= test.maxDeliveredSize
		}
		for pool := getPool(g, 0); len(sizes) < len(test.expectedSizes); g.AdvanceTime(100 * time.Millisecond) {
			pool.updateState(func() {
				pool.links[1].demand = decayingCount{largest, pool.getTime()}
				pool.requestBatchLocked(1)
			})
		}
		require.Equal(t, test.expectedSizes, sizes, name)
	}
}
