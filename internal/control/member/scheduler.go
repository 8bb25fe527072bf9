package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// cyclePercent is the part of the refresh interval in which all shards are
	// refreshed. The rest is slack for elections and retries.
	cyclePercent = 75
	// minSlack covers an election or the loss of participants. It takes at most half of a short interval.
	minSlack = 5 * time.Second
	// backlogSpeedup is the factor by which overdue and repaired shards exceed the even pace.
	backlogSpeedup = 8
	maxBacklogGap  = 2 * time.Second

	minBackoff, maxBackoff = 50 * time.Millisecond, 5 * time.Second
	// exclusionTime is how long a member that may have made an attempt fail is not invited.
	exclusionTime = 10 * time.Second
	// maxKeygenFailures is the count after which create requests no longer wait for new shards.
	maxKeygenFailures = 3
)

// schedule decides which exchange the leader runs next. One runs at a time.
type schedule struct {
	driver *exchange.Driver
	// pacedAt is when the last refresh that no client requested began. It is valid if hasPace is true.
	pacedAt   time.Duration
	hasPace   bool
	wasKeygen bool
	// exhaustedCurve is the curve of the oldest create request that waits for free slots, or 0.
	exhaustedCurve curve.ID
	backoffs       map[uint32]backoff
	healing        healingSchedule

	// invalidAttemptCount counts consecutive attempts that failed on wrong data.
	invalidAttemptCount int
	// excludedUntil outlasts a restart, which a member can claim falsely.
	excludedUntil [seat.Count]time.Duration
}

type backoff struct {
	failureCount int
	retryAt      time.Duration
}

func (m *Member) getCycleTime() time.Duration {
	interval := m.topology.Settings.GetRefreshInterval()
	return min(interval/100*cyclePercent, max(interval-minSlack, interval/2))
}

func (m *Member) getEvenGap() time.Duration {
	return m.getCycleTime() / time.Duration(len(m.state.Shards))
}

func (m *Member) canGenerate() bool {
	next := len(m.state.Shards)
	return m.getLiveSeats() == seat.Full && next < groupstate.MaxShardCount &&
		m.leadership.backoffs[uint32(next)].failureCount < maxKeygenFailures
}

func (m *Member) startExchange() {
	l := m.leadership
	// Shard ages are measured in group time, which may be stale before this leader's first tick.
	if m.state.TickIndex < l.firstIndex {
		return
	}
	keygen, needsKeygen := m.chooseKeygen()
	number, needsRefresh := m.chooseRefresh()
	switch {
	case needsKeygen && (!needsRefresh || !l.wasKeygen):
		l.driver, l.wasKeygen = exchange.StartDriver(host{m}, keygen, seat.Full), true
	case needsRefresh:
		invited, isFirst := m.chooseInvited(number), m.state.Shards[number].Urgency == groupstate.UrgencyRequested
		if hasDemand := m.takeRefreshDemands(number); hasDemand && !isFirst {
			// The request waits for the suspects too.
			invited = m.filterHolders(m.getLiveSeats(), number)
		} else if !isFirst {
			// A start that is late by less than a tick does not delay the later ones.
			now := m.getUptime()
			l.pacedAt = min(now, max(l.pacedAt+m.getEvenGap(), now-IdleTickInterval))
		}
		l.driver, l.wasKeygen = exchange.StartDriver(host{m}, m.state.GetSubject(number), invited), false
	}
}

// chooseKeygen returns a new shard on the curve that is shortest of spare keys.
func (m *Member) chooseKeygen() (groupstate.Subject, bool) {
	l, settings, next := m.leadership, m.topology.Settings, uint32(len(m.state.Shards))
	getSpareCount := func(c curve.ID) int {
		if c == l.exhaustedCurve {
			return -1
		}
		return m.state.CountFreeSlots(c)
	}
	c := slices.MinFunc(curve.IDs, func(a, b curve.ID) int { return getSpareCount(a) - getSpareCount(b) })
	isNeeded := getSpareCount(c) <= (settings.SpareShards-1)*settings.ShardSize
	return groupstate.Subject{Shard: next, Curve: c, SlotCount: m.state.GetNewShardSize(c, settings.ShardSize)},
		isNeeded && next < groupstate.MaxShardCount && m.getUptime() >= l.backoffs[next].retryAt && m.getLiveSeats() == seat.Full
}

// chooseRefresh returns the shard that is due, if any: a requested one at once,
// an overdue or repaired one at the backlog pace, or the oldest at the even pace.
func (m *Member) chooseRefresh() (uint32, bool) {
	l, live := m.leadership, m.getLiveSeats()
	if len(m.state.Shards) == 0 {
		return 0, false
	}
	if !l.hasPace {
		// A new leader continues the pace of the previous one.
		newest := slices.MaxFunc(m.state.Shards, func(a, b *groupstate.Shard) int { return cmp.Compare(a.RefreshedAtMS, b.RefreshedAtMS) })
		l.hasPace, l.pacedAt = true, m.getUptime()-max(0, time.Duration(m.estimateGroupTimeMS()-newest.RefreshedAtMS)*time.Millisecond)
	}
	// An early refresh would invalidate the repairs of the same shard that are under way.
	isRepairRunning := slices.ContainsFunc(m.peers[:], func(p peer) bool { return len(p.Missing) > 0 && m.getUptime()-p.receivedAt < reachableTimeout })
	evenGap := m.getEvenGap()
	backlogGap, sincePaced := min(evenGap/backlogSpeedup, maxBacklogGap), m.getUptime()-l.pacedAt
	overdueBeforeMS := m.estimateGroupTimeMS() - (m.getCycleTime() + m.topology.Settings.GetRefreshInterval()/20).Milliseconds()
	getPriority := func(number uint32, shard *groupstate.Shard) int {
		switch {
		case shard.RefreshedAtMS < overdueBeforeMS && sincePaced >= backlogGap:
			return 4
		case m.isRefreshRequested(number):
			return 3
		case sincePaced >= evenGap:
			return 2
		case shard.Urgency == groupstate.UrgencyRepaired && !isRepairRunning && sincePaced >= backlogGap:
			return 1
		}
		return 0
	}
	var best uint32
	bestPriority := 0
	for i, shard := range m.state.Shards {
		number, priority := uint32(i), getPriority(uint32(i), shard)
		isBetter := priority > bestPriority || priority > 0 && priority == bestPriority && shard.RefreshedAtMS < m.state.Shards[best].RefreshedAtMS
		if isBetter && m.getUptime() >= l.backoffs[number].retryAt && m.filterHolders(live, number).GetSize() >= seat.Threshold {
			best, bestPriority = number, priority
		}
	}
	return best, bestPriority > 0
}

// chooseInvited returns every live holder of the shard, less the suspects that a quorum can spare.
func (m *Member) chooseInvited(number uint32) seat.Set {
	invited := m.filterHolders(m.getLiveSeats(), number)
	for i := range invited.All() {
		if invited.GetSize() > seat.Threshold && m.getUptime() < m.leadership.excludedUntil[i] {
			invited = invited.Without(i)
		}
	}
	return invited
}
