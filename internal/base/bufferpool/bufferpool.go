// Package bufferpool recycles the memory of large messages, which would
// otherwise cause most of a node's garbage collections.
package bufferpool

import (
	"slices"
	"sync"
)

// Sizes from MinSize to maxSize are pooled, rounded up to a multiple of MinSize.
const (
	// MinSize is the smallest size that is pooled.
	MinSize = 16 << 10
	maxSize = 256 << 10
)

// pools is indexed by capacity / MinSize.
var pools [maxSize/MinSize + 1]sync.Pool

// Get returns size bytes with unspecified content. Calling Put is optional.
func Get(size int) []byte {
	if size < MinSize || size > maxSize {
		return make([]byte, size)
	}
	class := (size + MinSize - 1) / MinSize
	if buffer, isFound := pools[class].Get().(*[]byte); isFound {
		return (*buffer)[:size]
	}
	return make([]byte, size, class*MinSize)
}

// Grow is slices.Grow for a buffer to which no other reference exists. It recycles the memory that it replaces.
func Grow(buffer []byte, addedSize int) []byte {
	size := len(buffer) + addedSize
	if size <= cap(buffer) || size < MinSize {
		return slices.Grow(buffer, addedSize)
	}
	grown := append(Get(max(size, 2*len(buffer)))[:0], buffer...)
	Put(buffer)
	return grown
}

// Put recycles buffer, to which no other reference may remain. It does not zero it.
func Put(buffer []byte) {
	if size := cap(buffer); size >= MinSize && size <= maxSize {
		pools[size/MinSize].Put(new(buffer))
	}
}
