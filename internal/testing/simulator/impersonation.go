package simulator

import (
	"crypto/ed25519"
	"errors"
	"math"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// reflectionChance limits the cost of the repairs with an adversary.Reflection.
const reflectionChance = 0.05

// takeovers holds what the thief can do with a member key of the certified roster, besides
// asking for repair. Each can cost the real member its data, so each counts towards P5's limit.
var takeovers = []struct {
	name string
	run  func(t *thief, target *Node, key ed25519.PrivateKey)
}{
	{"registered update key", (*thief).registerUpdateKey},
	{"registered update key", (*thief).registerUpdateKey},
	{"rotation", (*thief).rotateMemberKey},
	{"rejoin", (*thief).startClone},
}

// impersonation is the thief's use of stolen member keys.
type impersonation struct {
	repairs map[repair.Session]*forgedRepair
	// lastRepairs holds the time of the last attempt at each goal.
	lastRepairs map[repairGoal]time.Duration
	impostors   map[impostorID]*impostor
	// clones holds the copies that the thief runs as members.
	clones []*Node
	// hasTakenOver is true once a stolen key has changed the log.
	hasTakenOver bool
}

type forgedRepair struct {
	*adversary.Repair
	goal repairGoal
}

type repairGoal struct {
	adversary.EpochID
	recipient seat.Index
	// honest is 0 if all 4 helpers are honest.
	honest seat.Set
}

// publicView is what a member's heartbeats and the log show of it.
type publicView struct {
	// stolenKeys holds the keys of its roster that the thief has, for the seats in stolen.
	stolenKeys [seat.Count]ed25519.PrivateKey
	stolen     seat.Set
	epochs     []uint64
}

func (t *thief) startImpersonation() {
	t.repairs, t.lastRepairs = map[repair.Session]*forgedRepair{}, map[repairGoal]time.Duration{}
	// A thief that asks for no repair shows the leaks that need none.
	if t.drawChance(0.8) {
		t.repeatWhileInjecting(500*time.Millisecond, t.requestRepairs)
	}
	if t.drawChance(0.3) {
		t.repeatWhileInjecting(2*time.Second, t.takeOverSeat)
	}
	if intercept := t.Intercept; t.drawChance(0.3) {
		t.impostors = map[impostorID]*impostor{}
		t.Intercept = func(packet *Packet) bool {
			request := t.checker.lastMessage.ExchangeRequest
			return intercept(packet) && (packet.IsSigning || request == nil || !t.divertExchangeRequest(packet, request))
		}
	}
}

func (t *thief) getPublicView(node *Node) (view publicView) {
	status := node.GetStatus()
	for index := range seat.Full.Without(node.Seat).All() {
		if view.stolenKeys[index] = t.memberKeys[status.Roster.Keys[index]]; view.stolenKeys[index] != nil {
			view.stolen = view.stolen.With(index)
		}
	}
	for _, shard := range t.checker.history[min(status.CertifiedIndex, t.checker.state.Index)].shards {
		view.epochs = append(view.epochs, shard.Epoch)
	}
	return view
}

// requestRepairs asks each member for whatever the stolen keys of its own roster obtain. The thief reaches a member that is cut off.
func (t *thief) requestRepairs() {
	var views [seat.Count]publicView
	for index, node := range t.Nodes {
		if !t.isCorrupt(node) {
			views[index] = t.getPublicView(node)
		}
	}
	for first := range seat.Full.All() {
		view := &views[first]
		for number, epoch := range view.epochs {
			id := adversary.EpochID{Shard: uint32(number), Epoch: epoch}
			for recipient := range view.stolen.All() {
				// The thief plays a helper only where too few honest ones accept the recipient, or where that isolates one share.
				honest := seat.NewSet(first)
				for i := range seat.Full.All() {
					peer := &views[i]
					if peer.stolen.Has(recipient) && number < len(peer.epochs) && peer.epochs[number] == epoch &&
						honest.GetSize() < seat.Threshold && view.stolen.GetSize() < seat.Threshold {
						honest = honest.With(i)
					}
				}
				t.requestRepair(id, recipient, honest, &views, false)
				if other := t.drawSeat(); honest.Has(other) && other != first && t.drawChance(reflectionChance) {
					t.requestRepair(id, recipient, seat.NewSet(first, other), &views, true)
				}
			}
		}
	}
}

func (t *thief) requestRepair(id adversary.EpochID, recipient seat.Index, honest seat.Set, views *[seat.Count]publicView, isReflected bool) {
	impersonated, goal := seat.Full.Without(recipient)&^honest, repairGoal{EpochID: id, recipient: recipient}
	for helper := range honest.All() {
		impersonated &= views[helper].stolen
	}
	for (honest | impersonated).GetSize() > seat.Threshold {
		impersonated = impersonated.Without(t.drawSeat())
	}
	if impersonated != 0 {
		goal.honest = honest
	}
	if (honest|impersonated).GetSize() < seat.Threshold || t.now < t.lastRepairs[goal] || impersonated == 0 && t.secrets.GetShares(id, recipient) != nil {
		return
	}
	t.lastRepairs[goal] = t.now + time.Second
	forged := &forgedRepair{Repair: t.secrets.StartRepair(id, recipient, honest, impersonated), goal: goal}
	if isReflected {
		t.CountMark("theft: reflected repair key")
		forged.Reflection = &adversary.Reflection{Reflector: t.drawNode(impersonated).Seat, Source: t.drawNode(honest).Seat}
	}
	t.repairs[forged.Session] = forged
	t.sendRepairRequests(forged, func(*publicView) *repair.Request {
		return &repair.Request{Round: repair.RoundKeys, Session: forged.Session}
	})
}

func (t *thief) sendRepairRequests(forged *forgedRepair, buildRequest func(*publicView) *repair.Request) {
	recipient := forged.Session.Recipient
	for helper := range forged.Honest.All() {
		view := t.getPublicView(t.Nodes[helper])
		if (forged.Session.Helpers&^forged.Honest).With(recipient)&^view.stolen == 0 {
			t.ForgeMessage(t.Nodes[recipient], t.Nodes[helper], view.stolenKeys[recipient], member.Message{RepairRequest: buildRequest(&view)})
		}
	}
}

func (t *thief) observeRepairResponse(helper seat.Index, response *repair.Response) {
	if response == nil || t.repairs[response.Session] == nil {
		return
	}
	switch forged := t.repairs[response.Session]; {
	case !forged.HandleResponse(helper, response):
	case response.Round == repair.RoundKeys:
		t.ScheduleTask(0, func() {
			t.sendRepairRequests(forged, func(view *publicView) *repair.Request { return forged.BuildPartsRequest(view.stolenKeys) })
		})
	default:
		t.Logf("THEFT repair of %+v for seat %d by seats %v", forged.goal.EpochID, forged.Session.Recipient, forged.Honest)
		t.CountMark("theft: repair served")
		if forged.goal.honest != 0 {
			t.CountMark("theft: repair served beside impersonated helpers")
		}
		t.lastRepairs[forged.goal] = math.MaxInt64
	}
}

func (t *thief) takeOverSeat() {
	target, chosen := t.Nodes[t.drawSeat()], drawElement(t.run, takeovers)
	if key := t.memberKeys[t.checker.state.Roster.Keys[target.Seat]]; key != nil && !t.isCorrupt(target) && !t.seats[target.Seat].isDegraded && t.degradeSeat(target.Seat) {
		t.Logf("THEFT %s, seat %d", chosen.name, target.Seat)
		t.CountMark("theft: " + chosen.name)
		t.hasTakenOver = true
		chosen.run(t, target, key)
	}
}

func (t *thief) forgeCommand(target *Node, key ed25519.PrivateKey, command groupstate.Command) {
	if leader := t.GetLeader(); leader != nil && leader != target {
		t.ForgeMessage(target, leader, key, member.Message{Command: &command})
	}
}

// registerUpdateKey also causes an early refresh, at a time of the thief's choice.
func (t *thief) registerUpdateKey(target *Node, key ed25519.PrivateKey) {
	number, updateKey := t.Random.IntN(len(t.checker.state.Shards)), upke.GenerateKey()
	shard := t.checker.state.Shards[number]
	repaired := &groupstate.Repaired{Seat: target.Seat, Shard: uint32(number), Epoch: shard.Epoch, Revision: shard.Revision, UpdateKey: updateKey.GetPublicKey()}
	repaired.Signature = signDigest(key, repaired.ComputeDigest(t.GetScope()))
	t.secrets.AddKey(updateKey)
	t.forgeCommand(target, key, groupstate.Command{Repaired: repaired})
}

func (t *thief) rotateMemberKey(target *Node, key ed25519.PrivateKey) {
	newKey := t.generateKey()
	rotation := &groupstate.Rotation{Seat: target.Seat, NewKey: roster.GetPublicKey(newKey)}
	rotation.Signature = signDigest(key, rotation.ComputeDigest(t.GetScope(), t.checker.state.KeyAnchors[target.Seat]))
	t.addMemberKey(newKey)
	t.exposures[target.Seat].hasLostData = true
	t.forgeCommand(target, key, groupstate.Command{Rotation: rotation})
}

// startClone runs a member with the stolen key and no data, which asks for a rejoin, while the real machine is off.
func (t *thief) startClone(target *Node, key ed25519.PrivateKey) {
	duration := t.DrawDuration(2*time.Second, 20*time.Second)
	target.Reboot()
	t.exposures[target.Seat].hasLostData = true
	t.seats[target.Seat].downUntil = max(t.seats[target.Seat].downUntil, t.now+duration)
	clone := t.addMachine(target.Seat)
	clone.FormatDisks()
	keys := clone.openKeystore(clone.Disk)
	t.requireNoError(errors.Join(keys.SetMemberKeys(key, nil), keys.Close()))
	t.clones = append(t.clones, clone)
	clone.Start()
	t.ScheduleTask(duration, t.stopClones)
}

func (t *thief) stopClones() {
	for _, clone := range t.clones {
		clone.Kill()
	}
	t.clones = nil
}

func signDigest(key ed25519.PrivateKey, digest [32]byte) []byte { return ed25519.Sign(key, digest[:]) }
