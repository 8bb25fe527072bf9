package fleetstatus

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// findLaterSnapshot returns the most recent signed snapshot and its holders, if it is later than every answering log.
func (g *GroupStatus) findLaterSnapshot() (latest topology.StateID, holders seat.Set) {
	var logIndex uint64
	for _, s := range g.Members {
		if s == nil {
			continue
		}
		if logIndex = max(logIndex, s.CertifiedIndex, s.State.Index); s.Snapshot.Index > latest.Index {
			latest = s.Snapshot
		}
	}
	return latest, g.filterMembers(func(s *recovery.Status) bool { return s.Snapshot == latest && latest.Index > logIndex })
}

// checkOnlyCopy returns an error if the snapshot of holders is incomplete, and no other machine has held chunks.
func (g *GroupStatus) checkOnlyCopy(holders seat.Set, options RecoveryOptions) error {
	sources := g.filterMembers(func(s *recovery.Status) bool { return s.HasShares || s.CertifiedIndex > 0 || s.Snapshot.Index > 0 })
	incomplete := holders & g.filterMembers(func(s *recovery.Status) bool {
		return s.SnapshotFault == recovery.SnapshotLacksChunks || s.SnapshotFault == recovery.SnapshotLacksLinks && !options.AllowsUnsigned
	})
	if sources.GetSize() == 1 && incomplete != 0 {
		return fmt.Errorf("the signed snapshot of node %d has missing or damaged chunks, and no other node of group %d has any; stop it, put a complete copy at shards/chunks, and start it",
			topology.ListNodes(g.Group, incomplete)[0], g.Group)
	}
	return nil
}

// findUnlinkedRoster returns the roster of the snapshot of holders, or nil unless each of them lacks its links and names that roster.
// It is also nil beside a log or an intact snapshot, which one holder's claim of a later index must not override.
func (g *GroupStatus) findUnlinkedRoster(holders seat.Set) (members *roster.Roster) {
	if g.filterMembers(func(s *recovery.Status) bool { return s.HasLog || s.Snapshot.Index > 0 && s.SnapshotFault == 0 }) != 0 {
		return nil
	}
	for i := range holders.All() {
		claimed := g.Members[i].UnlinkedRoster
		if claimed == nil || members != nil && *claimed != *members {
			return nil
		}
		members = claimed
	}
	return members
}

// planSnapshotRecovery plans as if every member had lost its log, and a survivor had state. That state decides whose member keys are known.
func (g *GroupStatus) planSnapshotRecovery(state topology.StateID, holders seat.Set, options RecoveryOptions) (*RecoveryPlan, error) {
	nodes := topology.ListNodes(g.Group, holders)
	if !options.AllowsSnapshot {
		return nil, fmt.Errorf("no answering log of group %d reaches index %d, of which nodes %v have a signed snapshot; start the members that have such a log, or see --from-snapshots in the runbook",
			g.Group, state.Index, nodes)
	}
	if err := g.checkOnlyCopy(holders, options); err != nil {
		return nil, err
	}
	withoutLogs := GroupStatus{Group: g.Group}
	for i, s := range g.Members {
		if s != nil {
			withoutLogs.Members[i] = &recovery.Status{
				Remedy: recovery.Remedy{Kind: recovery.RemedyMissingLogs}, BootID: s.BootID, HasShares: s.HasShares, IsRefused: s.IsRefused, Unreachable: s.Unreachable, State: state,
			}
		}
	}
	plan, err := withoutLogs.PlanRecovery(RecoveryOptions{AllowsNoShares: options.AllowsNoShares})
	if err != nil {
		return nil, err
	}
	if plan.Order.GetNamedSeats()&holders == 0 {
		return nil, fmt.Errorf("only nodes %v have the snapshot of index %d; reconnect or readmit one of them", nodes, state.Index)
	}
	// A holder does not verify its own snapshot.
	if named := plan.Order.GetNamedSeats(); named&^holders != 0 {
		if err := g.setEarlierCheckpoint(named&holders, state, options, &plan.Order); err != nil {
			return nil, err
		}
	}
	plan.Order.UsesSnapshot = true
	// Without the links, only the snapshot's own roster verifies it. That trusts the holder, as AllowsUnsigned does.
	if members := g.findUnlinkedRoster(holders); members != nil && options.AllowsUnsigned {
		plan.Order.EarlierCheckpoint, plan.Order.AllowsUnsigned = *members, true
	}
	// A new machine that has a copy of the snapshot would otherwise count as the one that it replaces.
	for i := range holders.All() {
		if id := g.Members[i].SnapshotRosterWithoutKey; id != nil && options.MemberKeys != [seat.Count]roster.Key{} {
			plan.KeyRecovery = &roster.KeyRecovery{RosterDigest: id.Digest, TimeMS: id.TimeMS, Keys: options.MemberKeys}
		}
	}
	return plan, nil
}
