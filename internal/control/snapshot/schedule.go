package snapshot

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// EntryInterval is the number of entries after which a tick needs a signed snapshot, and for which the log is compacted.
	EntryInterval = 8
	// maxReplayCost bounds the work that a restart repeats. A unit is about 100 µs.
	maxReplayCost = 3000
	// pointInterval is the least time between an honest leader's snapshot points, and captureInterval between any member's captures for them.
	pointInterval   = time.Second
	captureInterval = 250 * time.Millisecond
	// minRoundTimeout is the time for which a member awaits the votes for its stored snapshot. It doubles after each failure.
	minRoundTimeout = 2 * time.Second
	maxBackoff      = time.Minute
)

// changeMarks has a part that differs after each change of the roster, the topology or a name.
type changeMarks struct {
	rosterVersion uint64
	topology      *topology.Signed
	nameCount     int
}

func readChangeMarks(state *groupstate.State) changeMarks {
	return changeMarks{state.Roster.Version, state.GetLoggedTopology(), state.Placements.CountRecords()}
}

// Schedule decides when a Keeper captures the state. Members must sign the same index, so they capture for signatures only at a
// snapshot point: an entry that the leader has marked on a member's request, or a tick, which a corrupt leader cannot omit for long.
type Schedule struct {
	keeper *Keeper
	state  *groupstate.State
	marks  changeMarks
	// changeIndex is the last entry that a signed snapshot should include, and rejoinIndexes holds the last rejoin of each seat.
	// Each is at least the index of the loaded snapshot.
	changeIndex   uint64
	rejoinIndexes [seat.Count]uint64
	replayCost    int

	// roundIndex is the index of the last capture for signatures. Its round is open until it is signed, or until roundEndsAt.
	roundIndex, roundRosterVersion uint64
	roundEndsAt, roundTimeout      time.Duration
	captureAt                      time.Duration
	// pointAt is the time of the last snapshot point. peerInterval is the time after it from which a leader serves a need that it does not share.
	pointAt, peerInterval time.Duration
}

// NewSchedule returns the schedule of a keeper whose state has applied no entry since OpenKeeper.
func NewSchedule(keeper *Keeper) *Schedule {
	state := keeper.applier.State
	s := &Schedule{keeper: keeper, state: state, marks: readChangeMarks(state), changeIndex: state.Index, pointAt: -maxBackoff}
	for i := range s.rejoinIndexes {
		s.rejoinIndexes[i] = state.Index
	}
	return s
}

// ObserveEntry follows each applied entry, also in a replay. Its data had dataSize bytes.
func (s *Schedule) ObserveEntry(effects *groupstate.Effects, dataSize int) {
	s.replayCost += 1 + dataSize/200
	for _, change := range effects.KeyChanges {
		s.replayCost += len(change.Keys) / 8
	}
	for i := range effects.Rejoined.All() {
		s.rejoinIndexes[i] = s.state.Index
	}
	// A refresh needs no snapshot, because members can claim the later epoch of their shard files. They cannot claim a new shard.
	marks, hasChangedKeys := readChangeMarks(s.state), len(effects.KeyChanges) > 0 || len(effects.ChangedShards) > 0 && (effects.Record == nil || effects.Record.Plan.Subject.IsKeygen())
	if marks != s.marks || hasChangedKeys || effects.Rejoined != 0 || effects.HasTick && s.state.Index >= s.keeper.GetSignedSummary().Anchor.Index+EntryInterval {
		s.marks, s.changeIndex = marks, s.state.Index
	}
}

// CaptureIfDue follows ObserveEntry for an entry that the other members apply at about the same time.
func (s *Schedule) CaptureIfDue(effects *groupstate.Effects, now time.Duration) {
	if !effects.IsSnapshotPoint && (!effects.HasTick || !s.IsBehind()) || now < s.captureAt {
		return
	}
	s.peerInterval = min(2*max(s.peerInterval, pointInterval/2), maxBackoff)
	if s.IsBehind() {
		s.peerInterval = pointInterval
	}
	switch {
	case s.keeper.GetSignedSummary().Anchor.Index >= s.roundIndex:
		s.roundTimeout = minRoundTimeout
	case now >= s.roundEndsAt:
		s.roundTimeout = min(2*s.roundTimeout, maxBackoff)
	}
	s.roundIndex, s.roundRosterVersion, s.roundEndsAt = s.state.Index, s.state.Roster.Version, now+s.roundTimeout
	s.pointAt, s.captureAt, s.replayCost = now, now+captureInterval, 0
	s.keeper.CaptureState(true)
}

// Advance precedes Keeper.Advance. It captures the state without a vote if a replay would take too long.
func (s *Schedule) Advance(isFetchingBacklog bool, now time.Duration) {
	if s.keeper.IsWriting() {
		s.roundEndsAt = max(s.roundEndsAt, now+s.roundTimeout)
	} else if s.replayCost > maxReplayCost && (!isFetchingBacklog || s.replayCost > 4*maxReplayCost) {
		s.replayCost = 0
		s.keeper.CaptureState(false)
	}
}

// IsBehind reports whether the signed snapshot lacks a change. No snapshot is signed before the format barrier.
func (s *Schedule) IsBehind() bool {
	return s.state.HasCurrentFormat() && (s.keeper.signed == nil || s.keeper.GetSignedSummary().Anchor.Index < s.changeIndex)
}

// isRoundOpen is false after a change of roster, because the voters may have erased the round's keys.
func (s *Schedule) isRoundOpen(now time.Duration) bool {
	return s.keeper.IsWriting() ||
		s.keeper.GetSignedSummary().Anchor.Index < s.roundIndex && now < s.roundEndsAt && s.roundRosterVersion == s.state.Roster.Version
}

// NeedsPoint reports whether the member should ask the leader for a snapshot point.
func (s *Schedule) NeedsPoint(now time.Duration) bool { return s.IsBehind() && !s.isRoundOpen(now) }

// IsPointDue reports whether a leader should mark its next entry, in which hasChange expects a change.
// A peer that asks again and again, without a change, waits ever longer.
func (s *Schedule) IsPointDue(hasChange, isNeededByPeer bool, now time.Duration) bool {
	return s.state.HasCurrentFormat() && !s.isRoundOpen(now) && now-s.pointAt >= pointInterval &&
		(hasChange || s.IsBehind() || isNeededByPeer && now-s.pointAt >= s.peerInterval)
}

// HasSignedRejoin reports whether the signed snapshot includes a seat's last rejoin entry.
func (s *Schedule) HasSignedRejoin(index seat.Index) bool {
	return s.keeper.signed != nil && s.keeper.GetSignedSummary().Anchor.Index >= s.rejoinIndexes[index]
}
