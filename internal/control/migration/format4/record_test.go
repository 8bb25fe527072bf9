package format4_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// signSeals signs an altered record again, so that only its content can be refused.
func (f *fixture) signSeals(record *format4.Record) {
	for signer := range record.Plan.Participants.All() {
		if rank := record.Plan.GetRank(signer); rank < len(record.Seals) && len(record.Commitments) == len(record.Plan.Subject.ListSeedSets()) {
			seal := &record.Seals[rank]
			seal.Signature = f.Members[signer].SignAsMember(seal.ComputeDigest(record.Plan.ComputeDigest(f.State.Scope), signer, record.ListCommitments(signer), record.KeyVector))
		}
	}
}

func TestSignedRecordWithInvalidCountsOrPointsIsRefused(t *testing.T) {
	identity := new(curve.Point).SetIdentity(curve.Ed25519).Encode()
	// The point (sqrt(-1), 0) has order 4.
	smallOrder := make([]byte, len(identity))
	type record = format4.Record
	common := map[string]func(*record){
		"too few commitments":     func(r *record) { r.Commitments = r.Commitments[1:] },
		"too many commitments":    func(r *record) { r.Commitments = append(r.Commitments, r.Commitments[0]) },
		"zero commitment":         func(r *record) { r.Commitments[0] = upke.Commitment{} },
		"commitment off curve":    func(r *record) { r.Commitments[0][64] ^= 1 },
		"zero offer":              func(r *record) { r.Plan.Offers[0] = upke.PublicKey{} },
		"too few offers":          func(r *record) { r.Plan.Offers = r.Plan.Offers[1:] },
		"too few seals":           func(r *record) { r.Seals = r.Seals[1:] },
		"too many seals":          func(r *record) { r.Seals = append(r.Seals, r.Seals[0]) },
		"repeated seal":           func(r *record) { r.Seals[1] = r.Seals[0] },
		"seat 7":                  func(r *record) { r.Plan.Participants = r.Plan.Participants.Without(0).With(seat.Count) },
		"no ciphertext":           func(r *record) { r.Seals[0].Ciphertexts[0] = nil },
		"no checksum":             func(r *record) { r.Seals[0].Checksum = nil },
		"identity as checksum":    func(r *record) { r.Seals[0].Checksum = identity },
		"small order as checksum": func(r *record) { r.Seals[0].Checksum = smallOrder },
		"identity as key":         func(r *record) { r.KeyVector = slices.Repeat(identity, exchangetest.SlotCount) },
		"small order as key":      func(r *record) { r.KeyVector = slices.Repeat(smallOrder, exchangetest.SlotCount) },
		"later epoch":             func(r *record) { r.Plan.Subject.Epoch++ },
		"one participant fewer": func(r *record) {
			r.Plan.Participants, r.Plan.Offers, r.Seals = r.Plan.Participants.Without(0), r.Plan.Offers[1:], r.Seals[1:]
		},
	}
	f := newFixture(t, testScope)
	for _, valid := range []*record{f.RequireRecord(f.State.GetSubject(0), quorum), f.RequireRecord(f.GetKeygenSubject(curve.Ed25519), seat.Full)} {
		for name, alter := range common {
			altered := exchangetest.CloneValue(t, valid)
			alter(altered)
			f.signSeals(altered)
			require.Error(t, f.State.CheckRecord(altered), name)
			require.Error(t, f.requireNoEffect(altered), name)
		}
		f.signSeals(valid)
		require.NoError(t, f.State.CheckRecord(valid))
	}
}

func TestRecordMustSealToEveryAbsentMember(t *testing.T) {
	f := newFixture(t, testScope)
	record := f.RequireRecord(f.State.GetSubject(0), quorum)
	record.Seals[2].Ciphertexts[6] = nil
	f.signSeals(record)
	require.ErrorContains(t, f.requireNoEffect(record), "from seat 2 to seat 6")
}

// Either order would leave the repaired member with an update key that opens nothing.
func TestRepairAndRefreshOfOneEpochExcludeEachOther(t *testing.T) {
	f := newFixture(t, testScope)
	repaired := f.buildRepaired(6)
	f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), quorum))
	require.ErrorContains(t, f.requireNoEffect(nil, repaired), "is not at epoch 1")

	record, repaired := f.RequireRecord(f.State.GetSubject(0), quorum), f.buildRepaired(6)
	f.requireCommands(repaired)
	require.ErrorContains(t, f.requireNoEffect(record), "revision 0")
	require.Equal(t, repaired.Repaired.UpdateKey, f.State.Shards[0].UpdateKeys[6])
	require.Equal(t, format4.UrgencyRepaired, f.State.Shards[0].Urgency)
}

func TestNothingIsSealedToAReplacedMachine(t *testing.T) {
	f := newFixture(t, testScope)
	earlier := f.RequireRecord(f.State.GetSubject(0), quorum)
	f.requireCommands(f.buildTopology(func(group *topology.Group) {
		group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	}))
	require.Error(t, f.requireNoEffect(earlier))
	for _, seal := range f.RequireRecord(f.State.GetSubject(0), quorum).Seals {
		require.Empty(t, seal.Ciphertexts[6])
	}
	require.Error(t, f.requireNoEffect(nil, f.buildRejoin(6)))
	require.Error(t, f.requireNoEffect(nil, f.buildRepaired(6)))
}

// A leader could otherwise withhold a record until its participants have lost the keys that they offered.
func TestRotationOrRejoinVoidsEverySealedRecord(t *testing.T) {
	f := newFixture(t, testScope)
	for _, change := range []func(){func() { f.rotateKey(5) }, func() { f.requireCommands(f.buildRejoin(0)) }} {
		refresh, keygenSubject := f.RequireRecord(f.State.GetSubject(0), quorum), f.GetKeygenSubject(curve.Ed25519)
		change()
		require.ErrorContains(t, f.requireNoEffect(refresh), "revision")
		require.Error(t, f.State.CheckSubject(keygenSubject))
	}
}

// An absent member takes the rule for its update key from the entry's own format.
func TestRecordOfAnEarlierFormatHasNoEffectAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, testScope)
	data := codec.Marshal(format4.Entry{Format: 2, Record: f.RequireRecord(f.State.GetSubject(0), quorum)})
	require.Len(t, f.State.ApplyEntry(data, [32]byte{}).Errors, 1)
	require.EqualValues(t, 1, f.State.Shards[0].Epoch)
}
