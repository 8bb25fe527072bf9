package scenario

import (
	"bytes"
	"crypto/elliptic"
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing/sharingtest"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The purposes in the HPKE contexts of package exchange.
const (
	purposeDeal  = "deal"
	purposeSeeds = "seeds"
)

// epochID names the shares of an epoch, and the exchange that produces them.
type epochID struct {
	shard uint32
	epoch uint64
}

// ciphertext holds seeds (in a record) or contributions (in a deal) for an epoch.
type ciphertext struct {
	epochID
	isDeal        bool
	seedNumbers   []int
	context, data []byte
}

// transcript is everything that the exchanges have put on the network.
type transcript struct {
	scope       roster.Scope
	plans       map[[16]byte]*groupstate.Plan
	records     map[epochID]*groupstate.Record
	ciphertexts map[string]ciphertext
}

// buildContext is the HPKE context of an exchange's ciphertext.
func buildContext(purpose string, scope roster.Scope, plan *groupstate.Plan, sender, recipient seat.Index) []byte {
	digest := codec.ComputeDigest(purpose, plan.ComputeDigest(scope), sender, recipient)
	return digest[:]
}

func (r *transcript) addCiphertexts(purpose string, plan *groupstate.Plan, sender seat.Index, ciphertexts [seat.Count][]byte) {
	for recipient := range seat.Full.All() {
		if data := ciphertexts[recipient]; len(data) > 0 {
			r.ciphertexts[string(data)] = ciphertext{
				epochID: epochID{plan.Subject.Shard, plan.Subject.Epoch + 1}, isDeal: purpose == purposeDeal, data: data,
				seedNumbers: plan.Subject.ListSharedSeeds(sender, recipient), context: buildContext(purpose, r.scope, plan, sender, recipient),
			}
		}
	}
}

func (r *transcript) addMessage(sender, receiver seat.Index, message *member.Message) {
	if request := message.ExchangeRequest; request != nil && request.Plan != nil {
		r.plans[request.Attempt] = request.Plan
	}
	if request := message.ExchangeRequest; request != nil && request.Deals != nil {
		// The leader's own deal appears only here.
		var deals [seat.Count][]byte
		deals[receiver] = request.Deals[sender]
		r.addCiphertexts(purposeDeal, r.plans[request.Attempt], sender, deals)
	}
	if response := message.ExchangeResponse; response != nil && response.Round == exchange.RoundDeal {
		r.addCiphertexts(purposeDeal, r.plans[response.Attempt], sender, response.Deals)
	}
	for _, entry := range listEntries(message) {
		if record := entry.Record; record != nil {
			r.records[epochID{record.Plan.Subject.Shard, record.Plan.Subject.Epoch + 1}] = record
			for signer := range record.Plan.Participants.All() {
				r.addCiphertexts(purposeSeeds, &record.Plan, signer, record.Seals[record.Plan.GetRank(signer)].Ciphertexts)
			}
		}
	}
}

// startRecordedCluster records the traffic from before key generation on. It also passes each message to observe.
func startRecordedCluster(t *testing.T, settings topology.Settings, observe func(*simulator.Packet, *member.Message)) (*cluster, *transcript) {
	c := newCluster(t, settings)
	recorded := &transcript{
		scope: c.GetScope(), plans: map[[16]byte]*groupstate.Plan{}, records: map[epochID]*groupstate.Record{}, ciphertexts: map[string]ciphertext{},
	}
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		recorded.addMessage(p.From.Seat, p.To.Seat, message)
		observe(p, message)
		return true
	})
	for _, node := range c.Nodes {
		node.Disk.RecordWrites()
	}
	c.startWithKeys()
	return c, recorded
}

// adversary derives everything that it can from copied secrets and a transcript.
type adversary struct {
	*transcript
	t *testing.T
	// keys holds the update keys, each with its seat and shard.
	keys   map[upke.PrivateKey]keyOwner
	shares map[epochID][seat.Count][]byte
	seeds  map[epochID][]sharing.Seed
	// opened holds the epochs of which a record or a deal was decrypted.
	opened map[epochID]bool
}

type keyOwner struct {
	holder seat.Index
	shard  uint32
}

func newAdversary(t *testing.T, recorded *transcript) *adversary {
	return &adversary{
		transcript: recorded, t: t, keys: map[upke.PrivateKey]keyOwner{},
		shares: map[epochID][seat.Count][]byte{}, seeds: map[epochID][]sharing.Seed{}, opened: map[epochID]bool{},
	}
}

func (a *adversary) addShard(holder seat.Index, number uint32, stored *shardstore.Shard) {
	for _, key := range []upke.PrivateKey{stored.UpdateKey, stored.OfferedKey} {
		if key != (upke.PrivateKey{}) {
			a.keys[key] = keyOwner{holder, number}
		}
	}
	if stored.Epoch > 0 {
		a.addShares(epochID{number, stored.Epoch}, holder, stored.Shares)
	}
}

// addShares reports whether the shares are new.
func (a *adversary) addShares(id epochID, holder seat.Index, shares []byte) bool {
	known := a.shares[id]
	if known[holder] != nil {
		require.Equal(a.t, known[holder], shares, "two derivations of one share disagree")
		return false
	}
	known[holder] = shares
	a.shares[id] = known
	return true
}

// deriveSecrets tries every key on every ciphertext of its shard, and moves shares
// and update keys forwards and backwards over each epoch whose seeds it knows.
func (a *adversary) deriveSecrets() {
	tried := map[upke.PrivateKey]bool{}
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for key, owner := range a.keys {
			if !tried[key] {
				tried[key], hasProgress = true, true
				a.openCiphertexts(key, owner.shard)
			}
		}
		for id, seeds := range a.seeds {
			for holder := range seat.Full.All() {
				hasProgress = a.applySeeds(id, holder, seeds) || hasProgress
			}
		}
	}
}

func (a *adversary) openCiphertexts(key upke.PrivateKey, shard uint32) {
	for _, sealed := range a.ciphertexts {
		if sealed.shard != shard {
			continue
		}
		plaintext, err := upke.Open(key, sealed.context, sealed.data)
		if err != nil {
			continue
		}
		// A deal holds one contribution to each seed. The same key opens the seeds themselves in the record.
		if a.opened[sealed.epochID] = true; sealed.isDeal {
			continue
		}
		if a.seeds[sealed.epochID] == nil {
			a.seeds[sealed.epochID] = make([]sharing.Seed, len(a.records[sealed.epochID].Commitments))
		}
		for i, number := range sealed.seedNumbers {
			a.seeds[sealed.epochID][number] = sharing.Seed(plaintext[i*len(sharing.Seed{}):])
		}
	}
}

// applySeeds reports whether the seeds of one exchange give anything new about holder.
func (a *adversary) applySeeds(id epochID, holder seat.Index, seeds []sharing.Seed) (isNew bool) {
	subject := a.records[id].Plan.Subject
	var held [][32]byte
	for _, number := range subject.ListSharedSeeds(holder, holder) {
		if seeds[number] == (sharing.Seed{}) {
			return false
		}
		held = append(held, seeds[number])
	}
	keyCount := len(a.keys)
	a.moveUpdateKeys(id, holder, held)
	isNew = len(a.keys) > keyCount
	if subject.IsKeygen() {
		shares, err := sharing.DeriveShares(subject.Curve, holder, seeds, subject.SlotCount)
		require.NoError(a.t, err)
		return a.addShares(id, holder, shares) || isNew
	}
	delta, previousID := make([]byte, subject.SlotCount*keyring.ShareSize), epochID{id.shard, id.epoch - 1}
	require.NoError(a.t, sharing.AddZeroSharing(subject.Curve, holder, seeds, delta))
	if shares := a.shares[previousID][holder]; shares != nil {
		isNew = a.addShares(id, holder, combineVectors(a.t, subject.Curve, shares, delta, (*curve.Scalar).Add)) || isNew
	}
	if shares := a.shares[id][holder]; shares != nil {
		isNew = a.addShares(previousID, holder, combineVectors(a.t, subject.Curve, shares, delta, (*curve.Scalar).Subtract)) || isNew
	}
	return isNew
}

// moveUpdateKeys adds the exchange's tweak to each key of holder, and subtracts it.
// It keeps the results that belong to this exchange.
func (a *adversary) moveUpdateKeys(id epochID, holder seat.Index, held [][32]byte) {
	order, owner := elliptic.P256().Params().N, keyOwner{holder, id.shard}
	for _, key := range slices.Collect(maps.Keys(a.keys)) {
		if a.keys[key] != owner {
			continue
		}
		next := upke.AdvancePrivateKey(key, held)
		if a.isRecipientKey(id, holder, key) {
			a.keys[next] = owner
		}
		// previous = key - (next - key)
		value := new(big.Int).Lsh(new(big.Int).SetBytes(key[:]), 1)
		var previous upke.PrivateKey
		value.Sub(value, new(big.Int).SetBytes(next[:])).Mod(value, order).FillBytes(previous[:])
		if a.isRecipientKey(id, holder, previous) {
			a.keys[previous] = owner
		}
	}
}

// isRecipientKey reports whether the record of an exchange is sealed to holder under key.
func (a *adversary) isRecipientKey(id epochID, holder seat.Index, key upke.PrivateKey) bool {
	record := a.records[id]
	for signer := range record.Plan.Participants.All() {
		if data := record.Seals[record.Plan.GetRank(signer)].Ciphertexts[holder]; len(data) > 0 {
			_, err := upke.Open(key, a.ciphertexts[string(data)].context, data)
			return err == nil
		}
	}
	return false
}

func combineVectors(t *testing.T, c curve.ID, left, right []byte, combine func(result, a, b *curve.Scalar) *curve.Scalar) (combined []byte) {
	for offset := 0; offset < len(left); offset += keyring.ShareSize {
		var a, b curve.Scalar
		require.NoError(t, a.Decode(c, left[offset:][:keyring.ShareSize]))
		require.NoError(t, b.Decode(c, right[offset:][:keyring.ShareSize]))
		encoding := combine(&a, &a, &b).Encode()
		combined = append(combined, encoding[:]...)
	}
	return combined
}

// listEpochs returns, in ascending order, the epochs of which the adversary has holder's shares.
func (a *adversary) listEpochs(holder seat.Index, shard uint32) (epochs []uint64) {
	for id, shares := range a.shares {
		if id.shard == shard && shares[holder] != nil {
			epochs = append(epochs, id.epoch)
		}
	}
	slices.Sort(epochs)
	return epochs
}

// countRebuiltKeys interpolates every set of 4 seats with every choice of their
// known epochs, and returns the most keys that one choice gives.
func (a *adversary) countRebuiltKeys(number uint32, shard *groupstate.Shard) (bestCount int) {
	var chooseEpochs func(members, remaining seat.Set, chosen [seat.Count][]byte)
	chooseEpochs = func(members, remaining seat.Set, chosen [seat.Count][]byte) {
		if remaining == 0 {
			bestCount = max(bestCount, countMatchingKeys(a.t, shard, chosen, members))
			return
		}
		holder := slices.Collect(remaining.All())[0]
		for _, epoch := range a.listEpochs(holder, number) {
			chosen[holder] = a.shares[epochID{number, epoch}][holder]
			chooseEpochs(members, remaining.Without(holder), chosen)
		}
	}
	for _, members := range seat.ListSets(seat.Threshold) {
		chooseEpochs(members, members, [seat.Count][]byte{})
	}
	return bestCount
}

// countMatchingKeys returns the number of slots in which the shares of members interpolate to the private key.
func countMatchingKeys(t *testing.T, shard *groupstate.Shard, shares [seat.Count][]byte, members seat.Set) (count int) {
	for slot := range shard.SlotCount {
		secret, err := sharingtest.InterpolateSecret(shard.Curve, shares, members, slot)
		require.NoError(t, err)
		if bytes.HasPrefix(shard.PublicKeys[slot*shard.Curve.GetPointSize():], new(curve.Point).MultiplyBase(secret).Encode()) {
			count++
		}
	}
	return count
}
