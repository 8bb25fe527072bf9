package exchange

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	seedSize = len(sharing.Seed{})
	// The purposes of ciphertexts.
	purposeDeal  = "deal"
	purposeSeeds = "seeds"
)

// sealSeeds encrypts the seeds with the given numbers.
func sealSeeds(key upke.PublicKey, context []byte, seeds []sharing.Seed, numbers []int) ([]byte, error) {
	plaintext := make([]byte, 0, len(numbers)*seedSize)
	for _, number := range numbers {
		plaintext = append(plaintext, seeds[number][:]...)
	}
	defer clear(plaintext)
	return upke.Seal(key, context, plaintext)
}

// openSeeds decrypts the result of sealSeeds and visits each seed.
func openSeeds(key upke.PrivateKey, context, ciphertext []byte, numbers []int, visit func(number int, seed *sharing.Seed)) error {
	plaintext, err := upke.Open(key, context, ciphertext)
	if err != nil {
		return err
	}
	defer clear(plaintext)
	if len(plaintext) != len(numbers)*seedSize {
		return fmt.Errorf("%d bytes of seeds, expected %d", len(plaintext), len(numbers)*seedSize)
	}
	for i, number := range numbers {
		visit(number, (*sharing.Seed)(plaintext[i*seedSize:]))
	}
	return nil
}

// computeShares returns the shares after an exchange. A refresh updates shares in place.
func computeShares(state *groupstate.State, subject groupstate.Subject, self seat.Index, seeds []sharing.Seed, shares []byte) ([]byte, error) {
	if subject.IsKeygen() {
		return sharing.DeriveShares(subject.Curve, self, seeds, subject.SlotCount)
	}
	if err := sharing.AddZeroSharing(subject.Curve, self, seeds, shares); err != nil {
		return shares, err
	}
	return shares, sharing.EraseShares(shares, state.Shards[subject.Shard].ListErasedSlots(subject.Epoch+1))
}

// ApplyRecord opens a member's seeds in a record that the state has accepted,
// and returns its shares and update key of the next epoch. key is the offered
// key if the member took part, and its standing key otherwise. A refresh
// updates shares in place; after an error they are unchanged.
func ApplyRecord(
	state *groupstate.State, self seat.Index, record *groupstate.Record, key upke.PrivateKey, shares []byte,
) ([]byte, upke.PrivateKey, error) {
	plan := &record.Plan
	seeds := make([]sharing.Seed, len(record.Commitments))
	defer clear(seeds)
	held := make([][32]byte, 0, len(seeds))
	defer clear(held[:cap(held)])

	// An absent member has at least 2 copies of each seed, and takes one that matches the commitment.
	planDigest, expectedCount := plan.ComputeDigest(state.Scope), len(plan.Subject.ListSharedSeeds(self, self))
	var failures error
	for sender := range plan.Participants.All() {
		ciphertext := record.Seals[plan.GetRank(sender)].Ciphertexts[self]
		if len(ciphertext) == 0 || len(held) == expectedCount {
			continue
		}
		context, numbers := buildContext(purposeSeeds, planDigest, sender, self), plan.Subject.ListSharedSeeds(sender, self)
		failures = errors.Join(failures, openSeeds(key, context, ciphertext, numbers, func(number int, seed *sharing.Seed) {
			if seeds[number] == (sharing.Seed{}) && *seed != (sharing.Seed{}) && upke.Commit(*seed) == record.Commitments[number] {
				seeds[number], held = *seed, append(held, *seed)
			}
		}))
	}
	if len(held) != expectedCount {
		return nil, upke.PrivateKey{}, errors.Join(fmt.Errorf("opened %d of %d seeds", len(held), expectedCount), failures)
	}
	shares, err := computeShares(state, plan.Subject, self, seeds, shares)
	if record.ScalesUpdateKey(self) {
		key = upke.ScalePrivateKey(key, record.ListCommitments(self))
	}
	return shares, upke.AdvancePrivateKey(key, held), err
}
