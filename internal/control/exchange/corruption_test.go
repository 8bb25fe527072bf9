package exchange_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"filippo.io/nistec"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

func decodePoint(t *testing.T, key upke.PublicKey) *nistec.P256Point {
	point, err := nistec.NewP256Point().SetBytes(key[:])
	require.NoError(t, err)
	return point
}

// applyToParticipants commits record, and advances the shares of its participants with the seeds of original.
func applyToParticipants(t *testing.T, g *exchangetest.Group, record, original *groupstate.Record, corrupt seat.Set) {
	require.Empty(t, g.State.ApplyEntry(groupstate.EncodeEntry(record, nil), [32]byte{}).Errors)
	for index := range record.Plan.Participants.All() {
		stored, applied := g.Members[index].Shards[0], record
		if corrupt.Has(index) {
			applied = original
		}
		shares, nextKey, err := exchange.ApplyRecord(g.State, index, applied, stored.OfferedKey, slices.Clone(stored.Shares))
		require.NoError(t, err)
		g.Members[index].Shards[0] = &shardstore.Shard{Epoch: stored.Epoch + 1, Shares: shares, UpdateKey: nextKey}
	}
}

// openRecordSeeds adds to seeds everything that key opens in the ciphertexts for recipient.
func openRecordSeeds(record *groupstate.Record, recipient seat.Index, key upke.PrivateKey, seeds []sharing.Seed) {
	for sender := range record.Plan.Participants.All() {
		context := codec.ComputeDigest("seeds", record.Plan.ComputeDigest(scope), sender, recipient)
		if plaintext, err := upke.Open(key, context[:], record.Seals[record.Plan.GetRank(sender)].Ciphertexts[recipient]); err == nil {
			for i, number := range record.Plan.Subject.ListSharedSeeds(sender, recipient) {
				seeds[number] = sharing.Seed(plaintext[32*i:])
			}
		}
	}
}

// Seats 0 and 1 are corrupt, and seat 6 is down. Seat 2 is copied in epoch 2 and heals; seat 3 is copied in epoch 3.
func TestRogueCommitmentDoesNotTakeOverAnUpdateKey(t *testing.T) {
	for _, c := range curve.IDs {
		t.Run(c.String(), func(t *testing.T) {
			g := newGroupWithShard(t, c)
			const absent = seat.Index(6)
			corrupt, participants, attackerKey := seat.NewSet(0, 1), seat.NewSet(0, 1, 2, 3), upke.GenerateKey()
			original := g.RequireRecord(g.State.GetSubject(0), participants)
			record := exchangetest.CloneValue(t, original)
			// Among the participants, only seats 0 and 1 hold the seed of the pair {2, 3}.
			number := slices.Index(sharing.RefreshSets, seat.NewSet(2, 3))
			forecast := exchangetest.CloneState(t, g.State, roster.Key{})
			require.Empty(t, forecast.ApplyEntry(groupstate.EncodeEntry(original, nil), [32]byte{}).Errors)
			honestKey := forecast.Shards[0].UpdateKeys[absent]
			rogue := nistec.NewP256Point().Negate(decodePoint(t, honestKey))
			rogue.Add(rogue, decodePoint(t, record.Commitments[number])).Add(rogue, decodePoint(t, attackerKey.GetPublicKey()))
			record.Commitments[number] = upke.Commitment(rogue.Bytes())
			for signer := range corrupt.All() {
				seal := &record.Seals[record.Plan.GetRank(signer)]
				seal.Signature = g.Members[signer].SignAsMember(seal.ComputeDigest(record.Plan.ComputeDigest(scope), signer, record.ListCommitments(signer), nil))
			}
			require.NoError(t, g.State.CheckRecord(record))
			applyToParticipants(t, g, record, original, corrupt)
			assert.NotEqual(t, attackerKey.GetPublicKey(), g.State.Shards[0].UpdateKeys[absent])

			copiedShares := slices.Clone(g.Members[2].Shards[0].Shares)
			require.Zero(t, g.Members[2].Shards[0].OfferedKey)
			next, seeds := g.RequireRecord(g.State.GetSubject(0), participants), make([]sharing.Seed, len(sharing.RefreshSets))
			openRecordSeeds(next, absent, attackerKey, seeds)
			for index := range corrupt.All() {
				openRecordSeeds(next, index, g.Members[index].Shards[0].OfferedKey, seeds)
			}
			applyToParticipants(t, g, next, next, 0)
			if sharing.AddZeroSharing(c, 2, seeds, copiedShares) != nil {
				return
			}
			shares, rebuiltCount := [seat.Count][]byte{g.Members[0].Shards[0].Shares, g.Members[1].Shards[0].Shares, copiedShares, g.Members[3].Shards[0].Shares}, 0
			for slot := range exchangetest.SlotCount {
				secret, err := sharingtest.InterpolateSecret(c, shares, participants, slot)
				require.NoError(t, err)
				if bytes.HasPrefix(g.State.Shards[0].PublicKeys[slot*c.GetPointSize():], new(curve.Point).MultiplyBase(secret).Encode()) {
					rebuiltCount++
				}
			}
			require.Zero(t, rebuiltCount, "private keys rebuilt, of %d", exchangetest.SlotCount)
		})
	}
}

// Seat 3 leads. It obtains the public shares of seats 0 to 2 before it deals the seed that they lack.
func TestLeaderCannotChangeASeedAfterSeeingPublicShares(t *testing.T) {
	require.NoError(t, runGrindingLeader(t, 0, false), "the control changes no contribution")
	for _, updatesDigests := range []bool{false, true} {
		require.ErrorContains(t, runGrindingLeader(t, 3, updatesDigests), "invalid signature")
	}
}

// runGrindingLeader returns the verdict on the record of the last of trialCount offline trials.
func runGrindingLeader(t *testing.T, trialCount int, updatesDigests bool) error {
	g := exchangetest.NewGroup(t, scope)
	const leader = seat.Index(3)
	plan := groupstate.Plan{Subject: g.GetKeygenSubject(curve.Secp256k1), Attempt: [16]byte{1}, Participants: seat.Full}
	var digests [seat.Count][32]byte
	sendRequest := func(participant *exchange.Participant, request exchange.Request) *exchange.Response {
		request.Attempt, request.DealDigests = plan.Attempt, digests
		response, err := participant.HandleRequest(&request)
		require.NoError(t, err)
		return response
	}
	var participants [seat.Count]*exchange.Participant
	for index, member := range g.Members {
		participants[index] = &member.Participant
		plan.Offers = append(plan.Offers, sendRequest(participants[index], exchange.Request{Round: exchange.RoundInvite, Subject: &plan.Subject}).Offer)
	}
	var deals [seat.Count][seat.Count][]byte
	for dealer, participant := range participants {
		for recipient, deal := range sendRequest(participant, exchange.Request{Round: exchange.RoundDeal, Plan: &plan}).Deals {
			deals[recipient][dealer] = deal
		}
	}
	for index := range digests {
		digests[index] = exchange.ComputeDealDigest(&deals[index])
	}
	var vectors [seat.Threshold][]byte
	for index := range leader {
		vectors[index] = sendRequest(participants[index], exchange.Request{Round: exchange.RoundCombine, Deals: &deals[index]}).PublicShares
	}
	number := slices.Index(sharing.KeygenSets, seat.NewSet(0, 1, 2))
	for range trialCount {
		var contribution sharing.Seed
		_, _ = rand.Read(contribution[:]) // It never fails.
		participants[leader].SetContribution(number, contribution)
		for index := leader + 1; index < seat.Count; index++ {
			var err error
			deals[index][leader], err = participants[leader].SealDeal(index)
			require.NoError(t, err)
			if updatesDigests {
				digests[index] = exchange.ComputeDealDigest(&deals[index])
			}
		}
	}
	vectors[leader] = sendRequest(participants[leader], exchange.Request{Round: exchange.RoundCombine, Deals: &deals[leader]}).PublicShares
	keyVector, err := sharing.CombinePublicShares(curve.Secp256k1, vectors)
	require.NoError(t, err)
	for index := leader + 1; index < seat.Count; index++ {
		sendRequest(participants[index], exchange.Request{Round: exchange.RoundCombine, Deals: &deals[index]})
	}
	record := &groupstate.Record{Plan: plan, KeyVector: keyVector, Commitments: make([]upke.Commitment, len(sharing.KeygenSets))}
	for index := range seat.Full.All() {
		response := sendRequest(participants[index], exchange.Request{Round: exchange.RoundSeal, KeyVector: keyVector})
		for i, seedNumber := range plan.Subject.ListSharedSeeds(index, index) {
			record.Commitments[seedNumber] = response.Commitments[i]
		}
		record.Seals = append(record.Seals, response.Seal)
	}
	return g.State.CheckRecord(record)
}

// Seats 0 and 1 are corrupt. Among 4 participants, they alone would sign the commitment of the pair {2, 3}.
func TestTwoMembersCannotForgeACommitmentWhileFiveAreLive(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	// In the second set, the corrupt members claim to lack the shard.
	for _, g.StableHolders = range []seat.Set{seat.Full, seat.NewSet(2, 3, 4, 5)} {
		_, err := g.RunExchange(g.State.GetSubject(0), seat.NewSet(0, 1, 2, 3))
		require.ErrorContains(t, err, "refused round 2")
	}
	valid := g.RequireRecord(g.State.GetSubject(0), seat.NewSet(0, 1, 2, 3, 4))
	for number := range valid.Commitments {
		record := exchangetest.CloneValue(t, valid)
		record.Commitments[number] = upke.GenerateKey().GetPublicKey()
		for signer := range seat.Index(2) {
			seal := &record.Seals[signer]
			seal.Signature = g.Members[signer].SignAsMember(seal.ComputeDigest(record.Plan.ComputeDigest(scope), signer, record.ListCommitments(signer), nil))
		}
		require.ErrorContains(t, g.State.CheckRecord(record), "invalid signature", "seed %d", number)
	}
}

func TestPlanOfFourIsNotSealedOnceAFifthMemberIsLive(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	g.AlterRequest = func(_ seat.Index, request *exchange.Request) {
		if request.Round == exchange.RoundSeal {
			g.StableHolders = quorum.With(1)
		}
	}
	_, err := g.RunExchange(g.State.GetSubject(0), quorum)
	require.ErrorContains(t, err, "refused round 4")
}
