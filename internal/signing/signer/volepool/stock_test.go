package volepool

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// storeMessage adds the next count VOLEs of a setup, whose keys hold their names. It returns the memory that it has passed.
func storeMessage(s *stock, setup *exchange, count int) []vole.Half {
	halves := make([]vole.Half, count)
	for i := range halves {
		wire.AppendUint64s(halves[i].Key[:0], setup.ID, setup.storedCount+uint64(i))
	}
	s.addBatch(&batch{origin: setup, firstIndex: setup.storedCount, halves: halves, size: count}, maxReserveSize, maxBatchCount, maxBatchAge, func(*batch) {})
	setup.storedCount += uint64(count)
	return halves
}

func newTestSetup(id uint64) *exchange {
	return &exchange{exchangeName: exchangeName{ID: id}, source: sourceOT}
}

func TestMergedBatchesKeepTheirNamesAndLeaveNoCopy(t *testing.T) {
	var s stock
	const setupCount, messageCount = 20, 128
	for id := range uint64(setupCount) {
		setup := newTestSetup(id + 1)
		firstHalves := storeMessage(&s, setup, otBatchSize)
		storeMessage(&s, setup, otBatchSize)
		for i := range messageCount - 2 {
			// A truncation leaves a gap in the indexes.
			if storeMessage(&s, setup, otBatchSize); i == 100 {
				s.truncateExchange(setup.ID, setup.storedCount-1)
			}
		}
		require.Equal(t, make([]vole.Half, otBatchSize), firstHalves)
	}
	require.Equal(t, setupCount*(messageCount*otBatchSize-1), s.countVOLEs(0))
	require.Less(t, len(s.batches), setupCount*messageCount/2)
	for _, b := range s.batches {
		for i, half := range b.halves {
			name := wire.VOLEID{Exchange: binary.BigEndian.Uint64(half.Key[:]), Index: binary.BigEndian.Uint64(half.Key[8:])}
			require.Equal(t, wire.VOLEID{Exchange: b.origin.ID, Index: b.firstIndex + uint64(i)}, name)
		}
	}
}

func TestFullReserveFromOTHasFewBatches(t *testing.T) {
	var s stock
	for id := range uint64(80) {
		setup := newTestSetup(id)
		for range burstReserveSize / 80 / otBatchSize {
			storeMessage(&s, setup, otBatchSize)
		}
	}
	require.Equal(t, burstReserveSize, s.countVOLEs(0))
	require.Less(t, len(s.batches), 128)
}

// Sessions of a refreshed shard skip the oldest batch. If their tokens are not redeemed, S keeps every later message, and erases that batch first.
func TestReceiverErasesASkippedBatchBeforeItsSender(t *testing.T) {
	for _, messageSize := range []int{minDepth / 2, otBatchSize} {
		var received stock
		storeMessage(&received, newTestSetup(1), otBatchSize)
		setup, messageCount := newTestSetup(2), 0
		for ; received.findVOLE(wire.VOLEID{Exchange: 1}) != nil; messageCount++ {
			require.Less(t, messageCount+1, 2*maxBatchCount)
			require.Less(t, messageCount*messageSize, maxReserveSize)
			storeMessage(&received, setup, messageSize)
			received.truncateExchange(setup.ID, 0)
			received.eraseLaggingBatches()
		}
		require.Greater(t, messageCount*otBatchSize, burstReserveSize)
	}
}
