package volepool

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
)

// moveOffHeap maps memory for a large batch, until b is unreachable. On the heap, the garbage
// collector would allow as much garbage again, and the reserve would take twice its size.
// No slice of b.halves may outlive b, and vole.Half must have no pointers.
func (b *batch) moveOffHeap() {
	if len(b.halves) < largeBatchSize {
		return
	}
	memory, err := unix.Mmap(-1, 0, len(b.halves)*int(unsafe.Sizeof(vole.Half{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return // The heap serves as well.
	}
	moved := unsafe.Slice((*vole.Half)(unsafe.Pointer(&memory[0])), len(b.halves))
	copy(moved, b.halves)
	clear(b.halves)
	b.halves = moved
	runtime.AddCleanup(b, func(memory []byte) { _ = unix.Munmap(memory) }, memory) // Only an unknown mapping fails.
}
