package simulator

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// returnSeedPeriod selects the seeds that begin with RunReturnSeed, on a group of its own.
	returnSeedPeriod = 20
	// returnTimeout allows for a slow link.
	returnTimeout = 2 * time.Minute
	// repairKeyLifetime is the time after which no helper may hold the key of an abandoned repair.
	repairKeyLifetime = 6 * time.Second
)

// returnRun combines faults that the independent draws of RunSeed would hardly ever put in the necessary order.
type returnRun struct {
	*run
	keyID keyid.ID
}

// RunReturnSeed runs 4 sequences of faults in random order, with random members, steps, durations and link speeds.
// Each leaves 4 shares intact, so every key must sign after it.
func RunReturnSeed(t *testing.T, seed uint64) *Group {
	settings := topology.Settings{RefreshIntervalMS: 24_000, MaxAbsenceMS: time.Hour.Milliseconds(), ShardSize: 4}
	r := &returnRun{run: &run{Group: StartGroup(t, Options{Seed: seed, Settings: settings})}}
	r.keyID = r.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	sequences := []func(followers []*Node){r.interruptRejoin, r.returnWithoutLog, r.abandonRepair, r.withdrawReplacement}
	for _, index := range r.Random.Perm(len(sequences)) {
		r.WaitForConvergence(returnTimeout)
		followers := slices.DeleteFunc(slices.Clone(r.Nodes[:]), func(node *Node) bool { return node == r.GetLeader() })
		r.Random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
		sequences[index](followers)

		r.Intercept = nil
		r.HealPartitions()
		for _, node := range r.Nodes {
			node.Start()
		}
		if !r.RunUntil(returnTimeout, r.IsConverged) {
			r.Failf("P5: the group has not recovered from sequence %d with 4 intact shares", index)
		}
		r.BytesPerSecond = [seat.Count]int{}
		r.WaitForConvergence(returnTimeout)
		r.SignWithAllKeys()
	}
	return r.Group
}

// missRefreshes stops node for some refreshes and ticks, and may slow its link.
func (r *returnRun) missRefreshes(node *Node) {
	node.Kill()
	r.GetLeader().AdvanceEpoch(r.keyID)
	r.AdvanceTime(time.Duration(2+r.Random.IntN(3)) * r.Topology.Settings.GetTickPeriod())
	r.drawLinkSpeed(node)
}

func (r *returnRun) drawLinkSpeed(node *Node) {
	r.BytesPerSecond[node.Seat] = drawElement(r.run, []int{0, 20_000, 200_000})
}

// waitForMessage runs until a message matches, and drops that message and all later ones that match.
func (r *returnRun) waitForMessage(timeout time.Duration, matches func(*Packet, *member.Message) bool) (hasMatched bool) {
	r.Intercept = func(p *Packet) bool {
		isMatch := matches(p, p.DecodeMessage())
		hasMatched = hasMatched || isMatch
		return !isMatch
	}
	return r.RunUntil(timeout, func() bool { return hasMatched })
}

// interruptRejoin requires that an absent member catches up from the rejoined one, as soon as that is current.
func (r *returnRun) interruptRejoin(followers []*Node) {
	absent, wiped := followers[0], followers[1]
	r.missRefreshes(absent)
	wiped.WipeDataDirectory()
	r.drawLinkSpeed(wiped)
	wiped.Start()
	remainingCount := r.Random.IntN(6)
	isInterrupted := r.waitForMessage(10*time.Second, func(p *Packet, message *member.Message) bool {
		if p.To != wiped || message.TransferResponse == nil {
			return false
		}
		remainingCount--
		return remainingCount < 0
	})
	if isInterrupted {
		r.CountMark("rejoin interrupted")
		drawElement(r.run, []func(){func() {}, wiped.Kill, wiped.CutPower, func() { r.IsolateSeats(seat.NewSet(wiped.Seat)) }})()
		r.AdvanceTime(r.DrawDuration(0, 10*time.Second))
	}
	r.Intercept = nil
	r.HealPartitions()
	wiped.Start()
	r.WaitUntil(returnTimeout, "the rejoin", func() bool { return wiped.GetState() == member.StateCurrent })

	source := drawElement(r.run, []*Node{wiped, wiped, wiped, followers[2]})
	index := source.GetStatus().CertifiedIndex
	r.IsolateSeats(seat.NewSet(absent.Seat, source.Seat))
	absent.Start()
	r.WaitUntil(returnTimeout, "catch-up from any one current peer (P4)", func() bool { return absent.GetStatus().CertifiedIndex >= index })
}

// returnWithoutLog leaves 3 current shares, and an intact earlier one whose member has lost or not mounted its log.
func (r *returnRun) returnWithoutLog(followers []*Node) {
	lagging, damaged := followers[0], followers[1:4]
	r.missRefreshes(lagging)
	for _, node := range damaged {
		node.Kill()
		node.DamageShard(r.keyID.Shard)
		node.Start()
	}
	r.AdvanceTime(r.DrawDuration(0, 5*time.Second))
	r.CountMark("lagging member started without its log")
	if r.drawChance(0.5) {
		lagging.DeleteLogStore()
		return
	}
	volume := lagging.Disk.Clone()
	lagging.WipeDataDirectory()
	lagging.Start()
	r.AdvanceTime(r.DrawDuration(time.Second, 40*time.Second))
	lagging.RestoreFiles(volume, DataDirectory)
}

// abandonRepair stops a recipient in a random round, and searches the helpers' memory for the attempt's keys.
func (r *returnRun) abandonRepair(followers []*Node) {
	recipient, round := followers[0], drawElement(r.run, []repair.Round{repair.RoundParts, repair.RoundParts, repair.RoundChecksum})
	recipient.Kill()
	recipient.DamageShard(r.keyID.Shard)
	recipient.Start()
	if r.waitForMessage(returnTimeout, func(_ *Packet, message *member.Message) bool {
		return message.RepairRequest != nil && message.RepairRequest.Round == round
	}) {
		r.CountMark("repair abandoned")
	}
	recipient.Kill()
	r.AdvanceTime(repairKeyLifetime)
	for _, node := range r.Nodes {
		if countRepairKeys(node) > 0 {
			r.Failf("P7: seat %d holds the key of a repair that was abandoned %s ago", node.Seat, repairKeyLifetime)
		}
	}
	r.drawLinkSpeed(recipient)
}

func countRepairKeys(node *Node) (keyCount int) {
	countKey := func(value reflect.Value) bool {
		if value.Type() == reflect.TypeFor[upke.PrivateKey]() && !value.IsZero() {
			keyCount++
		}
		return false
	}
	visitMemory(reflect.ValueOf(node.Member), func(value reflect.Value) bool {
		isHelper := value.Type() == reflect.TypeFor[repair.Helper]()
		if isHelper {
			visitMemory(value.FieldByName("attempts"), countKey, nil)
		}
		return isHelper
	}, map[memoryAddress]bool{})
	return keyCount
}

// withdrawReplacement loses 3 disks before a replacement is committed, so that only its withdrawal leaves 4 shares.
func (r *returnRun) withdrawReplacement(followers []*Node) {
	lost, former := followers[:3], r.ReplaceMachine(followers[3].Seat)
	former.Kill()
	r.PushTopology(seat.Full)
	if r.drawChance(0.7) {
		r.waitForMessage(5*time.Second, func(p *Packet, message *member.Message) bool {
			return slices.Contains(lost, p.To) && classifyMessage(message) == triggerAppend && hasTopology(message)
		})
	}
	for _, node := range lost {
		node.WipeDataDirectory()
	}
	r.AdvanceTime(r.DrawDuration(0, 8*time.Second))
	r.CountMark("replacement withdrawn after 3 lost disks")
	r.WithdrawReplacement(former)
	r.PushTopology(seat.Full)
}

func hasTopology(message *member.Message) bool {
	for _, proposed := range message.Log.Raft.Entries {
		entry, _ := groupstate.DecodeEntry(proposed.Data) // A malformed entry is empty.
		if slices.ContainsFunc(entry.Commands, func(command groupstate.Command) bool { return len(command.Topology) > 0 }) {
			return true
		}
	}
	return false
}
