// Package adversary computes what follows from secrets that were copied from
// simulated members and from the transcript of their group. It does no I/O.
// Only tests may import it.
//
// Start with Adversary. rank.go decides whether it knows a private key.
package adversary

import (
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// Adversary holds copied secrets, and those that DeriveSecrets has derived.
type Adversary struct {
	// TriesEveryKey makes DeriveSecrets try each key on each ciphertext, and not
	// only the key that the ciphertext's plan names. It costs 0.1 ms per pair.
	TriesEveryKey bool
	// Opened holds the epochs of which a record or a deal was decrypted.
	Opened map[EpochID]bool

	transcript *Transcript
	keys       map[upke.PublicKey]upke.PrivateKey
	seeds      map[upke.Commitment]sharing.Seed
	// shares holds the copied shares, and repairs the results of the repairs that honest members served.
	shares  map[EpochID][seat.Count][]byte
	repairs map[EpochID][]*Repair
	// decryptions holds each pair of a ciphertext's index and a key that was tried.
	decryptions map[decryption]bool
}

type decryption struct {
	index int
	key   upke.PrivateKey
}

// New returns an adversary without secrets.
func New(transcript *Transcript) *Adversary {
	return &Adversary{
		Opened: map[EpochID]bool{}, transcript: transcript, keys: map[upke.PublicKey]upke.PrivateKey{}, seeds: map[upke.Commitment]sharing.Seed{},
		shares: map[EpochID][seat.Count][]byte{}, repairs: map[EpochID][]*Repair{}, decryptions: map[decryption]bool{},
	}
}

// AddKey adds an update key, unless it is zero.
func (a *Adversary) AddKey(key upke.PrivateKey) {
	if key != (upke.PrivateKey{}) {
		a.keys[key.GetPublicKey()] = key
	}
}

// HasKey reports whether the adversary has the private half of an update key.
func (a *Adversary) HasKey(key upke.PublicKey) bool { return a.keys[key] != upke.PrivateKey{} }

// AddSeed adds a seed of any exchange.
func (a *Adversary) AddSeed(seed sharing.Seed) { a.seeds[upke.Commit(seed)] = seed }

// AddShard adds the content of a shard file.
func (a *Adversary) AddShard(holder seat.Index, number uint32, stored *shardstore.Shard) {
	a.AddKey(stored.UpdateKey)
	a.AddKey(stored.OfferedKey)
	if id := (EpochID{number, stored.Epoch}); id.Epoch > 0 {
		a.addShares(id, holder, slices.Clone(stored.Shares))
	}
}

func (a *Adversary) addShares(id EpochID, holder seat.Index, shares []byte) {
	known := a.shares[id]
	known[holder] = shares
	a.shares[id] = known
}

// GetShares returns the shares of holder that were copied or repaired in an epoch, or nil.
func (a *Adversary) GetShares(id EpochID, holder seat.Index) []byte { return a.shares[id][holder] }

// DeriveSecrets decrypts the transcript with the known update keys, and with the later keys that follow from them.
func (a *Adversary) DeriveSecrets() {
	for keyCount := -1; keyCount != len(a.keys); {
		keyCount = len(a.keys)
		for index, sealed := range a.transcript.ciphertexts {
			if a.TriesEveryKey {
				for _, key := range slices.Collect(maps.Values(a.keys)) {
					a.openCiphertext(index, key)
				}
			} else if a.HasKey(sealed.recipientKey) {
				a.openCiphertext(index, a.keys[sealed.recipientKey])
			}
		}
	}
}

func (a *Adversary) openCiphertext(index int, key upke.PrivateKey) {
	if a.decryptions[decryption{index, key}] {
		return
	}
	a.decryptions[decryption{index, key}] = true
	sealed, state := a.transcript.ciphertexts[index], a.transcript.getState()
	plaintext, err := upke.Open(key, BuildContext(sealed.purpose, state.Scope, sealed.plan, sealed.sender, sealed.recipient), sealed.data)
	if err != nil {
		return
	}
	id, subject := getNextEpoch(sealed.plan), sealed.plan.Subject
	// A deal holds one contribution to each seed. The same key opens the seeds themselves in the record.
	if a.Opened[id] = true; sealed.purpose == PurposeDeal {
		return
	}
	record := a.transcript.records[id]
	for i, number := range subject.ListSharedSeeds(sealed.sender, sealed.recipient) {
		// A participant's own copy is the seed behind its checksum, even if it has signed another commitment.
		if seed := sharing.Seed(plaintext[i*len(sharing.Seed{}):]); sealed.sender == sealed.recipient {
			a.seeds[record.Commitments[number]] = seed
		} else if a.seeds[record.Commitments[number]] == (sharing.Seed{}) {
			a.AddSeed(seed)
		}
	}
	if _, nextKey, err := exchange.ApplyRecord(state, sealed.recipient, record, key, make([]byte, subject.SlotCount*curve.ScalarSize)); err == nil {
		a.AddKey(nextKey)
	}
}

// hasSeeds reports whether the adversary has all seeds of holder in the exchange that produced an epoch.
func (a *Adversary) hasSeeds(id EpochID, holder seat.Index) bool {
	record := a.transcript.records[id]
	return record != nil && !slices.ContainsFunc(record.ListCommitments(holder), func(c upke.Commitment) bool { return a.seeds[c] == sharing.Seed{} })
}

// ListEpochs returns, in ascending order, the epochs of which the adversary has the shares
// of holder: it has copied them, or has holder's seeds between them and an epoch that it has.
func (a *Adversary) ListEpochs(holder seat.Index, shard uint32) (epochs []uint64) {
	// A member may have applied a record that is not yet in the certified state.
	lastEpoch := a.transcript.getState().Shards[shard].Epoch + 1
	// linked holds the epochs whose shares follow from each other. The shares of epoch 0 are zero.
	var linked []uint64
	isKnown := true
	for id := (EpochID{shard, 1}); id.Epoch <= lastEpoch; id.Epoch++ {
		if !a.hasSeeds(id, holder) {
			linked, isKnown = nil, false
		}
		linked = append(linked, id.Epoch)
		if isKnown = isKnown || a.GetShares(id, holder) != nil; isKnown {
			epochs, linked = append(epochs, linked...), nil
		}
	}
	return epochs
}
