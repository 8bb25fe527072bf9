// Package eventloop decides when a member ticks, flushes, and is reopened after a
// storage error. The node and the simulator both run it.
//
// A Loop is passive. Its caller passes inputs to the member, calls RunIteration,
// and waits for the next input or for the returned deadline.
package eventloop

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
)

// ReopenInterval is the usual delay from a storage error to the next attempt to open the stores.
const ReopenInterval = 3 * time.Second

// Member is the part of member.Member that a Loop drives.
type Member interface {
	Tick()
	IsIdle() bool
	Flush() (hasMore bool, err error)
}

// Config holds the parameters of New.
type Config struct {
	GetUptime func() time.Duration
	// OpenMember opens the stores and the member.
	OpenMember func() (Member, error)
	// OnFailure receives each error of OpenMember and Flush, and closes whatever is open.
	OnFailure      func(error)
	ReopenInterval time.Duration
	// ExtendInterval, unless it is nil, may postpone the tick of an idle member slightly.
	ExtendInterval func(time.Duration) time.Duration
}

// Loop drives one member from one goroutine.
type Loop struct {
	config Config
	// member is nil until OpenMember succeeds, and after an error.
	member                     Member
	tickedAt, tickAt, reopenAt time.Duration
}

// New returns a loop that opens the member in its first iteration.
func New(config Config) *Loop { return &Loop{config: config} }

// OpenMember opens the member without waiting for an iteration. After an error, a later iteration tries again.
func (l *Loop) OpenMember() error {
	opened, err := l.config.OpenMember()
	if err != nil {
		l.handleFailure(err)
		return err
	}
	l.member = opened
	l.recordTick()
	return nil
}

// RunIteration does the work that is due. It returns the uptime at which to call it
// again if no input arrives, which is not in the future if the member has more work.
func (l *Loop) RunIteration() (deadline time.Duration) {
	now := l.config.GetUptime()
	if l.member == nil && (now < l.reopenAt || l.OpenMember() != nil) {
		return l.reopenAt
	}
	if now >= l.tickAt {
		l.member.Tick()
		l.recordTick()
	}
	hasMore, err := l.member.Flush()
	if err != nil {
		l.handleFailure(err)
		return l.reopenAt
	}
	if !l.member.IsIdle() {
		l.tickAt = l.tickedAt + member.TickInterval
	}
	if hasMore {
		return now
	}
	return l.tickAt
}

func (l *Loop) recordTick() {
	interval := member.IdleTickInterval
	if l.config.ExtendInterval != nil {
		interval = l.config.ExtendInterval(interval)
	}
	l.tickedAt = l.config.GetUptime()
	l.tickAt = l.tickedAt + interval
}

func (l *Loop) handleFailure(err error) {
	l.member, l.reopenAt = nil, l.config.GetUptime()+l.config.ReopenInterval
	l.config.OnFailure(err)
}
