package simulator

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"filippo.io/nistec"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// rogueCommitment replaces the commitment of a seed that only corrupt participants sign.
type rogueCommitment struct {
	number     int
	victim     seat.Index
	commitment upke.Commitment
}

// chooseRogueCommitment tries to take over the update key of an absent member. It
// withholds the seal, which the leader requests again, until it has seen the honest commitments.
func (t *thief) chooseRogueCommitment(packet *Packet, message *member.Message) bool {
	response, plan := t.findResponse(message, exchange.RoundSeal)
	if response == nil {
		return true
	}
	// The leader's own seal is on no network.
	a, sender, numbers := t.getAttempt(plan.Attempt), packet.From.Seat, t.listCorruptSeeds(plan, t.getCorruptSeats().Without(packet.To.Seat))
	victims := t.checker.state.GetRecipients(plan, sender).Without(sender)
	if a.rogue == nil {
		// Another rogue commitment would undo the takeover.
		if len(numbers) == 0 || victims == 0 || victims&t.rogueVictims[plan.Subject.Shard] != 0 {
			return true
		}
		if len(a.commitments) < len(plan.Subject.ListSeedSets()) {
			return false
		}
		if !t.degradeAbsentMembers(plan) {
			return true
		}
		// The takeover lasts as long as the absence.
		victim := slices.MaxFunc(slices.Collect(victims.All()), func(x, y seat.Index) int { return cmp.Compare(t.removedUntil[x], t.removedUntil[y]) })
		a.rogue = t.computeRogueCommitment(plan, a, numbers[0], victim)
	}
	if position := slices.Index(plan.Subject.ListSharedSeeds(sender, sender), a.rogue.number); position >= 0 {
		response.Commitments[position] = a.rogue.commitment
		t.signSeal(plan, sender, response)
		if t.rogueRecords[sender] == nil {
			t.rogueRecords[sender] = map[uint32]*groupstate.Record{}
		}
	}
	return true
}

// computeRogueCommitment returns the point that makes the sum of victim's update key and its commitments a key of the thief.
func (t *thief) computeRogueCommitment(plan *groupstate.Plan, a *attempt, number int, victim seat.Index) *rogueCommitment {
	var others []upke.Commitment
	for _, held := range plan.Subject.ListSharedSeeds(victim, victim) {
		if held != number {
			others = append(others, a.commitments[held])
		}
	}
	key := upke.GenerateKey()
	t.secrets.AddKey(key)
	sum, err := upke.AdvancePublicKey(t.checker.state.GetRecipientKey(plan, victim), others)
	subtrahend, decodeErr := nistec.NewP256Point().SetBytes(sum[:])
	point, keyErr := nistec.NewP256Point().ScalarBaseMult(key[:])
	t.requireNoError(errors.Join(err, decodeErr, keyErr))
	return &rogueCommitment{number: number, victim: victim, commitment: upke.Commitment(point.Add(point, subtrahend.Negate(subtrahend)).Bytes())}
}

// observeForCorruption collects the true commitments, and notices a member that cannot apply its own rogue commitment.
func (t *thief) observeForCorruption(sender *Node, message *member.Message) {
	if response, plan := t.findResponse(message, exchange.RoundSeal); response != nil && len(t.corruptNodes) > 0 {
		for position, number := range plan.Subject.ListSharedSeeds(sender.Seat, sender.Seat) {
			t.getAttempt(plan.Attempt).commitments[number] = response.Commitments[position]
		}
	}
	for _, number := range slices.Sorted(maps.Keys(t.rogueRecords[sender.Seat])) {
		if heartbeat := message.Heartbeat; heartbeat != nil && slices.Contains(heartbeat.Missing, number) {
			t.ScheduleTask(0, func() { t.applyTrueRecord(sender, number) })
		}
	}
}

// observeRogueRecord remembers a record with a rogue commitment as its corrupt signers know it.
func (t *thief) observeRogueRecord(record *groupstate.Record) {
	a := t.attempts[record.Plan.Attempt]
	if a == nil || a.rogue == nil || record.Commitments[a.rogue.number] != a.rogue.commitment {
		return
	}
	t.CountMark("record with a rogue commitment")
	t.rogueVictims[record.Plan.Subject.Shard] = seat.NewSet(a.rogue.victim)
	trueRecord := *record
	trueRecord.Commitments = slices.Clone(record.Commitments)
	trueRecord.Commitments[a.rogue.number] = a.commitments[a.rogue.number]
	for signer := range (record.Plan.Participants &^ record.Plan.Subject.ListSeedSets()[a.rogue.number]).All() {
		t.rogueRecords[signer][record.Plan.Subject.Shard] = &trueRecord
	}
}

// applyTrueRecord stops a member and writes the shares that a modified program would have computed.
func (t *thief) applyTrueRecord(node *Node, number uint32) {
	record := t.rogueRecords[node.Seat][number]
	if record == nil {
		return
	}
	delete(t.rogueRecords[node.Seat], number)
	node.Kill()
	stored, err := node.ReadShard(number)
	if err != nil || stored.Epoch != record.Plan.Subject.Epoch {
		return
	}
	next := &shardstore.Shard{Epoch: stored.Epoch + 1}
	next.Shares, next.UpdateKey, err = exchange.ApplyRecord(t.checker.state, node.Seat, record, stored.OfferedKey, stored.Shares)
	keys := node.openKeystore(node.Disk)
	shards, openErr := shardstore.Open(node.Disk, ShardDirectory, keys, []byte{byte(node.Seat)})
	t.requireNoError(errors.Join(err, openErr))
	t.requireNoError(errors.Join(shards.Save(number, next), keys.Close()))
	t.secrets.AddShard(node.Seat, number, next)
}
