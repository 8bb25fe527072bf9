package simulator

import (
	"bytes"
	"crypto/rand"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// deviation is one way in which a corrupt member leaves the protocol. The member runs
// the real code, and the thief alters its traffic. Add one for each finding of a review.
type deviation struct {
	name string
	// chance is the probability that a seed uses the deviation. It is low for those that stall the window.
	chance float64
	// onSend or onReceive sees the member's control messages. It may edit one, or return false to drop it.
	onSend, onReceive func(t *thief, packet *Packet, message *member.Message) bool
	// isPeriodic makes it see heartbeats and the log's messages instead of all others.
	isPeriodic bool
	// onTimer runs every few seconds.
	onTimer func(t *thief, node *Node)
}

var allDeviations = []deviation{
	{name: "early invitation", chance: 0.7, onTimer: (*thief).inviteEarly},
	{name: "too few participants", chance: 0.6, onSend: (*thief).omitMembers},
	{name: "delayed refresh", chance: 0.2, onSend: (*thief).delayExchange},
	{name: "ignored registration", chance: 0.6, onReceive: (*thief).ignoreRegistration},
	{name: "ignored rotation", chance: 0.2, onReceive: (*thief).ignoreRotation},
	{name: "false log index", chance: 0.3, isPeriodic: true, onSend: (*thief).claimLongerLog},
	{name: "false restart", chance: 0.1, isPeriodic: true, onSend: (*thief).claimRestart},
	{name: "withheld entries", chance: 0.2, isPeriodic: true, onSend: (*thief).withholdEntries},
	{name: "wrong deal", chance: 0.3, onSend: (*thief).alterDeal},
	{name: "withheld seal", chance: 0.2, onSend: (*thief).withholdSeal},
	{name: "wrong ciphertexts", chance: 0.5, onSend: (*thief).alterCiphertexts},
	{name: "rogue commitment", chance: 0.8, onSend: (*thief).chooseRogueCommitment},
	{name: "wrong repair part", chance: 0.4, onSend: (*thief).alterRepairPart},
}

// corruption is the state of the corrupt members.
type corruption struct {
	corruptNodes []*Node
	// everCorrupt also holds the seats that the thief has left.
	everCorrupt seat.Set
	// deviations holds the kinds that this seed uses.
	deviations []deviation
	attempts   map[[16]byte]*attempt
	// unregistered holds the seats whose registration a corrupt leader has ignored.
	unregistered seat.Set
	// rogueRecords holds, by seat, by shard, each record that it cannot apply, with the true commitments.
	// A map exists once its seat has signed a rogue commitment.
	rogueRecords [seat.Count]map[uint32]*groupstate.Record
	// rogueVictims holds, by shard, the target of its last rogue commitment.
	rogueVictims map[uint32]seat.Set
	// connectedSince is when a member was last down, paused or cut off.
	connectedSince time.Duration
}

// attempt is what the thief has seen and decided of one attempt at an exchange.
type attempt struct {
	// omitted holds the seats that a corrupt leader does not invite.
	omitted seat.Set
	// hasWrongDeal and hasWithheldSeal select the attempts that a corrupt participant makes fail.
	hasWrongDeal, hasWithheldSeal bool
	// commitments holds the true commitments that the participants have sent, by seed.
	commitments map[int]upke.Commitment
	rogue       *rogueCommitment
}

func (t *thief) startCorruption() {
	t.attempts, t.rogueVictims = map[[16]byte]*attempt{}, map[uint32]seat.Set{}
	t.deviations = slices.DeleteFunc(slices.Clone(allDeviations), func(d deviation) bool { return !t.drawChance(d.chance) })
	record := t.Intercept
	t.Intercept = func(packet *Packet) bool {
		return (record == nil || record(packet)) && t.interceptCorruptPacket(packet)
	}
	t.checker.mayLackData = func(index seat.Index) bool { return t.seats[index].isDegraded || t.rogueRecords[index] != nil }
	t.repeatWhileInjecting(10*time.Second, t.runDeviationTimers)
}

func (t *thief) runDeviationTimers() {
	for _, node := range t.corruptNodes {
		for _, d := range t.deviations {
			if d.onTimer != nil {
				d.onTimer(t, node)
			}
		}
	}
}

func (t *thief) isCorrupt(node *Node) bool { return slices.Contains(t.corruptNodes, node) }

func (t *thief) getCorruptSeats() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return t.isCorrupt(t.Nodes[i]) })
}

// corruptMember lets the thief control a member for a random time.
func (t *thief) corruptMember(node *Node) {
	duration := drawElement(t.run, t.corruptionTimes)
	t.copyMember(node)
	t.Logf("THEFT seat %d is corrupt for %s", node.Seat, duration)
	t.corruptNodes, t.everCorrupt = append(t.corruptNodes, node), t.everCorrupt.With(node.Seat)
	t.runDeviationTimers()
	t.scheduleStep(duration, func() {
		t.updateWindow()
		t.copyVOLEs(node)
		t.Logf("THEFT seat %d is honest", node.Seat)
		t.corruptNodes = slices.DeleteFunc(t.corruptNodes, func(other *Node) bool { return other == node })
	})
}

func (t *thief) interceptCorruptPacket(packet *Packet) bool {
	if packet.IsSigning || !t.isCorrupt(packet.From) && !t.isCorrupt(packet.To) {
		return true
	}
	isPeriodic := t.checker.lastMessage.Heartbeat != nil || t.checker.lastMessage.Log != nil
	for _, d := range t.deviations {
		alter := d.onSend
		if d.onReceive != nil {
			alter = d.onReceive
		}
		if alter == nil || d.isPeriodic != isPeriodic || d.onSend != nil && !t.isCorrupt(packet.From) || d.onReceive != nil && !t.isCorrupt(packet.To) {
			continue
		}
		message, before := packet.DecodeMessage(), packet.Payload
		isKept := alter(t, packet, message)
		if packet.SetMessage(message); !isKept || !bytes.Equal(before, packet.Payload) {
			t.Logf("DEVIATION %s, from seat %d to seat %d", d.name, packet.From.Seat, packet.To.Seat)
			t.CountMark("deviation: " + d.name)
		}
		if !isKept {
			return false
		}
	}
	return true
}

func (t *thief) getAttempt(id [16]byte) *attempt {
	if t.attempts[id] == nil {
		a := &attempt{commitments: map[int]upke.Commitment{}, hasWrongDeal: t.drawChance(0.4), hasWithheldSeal: t.drawChance(0.2)}
		// An omission keeps a copied update key useful, and leaves an unregistered member without the new epoch.
		if a.omitted = drawElement(t.run, []seat.Set{0, t.getExposed(), t.getExposed(), t.drawSeats(maxDegradedCount)}); t.unregistered != 0 {
			a.omitted = t.unregistered
		}
		t.attempts[id] = a
	}
	return t.attempts[id]
}

// inviteEarly makes the members store the update keys of an exchange that is not due.
func (t *thief) inviteEarly(node *Node) {
	state, key := t.checker.state, t.memberKeys[t.checker.state.Roster.Keys[node.Seat]]
	if node != t.GetLeader() || key == nil {
		return
	}
	t.CountMark("deviation: early invitation")
	for _, subject := range []groupstate.Subject{state.GetKeygenSubject(drawElement(t.run, curve.IDs), 1), state.GetSubject(uint32(t.Random.IntN(len(state.Shards))))} {
		message := member.Message{ExchangeRequest: &exchange.Request{Round: exchange.RoundInvite, Subject: &subject}}
		_, _ = rand.Read(message.ExchangeRequest.Attempt[:]) // It never fails.
		t.checker.observeOffer(node.Seat, &message)
		for peer := range seat.Full.Without(node.Seat).All() {
			t.ForgeMessage(node, t.Nodes[peer], key, message)
		}
	}
}

func findInvitation(message *member.Message) *exchange.Request {
	if request := message.ExchangeRequest; request != nil && request.Subject != nil && !request.Subject.IsKeygen() {
		return request
	}
	return nil
}

func (t *thief) omitMembers(packet *Packet, message *member.Message) bool {
	invitation := findInvitation(message)
	return invitation == nil || !t.getAttempt(invitation.Attempt).omitted.Has(packet.To.Seat)
}

// delayExchange lets no refresh start before its shard counts as stalled.
func (t *thief) delayExchange(_ *Packet, message *member.Message) bool {
	return findInvitation(message) == nil || t.isStalled()
}

func (t *thief) ignoreRegistration(packet *Packet, message *member.Message) bool {
	if message.Command == nil || message.Command.Repaired == nil {
		return true
	}
	t.unregistered = t.unregistered.With(packet.From.Seat)
	return false
}

// ignoreRotation keeps the stolen member keys valid.
func (t *thief) ignoreRotation(packet *Packet, message *member.Message) bool {
	return message.Command == nil || message.Command.Rotation == nil || t.memberKeys[t.checker.state.Roster.Keys[packet.From.Seat]] == nil ||
		t.isCorrupt(packet.From)
}

// claimLongerLog makes the others believe that they lag. They ignore such a claim after a few fetches, until its sender was silent.
func (t *thief) claimLongerLog(_ *Packet, message *member.Message) bool {
	if message.Heartbeat == nil {
		return true
	}
	message.Heartbeat.Certified.Index += 1000
	return t.now%(5*time.Second) > silenceTimeout
}

func (t *thief) claimRestart(_ *Packet, message *member.Message) bool {
	if message.Heartbeat != nil {
		message.Heartbeat.BootID ^= uint64(t.now / (5 * time.Second))
	}
	return true
}

// withholdEntries makes the copied members lag, which could excuse their omission.
func (t *thief) withholdEntries(packet *Packet, message *member.Message) bool {
	return message.Log == nil || message.Log.Raft == nil || len(message.Log.Raft.Entries) == 0 || t.isCorrupt(packet.To) || !t.getExposed().Has(packet.To.Seat)
}

// findResponse returns a participant's response of a round and its plan, or nil.
func (t *thief) findResponse(message *member.Message, round exchange.Round) (*exchange.Response, *groupstate.Plan) {
	if response := message.ExchangeResponse; response != nil && response.Round == round && !response.IsRefusal {
		if plan := t.transcript.FindPlan(response.Attempt); t.checker.state.CheckPlan(plan) == nil {
			return response, plan
		}
	}
	return nil, nil
}

// alterDeal makes the attempt fail without showing who is at fault, so that the leader suspects honest members.
func (t *thief) alterDeal(packet *Packet, message *member.Message) bool {
	if response, plan := t.findResponse(message, exchange.RoundDeal); response != nil && t.getAttempt(plan.Attempt).hasWrongDeal {
		target := t.drawNode(plan.Participants.Without(packet.From.Seat)).Seat
		response.Deals[target] = t.SealRandomSeeds(adversary.PurposeDeal, plan, packet.From.Seat, target)
	}
	return true
}

func (t *thief) withholdSeal(_ *Packet, message *member.Message) bool {
	response, plan := t.findResponse(message, exchange.RoundSeal)
	return response == nil || !t.getAttempt(plan.Attempt).hasWithheldSeal
}

// alterCiphertexts seals wrong seeds to the absent members. That must not harm them while each seed has an honest holder.
func (t *thief) alterCiphertexts(packet *Packet, message *member.Message) bool {
	response, plan := t.findResponse(message, exchange.RoundSeal)
	// The thief needs the true seeds for an update key that it has taken over.
	if response == nil || t.rogueVictims[plan.Subject.Shard] != 0 || len(t.listCorruptSeeds(plan, t.everCorrupt)) > 0 && !t.degradeAbsentMembers(plan) {
		return true
	}
	sender := packet.From.Seat
	for absent := range t.checker.state.GetRecipients(plan, sender).Without(sender).All() {
		response.Seal.Ciphertexts[absent] = t.SealRandomSeeds(adversary.PurposeSeeds, plan, sender, absent)
	}
	t.signSeal(plan, sender, response)
	return true
}

// listCorruptSeeds returns the seeds of a refresh whose participating holders are all in corrupt.
func (t *thief) listCorruptSeeds(plan *groupstate.Plan, corrupt seat.Set) (numbers []int) {
	for number, excluded := range plan.Subject.ListSeedSets() {
		if !plan.Subject.IsKeygen() && plan.Participants&^excluded&^corrupt == 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// degradeAbsentMembers reports whether P5's limit allows all members outside a plan to need repair.
func (t *thief) degradeAbsentMembers(plan *groupstate.Plan) bool {
	absent := seat.Full &^ plan.Participants
	return absent.Filter(func(i seat.Index) bool { return t.seats[i].isLost || t.degradeSeat(i) }) == absent
}

// signSeal signs an altered seal of a refresh.
func (t *thief) signSeal(plan *groupstate.Plan, signer seat.Index, response *exchange.Response) {
	if key := t.memberKeys[t.checker.state.Roster.Keys[signer]]; key != nil && !plan.Subject.IsKeygen() {
		response.Seal.Signature = signDigest(key, response.Seal.ComputeDigest(plan.ComputeDigest(t.GetScope()), signer, response.Commitments, nil))
	}
}

func (t *thief) alterRepairPart(_ *Packet, message *member.Message) bool {
	if response := message.RepairResponse; response != nil && response.Round == repair.RoundParts && !response.IsRefusal && t.drawChance(0.5) {
		response.Data[upke.Overhead] ^= 1
	}
	return true
}
