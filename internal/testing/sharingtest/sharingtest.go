// Package sharingtest holds all shares of a shard in one process and rebuilds
// private keys from them. Only tests may import it.
package sharingtest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ErrWrongKey is wrapped by VerifyShares if well-formed shares give another key.
var ErrWrongKey = errors.New("sharingtest: shares do not interpolate to the public key")

// SplitSecret returns the shares of secret on a random polynomial, and draws
// the secret too if it is nil.
func SplitSecret(c curve.ID, secret *curve.Scalar) (shares [seat.Count][curve.ScalarSize]byte, publicKey []byte) {
	var coefficients [seat.Threshold]curve.Scalar
	for i := range coefficients {
		coefficients[i].SetRandom(c)
	}
	if secret != nil {
		coefficients[0] = *secret
	}
	for index := range seat.Full.All() {
		share, x := new(curve.Scalar).SetUint64(c, 0), new(curve.Scalar).SetInt64(c, curve.GetX(index))
		for _, coefficient := range slices.Backward(coefficients[:]) {
			share.MultiplyAdd(share, x, &coefficient)
		}
		shares[index] = share.Encode()
	}
	return shares, new(curve.Point).MultiplyBase(&coefficients[0]).Encode()
}

// InterpolateSecret returns the value at 0 of the polynomial through the given
// slot of the share vectors of members, which are indexed by seat. It is the
// private key if members has at least 4 seats with shares of one epoch.
func InterpolateSecret(c curve.ID, shares [seat.Count][]byte, members seat.Set, slot int) (*curve.Scalar, error) {
	secret := new(curve.Scalar).SetUint64(c, 0)
	for index := range members.All() {
		if slot < 0 || len(shares[index]) < (slot+1)*curve.ScalarSize {
			return nil, fmt.Errorf("sharingtest: seat %d has %d bytes of shares and no slot %d", index, len(shares[index]), slot)
		}
		var share, coefficient curve.Scalar
		if err := share.Decode(c, shares[index][slot*curve.ScalarSize:][:curve.ScalarSize]); err != nil {
			return nil, fmt.Errorf("sharingtest: seat %d, slot %d: %w", index, slot, err)
		}
		secret.MultiplyAdd(coefficient.SetLagrange(c, members, index), &share, secret)
	}
	return secret, nil
}

// VerifyShares checks that at least 4 share vectors are non-empty and that, in
// every slot, every set of 4 of them interpolates to the private key of that
// slot's compressed public key. It costs one base multiplication per slot.
// In erasedSlots, every share must be 0 instead.
func VerifyShares(c curve.ID, shares [seat.Count][]byte, publicKeys []byte, erasedSlots ...int) error {
	present := seat.Full.Filter(func(index seat.Index) bool { return len(shares[index]) > 0 })
	if present.GetSize() < seat.Threshold {
		return fmt.Errorf("sharingtest: %d share vectors, expected at least %d", present.GetSize(), seat.Threshold)
	}
	pointSize := c.GetPointSize()
	slotCount := len(publicKeys) / pointSize
	for index := range present.All() {
		if len(shares[index]) != slotCount*curve.ScalarSize {
			return fmt.Errorf("sharingtest: seat %d has %d bytes of shares for %d public keys", index, len(shares[index]), slotCount)
		}
	}
	for slot := range slotCount {
		if slices.Contains(erasedSlots, slot) {
			for index := range present.All() {
				if [curve.ScalarSize]byte(shares[index][slot*curve.ScalarSize:]) != [curve.ScalarSize]byte{} {
					return fmt.Errorf("sharingtest: seat %d has a share in the erased slot %d", index, slot)
				}
			}
		} else if err := verifySlot(c, shares, present, slot, publicKeys[slot*pointSize:][:pointSize]); err != nil {
			return err
		}
	}
	return nil
}

var quorums = seat.ListSets(seat.Threshold)

func verifySlot(c curve.ID, shares [seat.Count][]byte, present seat.Set, slot int, publicKey []byte) error {
	var verified *curve.Scalar
	for _, members := range quorums {
		if members&present != members {
			continue
		}
		secret, err := InterpolateSecret(c, shares, members, slot)
		if err != nil {
			return err
		}
		if verified == nil && bytes.Equal(new(curve.Point).MultiplyBase(secret).Encode(), publicKey) {
			verified = secret
		}
		if verified == nil || !secret.IsEqual(verified) {
			return fmt.Errorf("%w: slot %d, seats %07b", ErrWrongKey, slot, members)
		}
	}
	return nil
}

// Shard is the state of all 7 members for one shard.
type Shard struct {
	Curve curve.ID
	// Shares holds the share vector of each seat.
	Shares [seat.Count][]byte
	// KeyVector and PublicKeys are the results of sharing.CombinePublicShares
	// and sharing.ExpandKeyVector.
	KeyVector, PublicKeys []byte

	random *rand.ChaCha8
}

// GenerateShard runs key generation for slotCount keys. randomSeed determines
// the keys and every later refresh.
func GenerateShard(t testing.TB, c curve.ID, slotCount int, randomSeed uint64) *Shard {
	t.Helper()
	var key [32]byte
	copy(key[:], fmt.Sprint(randomSeed))
	shard := &Shard{Curve: c, random: rand.NewChaCha8(key)}
	seeds := shard.DrawSeeds(len(sharing.KeygenSets))
	var publicShares [seat.Threshold][]byte
	var err error
	for index := range seat.Full.All() {
		shard.Shares[index], err = sharing.DeriveShares(c, index, SelectHeldSeeds(sharing.KeygenSets, seeds, index), slotCount)
		require.NoError(t, err)
		if index < seat.Threshold {
			publicShares[index], err = sharing.ComputePublicShares(c, shard.Shares[index])
			require.NoError(t, err)
		}
	}
	shard.KeyVector, err = sharing.CombinePublicShares(c, publicShares)
	require.NoError(t, err)
	shard.PublicKeys, err = sharing.ExpandKeyVector(c, shard.KeyVector)
	require.NoError(t, err)
	return shard
}

// DrawSeeds returns the next seedCount seeds of the shard's generator.
func (s *Shard) DrawSeeds(seedCount int) []sharing.Seed {
	seeds := make([]sharing.Seed, seedCount)
	for i := range seeds {
		_, _ = s.random.Read(seeds[i][:]) // Never fails.
	}
	return seeds
}

// RefreshShares moves every seat to the next epoch. It allocates new vectors,
// so an earlier copy of s.Shares keeps the earlier epoch.
func (s *Shard) RefreshShares(t testing.TB) {
	t.Helper()
	seeds := s.DrawSeeds(len(sharing.RefreshSets))
	for index := range seat.Full.All() {
		s.Shares[index] = bytes.Clone(s.Shares[index])
		require.NoError(t, sharing.AddZeroSharing(s.Curve, index, SelectHeldSeeds(sharing.RefreshSets, seeds, index), s.Shares[index]))
	}
}

// SelectHeldSeeds returns a copy of seeds, which is indexed like sets, with
// zeros for those that holder does not hold.
func SelectHeldSeeds(sets []seat.Set, seeds []sharing.Seed, holder seat.Index) []sharing.Seed {
	held := make([]sharing.Seed, len(seeds))
	for i, set := range sets {
		if !set.Has(holder) {
			held[i] = seeds[i]
		}
	}
	return held
}
