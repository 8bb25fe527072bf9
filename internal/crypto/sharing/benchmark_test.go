package sharing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

func BenchmarkShard(b *testing.B) {
	for _, c := range curve.IDs {
		for _, slotCount := range []int{4, 1024} {
			b.Run(fmt.Sprintf("%v/slots=%d", c, slotCount), func(b *testing.B) { benchmarkShard(b, c, slotCount) })
		}
	}
}

func benchmarkShard(b *testing.B, c curve.ID, slotCount int) {
	shard := sharingtest.GenerateShard(b, c, slotCount, 1)
	seeds := shard.DrawSeeds(len(sharing.KeygenSets))
	weights := sharing.DeriveWeights(c, seeds[0], slotCount)
	keyChecksum, checksums := computeChecksums(b, shard, weights)
	publicShares := computePublicShares(b, shard)
	shares := shard.Shares[6]

	// The work of all 7 members, of which one combines the public shares.
	generateKeys := func() error {
		generated := sharingtest.GenerateShard(b, c, slotCount, 1)
		for index := range seat.Full.All() {
			if index > 0 { // GenerateShard has expanded the key vector once.
				require.NoError(b, dropResult(sharing.ExpandKeyVector(c, generated.KeyVector)))
			}
			memberWeights := sharing.DeriveWeights(c, seeds[0], slotCount)
			require.NoError(b, dropResult(sharing.ComputeChecksum(c, memberWeights, generated.Shares[index])))
			require.NoError(b, dropResult(sharing.ComputeKeyChecksum(c, memberWeights, generated.PublicKeys)))
			require.NoError(b, sharing.VerifyChecksums(c, keyChecksum, checksums))
		}
		return nil
	}
	for _, operation := range []struct {
		name string
		run  func() error
	}{
		{"AddZeroSharing", func() error { return sharing.AddZeroSharing(c, 6, seeds[:len(sharing.RefreshSets)], shares) }},
		{"DeriveShares", func() error { return dropResult(sharing.DeriveShares(c, 6, seeds, slotCount)) }},
		{"ComputePublicShares", func() error { return dropResult(sharing.ComputePublicShares(c, shares)) }},
		{"CombinePublicShares", func() error { return dropResult(sharing.CombinePublicShares(c, publicShares)) }},
		{"ExpandKeyVector", func() error { return dropResult(sharing.ExpandKeyVector(c, shard.KeyVector)) }},
		{"DeriveWeights", func() error { sharing.DeriveWeights(c, seeds[0], slotCount); return nil }},
		{"ComputeChecksum", func() error { return dropResult(sharing.ComputeChecksum(c, weights, shares)) }},
		{"ComputeKeyChecksum", func() error { return dropResult(sharing.ComputeKeyChecksum(c, weights, shard.PublicKeys)) }},
		{"VerifyChecksums", func() error { return sharing.VerifyChecksums(c, keyChecksum, checksums) }},
		{"InterpolateChecksum", func() error { return dropResult(sharing.InterpolateChecksum(c, checksums, 6)) }},
		{"ComputeRepairPart", func() error {
			return dropResult(sharing.ComputeRepairPart(c, 6, 0b1111000, 0, [seat.Count]sharing.Seed(seeds), shares))
		}},
		{"GenerateKeysOnAllMembers", generateKeys},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, operation.run())
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*slotCount), "ns/key")
		})
	}
}
