package groupstate

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// These are the rules for a topology.Recovery. The logs that it abandons may hold a branch that this log lacks.
// That branch may have assigned any free slot, and may have cancelled any pending deletion or owner recovery.

// cancellationReportDuration is the time for which the state lists the keys whose delay a loss has ended.
const cancellationReportDuration = 24 * time.Hour

// Abandonment is the effect of the recovery orders on the log.
type Abandonment struct {
	// Index is the entry of the last order.
	Index uint64 `cbor:"1,keyasint,omitempty"`
	// Awaited holds the abandoned seats that have neither reported on this log, nor rejoined, nor been replaced.
	Awaited seat.Set `cbor:"2,keyasint,omitempty"`
	// Suspended holds the keys whose pending deletion or owner recovery does not complete. It is indexed like State.RecentDeletions.
	Suspended map[uint64]bool `cbor:"3,keyasint,omitempty"`
	// DisputedShards holds the shards of which an abandoned branch may have given an assigned slot to another key. They erase nothing.
	DisputedShards map[uint32]bool `cbor:"4,keyasint,omitempty"`
	// Cancelled lists, in ascending order, the keys of the last call of cancelDelays, which was at CancelledAtMS.
	Cancelled     []uint64 `cbor:"5,keyasint,omitempty"`
	CancelledAtMS int64    `cbor:"6,keyasint,omitempty"`
}

// HasUnloggedRecovery reports whether next has a recovery order for this group that the log lacks.
func (s *State) HasUnloggedRecovery(next *topology.Topology) bool {
	logged, group := s.getLoggedGroup(), &next.Groups[s.Scope.Group]
	return group.Recovery != logged.Recovery && group.Recovery.Serial >= logged.Recovery.Serial || next.Version > s.GetTopologyVersion() && hasNewAdoption(logged, group)
}

// getLoggedGroup returns a group without orders until the log has a topology.
func (s *State) getLoggedGroup() *topology.Group {
	if s.topology == nil {
		return &topology.Group{}
	}
	return &s.topology.Groups[s.Scope.Group]
}

// hasNewAdoption finds the order of an earlier release, on which members may have acted before their upgrade.
func hasNewAdoption(logged, next *topology.Group) bool {
	return seat.Full.Filter(func(i seat.Index) bool {
		return next.Members[i].Adoption != topology.Adoption{} && next.Members[i].Adoption != logged.Members[i].Adoption
	}) != 0
}

// uniteRecoveries returns the last recovery order of next, with the lost logs and the shared index of those between the logged one and it.
// hasEveryOrder is false unless next has exactly one order for each of those serials. The last order abandons every
// seat that it does not name, so the log still awaits each holder of a branch that a skipped order has begun or given up.
func (s *State) uniteRecoveries(next *topology.Signed) (united topology.Recovery, hasEveryOrder bool) {
	united, serial := next.Groups[s.Scope.Group].Recovery, s.getLoggedGroup().Recovery.Serial
	loggedSerial := serial
	// The orders of one kind are sorted by their serials.
	for _, order := range next.Orders {
		if !s.unitesSkippedRecoveries() || order.Kind != topology.OrderRecovery || order.Group != s.Scope.Group || order.Serial <= loggedSerial || order.Serial >= united.Serial {
			continue
		}
		if serial++; order.Serial != serial || order.Recovery.HasConflict {
			return united, false
		}
		united.LostLogs, united.SharedIndex = united.LostLogs|order.Recovery.LostLogs, min(united.SharedIndex, order.Recovery.SharedIndex)
	}
	return united, united.Serial == serial+1
}

// applyRecovery precedes the other effects of a topology.
func (s *State) applyRecovery(signed *topology.Signed) {
	next := signed.Topology
	if !s.HasUnloggedRecovery(next) {
		return
	}
	logged, group := s.getLoggedGroup(), &next.Groups[s.Scope.Group]
	// Members may have acted on an order that this log never gets.
	order, hasEveryOrder := s.uniteRecoveries(signed)
	hasUnknownOrder := !hasEveryOrder || order.HasConflict || hasNewAdoption(logged, group)
	if hasUnknownOrder {
		order.SharedIndex = 0
	}
	// A tick that precedes the order in the log reports only entries from before the order's use.
	for _, member := range s.Seats {
		order.SharedIndex = max(order.SharedIndex, member.SettledIndex)
	}
	a := &s.Abandonment
	a.Index, a.Awaited = s.Index, a.Awaited|order.Abandoned
	s.SessionAnchor = s.entryAnchor
	for number, shard := range s.Shards {
		shard.IsClosed = true
		s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
		if shard.AssignmentIndex > order.SharedIndex || shard.mayLackImports() {
			a.DisputedShards = addElement(a.DisputedShards, uint32(number))
		}
		a.Suspended = s.addPendingDelays(a.Suspended, uint32(number))
	}
	// Two branches that assign one slot without a tweak give out the same key, so the request ID no longer names it.
	// The slot stays assigned, because the lost logs may also have had this entry, and have acknowledged it.
	var withdrawn []RequestKey
	for key := range s.Placements.Filter(func(p *Placement) bool { return p.HasUnboundKeys && p.Outcome.Index > order.SharedIndex }) {
		withdrawn = append(withdrawn, key)
	}
	slices.SortFunc(withdrawn, func(a, b RequestKey) int { return bytes.Compare(a[:], b[:]) })
	for _, key := range withdrawn {
		s.SetPlacement(key, nil)
	}
	s.assumeGroupStarts(next)
	if hasUnknownOrder || order.LostLogs != 0 {
		s.recordLoss()
	}
	s.endWait(0)
}

// addPendingDelays returns keys with those of a shard's pending deletions and owner recoveries.
func (s *State) addPendingDelays(keys map[uint64]bool, number uint32) map[uint64]bool {
	shard := s.Shards[number]
	for _, index := range slices.AppendSeq(slices.Clone(shard.Slots.ListPendingDeletions()), maps.Keys(shard.Recoveries)) {
		keys = addElement(keys, getDeletionKey(number, index))
	}
	return keys
}

func addElement[Key comparable](set map[Key]bool, key Key) map[Key]bool {
	if set == nil {
		set = map[Key]bool{}
	}
	set[key] = true
	return set
}

// observeReturns precedes the other effects of a tick. A member that reports the order's entry has followed this log from a prefix of it.
func (s *State) observeReturns(reports []Report) {
	a := &s.Abandonment
	for _, report := range reports {
		if report.HasConflict {
			s.holdEveryShard()
		}
		if report.WasRolledBack && a.Awaited.Has(report.Seat) {
			s.recordLoss()
		}
	}
	s.endWait(listFollowers(reports, a.Index))
	s.observeConflict(reports)
	if s.TimeMS-a.CancelledAtMS > cancellationReportDuration.Milliseconds() {
		a.Cancelled, a.CancelledAtMS = nil, 0
	}
}

// observeLostLog follows the rejoin or the replacement of a seat.
func (s *State) observeLostLog(index seat.Index) {
	if s.suspendsOnConflict() {
		s.Conflict.Renewed = s.Conflict.Renewed.With(index)
	}
	if s.Abandonment.Awaited.Has(index) {
		s.recordLoss()
		s.endWait(seat.NewSet(index))
	}
}

// endWait lets the delays run again once no seat is awaited.
func (s *State) endWait(seats seat.Set) {
	if a := &s.Abandonment; a.Awaited&^seats == 0 {
		a.Awaited, a.Suspended, a.DisputedShards = 0, nil, nil
	} else {
		a.Awaited &^= seats
	}
}

// recordLoss assumes that the abandoned branch exists, and that it has cancelled each suspended delay: a wrong cancellation loses no key.
func (s *State) recordLoss() {
	a := &s.Abandonment
	for number := range a.DisputedShards {
		s.Shards[number].ErasureHeldUntilMS = math.MaxInt64
	}
	s.cancelDelays(slices.Sorted(maps.Keys(a.Suspended)))
	a.Suspended, a.DisputedShards = nil, nil
}

// cancelDelays ends suspended deletions and owner recoveries without effect. keys is sorted.
func (s *State) cancelDelays(keys []uint64) {
	if len(keys) > 0 {
		s.Abandonment.Cancelled, s.Abandonment.CancelledAtMS = keys, s.TimeMS
	}
	for len(keys) > 0 {
		number, _ := splitDeletionKey(keys[0])
		count, _ := slices.BinarySearch(keys, getDeletionKey(number+1, 0))
		s.cancelShardDelays(number, keys[:count])
		keys = keys[count:]
	}
}

func (s *State) cancelShardDelays(number uint32, keys []uint64) {
	var deletions, recoveries []int
	for _, key := range keys {
		s.endSuspension(key)
		if _, index := splitDeletionKey(key); s.Shards[number].Slots.GetState(index) == keyring.KeyPendingDeletion {
			deletions = append(deletions, index)
			s.forgetDeletion(key)
		} else {
			recoveries = append(recoveries, index)
		}
	}
	s.changeSlots(number, deletions, func(_ int, slot *keyring.Slot) { slot.State, slot.DeleteAtMS = keyring.KeyDisabled, 0 })
	s.removeRecoveries(number, recoveries)
	shardKeys := s.GetShardKeys(number)
	for _, key := range keys {
		_, index := splitDeletionKey(key)
		_, isRecovery := slices.BinarySearch(recoveries, index)
		s.effects.KeyChanges = append(s.effects.KeyChanges, KeyChange{IsRecovery: isRecovery, IsCancelled: true, Keys: []keyring.Key{shardKeys.GetKey(index)}})
	}
}

func (s *State) isSuspended(number uint32, index int) bool {
	key := getDeletionKey(number, index)
	return s.Abandonment.Suspended[key] || s.Conflict.Suspended[key]
}

func (s *State) endSuspension(key uint64) {
	delete(s.Abandonment.Suspended, key)
	delete(s.Conflict.Suspended, key)
}

// ListCancelledKeys returns up to maxCount of the keys in Abandonment.Cancelled. It omits a deleted one: the
// share claims can show that the lost branch had completed the deletion.
func (s *State) ListCancelledKeys(maxCount int) (keys []keyring.Key) {
	for _, key := range s.Abandonment.Cancelled {
		if number, index := splitDeletionKey(key); len(keys) == maxCount {
			break
		} else if s.Shards[number].Slots.Get(index).State != keyring.KeyDeleted {
			keys = append(keys, s.GetShardKeys(number).GetKey(index))
		}
	}
	return keys
}
