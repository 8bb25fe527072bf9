package simulator

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

const (
	forkRoundCount    = 3
	forkRoundDuration = 8 * time.Second
)

// otherBranchPattern matches the node numbers in the remedy for a fork without a quorum.
var otherBranchPattern = regexp.MustCompile(`to keep this node's branch, stop nodes \[([\d ]+)\]`)

// forkRun has an operator who also abandons and replaces intact machines without limit. That forks the log, so the checker
// is off. The run requires only that no key is given twice, and that every key signs after the procedure for a forked log.
type forkRun struct {
	*run
	lostDiskCount int
	keys          []keyring.Key
	// newMachines holds the replacements that have not yet been current or fenced.
	newMachines    seat.Set
	formerMachines []*Node
	// copiedBranches holds the logs that stopOtherBranch has removed.
	copiedBranches []*groupstate.State
}

// RunForkSeed moves the quorum between the seats, restores or wipes up to 3 disks, and follows printed remedies at random.
func RunForkSeed(t *testing.T, seed uint64) *Group {
	settings := topology.Settings{RefreshIntervalMS: topology.DefaultRefreshInterval.Milliseconds(), MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds(), ShardSize: 32}
	f := &forkRun{run: &run{Group: StartGroup(t, Options{Seed: seed, Settings: settings, DisableChecker: true}), isInjecting: true}}
	f.keys = f.Nodes[0].CreateKeys(keyid.Ed25519, 1)
	f.repeatTask(time.Second, f.sendRandomChange)
	for index := range seat.Full.All() {
		f.repeatTask(300*time.Millisecond, func() { f.followRandomRemedy(index) })
	}
	running := seat.Full
	for range forkRoundCount {
		running = f.moveQuorum(running)
		f.AdvanceTime(forkRoundDuration)
	}
	f.isInjecting = false
	for _, node := range f.Nodes {
		node.Start()
	}
	f.WaitUntil(convergenceTimeout, "7 current members", func() bool {
		return !slices.ContainsFunc(f.Nodes[:], func(node *Node) bool {
			status := node.GetStatus()
			return node.GetState() != member.StateCurrent || status.WaitingFor != "" || status.Leader < 0
		})
	})
	f.restoreKeys()
	for _, key := range f.keys {
		if record, _ := f.Nodes[0].Ring.FindKey(key.ID); record.State == keyring.KeyDisabled {
			f.retryUntilSuccess(f.Nodes[0], f.now+quorumTimeout, f.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: key.ID}))
		}
		f.retryUntilSuccess(f.drawNode(seat.Full), f.now+quorumTimeout, f.NewSignRequest(key.ID))
	}
	return f.Group
}

// moveQuorum stops all nodes, and starts those that were stopped and as few others as make a quorum, mostly with an earlier disk.
func (f *forkRun) moveQuorum(previous seat.Set) (running seat.Set) {
	for running = seat.Full &^ previous; running.GetSize() < seat.Threshold; {
		running = running.With(f.drawSeat())
	}
	for index := range seat.Full.All() {
		node, record := f.Nodes[index], &f.seats[index]
		if node.Kill(); f.drawChance(0.2) {
			node.Reboot()
		}
		if (running & previous).Has(index) && len(record.backups) > 0 && f.lostDiskCount+f.newMachines.GetSize() < maxDegradedCount && f.drawChance(0.8) {
			f.lostDiskCount++
			backup := drawElement(f.run, record.backups)
			restoreNode := func() { node.RestoreBlocks(backup); node.Reboot() }
			drawElement(f.run, []func(){restoreNode, restoreNode, restoreNode, node.DeleteLogStore, func() { node.RestoreFiles(backup, DataDirectory) }})()
		}
		record.backups = append(record.backups, node.Disk.Clone())
		if running.Has(index) {
			node.Start()
		}
	}
	return running
}

func (f *forkRun) sendRandomChange() {
	if !f.isInjecting {
		return
	}
	node := f.drawNode(seat.Full)
	if f.drawChance(0.1) {
		node.StartCall(f.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: f.keys[0].ID}))
		return
	}
	call := node.StartCall(f.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}))
	call.OnDone = func() {
		for _, key := range call.Keys {
			if slices.ContainsFunc(f.keys, func(other keyring.Key) bool { return other.ID.Shard == key.ID.Shard && other.ID.Slot == key.ID.Slot }) {
				f.Failf("P8: %s returned key %s, whose slot another request has", call.Request.RequestID, key.ID)
			}
			f.keys = append(f.keys, key)
		}
	}
}

func (f *forkRun) followRandomRemedy(index seat.Index) {
	record, status := &f.seats[index], f.Nodes[index].GetStatus()
	if status.Remedy != record.remedy {
		record.remedy, record.remedySince = status.Remedy, f.now
	}
	if state := status.Seats[index].State; state == member.StateCurrent || state == member.StateFenced {
		f.newMachines = f.newMachines.Without(index)
	}
	if nodes := otherBranchPattern.FindStringSubmatch(record.remedy); nodes != nil && f.now-record.remedySince >= orderDelay {
		f.stopOtherBranch(strings.Fields(nodes[1]))
		return
	}
	printed := orderPattern.FindAllStringSubmatch(record.remedy, -1)
	if len(printed) == 0 || f.now-record.remedySince < orderDelay {
		return
	}
	chosen := drawElement(f.run, printed)
	if arguments := strings.Fields(chosen[2]); chosen[1] == "recover" {
		f.recoverWithoutLimit(index)
	} else if chosen[1] != "replace" {
		f.followRemedy(index, &status, chosen[1], arguments)
	} else if target := f.parseSeat(arguments[0]); slices.Contains(arguments, "--withdraw") {
		f.issueOrder("replace --withdraw", index, func(seat.Index) { f.withdrawReplacement(target) })
	} else {
		f.replaceMachine(target)
	}
	f.PushTopology(seat.Full)
}

// stopOtherBranch stops the machines for as long as a recovery order takes. If that order needs their shares, they return without their logs, as in the runbook.
func (f *forkRun) stopOtherBranch(numbers []string) {
	var stopped []*Node
	for _, number := range numbers {
		if node := f.Nodes[f.parseSeat(number)]; node.IsRunning() {
			node.Kill()
			stopped = append(stopped, node)
		}
	}
	f.ScheduleTask(forkRoundDuration, func() {
		_, refusal := f.PlanRecovery(fleetstatus.RecoveryOptions{})
		f.Logf("fleet recover without the other branch: %v", refusal)
		for _, node := range stopped {
			if f.Nodes[node.Seat] != node {
				continue
			}
			if branch, err := f.ReadBranch(node); err == nil && errors.Is(refusal, fleetstatus.ErrTooFewShares) {
				f.copiedBranches = append(f.copiedBranches, branch)
				node.DeleteLogStore()
			}
			node.Start()
		}
	})
}

// recoverWithoutLimit replaces some of the abandoned machines. The others return, with or without a conflicting log.
func (f *forkRun) recoverWithoutLimit(waiting seat.Index) {
	if plan, err := f.PlanRecovery(fleetstatus.RecoveryOptions{}); err == nil && !f.HasRecovery(plan.Order) {
		f.issueRecovery(waiting, plan)
		for index := range plan.Order.Abandoned.Filter(func(seat.Index) bool { return f.drawChance(0.5) }).All() {
			f.replaceMachine(index)
		}
	}
}

func (f *forkRun) replaceMachine(target seat.Index) {
	if !f.newMachines.Has(target) && f.hasOtherHolders(target) {
		f.issueOrder("replace", target, func(seat.Index) { f.formerMachines = append(f.formerMachines, f.ReplaceMachine(target)) })
		f.formerMachines[len(f.formerMachines)-1].Kill()
		f.newMachines, f.seats[target].backups = f.newMachines.With(target), nil
		f.Nodes[target].Start()
	}
}

// withdrawReplacement gives the seat back to the last of its former machines.
func (f *forkRun) withdrawReplacement(target seat.Index) {
	for i, former := range slices.Backward(f.formerMachines) {
		if former.Seat == target {
			f.WithdrawReplacement(former)
			f.formerMachines, f.newMachines, f.seats[target].backups = slices.Delete(f.formerMachines, i, i+1), f.newMachines.Without(target), nil
			return
		}
	}
}

// hasOtherHolders follows the check of the command `node replace`.
func (f *forkRun) hasOtherHolders(target seat.Index) bool {
	return seat.Full.Without(target).Filter(func(i seat.Index) bool {
		own := f.Nodes[i].GetStatus().Seats[i]
		return own.State == member.StateCurrent || own.State == member.StateUnproven && own.PendingUpdates == 0
	}).GetSize() >= seat.Threshold
}

// restoreKeys gives the group the keys of each former machine that has a log.
func (f *forkRun) restoreKeys() {
	if slices.ContainsFunc(f.keys, func(key keyring.Key) bool { _, err := f.Nodes[0].Ring.FindKey(key.ID); return err != nil }) {
		f.CountMark("key of a lost branch restored")
	}
	for _, branch := range f.copiedBranches {
		f.RestoreKeys(branch, f.Nodes[0])
	}
	for _, former := range f.formerMachines {
		if branch, err := f.ReadBranch(former); err == nil {
			f.RestoreKeys(branch, f.Nodes[0])
		}
	}
}
