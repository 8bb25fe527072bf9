package simulator

import (
	"slices"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// maxDegradedCount is the number of lost disks that P5 tolerates.
	maxDegradedCount  = seat.Count - seat.Threshold
	maxSlowFlushDelay = 400 * time.Millisecond
	// backlogSize is the size of the retained log at which a backlog ends: one and a half catch-up pages.
	backlogSize            = 384 << 10
	backlogRefreshInterval = 60 * time.Millisecond
)

type fault struct {
	name   string
	inject func(r *run, target seat.Index)
}

var allFaults = []fault{
	{"unreliable network", (*run).degradeNetwork},
	{"partition", func(r *run, target seat.Index) { r.partitionSeats(target, true, true) }},
	{"one-way partition", func(r *run, target seat.Index) {
		isOutgoing := r.drawChance(0.5)
		r.partitionSeats(target, isOutgoing, !isOutgoing)
	}},
	{"cut links", (*run).cutLinks},
	{"message filter", (*run).filterMessages},
	{"quorum swap", (*run).swapQuorum},
	{"pause", (*run).pauseNode},
	{"paused copy of a change", (*run).pauseCopy},
	{"slow node", (*run).delayNode},
	{"clock error", (*run).skewClock},
	{"kill", func(r *run, target seat.Index) { r.stopNode(target).Kill() }},
	{"reboot", func(r *run, target seat.Index) { r.stopNode(target).Reboot() }},
	{"power loss", func(r *run, target seat.Index) { r.stopNode(target).CutPower() }},
	{"power loss of several nodes", (*run).cutGroupPower},
	{"power loss at a write", func(r *run, target seat.Index) { r.Nodes[target].Disk.SchedulePowerLoss(r.Random.IntN(24)) }},
	{"kill at a write", func(r *run, target seat.Index) { r.Nodes[target].Disk.ScheduleKill(r.Random.IntN(24)) }},
	{"I/O error", func(r *run, target seat.Index) { r.Nodes[target].Disk.ScheduleError(r.Random.IntN(40), syscall.EIO) }},
	{"full disk", (*run).fillDisk},
	{"wiped data directory", (*run).wipeDataDirectory},
	{"3 lost disks", (*run).loseAllowedDisks},
	{"restored data directory", func(r *run, target seat.Index) { r.restoreDisk(target, restoreData) }},
	{"restored keystore", func(r *run, target seat.Index) { r.restoreDisk(target, restoreKeystore) }},
	{"restored files", func(r *run, target seat.Index) { r.restoreDisk(target, restoreFiles) }},
	{"restored blocks", func(r *run, target seat.Index) { r.restoreDisk(target, restoreBlocks) }},
	{"3 restored nodes", (*run).restoreAllowedNodes},
	{"lost machine", (*run).loseMachine},
	{"damaged shard file", (*run).damageShard},
	{"roster checkpoint", (*run).advanceCheckpoint},
}

func (r *run) degradeNetwork(seat.Index) {
	drawRate := func() float64 { return drawElement(r, []float64{0, 0.02, 0.1, 0.3}) }
	r.LossRate, r.DuplicationRate, r.DelayRate = drawRate(), drawRate(), drawRate()
	r.MaxDelay = max(r.MaxDelay, drawElement(r, []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}))
	r.scheduleUndo(func() { r.LossRate, r.DuplicationRate, r.DelayRate = 0, 0, 0 })
}

func (r *run) partitionSeats(target seat.Index, blocksOutgoing, blocksIncoming bool) {
	side := r.drawSeats(r.Random.IntN(seat.Threshold)).With(target)
	var network Network
	if blocksOutgoing {
		network.BlockTraffic(side, seat.Full&^side)
	}
	if blocksIncoming {
		network.BlockTraffic(seat.Full&^side, side)
	}
	r.scheduleUndo(r.addBlock(network.Blocked))
}

// cutLinks makes a partition that is not transitive.
func (r *run) cutLinks(target seat.Index) {
	var blocked [seat.Count]seat.Set
	for from := range r.drawSeats(1 + r.Random.IntN(seat.Count)).With(target).All() {
		blocked[from] = r.drawSeats(1 + r.Random.IntN(seat.Threshold))
	}
	r.scheduleUndo(r.addBlock(blocked))
}

func (r *run) filterMessages(target seat.Index) {
	drawEnds := func() seat.Set {
		return drawElement(r, []seat.Set{seat.Full, r.drawSeats(r.Random.IntN(seat.Threshold)).With(target)})
	}
	added := &filter{
		step: trigger(r.Random.IntN(int(triggerAcknowledgement))), senders: drawEnds(), receivers: drawEnds(),
		probability: drawElement(r, []float64{0.3, 0.7, 1}), maxDelay: drawElement(r, []time.Duration{0, 300 * time.Millisecond, 3 * time.Second}),
	}
	added.keepsOriginal = added.maxDelay > 0 && r.drawChance(0.3)
	r.Logf("filter %+v", *added)
	r.filters, r.MaxDelay = append(r.filters, added), max(r.MaxDelay, added.maxDelay)
	r.scheduleUndo(func() { r.filters = slices.DeleteFunc(r.filters, func(other *filter) bool { return other == added }) })
}

func (r *run) pauseNode(target seat.Index) { r.pauseNodeFor(target, r.drawFaultDuration()) }

func (r *run) pauseNodeFor(target seat.Index, duration time.Duration) {
	node, record := r.Nodes[target], &r.seats[target]
	record.pausedUntil = max(record.pausedUntil, r.now+duration)
	node.Pause()
	r.ScheduleTask(duration, node.Resume)
}

// pauseCopy leaves a copy of a change with a paused member. The others reject the
// change, and then apply one after which the copy would be valid.
func (r *run) pauseCopy(target seat.Index) {
	if len(r.AcknowledgedKeys) < 2 {
		return
	}
	id, others := drawElement(r, r.AcknowledgedKeys[1:]).ID, seat.Full.Without(target)
	rejected, enabling := auth.CancelDeletion, auth.ScheduleDeletion
	if record, _ := r.checker.state.GetShardKeys(id.Shard).FindKey(id); record.State == keyring.KeyPendingDeletion {
		rejected, enabling = auth.EnableKey, auth.CancelDeletion
	}
	r.pauseNodeFor(target, r.DrawDuration(silenceTimeout, 3*time.Second))
	r.scheduleStep(silenceTimeout, func() {
		request := r.newLifecycleRequest(rejected, id)
		r.sendRequest(seat.NewSet(target), request)
		r.sendRequest(others, request)
		r.scheduleStep(r.DrawDuration(0, 200*time.Millisecond), func() { r.sendRequest(others, r.newLifecycleRequest(enabling, id)) })
	})
}

func (r *run) delayNode(target seat.Index) {
	node := r.Nodes[target]
	node.MaxFlushDelay = r.DrawDuration(10*time.Millisecond, maxSlowFlushDelay)
	r.ScheduleTask(r.DrawDuration(0, 5*time.Second), func() { node.MaxFlushDelay = time.Millisecond })
}

func (r *run) skewClock(target seat.Index) {
	node, limit := r.Nodes[target], drawElement(r, []time.Duration{time.Second, time.Minute, 30 * 24 * time.Hour})
	node.ClockOffset = r.DrawDuration(-limit, limit)
	r.Logf("seat %d: clock error %s", target, node.ClockOffset)
	r.scheduleUndo(func() { node.ClockOffset = 0 })
}

// stopNode sets the time of the restart, and returns the node for the caller to stop.
func (r *run) stopNode(target seat.Index) *Node {
	r.seats[target].downUntil = r.now + r.drawFaultDuration()
	return r.Nodes[target]
}

// buildBacklog keeps a node down for more refreshes than one catch-up page holds.
func (r *run) buildBacklog(target seat.Index) {
	r.Logf("FAULT backlog, seat %d", target)
	r.CountMark("fault: backlog")
	r.Nodes[target].CutPower()
	r.extendBacklog(target)
}

// extendBacklog measures the log, because concurrent requests share their entries, and other faults delay them.
func (r *run) extendBacklog(target seat.Index) {
	if leader := r.GetLeader(); leader != nil && leader.GetStatus().RetainedBytes >= backlogSize {
		r.armed[triggerRecovery] = 1 + r.Random.IntN(8)
		return
	}
	r.sendRefresh(seat.Full.Without(target))
	r.seats[target].downUntil = r.now + 2*backlogRefreshInterval
	r.scheduleStep(backlogRefreshInterval, func() { r.extendBacklog(target) })
}

// exceedAbsence keeps a node down for about the maximum absence, or longer.
func (r *run) exceedAbsence(target seat.Index) {
	r.Logf("FAULT long absence, seat %d", target)
	r.CountMark("fault: long absence")
	duration := r.Topology.Settings.GetMaxAbsence() + r.DrawDuration(0, 7*time.Second)
	if r.drawChance(0.3) {
		r.pauseNodeFor(target, duration)
	} else {
		r.Nodes[target].CutPower()
		r.seats[target].downUntil = r.now + duration
	}
	if r.drawChance(0.5) {
		// The quorum ends before the log has expired the seat: no side has more than 3 seats.
		r.scheduleStep(r.DrawDuration(3*time.Second, r.Topology.Settings.GetMaxAbsence()), func() {
			others := slices.Collect(seat.Full.Without(target).All())
			r.scheduleStep(duration, r.isolateSide(seat.NewSet(others[:3]...)))
			r.scheduleStep(duration, r.isolateSide(seat.NewSet(others[3:5]...)))
		})
	}
}

// interruptAbsence keeps a node down twice, for longer than the maximum absence in all. In between it reaches only one peer.
func (r *run) interruptAbsence(target seat.Index) {
	r.Logf("FAULT interrupted absence, seat %d", target)
	r.CountMark("fault: interrupted absence")
	stopNode := func() time.Duration {
		duration := r.Topology.Settings.GetMaxAbsence() * 2 / 3
		r.Nodes[target].Kill()
		r.seats[target].downUntil = r.now + duration
		return duration
	}
	r.scheduleStep(stopNode(), func() {
		undo := r.isolateSide(r.drawSeats(1).With(target))
		r.scheduleStep(r.DrawDuration(time.Second, 2*time.Second), func() {
			stopNode()
			undo()
		})
	})
}

func (r *run) isolateSide(side seat.Set) (undo func()) {
	var network Network
	network.IsolateSeats(side)
	return r.addBlock(network.Blocked)
}

func (r *run) cutGroupPower(target seat.Index) {
	for index := range r.drawSeats(3 + r.Random.IntN(5)).With(target).All() {
		r.stopNode(index).CutPower()
		r.seats[index].downUntil = min(r.seats[index].downUntil, r.now+3*time.Second)
	}
}

func (r *run) fillDisk(target seat.Index) {
	node := r.Nodes[target]
	node.Disk.SetFull(true)
	r.scheduleUndo(func() { node.Disk.SetFull(false) })
}

// degradeSeat reports whether the seat may lose data without exceeding P5, and if so records that it does.
func (r *run) degradeSeat(target seat.Index) bool {
	record := &r.seats[target]
	if record.isLost || r.getDegradedSeats().With(target).GetSize() > maxDegradedCount {
		return false
	}
	record.isDegraded, record.degradedAtIndex = true, r.checker.state.Index
	record.rotatingKey = r.checker.rotatingKeys[target]
	r.Logf("degraded seats: %07b", r.getDegradedSeats())
	if r.getDegradedSeats().GetSize() == maxDegradedCount {
		r.CountMark("3 seats degraded at once")
	}
	return true
}

func (r *run) wipeDataDirectory(target seat.Index) {
	if r.degradeSeat(target) {
		r.stopNode(target).WipeDataDirectory()
	}
}

func (r *run) loseMachine(target seat.Index) {
	if r.degradeSeat(target) {
		r.stopNode(target).Kill()
		r.seats[target].isLost = true
	}
}

func (r *run) loseAllowedDisks(target seat.Index) {
	for index := range r.drawSeats(maxDegradedCount).With(target).All() {
		drawElement(r, []func(seat.Index){r.wipeDataDirectory, r.loseMachine})(index)
	}
}

func (r *run) damageShard(target seat.Index) {
	if count := len(r.checker.state.Shards); count > 0 && r.degradeSeat(target) {
		r.Nodes[target].DamageShard(uint32(r.Random.IntN(count)))
	}
}

// advanceCheckpoint names the last roster that 4 members have applied, because `fleet checkpoint` waits for their signed snapshots.
func (r *run) advanceCheckpoint(target seat.Index) {
	r.UpdateTopology(func(next *topology.Topology) {
		if saved := r.checker.history[r.checker.getSavedIndex()].roster; saved.Version > next.Groups[0].Checkpoint.Version {
			next.Groups[0].Checkpoint = saved
		}
	})
	r.PushTopology(seat.NewSet(target))
}
