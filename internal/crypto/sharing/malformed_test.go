package sharing_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

func TestMalformedInputIsRejected(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		const helpers, unknownCurve = 0b1111, 9
		shard := sharingtest.GenerateShard(t, c, 2, 1)
		shares, keys := shard.Shares[0], shard.PublicKeys
		originalShares := bytes.Clone(shares)
		keygenSeeds := shard.DrawSeeds(len(sharing.KeygenSets))
		refreshSeeds, pairSeeds := keygenSeeds[:len(sharing.RefreshSets)], [seat.Count]sharing.Seed(keygenSeeds)
		weights := sharing.DeriveWeights(c, [32]byte{1}, 2)
		keyChecksum, checksums := computeChecksums(t, shard, weights)
		requireMalformed := func(err error) {
			t.Helper()
			require.ErrorIs(t, err, sharing.ErrMalformed)
		}

		oversized := make([]byte, (sharing.MaxSlotCount+1)*curve.ScalarSize)
		for _, invalid := range [][]byte{nil, shares[:63], slices.Concat(shares[:32], bytes.Repeat([]byte{0xff}, 32)), oversized} {
			original := bytes.Clone(invalid)
			requireMalformed(sharing.AddZeroSharing(c, 0, refreshSeeds, invalid))
			requireMalformed(dropResult(sharing.ComputePublicShares(c, invalid)))
			requireMalformed(dropResult(sharing.ComputeChecksum(c, weights, invalid)))
			requireMalformed(dropResult(sharing.ComputeRepairPart(c, 0, helpers, 6, pairSeeds, invalid)))
			requireMalformed(dropResult(sharing.SumRepairParts(c, [][]byte{shares, shares, shares, invalid})))
			require.Equal(t, original, invalid)
		}
		invalidPoint := bytes.Repeat([]byte{0xff}, c.GetPointSize())
		for _, invalid := range [][]byte{nil, keys[1:], slices.Concat(keys[:c.GetPointSize()], invalidPoint)} {
			requireMalformed(dropResult(sharing.CombinePublicShares(c, [4][]byte{keys, keys, keys, invalid})))
			requireMalformed(dropResult(sharing.ExpandKeyVector(c, invalid)))
			requireMalformed(dropResult(sharing.ComputeKeyChecksum(c, weights, invalid)))
		}
		for _, invalid := range [][]byte{keyChecksum[1:], invalidPoint, keys} {
			modified := checksums
			modified[1] = invalid
			requireMalformed(sharing.VerifyChecksums(c, invalid, checksums))
			requireMalformed(sharing.VerifyChecksums(c, keyChecksum, modified))
			requireMalformed(dropResult(sharing.InterpolateChecksum(c, modified, 0)))
		}
		for _, invalid := range []seat.Index{seat.Count, 8, 255} {
			requireMalformed(sharing.AddZeroSharing(c, invalid, refreshSeeds, shares))
			requireMalformed(dropResult(sharing.DeriveShares(c, invalid, keygenSeeds, 2)))
			requireMalformed(dropResult(sharing.InterpolateChecksum(c, checksums, invalid)))
			requireMalformed(dropResult(sharing.ComputeRepairPart(c, invalid, helpers, 6, pairSeeds, shares)))
			requireMalformed(dropResult(sharing.ComputeRepairPart(c, 0, helpers, invalid, pairSeeds, shares)))
		}
		// Too few, too many, without self, with the recipient, with seat 7.
		for _, invalid := range []seat.Set{0b111, 0b11111, 0b11110, 0b1000111, 0b10000111} {
			requireMalformed(dropResult(sharing.ComputeRepairPart(c, 0, invalid, 6, pairSeeds, shares)))
		}
		for _, slotCount := range []int{-1, 0, sharing.MaxSlotCount + 1} {
			requireMalformed(dropResult(sharing.DeriveShares(c, 0, keygenSeeds, slotCount)))
			require.Zero(t, sharing.DeriveWeights(c, [32]byte{1}, slotCount))
		}
		otherCurve := curve.Ed25519 + curve.Secp256k1 - c
		for _, invalid := range []sharing.Weights{{}, sharing.DeriveWeights(c, [32]byte{1}, 3), sharing.DeriveWeights(otherCurve, [32]byte{1}, 2)} {
			requireMalformed(dropResult(sharing.ComputeChecksum(c, invalid, shares)))
			requireMalformed(dropResult(sharing.ComputeKeyChecksum(c, invalid, keys)))
		}
		for _, partCount := range []int{0, 3, 5} {
			requireMalformed(dropResult(sharing.SumRepairParts(c, shard.Shares[:partCount])))
		}
		requireMalformed(dropResult(sharing.SumRepairParts(c, [][]byte{shares, shares, shares, shares[:32]})))
		requireMalformed(dropResult(sharing.CombinePublicShares(c, [4][]byte{keys, keys, keys, keyChecksum})))
		requireMalformed(sharing.AddZeroSharing(c, 0, keygenSeeds, shares))
		requireMalformed(dropResult(sharing.DeriveShares(c, 0, refreshSeeds, 2)))
		requireMalformed(sharing.AddZeroSharing(c, 0, sharingtest.SelectHeldSeeds(sharing.RefreshSets, refreshSeeds, 1), shares))
		requireMalformed(dropResult(sharing.ComputeRepairPart(c, 0, helpers, 6, [seat.Count]sharing.Seed{}, shares)))
		requireMalformed(sharing.AddZeroSharing(unknownCurve, 0, refreshSeeds, shares))
		requireMalformed(dropResult(sharing.DeriveShares(unknownCurve, 0, keygenSeeds, 2)))
		requireMalformed(dropResult(sharing.ExpandKeyVector(unknownCurve, keys)))
		requireMalformed(sharing.VerifyChecksums(unknownCurve, keyChecksum, checksums))
		require.Equal(t, originalShares, shares)
	})
}

func TestSeedIsNotPrinted(t *testing.T) {
	require.Equal(t, "[seed (redacted)]", fmt.Sprintf("%x", []sharing.Seed{{1}}))
}

// FuzzDecodeVectors passes one input to every decoder. Functions that take the
// same kind of vector must agree on whether it is well formed.
func FuzzDecodeVectors(f *testing.F) {
	var seeds []sharing.Seed
	for _, c := range curve.IDs {
		shard := sharingtest.GenerateShard(f, c, 2, 1)
		seeds = shard.DrawSeeds(len(sharing.RefreshSets))
		for _, data := range [][]byte{nil, shard.Shares[0], shard.KeyVector, new(curve.Point).SetIdentity(c).Encode()} {
			f.Add(uint8(c), data)
			f.Add(uint8(c+2), data)
		}
	}
	f.Fuzz(func(t *testing.T, id uint8, data []byte) {
		c := curve.ID(id)
		isAccepted := func(err error) bool {
			if err != nil {
				require.ErrorIs(t, err, sharing.ErrMalformed)
			}
			return err == nil
		}
		shareWeights := sharing.DeriveWeights(c, seeds[0], len(data)/curve.ScalarSize)
		isShareVector := isAccepted(sharing.AddZeroSharing(c, 0, seeds, bytes.Clone(data)))
		require.Equal(t, isShareVector, isAccepted(dropResult(sharing.ComputePublicShares(c, data))))
		require.Equal(t, isShareVector, isAccepted(dropResult(sharing.ComputeChecksum(c, shareWeights, data))))
		require.Equal(t, isShareVector, isAccepted(dropResult(sharing.ComputeRepairPart(c, 0, 0b1111, 6, [seat.Count]sharing.Seed(seeds), data))))
		require.Equal(t, isShareVector, isAccepted(dropResult(sharing.SumRepairParts(c, [][]byte{data, data, data, data}))))

		// Equal points are the values of a constant polynomial.
		combined, err := sharing.CombinePublicShares(c, [4][]byte{data, data, data, data})
		isPointVector := isAccepted(err)
		if isPointVector {
			require.Equal(t, data, combined)
		}
		keyWeights := sharing.DeriveWeights(c, seeds[0], len(data)/max(c.GetPointSize(), 1))
		require.Equal(t, isPointVector, isAccepted(dropResult(sharing.ComputeKeyChecksum(c, keyWeights, data))))
		if isAccepted(dropResult(sharing.ExpandKeyVector(c, data))) {
			require.True(t, isPointVector)
		}
		isPoint, checksums := isPointVector && len(data) == c.GetPointSize(), [seat.Count][]byte{data, nil, data, data, nil, data, data}
		require.Equal(t, isPoint, isAccepted(sharing.VerifyChecksums(c, data, checksums)))
		require.Equal(t, isPoint, isAccepted(dropResult(sharing.InterpolateChecksum(c, checksums, 1))))
	})
}
