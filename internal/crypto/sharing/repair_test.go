package sharing_test

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// drawPairSeeds returns a symmetric matrix with one seed per pair of seats.
func drawPairSeeds(shard *sharingtest.Shard) (pairSeeds [seat.Count][seat.Count]sharing.Seed) {
	for i := range seat.Count {
		for j, seed := range shard.DrawSeeds(i) {
			pairSeeds[i][j], pairSeeds[j][i] = seed, seed
		}
	}
	return pairSeeds
}

func computeRepairParts(t *testing.T, shard *sharingtest.Shard, helpers seat.Set, recipient seat.Index) (parts [][]byte) {
	t.Helper()
	pairSeeds := drawPairSeeds(shard)
	for self := range helpers.All() {
		part, err := sharing.ComputeRepairPart(shard.Curve, self, helpers, recipient, pairSeeds[self], shard.Shares[self])
		require.NoError(t, err)
		parts = append(parts, part)
	}
	return parts
}

func TestEveryHelperSetRepairsEveryRecipient(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		shard := sharingtest.GenerateShard(t, c, 66, 1)
		shard.RefreshShares(t)
		for _, helpers := range seat.ListSets(seat.Threshold) {
			for recipient := range (seat.Full &^ helpers).All() {
				repaired, err := sharing.SumRepairParts(c, computeRepairParts(t, shard, helpers, recipient))
				require.NoError(t, err)
				require.Equal(t, shard.Shares[recipient], repaired, "helpers %07b, recipient %d", helpers, recipient)
			}
		}
	})
}

// The part for zero shares is the mask itself. Even if a caller reuses its pair
// seeds, no mask may be zero or repeat across slots, helper sets or recipients.
func TestRepairMasksNeverRepeat(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		const slotCount = 2
		shard := sharingtest.GenerateShard(t, c, slotCount, 2)
		seenMasks := map[string]bool{"0": true}
		for range 2 {
			pairSeeds := drawPairSeeds(shard)
			for _, helpers := range seat.ListSets(seat.Threshold) {
				for recipient := range (seat.Full &^ helpers).All() {
					for self := range helpers.All() {
						masks, err := sharing.ComputeRepairPart(c, self, helpers, recipient, pairSeeds[self], make([]byte, slotCount*curve.ScalarSize))
						require.NoError(t, err)
						for slot := range slotCount {
							mask := getShare(c, masks, slot).String()
							require.False(t, seenMasks[mask], "helpers %07b, recipient %d, self %d", helpers, recipient, self)
							seenMasks[mask] = true
						}
					}
				}
			}
		}
	})
}

func TestFreshWeightsDetectAnErrorThatKnownWeightsCancel(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		const slotCount, recipient = 8, 6
		shard := sharingtest.GenerateShard(t, c, slotCount, 3)
		knownSeed, freshSeed := sharing.Seed{1}, sharing.Seed{2}
		parts := computeRepairParts(t, shard, 0b1111, recipient)
		// The errors w[i+1] in slot i and -w[i] in slot i+1 have the weighted sum 0.
		for slot := 0; slot < slotCount; slot += 2 {
			parts[0] = addToShare(c, parts[0], slot, computeReferenceWeight(t, c, knownSeed, slot+1))
			parts[0] = addToShare(c, parts[0], slot+1, new(big.Int).Neg(computeReferenceWeight(t, c, knownSeed, slot)))
		}
		repaired, err := sharing.SumRepairParts(c, parts)
		require.NoError(t, err)
		for slot := range slotCount {
			require.NotEqual(t, getShare(c, shard.Shares[recipient], slot), getShare(c, repaired, slot))
		}
		shard.Shares[recipient] = repaired
		require.NoError(t, verifyShard(t, shard, knownSeed))
		require.ErrorIs(t, verifyShard(t, shard, freshSeed), sharing.ErrChecksumMismatch)
	})
}
