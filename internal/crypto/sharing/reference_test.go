package sharing_test

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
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

// computeReferencePRF derives one slot's output from single AES blocks. It
// shares no code with the package, so it also fixes the stored format.
func computeReferencePRF(t *testing.T, purpose string, c curve.ID, seed sharing.Seed, slot, outputSize int) *big.Int {
	t.Helper()
	key := sha256.Sum256(slices.Concat([]byte("dilmun/v1/sharing/"+purpose), []byte{0, byte(c)}, seed[:]))
	block, err := aes.NewCipher(key[:])
	require.NoError(t, err)
	output := make([]byte, outputSize)
	for offset := 0; offset < outputSize; offset += aes.BlockSize {
		binary.BigEndian.PutUint64(output[offset+8:], uint64((slot*outputSize+offset)/aes.BlockSize))
		block.Encrypt(output[offset:], output[offset:])
	}
	slices.Reverse(output)
	return new(big.Int).SetBytes(output)
}

func computeReferenceWeight(t *testing.T, c curve.ID, seed sharing.Seed, slot int) *big.Int {
	t.Helper()
	return computeReferencePRF(t, "weights", c, seed, slot, 16)
}

// computeReferenceShare sums over all seeds, including those that the member at
// x does not hold, whose polynomials are zero at x.
func computeReferenceShare(t *testing.T, purpose string, c curve.ID, sets []seat.Set, seeds []sharing.Seed, slot int, x int64) *big.Int {
	t.Helper()
	sum := new(big.Int)
	for i, set := range sets {
		product := computeReferencePRF(t, purpose, c, seeds[i], slot, 48)
		for root := range set.All() {
			product.Mul(product, big.NewInt(x-int64(root)-1))
		}
		sum.Add(sum, product)
	}
	return sum
}

func TestSharesAndChecksumsMatchBigIntegers(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		seeds := sharingtest.GenerateShard(t, c, 1, 1).DrawSeeds(len(sharing.KeygenSets))
		refreshSeeds := seeds[:len(sharing.RefreshSets)]
		// The slot counts are below, at and above the chunk size.
		for self, slotCount := range [seat.Count]int{130, 1, 4, 63, 64, 128, 65} {
			x := int64(self) + 1
			var expectedShares, expectedRefreshed []byte
			weightedSum := new(big.Int)
			for slot := range slotCount {
				share := computeReferenceShare(t, "keygen", c, sharing.KeygenSets, seeds, slot, x)
				expectedShares = append(expectedShares, curvetest.EncodeScalar(c, share)...)
				delta := computeReferenceShare(t, "refresh", c, sharing.RefreshSets, refreshSeeds, slot, x)
				share.Add(share, delta.Mul(delta, big.NewInt(x)))
				expectedRefreshed = append(expectedRefreshed, curvetest.EncodeScalar(c, share)...)
				weightedSum.Add(weightedSum, share.Mul(share, computeReferenceWeight(t, c, seeds[0], slot)))
			}

			shares, err := sharing.DeriveShares(c, seat.Index(self), seeds, slotCount)
			require.NoError(t, err)
			require.Equal(t, expectedShares, shares)
			require.NoError(t, sharing.AddZeroSharing(c, seat.Index(self), refreshSeeds, shares))
			require.Equal(t, expectedRefreshed, shares)

			checksum, err := sharing.ComputeChecksum(c, sharing.DeriveWeights(c, seeds[0], slotCount), shares)
			require.NoError(t, err)
			var logarithm curve.Scalar
			require.NoError(t, logarithm.Decode(c, curvetest.EncodeScalar(c, weightedSum)))
			require.Equal(t, new(curve.Point).MultiplyBase(&logarithm).Encode(), checksum)
		}
	})
}
