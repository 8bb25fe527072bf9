package processtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoreSetsAreDisjointAndLargeEnough(t *testing.T) {
	const coresPerCluster = DeadlineCoreCount
	var cores []int
	for core := range 70 {
		cores = append(cores, 2*core)
		coreSets := partitionCores(cores, coresPerCluster)
		require.Equal(t, cores, slices.Concat(coreSets...))
		for _, coreSet := range coreSets {
			require.GreaterOrEqual(t, len(coreSet), min(coresPerCluster, len(cores)))
			require.Less(t, len(coreSet), 2*coresPerCluster)
		}
	}
}
