package volepool

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
)

// minOffHeapSize halves fill 5 pages. A full group replaces its OT setups every few seconds, so most of their batches are below largeBatchSize.
const minOffHeapSize = 128

// moveHalves gives b new memory with the b.size halves of parts, and erases those. b may be one of them.
func (b *batch) moveHalves(parts ...*batch) {
	moved := b.allocateHalves()[:0]
	for _, part := range parts {
		moved = append(moved, part.halves...)
		clear(part.halves)
	}
	b.halves = moved
}

// allocateHalves maps memory for a large batch, until b is unreachable. On the heap, the garbage
// collector would allow as much garbage again, and the reserve would take twice its size.
// It runs at most once for each b. No slice of the result may outlive b, and vole.Half must have no pointers.
func (b *batch) allocateHalves() []vole.Half {
	if b.size >= minOffHeapSize {
		// After an error, the heap serves as well.
		if memory, err := unix.Mmap(-1, 0, b.size*int(unsafe.Sizeof(vole.Half{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err == nil {
			// A lower GOMAXPROCS can delay a cleanup without bound (journal/bug-member-key-in-memory.md).
			b.mapping = &memory
			runtime.SetFinalizer(b.mapping, func(memory *[]byte) { _ = unix.Munmap(*memory) }) // Only an unknown mapping fails.
			return unsafe.Slice((*vole.Half)(unsafe.Pointer(&memory[0])), b.size)
		}
	}
	return make([]vole.Half, b.size)
}
