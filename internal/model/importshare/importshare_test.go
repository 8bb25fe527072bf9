package importshare_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestMasksOpenBesideAnyThreeWrongReleases(t *testing.T) {
	statement, recipient := []byte("reservation"), importshare.NewRecipient()
	// Each share of a constant polynomial is the secret.
	secret := new(curve.Scalar).SetRandom(curve.Ed25519)
	sealShare := func(holder seat.Index, share *curve.Scalar) importshare.Release {
		release := importshare.Release{Epoch: 1, PublicKeys: new(curve.Point).MultiplyBase(secret).Encode()}
		require.NoError(t, release.Seal(statement, holder, recipient.PublicKey().Bytes(), new(share.Encode())[:]))
		return release
	}
	for _, corrupt := range []seat.Set{0b0000111, 0b1110000, 0b0101010, 0b1001001, 0b0011110} {
		var releases [seat.Count]importshare.Release
		for holder := range seat.Full.All() {
			if releases[holder] = sealShare(holder, secret); corrupt.Has(holder) && holder%3 == 0 {
				releases[holder].Ciphertext[0]++
			} else if corrupt.Has(holder) {
				releases[holder] = sealShare(holder, new(curve.Scalar).SetRandom(curve.Ed25519))
			}
		}
		masks, err := importshare.OpenMasks(curve.Ed25519, statement, recipient, &releases)
		if corrupt.GetSize() == seat.Threshold {
			require.Error(t, err)
			require.NotErrorIs(t, err, importshare.ErrTooFewShares)
			continue
		}
		require.NoError(t, err, "corrupt seats %v", corrupt)
		require.Equal(t, secret.Encode(), masks[0].Secret.Encode())
	}
}
