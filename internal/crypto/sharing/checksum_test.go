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

func TestChecksumsOfEverySubset(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		keyChecksum, checksums := computeChecksums(t, sharingtest.GenerateShard(t, c, 3, 1), sharing.DeriveWeights(c, [32]byte{1}, 3))
		generator := new(curve.Point).SetGenerator(c)
		for members := range seat.Full + 1 {
			present := selectSeats(checksums, members)
			if members.GetSize() < seat.Threshold {
				require.ErrorIs(t, sharing.VerifyChecksums(c, keyChecksum, present), sharing.ErrMalformed)
				require.ErrorIs(t, dropResult(sharing.InterpolateChecksum(c, present, 0)), sharing.ErrMalformed)
				continue
			}
			require.NoError(t, sharing.VerifyChecksums(c, keyChecksum, present), "members %07b", members)
			require.ErrorIs(t, sharing.VerifyChecksums(c, addToPoint(t, keyChecksum, generator), present), sharing.ErrChecksumMismatch)
			for index := range members.All() {
				modified := present
				for _, wrong := range [][]byte{addToPoint(t, present[index], generator), new(curve.Point).SetIdentity(c).Encode()} {
					modified[index] = wrong
					require.ErrorIs(t, sharing.VerifyChecksums(c, keyChecksum, modified), sharing.ErrChecksumMismatch,
						"members %07b, wrong seat %d", members, index)
				}
			}
			for target := range seat.Full.All() {
				interpolated, err := sharing.InterpolateChecksum(c, present, target)
				require.NoError(t, err)
				require.Equal(t, checksums[target], interpolated, "members %07b, target %d", members, target)
			}
		}
	})
}

func TestEmptyChecksumIsAbsent(t *testing.T) {
	c := curve.Secp256k1
	keyChecksum, checksums := computeChecksums(t, sharingtest.GenerateShard(t, c, 1, 2), sharing.DeriveWeights(c, [32]byte{1}, 1))
	checksums[0] = []byte{} // The codec decodes nil as an empty slice.
	require.NoError(t, sharing.VerifyChecksums(c, keyChecksum, checksums))
}

// Torsion must neither hide an error nor make an absent member reject its own
// correct shares, and the result must not depend on which seats are present.
func TestTorsionInAChecksumHasNoEffect(t *testing.T) {
	c := curve.Ed25519
	keyChecksum, checksums := computeChecksums(t, sharingtest.GenerateShard(t, c, 2, 3), sharing.DeriveWeights(c, [32]byte{1}, 2))
	for _, torsion := range curvetest.ListTorsionPoints(t) {
		for _, members := range []seat.Set{0b1111, 0b1010101, 0b1101001, seat.Full} {
			for sender := range members.All() {
				present := selectSeats(checksums, members)
				present[sender] = addToPoint(t, present[sender], &torsion)
				require.NoError(t, sharing.VerifyChecksums(c, keyChecksum, present))
				for _, target := range []seat.Index{sender, 5} {
					interpolated, err := sharing.InterpolateChecksum(c, present, target)
					require.NoError(t, err)
					require.Equal(t, checksums[target], interpolated)
				}
				for _, wrong := range [][]byte{addToPoint(t, present[sender], new(curve.Point).SetGenerator(c)), torsion.Encode()} {
					present[sender] = wrong
					require.ErrorIs(t, sharing.VerifyChecksums(c, keyChecksum, present), sharing.ErrChecksumMismatch)
				}
			}
		}
	}
}
