package volepool

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
)

func TestFullBatchLeavesNoCopyOnTheHeap(t *testing.T) {
	halves := make([]vole.Half, assisted.MaxCount)
	for i := range halves {
		halves[i].Key[0] = byte(i)
	}
	var s stock
	s.addBatch(&batch{origin: &exchange{}, halves: halves, size: len(halves)}, maxReserveSize, maxBatchCount, maxBatchAge, nil)
	require.Equal(t, make([]vole.Half, assisted.MaxCount), halves)
	runtime.GC()
	last := s.takeVOLE(s.batches[0], assisted.MaxCount-1)
	require.Empty(t, s.batches)
	runtime.GC()
	require.EqualValues(t, 255, last.halves[0].Key[0])
	require.EqualValues(t, 7, s.listBatches()[7].halves[0].Key[0])
}
