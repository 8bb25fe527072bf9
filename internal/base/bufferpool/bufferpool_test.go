package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetReturnsTheRequestedSizeAfterAnyPut(t *testing.T) {
	sizes := []int{0, 1, MinSize - 1, MinSize, MinSize + 1, 2*MinSize - 1, maxSize - 1, maxSize, maxSize + 1}
	for _, recycledSize := range sizes {
		for _, size := range sizes {
			Put(make([]byte, recycledSize))
			buffer := Get(size)
			require.Len(t, buffer, size)
			Put(buffer)
		}
	}
}
