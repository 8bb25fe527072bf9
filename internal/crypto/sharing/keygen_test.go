package sharing_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// recombineKeys replaces the shard's public keys with those that vectors give.
func recombineKeys(t *testing.T, shard *sharingtest.Shard, vectors [seat.Threshold][]byte) {
	t.Helper()
	var err error
	shard.KeyVector, err = sharing.CombinePublicShares(shard.Curve, vectors)
	require.NoError(t, err)
	shard.PublicKeys, err = sharing.ExpandKeyVector(shard.Curve, shard.KeyVector)
	require.NoError(t, err)
}

func TestFullShardHasDistinctKeysThatMatchItsChecksums(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		shard := sharingtest.GenerateShard(t, c, 1024, 1)
		distinctKeys := map[string]bool{}
		for key := range slices.Chunk(shard.PublicKeys, c.GetPointSize()) {
			distinctKeys[string(key)] = true
		}
		require.Len(t, distinctKeys, 1024)
		require.NoError(t, verifyShard(t, shard, sha256.Sum256(shard.PublicKeys)))
	})
}

func TestChecksumsDetectWrongPublicShares(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		shard := sharingtest.GenerateShard(t, c, 3, 2)
		for sender := range seat.Threshold {
			vectors := computePublicShares(t, shard)
			vectors[sender] = addToPoint(t, vectors[sender], new(curve.Point).SetGenerator(c))
			recombineKeys(t, shard, vectors)
			require.ErrorIs(t, verifyShard(t, shard, sha256.Sum256(shard.PublicKeys)), sharing.ErrChecksumMismatch)
		}
	})
}

// This is why all 7 members take part: a sender whose public shares and checksum
// both come from false shares passes among seats 0 to 3, but not with a fifth.
func TestFalseSharesPassFourChecksumsButNotFive(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		shard := sharingtest.GenerateShard(t, c, 2, 3)
		shard.Shares[1] = sharingtest.GenerateShard(t, c, 2, 4).Shares[1]
		recombineKeys(t, shard, computePublicShares(t, shard))
		keyChecksum, checksums := computeChecksums(t, shard, sharing.DeriveWeights(c, sha256.Sum256(shard.PublicKeys), 2))
		require.NoError(t, sharing.VerifyChecksums(c, keyChecksum, selectSeats(checksums, 0b1111)))
		require.ErrorIs(t, sharing.VerifyChecksums(c, keyChecksum, selectSeats(checksums, 0b11111)), sharing.ErrChecksumMismatch)
	})
}

func TestTorsionInPublicSharesDoesNotChangeTheKeys(t *testing.T) {
	shard := sharingtest.GenerateShard(t, curve.Ed25519, 2, 5)
	expectedKeys := shard.PublicKeys
	for _, torsion := range curvetest.ListTorsionPoints(t) {
		for sender := range seat.Threshold {
			vectors := computePublicShares(t, shard)
			vectors[sender] = addToPoint(t, vectors[sender], &torsion)
			recombineKeys(t, shard, vectors)
			require.Equal(t, expectedKeys, shard.PublicKeys)
		}
	}
}

func TestExpandKeyVectorRejectsIdentityAndSmallOrderPoints(t *testing.T) {
	points := curvetest.ListTorsionPoints(t)
	for _, c := range curve.IDs {
		points = append(points, *new(curve.Point).SetIdentity(c))
	}
	for _, point := range points {
		c := point.GetCurve()
		_, err := sharing.ExpandKeyVector(c, point.AppendEncoding(new(curve.Point).SetGenerator(c).Encode()))
		require.ErrorIs(t, err, sharing.ErrMalformed)
		require.ErrorContains(t, err, "slot 1")
	}
}
