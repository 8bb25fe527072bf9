package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// quickSeedCount keeps the tests of this package under a minute.
const quickSeedCount = 16

func TestQuickSeeds(t *testing.T) {
	marks := map[string]int{}
	seeds := []uint64{1}
	expectedMarks := []string{"key generation", "refresh with exactly 4 participants", "catch-up page served", "signature: ed25519"}
	// ECDSA's setups take minutes under the race detector, which finds nothing on one goroutine.
	if !testenv.HasRaceDetector() && !testing.Short() {
		for seed := uint64(2); seed <= quickSeedCount; seed++ {
			seeds = append(seeds, seed)
		}
		seeds = append(seeds, ecdsaSeedPeriod-1, faultFreeECDSASeed)
		expectedMarks = append(expectedMarks, "signature: bip340", "signature: ecdsa-secp256k1", "final error: conflict", "request of a revoked credential")
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range RunSeed(t, seed).Marks {
				marks[name] += count
			}
		})
	}
	for _, name := range expectedMarks {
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
