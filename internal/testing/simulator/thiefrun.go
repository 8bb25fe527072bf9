package simulator

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// thiefSeedPeriod selects the seeds with a thief, each of which costs about 3 other seeds.
	thiefSeedPeriod = 20
	// thiefRefreshInterval is the shortest interval at which member keys have their short lifetime.
	thiefRefreshInterval = 90 * time.Second
	maxTheftTime         = 2 * thiefRefreshInterval
	thiefShardSize       = 2
	// settlingTime is the time after the last outage from which a group counts as free of partitions.
	settlingTime = 15 * time.Second
)

func isThiefSeed(seed uint64) bool { return seed%thiefSeedPeriod == 8 }

// RunThiefSeed runs a group for about 2 refresh intervals, with few requests and faults,
// and with a thief that must learn no key. The seed also selects the thief's strategy.
func RunThiefSeed(test *testing.T, seed uint64) *Group {
	return runThiefSeed(test, seed, func(*thief) {})
}

func newThiefRun(test *testing.T, seed uint64) *run {
	return &run{Group: NewGroup(test, Options{Seed: seed, Settings: topology.Settings{
		RefreshIntervalMS: thiefRefreshInterval.Milliseconds(), MaxAbsenceMS: 10 * thiefRefreshInterval.Milliseconds(), ShardSize: thiefShardSize,
	}}), isInjecting: true}
}

// runThiefSeed calls addTasks when the theft has begun.
func runThiefSeed(test *testing.T, seed uint64, addTasks func(*thief)) *Group {
	r := newThiefRun(test, seed)
	defer func() {
		if cause := recover(); cause != nil {
			r.Failf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	t := newThief(r)
	r.addRevocableCredential()
	r.startMachines()
	r.WaitForConvergence(convergenceTimeout)
	r.Nodes[0].CreateKeys(keyid.Ed25519, 1)
	if r.drawChance(ecdsaTheftChance) {
		t.startECDSA()
	}
	// A member that has just started may be left out of a refresh, like one that has returned.
	r.AdvanceTime(r.DrawDuration(settlingTime, settlingTime+thiefRefreshInterval/8))

	t.startTheft()
	t.scheduleFaults()
	addTasks(t)
	r.repeatWhileInjecting(30*time.Second, func() { r.sendSignRequest(seat.Full) })
	// A leak needs a fourth member, so the theft mostly ends soon after the model has allowed that.
	r.RunUntil(maxTheftTime, func() bool { return t.visited.GetSize() > maxExposedCount })
	r.AdvanceTime(r.DrawDuration(5*time.Second, drawElement(r, []time.Duration{10 * time.Second, 10 * time.Second, 10 * time.Second, thiefRefreshInterval})))

	t.updateWindow()
	t.corruptNodes = nil
	t.stopClones()
	r.endFaults()
	t.requireKeysAreSecret()
	r.WaitUntil(convergenceTimeout, "convergence", func() bool { return r.openCallCount == 0 && r.getDegradedSeats() == 0 && r.IsConverged() })
	// A copy may hold the update keys of the next generation.
	t.exhaustSpareKeys()
	r.WaitUntil(convergenceTimeout, "answers to all requests", func() bool { return r.openCallCount == 0 })
	r.WaitForConvergence(convergenceTimeout)
	t.requireKeysAreSecret()
	r.SignWithAllKeys()
	return r.Group
}

// scheduleFaults draws up to 2 events. Frequent ones would keep every copy counting, and so the thief from moving on.
func (t *thief) scheduleFaults() {
	for range t.Random.IntN(3) {
		event := drawElement(t.run, []func(){t.removeMembers, t.removeMembers, t.loseData, t.interruptKeygen, t.exhaustSpareKeys, func() { t.sendRefresh(seat.Full) }})
		t.scheduleStep(t.DrawDuration(0, maxTheftTime), func() { t.runAtRandomStep(0.3, event) })
	}
}

func (t *thief) interruptKeygen() {
	t.exhaustSpareKeys()
	t.runAtRandomStep(1, t.removeMembers)
}

// exhaustSpareKeys causes a key generation.
func (t *thief) exhaustSpareKeys() {
	t.sendRequest(seat.Full, t.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: thiefShardSize}))
}

// drawHonestSeats returns count honest seats, or fewer if that would leave no quorum.
func (t *thief) drawHonestSeats(count int) (seats seat.Set) {
	absent := t.getAbsent()
	candidates := seat.Full &^ absent &^ t.getCorruptSeats()
	// The absence of a copied member extends its copy.
	if t.drawChance(0.7) {
		candidates &^= t.getExposed()
	}
	for seats.GetSize() < min(count, maxDegradedCount-absent.GetSize(), candidates.GetSize()) {
		seats = seats.With(t.drawNode(candidates).Seat)
	}
	return seats
}

func (t *thief) removeMembers() {
	t.removeMembersFor(1+t.Random.IntN(maxDegradedCount), drawElement(t.run, []time.Duration{10 * time.Second, thiefRefreshInterval, 4 * thiefRefreshInterval}))
}

func (t *thief) leaveFourMembers() { t.removeMembersFor(maxDegradedCount, 4*thiefRefreshInterval) }

// removeMembersFor stops or cuts off count members, each for its own time of up to limit.
func (t *thief) removeMembersFor(count int, limit time.Duration) {
	for index := range t.drawHonestSeats(count).All() {
		duration := t.DrawDuration(limit/10, limit)
		kind := drawElement(t.run, []string{"kill", "kill", "power loss", "partition", "partition"})
		t.Logf("FAULT %s, seat %d, for %s", kind, index, duration)
		t.CountMark("fault: " + kind)
		t.removedUntil[index] = t.now + duration
		switch kind {
		case "partition":
			t.scheduleStep(duration, t.isolateSide(seat.NewSet(index)))
			continue
		case "power loss":
			t.Nodes[index].CutPower()
		}
		t.Nodes[index].Kill()
		t.seats[index].downUntil = t.now + duration
	}
	t.updateWindow()
}

func (t *thief) loseData() {
	for index := range t.drawHonestSeats(drawElement(t.run, []int{1, maxDegradedCount, maxDegradedCount, maxDegradedCount})).All() {
		t.Logf("FAULT lost data, seat %d", index)
		t.CountMark("fault: lost data")
		drawElement(t.run, []func(seat.Index){t.wipeDataDirectory, t.wipeDataDirectory, t.wipeDataDirectory, t.loseMachine})(index)
		t.exposures[index].hasLostData = true
		t.seats[index].downUntil = min(t.seats[index].downUntil, t.now+time.Second)
	}
	t.updateWindow()
}

// requireHonestHolders requires that one corrupt member without a partition destroys no
// key: if 4 honest members held a shard before a record, 4 can reach the epoch after it.
func (t *thief) requireHonestHolders(record *groupstate.Record) {
	subject := record.Plan.Subject
	if t.everCorrupt.GetSize() != 1 || t.hasTakenOver || t.now-t.connectedSince < settlingTime || subject.IsKeygen() {
		return
	}
	var before, after seat.Set
	for index := range (seat.Full &^ t.everCorrupt).All() {
		stored, err := t.Nodes[index].ReadShard(subject.Shard)
		if err != nil || stored.Epoch < subject.Epoch {
			continue
		}
		key := stored.UpdateKey
		if record.Plan.Participants.Has(index) {
			key = stored.OfferedKey
		}
		if before = before.With(index); stored.Epoch == subject.Epoch {
			_, _, err = exchange.ApplyRecord(t.checker.state, index, record, key, stored.Shares)
		}
		if err == nil {
			after = after.With(index)
		}
	}
	t.CountMark("holders counted beside one corrupt member")
	if before.GetSize() >= seat.Threshold && after.GetSize() < seat.Threshold {
		t.checker.reportViolation("P5: the honest seats %v held shard %d, and the corrupt seat %v has left only %v with epoch %d",
			before, subject.Shard, t.everCorrupt, after, subject.Epoch+1)
	}
}
