// Package refresh decides which exchange the leader runs next: the refresh of a
// shard, or the generation of a new one. Start with Scheduler. It is passive, and
// package exchange runs what it chooses.
package refresh

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// CyclePercent is the part of the refresh interval in which all shards are
	// refreshed. The rest is slack for elections and retries.
	CyclePercent = 75
	// minSlack covers an election or the loss of participants. It takes at most half of a short interval.
	minSlack = 5 * time.Second
	// backlogSpeedup is the factor by which overdue and repaired shards exceed the even pace.
	backlogSpeedup = 8
	maxBacklogGap  = 2 * time.Second
	// minSparePercent relates a curve's spare keys to its other keys. A group generates none while a member is down, and larger groups get more sign-ups.
	minSparePercent = 5
)

// priority orders the shards that are due.
type priority int

const (
	priorityNone priority = iota
	priorityRepaired
	priorityScheduled
	priorityRequested
	priorityOverdue
)

// View is the leader's knowledge of its group at one time.
type View struct {
	State    *groupstate.State
	Settings topology.Settings
	// Now is the leader's uptime, and GroupTimeMS its estimate of the group's time.
	Now         time.Duration
	GroupTimeMS int64
	// Live holds the members that can take part, the leader included.
	Live seat.Set
	// Unstable holds the peers that have just returned from a restart or silence.
	Unstable seat.Set
	// LostPredecessors holds the seats whose replace order says that the former machine is lost.
	LostPredecessors seat.Set
	// FilterHolders returns the seats that do not report the shard as missing.
	FilterHolders func(seats seat.Set, shard uint32) seat.Set
	// IsRepairRunning is true while a reachable peer reports a missing shard.
	IsRepairRunning bool
	// Omitted holds, by shard, the members that its last refresh omitted although they were current.
	Omitted map[uint32]seat.Set
	// Unapplied holds the subjects of the running exchanges, and of the proposed records that State does not include yet.
	Unapplied []groupstate.Subject
}

func (v *View) getCycleTime() time.Duration {
	interval := v.Settings.GetRefreshInterval()
	return min(interval/100*CyclePercent, max(interval-minSlack, interval/2))
}

// getEvenGap returns the time between two refreshes at the even pace.
func (v *View) getEvenGap() time.Duration {
	return v.getCycleTime() / time.Duration(len(v.State.Shards))
}

// getOverdueBeforeMS returns the time of refresh before which a shard is behind the even pace.
func (v *View) getOverdueBeforeMS() int64 {
	return v.GroupTimeMS - (v.getCycleTime() + v.Settings.GetRefreshInterval()/20).Milliseconds()
}

// HasOverdueShard reports whether the slack is in use. It is reserved for faults, so
// exchanges then run concurrently and without optional waits.
func (v *View) HasOverdueShard() bool {
	return v.State.GetShardOverview().OldestRefreshMS < v.getOverdueBeforeMS()
}

// Scheduler is the state of one term of leadership.
type Scheduler struct {
	// ExhaustedCurve is the curve of the oldest create request that waits for free slots, or 0.
	ExhaustedCurve curve.ID
	// ImportCurve is the same for a reservation, which needs a shard for imports.
	ImportCurve curve.ID

	leader       seat.Index
	tickInterval time.Duration
	// pacedAt is when the last refresh that no client requested began. It is valid if hasPace is true.
	pacedAt   time.Duration
	hasPace   bool
	wasKeygen bool
	failures
	requests
}

// NewScheduler returns the scheduler of a leader that calls ChooseExchange at least once per tickInterval.
func NewScheduler(leader seat.Index, tickInterval time.Duration) *Scheduler {
	return &Scheduler{leader: leader, tickInterval: tickInterval, failures: failures{backoffs: map[uint32]backoff{}}}
}

// ChooseExchange returns the exchange that is due, if any, and counts it as started.
// While both kinds are due, key generation and refresh alternate.
func (s *Scheduler) ChooseExchange(view *View) (subject groupstate.Subject, invited seat.Set, isDue bool) {
	// An offer for a second shard voids the nonces that were prepared for the first.
	if len(view.Unapplied) > 0 && !view.HasOverdueShard() {
		return groupstate.Subject{}, 0, false
	}
	if view = new(*view); s.IsDisputed(view.Now) {
		view.Unstable = 0
	}
	// The failure of one participant stalls every exchange.
	if view.Unstable != 0 && view.HasOverdueShard() {
		view.Live &^= view.Unstable
	}
	keygen, needsKeygen := s.chooseKeygen(view)
	number, needsRefresh := s.chooseRefresh(view)
	if needsKeygen && (!needsRefresh || !s.wasKeygen) {
		s.wasKeygen = true
		return keygen, seat.Full, true
	}
	if !needsRefresh {
		return groupstate.Subject{}, 0, false
	}
	shard, holders := view.State.Shards[number], view.FilterHolders(view.Live, number)
	invited, s.wasKeygen = s.excludeSuspects(holders, holders&^view.Unstable, view.Now), false
	switch hasDemand := s.takeDemands(Demand{Shard: number, Epoch: shard.Epoch}); {
	case shard.Urgency == groupstate.UrgencyRequested:
	case hasDemand:
		// The request has had one refresh, and still waits for a live member, which may be a suspect.
		invited = holders
	default:
		// A start that is late by less than tickInterval does not delay the later ones.
		s.pacedAt = min(view.Now, max(s.pacedAt+view.getEvenGap(), view.Now-s.tickInterval))
	}
	return view.State.GetSubject(number), invited, true
}

// CanGenerate reports whether a create request should wait for a new shard.
func (s *Scheduler) CanGenerate(state *groupstate.State, live seat.Set) bool {
	next := len(state.Shards)
	return live == seat.Full && !state.IsFull() && s.backoffs[uint32(next)].failureCount < maxKeygenFailureCount
}

// isAvailable reports false for a shard that is in backoff, or whose last exchange is not yet applied.
func (s *Scheduler) isAvailable(view *View, number uint32) bool {
	return view.Now >= s.backoffs[number].retryAt && !slices.ContainsFunc(view.Unapplied, func(subject groupstate.Subject) bool { return subject.Shard == number })
}

// countMissingSpares returns the number of spare keys that a curve lacks, which is not positive if it has enough. A partly assigned shard counts as a spare one.
func (v *View) countMissingSpares(c curve.ID) int {
	spareCount := v.State.CountFreeSlots(c)
	return max((v.Settings.SpareShards-1)*v.Settings.ShardSize+1, (v.State.CountSlots(c)-spareCount)*minSparePercent/100) - spareCount
}

// chooseKeygen returns a new shard on the curve that lacks the most spare keys, unless a creation waits for another.
func (s *Scheduler) chooseKeygen(view *View) (groupstate.Subject, bool) {
	settings, next := view.Settings, uint32(len(view.State.Shards))
	c := cmp.Or(s.ExhaustedCurve, slices.MaxFunc(curve.IDs, func(a, b curve.ID) int { return view.countMissingSpares(a) - view.countMissingSpares(b) }))
	isNeeded := c == s.ExhaustedCurve || view.countMissingSpares(c) > 0
	subject := view.State.GetKeygenSubject(c, view.State.GetNewShardSize(c, settings.ShardSize))
	// While both kinds of shard are needed they alternate, so that neither a long import nor a bulk creation starves the other.
	if s.ImportCurve != 0 && (!isNeeded || next > 0 && view.State.Shards[next-1].Imports == nil) {
		subject, isNeeded = view.State.GetImportSubject(s.ImportCurve, settings.ShardSize), true
	}
	return subject,
		isNeeded && !view.State.IsFull() && s.isAvailable(view, next) && view.Live == seat.Full &&
			!slices.ContainsFunc(view.Unapplied, groupstate.Subject.IsKeygen)
}

// chooseRefresh returns the shard that is due, if any: a requested one at once,
// an overdue or repaired one at the backlog pace, or the oldest at the even pace.
func (s *Scheduler) chooseRefresh(view *View) (uint32, bool) {
	shards := view.State.Shards
	if len(shards) == 0 {
		return 0, false
	}
	if !s.hasPace {
		// A new leader continues the pace of the previous one.
		newest := slices.MaxFunc(shards, func(a, b *groupstate.Shard) int { return cmp.Compare(a.RefreshedAtMS, b.RefreshedAtMS) })
		s.hasPace, s.pacedAt = true, view.Now-max(0, time.Duration(view.GroupTimeMS-newest.RefreshedAtMS)*time.Millisecond)
	}
	evenGap := view.getEvenGap()
	backlogGap, sincePaced := min(evenGap/backlogSpeedup, maxBacklogGap), view.Now-s.pacedAt
	// The leader asks in every iteration, so it visits the shards only if getPriority may select one.
	hasUrgency := view.State.GetShardOverview().HasUrgency
	hasBacklog := view.HasOverdueShard() || hasUrgency(groupstate.UrgencyRepaired) && !view.IsRepairRunning || len(view.Omitted) > 0 || view.State.GetShardOverview().LostCount > 0
	if sincePaced < evenGap && (sincePaced < backlogGap || !hasBacklog) && !hasUrgency(groupstate.UrgencyRequested) && !s.hasDemand(view.State) {
		return 0, false
	}
	overdueBeforeMS := view.getOverdueBeforeMS()
	getPriority := func(number uint32, shard *groupstate.Shard) priority {
		switch {
		case shard.RefreshedAtMS < overdueBeforeMS && sincePaced >= backlogGap:
			return priorityOverdue
		case s.isRequested(view, number):
			return priorityRequested
		// The others repair a lost shard only after the refresh that shows its fourth share.
		case sincePaced >= evenGap, shard.IsLost() && sincePaced >= backlogGap:
			return priorityScheduled
		// An early refresh would invalidate the running repairs of the same shard.
		case shard.Urgency == groupstate.UrgencyRepaired && !view.IsRepairRunning && sincePaced >= backlogGap && !view.needsFormerShares(shard):
			return priorityRepaired
		// A copy of an omitted member has opened the last record with the standing update key.
		case view.FilterHolders(view.Omitted[number]&view.Live, number) != 0 && sincePaced >= backlogGap:
			return priorityRepaired
		}
		return priorityNone
	}
	var best uint32
	bestPriority := priorityNone
	for i, shard := range shards {
		number, p := uint32(i), getPriority(uint32(i), shard)
		isBetter := p > bestPriority || p > priorityNone && p == bestPriority && shard.RefreshedAtMS < shards[best].RefreshedAtMS
		if isBetter && s.isAvailable(view, number) && view.FilterHolders(view.Live, number).GetSize() >= seat.Threshold {
			best, bestPriority = number, p
		}
	}
	return best, bestPriority > priorityNone
}

// needsFormerShares reports whether machines were replaced in the shard's epoch, none is lost, and no successor has repaired the shard.
// A refresh would then void intact shares. The first repair ends this, or successive replacements could leave 4 former machines with one epoch.
func (v *View) needsFormerShares(shard *groupstate.Shard) bool {
	replaced := seat.Full.Filter(func(i seat.Index) bool {
		return v.State.Roster.Serials[i] > 0 && shard.ReplacedEpochs[i] == shard.Epoch
	})
	repaired := seat.Full.Filter(func(i seat.Index) bool { return shard.UpdateKeys[i] != upke.PublicKey{} })
	return replaced != 0 && replaced&(repaired|v.LostPredecessors) == 0
}
