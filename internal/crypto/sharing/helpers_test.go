package sharing_test

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

func computeChecksums(t testing.TB, shard *sharingtest.Shard, weights sharing.Weights) (keyChecksum []byte, checksums [seat.Count][]byte) {
	t.Helper()
	keyChecksum, err := sharing.ComputeKeyChecksum(shard.Curve, weights, shard.PublicKeys)
	require.NoError(t, err)
	for index, shares := range shard.Shares {
		checksums[index], err = sharing.ComputeChecksum(shard.Curve, weights, shares)
		require.NoError(t, err)
	}
	return keyChecksum, checksums
}

func computePublicShares(t testing.TB, shard *sharingtest.Shard) (vectors [seat.Threshold][]byte) {
	t.Helper()
	for index := range vectors {
		var err error
		vectors[index], err = sharing.ComputePublicShares(shard.Curve, shard.Shares[index])
		require.NoError(t, err)
	}
	return vectors
}

// getShare returns the share in one slot of a vector.
func getShare(c curve.ID, shares []byte, slot int) *big.Int {
	return curvetest.DecodeInteger(c, shares[slot*curve.ScalarSize:][:curve.ScalarSize])
}

// addToShare returns a copy of shares with addend added to one slot.
func addToShare(c curve.ID, shares []byte, slot int, addend *big.Int) []byte {
	modified := bytes.Clone(shares)
	copy(modified[slot*curve.ScalarSize:], curvetest.EncodeScalar(c, new(big.Int).Add(getShare(c, shares, slot), addend)))
	return modified
}

// addToPoint returns a copy of a point vector with addend added to slot 0.
func addToPoint(t *testing.T, vector []byte, addend *curve.Point) []byte {
	t.Helper()
	c := addend.GetCurve()
	var point curve.Point
	require.NoError(t, point.Decode(c, vector[:c.GetPointSize()]))
	return append(point.Add(&point, addend).Encode(), vector[c.GetPointSize():]...)
}

// selectSeats returns values without the entries of the seats outside members.
func selectSeats(values [seat.Count][]byte, members seat.Set) (selected [seat.Count][]byte) {
	for index := range members.All() {
		selected[index] = values[index]
	}
	return selected
}

// verifyShard checks all 7 share vectors against the public keys by checksums.
func verifyShard(t *testing.T, shard *sharingtest.Shard, weightSeed [32]byte) error {
	t.Helper()
	weights := sharing.DeriveWeights(shard.Curve, weightSeed, len(shard.Shares[0])/curve.ScalarSize)
	keyChecksum, checksums := computeChecksums(t, shard, weights)
	return sharing.VerifyChecksums(shard.Curve, keyChecksum, checksums)
}

func dropResult(_ []byte, err error) error { return err }
