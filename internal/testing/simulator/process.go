package simulator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/eventqueue"
)

// process is one boot of a node. It implements member.Clock, member.Network and
// scheduler.Scheduler. Its tasks wait during a pause, and are dropped after a crash.
type process struct {
	node               *Node
	startedAt          time.Duration
	initialClockOffset time.Duration
	isPaused           bool
	backlog            []func()

	loop *eventloop.Loop
	// deadline is the uptime at which the timer of the event loop fires.
	deadline         time.Duration
	isFlushScheduled bool
	// busyFlushCount counts the consecutive flushes that reported more work.
	busyFlushCount int
	cpu            processor
	calls          []*Call
}

func (p *process) isAlive() bool { return p.node.process == p && !p.node.Disk.IsPoweredOff() }

func (p *process) runTask(task func()) {
	switch {
	case p.node.process != p:
	case p.isPaused:
		p.backlog = append(p.backlog, task)
	case p.isAlive():
		task()
	}
	if p.node.process == p && !p.isAlive() {
		p.node.group.CountMark("power loss during a write")
		p.node.Reboot()
	}
}

func (p *process) GetUptime() time.Duration { return p.node.group.now - p.startedAt }
func (p *process) GetWallTime() time.Time   { return p.node.group.GetWallTime().Add(p.node.ClockOffset) }

func (p *process) Submit(task func()) {
	p.AfterFunc(0, func() { p.runWork(&p.cpu.workerQueue, 0, task) })
}

func (p *process) SubmitBackground(task func()) { p.Submit(task) }

// Now does not follow later changes of the clock error, because the signing
// service measures intervals with the monotonic reading of a real clock.
func (p *process) Now() time.Time { return p.node.group.GetWallTime().Add(p.initialClockOffset) }

func (p *process) AfterFunc(delay time.Duration, task func()) scheduler.Timer {
	// The timer is separate from the event, so that it can be stopped while it waits in the backlog.
	timer := eventqueue.NewTimer(task)
	p.node.group.ScheduleTask(delay, func() { p.runTask(timer.RunTask) })
	return timer
}

func (p *process) Send(to seat.Index, payload []byte) {
	if g := p.node.group; p.isAlive() {
		g.checker.observeMessage(p.node, payload)
		if g.checker.onMessage != nil {
			g.checker.onMessage(p.node, to, g.checker.lastMessage)
		}
		g.sendPayload(p.node, to, false, payload)
	}
}

func (p *process) sendSigning(to seat.Index, payload []byte) bool {
	return p.isAlive() && p.node.group.sendPayload(p.node, to, true, slices.Clone(payload))
}

// ConsumeTime advances the node's clocks by duration, as a computation of that length does. The other nodes do not run meanwhile.
func (n *Node) ConsumeTime(duration time.Duration) {
	n.process.startedAt, n.ClockOffset = n.process.startedAt-duration, n.ClockOffset+duration
}
