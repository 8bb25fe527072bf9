package fleetstatus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrNotWaiting is returned by PlanRecovery for a group that works, or of which no member answers.
var ErrNotWaiting = errors.New("the group does not wait for a recovery order")

// RecoveryOptions holds what only the operator can confirm.
type RecoveryOptions struct {
	AllowsNoShares, AllowsUnsigned, AllowsSnapshot, AllowsEarlierCheckpoint bool
	// MemberKeys holds, by seat, the member key that was read on that machine, or zero.
	MemberKeys [seat.Count]roster.Key
}

// RecoveryPlan is the part of a recovery order that concerns one group.
type RecoveryPlan struct {
	// Order has no Serial.
	Order topology.Recovery
	// KeyRecovery is nil without RecoveryOptions.MemberKeys. It has no Serials and no CheckpointDigest.
	KeyRecovery *roster.KeyRecovery
}

// GroupStatus holds the claims of a group's members.
type GroupStatus struct {
	Group uint16
	// Members is nil for a seat that did not answer, or that is declared lost.
	Members [seat.Count]*recovery.Status
	// earlierCheckpoints holds the checkpoint in each member's SnapshotTopology, or zero.
	earlierCheckpoints [seat.Count]roster.Roster
}

// AddMember records a member's claim. It ignores a node that is declared lost, and one of an earlier release, which would ignore the order.
func (g *GroupStatus) AddMember(signed *topology.Signed, rootKey roster.Key, index seat.Index, status *recovery.Status) {
	if status.BootID != 0 && !signed.Groups[g.Group].Members[index].Lost {
		g.Members[index] = status
		g.earlierCheckpoints[index], _ = signed.FindEarlierCheckpoint([]byte(status.SnapshotTopology), rootKey, g.Group)
	}
}

func (g *GroupStatus) filterMembers(matches func(*recovery.Status) bool) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return g.Members[i] != nil && matches(g.Members[i]) })
}

func (g *GroupStatus) filterByRemedy(kind recovery.RemedyKind) seat.Set {
	return g.filterMembers(func(s *recovery.Status) bool { return s.Remedy.Kind == kind })
}

// IsWaiting reports whether a member answers, and the group lacks 4 connected voters or has a halted log. No 3 members decide that for 4 others.
func (g *GroupStatus) IsWaiting() bool {
	voting := g.filterMembers(func(s *recovery.Status) bool { return s.IsVoting && !s.IsRefused })
	withQuorum := voting.Filter(func(i seat.Index) bool {
		return (voting &^ g.Members[i].Unreachable &^ g.Members[i].Unmerged).GetSize() >= seat.Threshold
	})
	return g.Members != [seat.Count]*recovery.Status{} && withQuorum == 0 || g.isHalted()
}

func (g *GroupStatus) isHalted() bool {
	return g.filterByRemedy(recovery.RemedyHaltedLog).GetSize() >= seat.Threshold
}

// PlanRecovery returns the order that ends the group's wait, or the reason for which none can.
func (g *GroupStatus) PlanRecovery(options RecoveryOptions) (*RecoveryPlan, error) {
	if !g.IsWaiting() {
		return nil, ErrNotWaiting
	}
	if state, holders := g.findLaterSnapshot(); holders != 0 {
		return g.planSnapshotRecovery(state, holders, options)
	}
	plan := &RecoveryPlan{}
	named, err := g.selectMembers(options, plan)
	if err != nil {
		return nil, err
	}
	order := &plan.Order
	order.Abandoned, order.DiscardsUncertified = seat.Full&^named, g.isHalted()
	order.LostLogs = named & g.filterMembers(func(s *recovery.Status) bool { return !s.HasLog || s.IsRolledBack })
	withLog := named & g.filterMembers(func(s *recovery.Status) bool { return s.HasLog })
	if withLog.GetSize() < seat.Threshold || g.filterByRemedy(recovery.RemedyMissingLogs)&named&^withLog != 0 {
		if err := g.selectState(named, withLog, options, order); err != nil {
			return nil, err
		}
	}
	var indexes []uint64
	for i := range named.All() {
		order.BootIDs[i] = g.Members[i].BootID
		if withLog.Has(i) {
			indexes = append(indexes, g.Members[i].CertifiedIndex)
		}
	}
	if len(indexes) == 0 {
		indexes = []uint64{order.State.Index}
	}
	order.SharedIndex = slices.Min(indexes)
	if err := g.checkLaterStates(named, max(slices.Max(indexes), order.State.Index)); err != nil || order.Abandoned == 0 {
		return plan, err
	}
	judges := g.findJudges(named)
	if err := g.checkHolders(order, judges); err != nil && options.AllowsNoShares {
		order.SkipsShareCheck = true
	} else if judges != 0 {
		return plan, err
	}
	return plan, nil
}

// selectMembers returns the members that can continue together, and sets plan.KeyRecovery.
func (g *GroupStatus) selectMembers(options RecoveryOptions, plan *RecoveryPlan) (named seat.Set, err error) {
	withUnknownKey := g.filterMembers((*recovery.Status).NeedsKeyRecovery)
	withGivenKey := seat.Full.Filter(func(i seat.Index) bool { return options.MemberKeys[i] != roster.Key{} && g.Members[i] != nil })
	if withGivenKey != 0 && withUnknownKey != 0 {
		id := slices.MaxFunc(slices.Collect(withUnknownKey.All()), func(a, b seat.Index) int {
			return cmp.Compare(g.Members[a].RosterWithoutKey.TimeMS, g.Members[b].RosterWithoutKey.TimeMS)
		})
		plan.KeyRecovery = &roster.KeyRecovery{RosterDigest: g.Members[id].RosterWithoutKey.Digest, TimeMS: g.Members[id].RosterWithoutKey.TimeMS, Keys: options.MemberKeys}
		named = withGivenKey
	} else {
		named = g.findConnectedSet(g.filterMembers(func(s *recovery.Status) bool { return !s.IsRefused && s.RosterWithoutKey == nil }))
	}
	switch {
	case named.GetSize() >= seat.Threshold && (plan.KeyRecovery != nil || named&g.filterMembers((*recovery.Status).AwaitsOrder) != 0):
		return named, nil
	case named.GetSize() >= seat.Threshold:
		return 0, fmt.Errorf("group %d has fewer than %d connected voters, but no member waits for a recovery order; follow the remedies in `dilmun status`", g.Group, seat.Threshold)
	case plan.KeyRecovery == nil && (named|withUnknownKey).GetSize() >= seat.Threshold:
		return 0, fmt.Errorf("no surviving log of group %d has the member keys of nodes %v; if the machines stayed in safe custody, pass --member-key NODE:KEY for each node of the group, "+
			"where KEY is the last member_key in that node's output on its own machine", g.Group, topology.ListNodes(g.Group, withUnknownKey))
	}
	return 0, fmt.Errorf("only nodes %v of group %d can continue together, expected at least %d; start, reconnect or readmit nodes %v",
		topology.ListNodes(g.Group, named), g.Group, seat.Threshold, topology.ListNodes(g.Group, seat.Full&^named))
}

// findConnectedSet returns the largest part of candidates that has a waiting member, and none that waits for another.
// A member can answer the operator and be silent to its peers. Without a waiting member, the result is candidates.
func (g *GroupStatus) findConnectedSet(candidates seat.Set) (largest seat.Set) {
	waiting := candidates & g.filterMembers((*recovery.Status).AwaitsOrder)
	if waiting == 0 {
		return candidates
	}
	for members := range seat.Full + 1 {
		cutOff := (members & waiting).Filter(func(i seat.Index) bool { return (g.Members[i].Silent|g.Members[i].Unreachable)&members != 0 })
		if members&^candidates == 0 && members&waiting != 0 && cutOff == 0 && members.GetSize() > largest.GetSize() {
			largest = members
		}
	}
	return largest
}

// selectState sets the fields of order that let the named members without a log continue from a surviving one.
func (g *GroupStatus) selectState(named, withLog seat.Set, options RecoveryOptions, order *topology.Recovery) error {
	countAdopters := func(s *recovery.Status) int {
		return (named &^ withLog & g.filterMembers(func(other *recovery.Status) bool { return other.State == s.State })).GetSize()
	}
	var latest *recovery.Status
	var dissenters seat.Set
	for i := range named.All() {
		s := g.Members[i]
		if latest == nil || cmp.Or(cmp.Compare(s.State.Index, latest.State.Index), cmp.Compare(countAdopters(s), countAdopters(latest))) > 0 {
			latest = s
		}
		dissenters |= s.Dissenters & named
		if withLog.Has(i) {
			dissenters |= withLog & g.filterMembers(func(other *recovery.Status) bool { return other.State != s.State })
		}
	}
	withShares := named & g.filterMembers(func(s *recovery.Status) bool { return s.HasShares })
	checkpointError := g.setEarlierCheckpoint(withLog, latest.State, options, order)
	withForeignSnapshot := g.filterMembers(func(s *recovery.Status) bool { return s.SnapshotFault == recovery.SnapshotForeign })
	switch {
	case latest.State.Index == 0 && withForeignSnapshot != 0:
		return fmt.Errorf("nodes %v have the signed snapshot of another group or cluster; stop them, put a copy from group %d at shards/chunks, and start them", topology.ListNodes(g.Group, withForeignSnapshot), g.Group)
	case latest.State.Index == 0:
		return fmt.Errorf("no member of group %d has a log or a signed snapshot; mount or put back the latest data directory of any node", g.Group)
	// A corrupt member could describe an earlier state. Honest ones catch up with each other.
	case dissenters != 0:
		return fmt.Errorf("the surviving logs of nodes %v disagree; stop the nodes that are stale, forked or suspect", topology.ListNodes(g.Group, withLog|dissenters))
	case latest.IsUnsigned && !options.AllowsUnsigned:
		return fmt.Errorf("group %d has only an unsigned state at index %d, whose owners may be forged; see --allow-unsigned in the runbook", g.Group, latest.State.Index)
	case checkpointError != nil:
		return checkpointError
	case withShares.GetSize() < seat.Threshold && !options.AllowsNoShares:
		return fmt.Errorf("%w: nodes %v have no shard files; mount their volumes, or see --allow-no-shares in the runbook", ErrTooFewShares, topology.ListNodes(g.Group, named&^withShares))
	}
	order.State, order.AllowsUnsigned, order.AllowsNoShares = latest.State, latest.IsUnsigned, withShares.GetSize() < seat.Threshold
	return nil
}

// setEarlierCheckpoint lets the other members verify the state of holders, and returns an error if options do not allow that.
func (g *GroupStatus) setEarlierCheckpoint(holders seat.Set, state topology.StateID, options RecoveryOptions, order *topology.Recovery) error {
	if order.EarlierCheckpoint = g.selectEarlierCheckpoint(holders); order.EarlierCheckpoint == (roster.Roster{}) || options.AllowsEarlierCheckpoint || options.AllowsUnsigned {
		return nil
	}
	return fmt.Errorf("the surviving log of group %d, at index %d, precedes the last checkpoint, and only the member keys since roster version %d verify it; see --allow-earlier-checkpoint in the runbook",
		g.Group, state.Index, order.EarlierCheckpoint.Version)
}

// selectEarlierCheckpoint returns the latest of the checkpoints that the holders of a log need, or zero if the present one suffices for any of them.
func (g *GroupStatus) selectEarlierCheckpoint(holders seat.Set) (latest roster.Roster) {
	for i := range holders.All() {
		if earlier := g.earlierCheckpoints[i]; earlier == (roster.Roster{}) && !g.Members[i].IsUnsigned {
			return earlier
		} else if earlier != (roster.Roster{}) && earlier.Version >= latest.Version {
			latest = earlier
		}
	}
	return latest
}

// checkLaterStates returns an error if an answering disk shows progress beyond lastIndex that the named members cannot claim.
func (g *GroupStatus) checkLaterStates(named seat.Set, lastIndex uint64) error {
	later := g.filterMembers(func(s *recovery.Status) bool { return s.CertifiedIndex > lastIndex })
	// A log that a quorum knows to be abandoned or on another branch is not later than theirs.
	later = later.Filter(func(i seat.Index) bool {
		return (named & g.filterMembers(func(s *recovery.Status) bool { return s.Unmerged.Has(i) })).GetSize() < seat.Threshold
	})
	for i := range named.All() {
		if named != seat.Full {
			later |= g.Members[i].LaterShards
		}
	}
	if later != 0 {
		return fmt.Errorf("the disks of nodes %v show a later state than index %d, which the order would give up; start, reconnect or readmit the members that have its log",
			topology.ListNodes(g.Group, later), lastIndex)
	}
	return nil
}
