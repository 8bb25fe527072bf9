package simulator

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// trigger is a protocol step at which a fault starts. Those steps take
// milliseconds, so a fault at a random time would rarely interrupt one.
type trigger int

const (
	triggerNone trigger = iota
	triggerAppend
	triggerCertificateVote
	triggerElectionVote
	triggerExchange
	triggerRecovery
	triggerAcknowledgement
	triggerCount
)

// occurrenceCounts holds about the number of messages in one step.
var occurrenceCounts = [triggerCount]int{
	triggerAppend: 6, triggerCertificateVote: 42, triggerElectionVote: 10, triggerExchange: 36, triggerRecovery: 20, triggerAcknowledgement: 1,
}

// filter loses, delays or repeats the messages of one step, while the others
// still arrive. The step triggerNone selects heartbeats, commands and reports.
type filter struct {
	step               trigger
	senders, receivers seat.Set
	probability        float64
	// Unless maxDelay is 0, a copy arrives up to that much later.
	maxDelay      time.Duration
	keepsOriginal bool
}

// injector schedules the faults of faults.go.
type injector struct {
	// faults holds the kinds that this seed uses.
	faults []fault
	// armed[t] is the number of occurrences of trigger t until the next fault, or 0.
	armed [triggerCount]int
	// blocks holds the partitions in effect.
	blocks  []*[seat.Count]seat.Set
	filters []*filter
	// faultsEndAt is the time by which every delayed packet has arrived, and every node has had its last disk error.
	faultsEndAt time.Duration
}

func (r *run) startFaults() {
	for len(r.faults) == 0 {
		density := drawElement(r, []float64{0.2, 0.5, 1})
		r.faults = slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return !r.drawChance(density) })
	}
	r.Jitter = drawElement(r, []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 20 * time.Millisecond})
	r.Intercept = r.interceptPacket
	// Some seeds inject faults into the first election and key generation.
	r.ScheduleTask(drawElement(r, []time.Duration{0, 3 * time.Second, 3 * time.Second}), func() {
		r.repeatTask(r.DrawDuration(300*time.Millisecond, 2*time.Second), r.planFault)
	})
}

func (r *run) interceptPacket(packet *Packet) bool {
	if packet.IsSigning || r.armed == [triggerCount]int{} && len(r.filters) == 0 {
		return true
	}
	step := classifyMessage(packet.DecodeMessage())
	r.fireTrigger(step, drawElement(r, []*Node{packet.From, packet.To}).Seat)
	for _, f := range r.filters {
		if f.step != step || !f.senders.Has(packet.From.Seat) || !f.receivers.Has(packet.To.Seat) || !r.drawChance(f.probability) {
			continue
		}
		if f.maxDelay > 0 {
			late := *packet
			late.Delay = r.DrawDuration(0, f.maxDelay)
			r.DeliverPacket(late)
		}
		if !f.keepsOriginal {
			return false
		}
	}
	return true
}

func classifyMessage(message *member.Message) trigger {
	switch log := message.Log; {
	case message.ExchangeRequest != nil || message.ExchangeResponse != nil:
		return triggerExchange
	case message.RepairResponse != nil || message.TransferResponse != nil || message.SnapshotOffer != nil || message.Page != nil || message.RestartAnswer != nil:
		return triggerRecovery
	case log != nil && log.Raft == nil:
		return triggerCertificateVote
	case log != nil && len(log.Raft.Entries) > 0:
		return triggerAppend
	case log != nil && (log.Raft.Type == raftpb.MsgVote || log.Raft.Type == raftpb.MsgVoteResp):
		return triggerElectionVote
	}
	return triggerNone
}

func (r *run) planFault() {
	if !r.isInjecting {
		return
	}
	if r.drawChance(0.6) {
		step := 1 + trigger(r.Random.IntN(int(triggerCount)-1))
		r.armed[step] = 1 + r.Random.IntN(occurrenceCounts[step])
		return
	}
	target := r.drawSeat()
	if leader := r.GetLeader(); leader != nil && r.drawChance(0.3) {
		target = leader.Seat
	}
	r.injectFault(target)
}

func (r *run) fireTrigger(step trigger, target seat.Index) {
	if r.armed[step] > 0 {
		if r.armed[step]--; r.armed[step] == 0 {
			r.ScheduleTask(0, func() { r.injectFault(target) })
		}
	}
}

func (r *run) injectFault(target seat.Index) {
	if r.isInjecting {
		chosen := drawElement(r, r.faults)
		r.Logf("FAULT %s, seat %d", chosen.name, target)
		r.CountMark("fault: " + chosen.name)
		chosen.inject(r, target)
	}
}

// drawFaultDuration is mostly near the protocol's timeouts, and sometimes beyond the maximum absence.
func (r *run) drawFaultDuration() time.Duration {
	return r.DrawDuration(0, drawElement(r, []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second, 3 * time.Second, 6 * time.Second, 20 * time.Second}))
}

// scheduleUndo runs undo after a random duration, unless endFaults comes first.
func (r *run) scheduleUndo(undo func()) { r.scheduleStep(r.drawFaultDuration(), undo) }

// scheduleStep runs step after delay, unless endFaults comes first.
func (r *run) scheduleStep(delay time.Duration, step func()) {
	r.ScheduleTask(delay, func() {
		if r.isInjecting {
			step()
		}
	})
}

// addBlock applies a partition until undo is called. blocked is indexed as Network.Blocked.
func (r *run) addBlock(blocked [seat.Count]seat.Set) (undo func()) {
	applyBlocks := func() {
		r.HealPartitions()
		for _, block := range r.blocks {
			for from, receivers := range block {
				r.Blocked[from] |= receivers
			}
		}
		r.Logf("blocked links: %07b", r.Blocked)
	}
	r.blocks = append(r.blocks, &blocked)
	applyBlocks()
	return func() {
		r.blocks = slices.DeleteFunc(r.blocks, func(other *[seat.Count]seat.Set) bool { return other == &blocked })
		applyBlocks()
	}
}

func (r *run) endFaults() {
	r.Logf("the faults end")
	r.isInjecting, r.Intercept, r.LossRate, r.DuplicationRate, r.DelayRate = false, nil, 0, 0, 0
	r.HealPartitions()
	r.faultsEndAt = r.now + max(r.MaxDelay, maxSlowFlushDelay)
	for index, node := range r.Nodes {
		record := &r.seats[index]
		record.downUntil, record.pausedUntil = r.now, min(record.pausedUntil, r.now)
		node.MaxFlushDelay = time.Millisecond
		node.Disk.SetFull(false)
		// A countdown of 0 is disabled.
		node.Disk.SchedulePowerLoss(-1)
		node.Disk.ScheduleKill(-1)
		node.Disk.ScheduleError(-1, nil)
		node.Resume()
		if node.ClockOffset = 0; node.IsRunning() && node.process.initialClockOffset.Abs() > time.Minute {
			node.Kill()
		}
	}
}
