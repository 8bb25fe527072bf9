package sharing

import (
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// AddZeroSharing moves self's shares to the next epoch, in place. With x the
// coordinate of self, slot i gains
//
//	sum over the 15 pairs T without self of PRF(seed_T, i) * x * prod_{j in T} (x - j)
//
// which is a random degree-3 polynomial with constant term 0. seeds is indexed
// like RefreshSets; the entries that self does not hold are ignored. Seeds must
// be new for every shard and epoch.
func AddZeroSharing(c curve.ID, self seat.Index, seeds []Seed, shares []byte) error {
	terms, err := buildTerms("refresh", c, self, RefreshSets, seeds, curve.GetX(self))
	if err != nil {
		return err
	}
	scalars, err := decodeShares(c, shares)
	if err != nil {
		return err
	}
	defer clear(scalars)
	addTerms(c, terms, scalars)
	storeShares(shares, scalars)
	return nil
}
