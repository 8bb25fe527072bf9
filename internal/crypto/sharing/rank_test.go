package sharing_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// computeRank returns the rank of rows, which have one column per seat, modulo order.
func computeRank(rows [][seat.Count]*big.Int, order *big.Int) int {
	rows = slices.Clone(rows)
	rank := 0
	for column := range seat.Count {
		pivotIndex := slices.IndexFunc(rows, func(row [seat.Count]*big.Int) bool { return row[column].Sign() != 0 })
		if pivotIndex < 0 {
			continue
		}
		pivot := rows[pivotIndex]
		rows = slices.Delete(rows, pivotIndex, pivotIndex+1)
		for i, row := range rows {
			for j := range row {
				entry := new(big.Int).Mul(row[j], pivot[column])
				rows[i][j] = entry.Mod(entry.Sub(entry, new(big.Int).Mul(pivot[j], row[column])), order)
			}
		}
		rank++
	}
	return rank
}

// A dealer's uniform degree-3 polynomial has 4 degrees of freedom, or 3 if its
// constant term is 0 as in Herzberg's refresh, and each share that a coalition
// sees removes one. The seeds that a coalition does not hold must leave exactly
// as many. Each seed's effect is measured by changing it in the real code.
func TestEveryCoalitionLearnsAsMuchAsFromADealer(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		for _, scheme := range []struct {
			name          string
			sets          []seat.Set
			dealerRank    int
			computeShares func(seat.Index, []sharing.Seed) ([]byte, error)
		}{
			{"keygen", sharing.KeygenSets, 4, func(self seat.Index, seeds []sharing.Seed) ([]byte, error) {
				return sharing.DeriveShares(c, self, seeds, 1)
			}},
			{"refresh", sharing.RefreshSets, 3, func(self seat.Index, seeds []sharing.Seed) ([]byte, error) {
				shares := make([]byte, curve.ScalarSize)
				return shares, sharing.AddZeroSharing(c, self, seeds, shares)
			}},
		} {
			order := curvetest.GetOrder(c)
			seeds := sharingtest.GenerateShard(t, c, 1, 4).DrawSeeds(len(scheme.sets))
			effects := make([][seat.Count]*big.Int, len(seeds))
			for i := range seeds {
				changedSeeds := slices.Clone(seeds)
				changedSeeds[i][0] ^= 1
				for self := range seat.Full.All() {
					before, err := scheme.computeShares(self, seeds)
					require.NoError(t, err)
					after, err := scheme.computeShares(self, changedSeeds)
					require.NoError(t, err)
					difference := new(big.Int).Sub(getShare(c, after, 0), getShare(c, before, 0))
					effects[i][self] = difference.Mod(difference, order)
					require.Equal(t, scheme.sets[i].Has(self), difference.Sign() == 0, "%s seed %d, seat %d", scheme.name, i, self)
				}
			}
			for coalition := range seat.Full + 1 {
				var unknownEffects [][seat.Count]*big.Int
				for i, set := range scheme.sets {
					if coalition&set == coalition {
						unknownEffects = append(unknownEffects, effects[i])
					}
				}
				require.Equal(t, max(scheme.dealerRank-coalition.GetSize(), 0), computeRank(unknownEffects, order),
					"%s, coalition %07b", scheme.name, coalition)
			}
		}
	})
}
