package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowKeepsTheContentAndSharesNoMemory(t *testing.T) {
	sizes := []int{0, 1, MinSize - 1, MinSize, MinSize + 1, maxSize, maxSize + 1}
	for _, size := range sizes {
		for _, addedSize := range sizes {
			expected := bytes.Repeat([]byte{1}, size)
			grown := Grow(append(Get(size)[:0], expected...), addedSize)
			clear(Get(size))
			require.True(t, bytes.Equal(expected, grown))
			require.GreaterOrEqual(t, cap(grown), size+addedSize)
		}
	}
}
