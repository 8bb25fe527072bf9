package volepool

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

func TestBatchesAreUnmappedWhenGOMAXPROCSDecreasesDuringACollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for range 20 {
		runtime.GOMAXPROCS(4)
		var mappings [][]byte
		for range 2000 {
			b := &batch{size: minOffHeapSize}
			mappings = append(mappings, unsafe.Slice((*byte)(unsafe.Pointer(&b.allocateHalves()[0])), minOffHeapSize*unsafe.Sizeof(vole.Half{})))
		}
		go runtime.GC()
		runtime.Gosched()
		runtime.GOMAXPROCS(1)
		// The finalizers that precede one marker have ended when the next has run.
		for range 3 {
			hasRun := make(chan struct{})
			runtime.SetFinalizer(new(*byte), func(**byte) { close(hasRun) })
			runtime.GC()
			runtime.GC()
			<-hasRun
		}
		for _, memory := range mappings {
			require.ErrorIs(t, unix.Munmap(memory), unix.EINVAL, "the memory was still mapped")
		}
	}
}
