package sharing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

func TestAllQuorumsKeepTheKeysAndEveryShareChangesFor42Epochs(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		const slotCount = 5
		shard := sharingtest.GenerateShard(t, c, slotCount, 1)
		seenShares := map[string]bool{}
		for epoch := range 43 {
			if epoch > 0 {
				shard.RefreshShares(t)
			}
			require.NoError(t, sharingtest.VerifyShares(c, shard.Shares, shard.PublicKeys), "epoch %d", epoch)
			require.NoError(t, verifyShard(t, shard, [32]byte{1}), "epoch %d", epoch)
			for _, shares := range shard.Shares {
				for slot := range slotCount {
					seenShares[getShare(c, shares, slot).String()] = true
				}
			}
			require.Len(t, seenShares, (epoch+1)*seat.Count*slotCount, "a share repeated in epoch %d", epoch)
		}
	})
}

func TestMixedEpochsAndThreeSharesDoNotRebuildAKey(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		shard := sharingtest.GenerateShard(t, c, 1, 2)
		oldShares := shard.Shares
		shard.RefreshShares(t)
		for _, quorum := range seat.ListSets(seat.Threshold) {
			for stale := seat.Set(1); stale < quorum; stale++ {
				if stale&quorum != stale {
					continue
				}
				mixed := selectSeats(shard.Shares, quorum)
				for index := range stale.All() {
					mixed[index] = oldShares[index]
				}
				require.ErrorIs(t, sharingtest.VerifyShares(c, mixed, shard.PublicKeys), sharingtest.ErrWrongKey,
					"quorum %07b, stale %07b", quorum, stale)
			}
		}
		for _, triple := range seat.ListSets(seat.Threshold - 1) {
			secret, err := sharingtest.InterpolateSecret(c, shard.Shares, triple, 0)
			require.NoError(t, err)
			require.NotEqual(t, shard.PublicKeys, new(curve.Point).MultiplyBase(secret).Encode())
		}
	})
}

func TestChecksumDetectsEveryWrongSeed(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		const affectedSeat = 2
		for wrongIndex, set := range sharing.RefreshSets {
			shard := sharingtest.GenerateShard(t, c, 1, 3)
			seeds := shard.DrawSeeds(len(sharing.RefreshSets))
			for index := range seat.Full.Without(affectedSeat).All() {
				require.NoError(t, sharing.AddZeroSharing(c, index, seeds, shard.Shares[index]))
			}
			seeds[wrongIndex][0] ^= 1
			require.NoError(t, sharing.AddZeroSharing(c, affectedSeat, seeds, shard.Shares[affectedSeat]))
			if err := verifyShard(t, shard, [32]byte{1}); set.Has(affectedSeat) {
				require.NoError(t, err, "seed %d is not held and must be ignored", wrongIndex)
			} else {
				require.ErrorIs(t, err, sharing.ErrChecksumMismatch, "seed %d", wrongIndex)
			}
		}
	})
}
