package retry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesUpToItsBound(t *testing.T) {
	require.Equal(t, MinBackoff, ComputeBackoff(1))
	require.Equal(t, 8*MinBackoff, ComputeBackoff(4))
	for _, failureCount := range []int{5, 64, 1 << 20} {
		require.Equal(t, MaxBackoff, ComputeBackoff(failureCount))
	}
}
