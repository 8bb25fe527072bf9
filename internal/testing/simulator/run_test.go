package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// getQuickSeedCount keeps the tests of this package under a minute.
func getQuickSeedCount() uint64 {
	if testenv.HasRaceDetector() || testing.Short() {
		return 1
	}
	return 16
}

func TestQuickSeeds(t *testing.T) {
	marks := map[string]int{}
	for seed := uint64(1); seed <= getQuickSeedCount(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range RunSeed(t, seed).Marks {
				marks[name] += count
			}
		})
	}
	for _, name := range []string{"key generation", "refresh with exactly 4 participants", "catch-up page served", "signature: ed25519"} {
		assert.Positive(t, marks[name], "no seed reached %q", name)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	const seed = 17
	first, second := RunSeed(t, seed), RunSeed(t, seed)
	require.Equal(t, first.GetTraceChecksum(), second.GetTraceChecksum())
	require.Equal(t, first.GetTime(), second.GetTime())
	require.Equal(t, first.Marks, second.Marks)
	require.NotEqual(t, StartGroup(t, Options{Seed: 1}).GetTraceChecksum(), StartGroup(t, Options{Seed: 2}).GetTraceChecksum())
}
