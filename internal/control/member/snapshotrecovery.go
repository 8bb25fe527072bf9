package member

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// This file has a member's part of a recovery order with UsesSnapshot. Each holder of the named snapshot
// makes it the start of an empty log, and is then a survivor, whose state the other members adopt.

// loadPointer runs when the member finds itself without a replica. It also takes the snapshot's topology,
// because the one of its installation may have revoked credentials, and lack the operators who can give the order.
func (m *Member) loadPointer() {
	var err error
	m.pointerRoster, m.unlinkedRoster, m.pointerFault, m.pointerTopology = nil, nil, 0, ""
	m.pointer, err = snapshot.ReadPointer(m.config.Chunks, snapshot.PointerName)
	if m.isPointerUnreadable = errors.Is(err, vfs.ErrUnreadable); !m.isPointerUnreadable {
		m.store.RecordError(err)
	}
	if m.pointer == nil || m.store.IsIntact() {
		return
	}
	core, err := migration.LoadSnapshotCore(m.pointer.Summary.GetRoot(), m.config.Chunks.ReadChunk, m.config.OperatorKey)
	if err == nil && core.Scope != m.scope {
		m.pointer, m.pointerFault = nil, recovery.SnapshotForeign
		return
	}
	if m.pointerFault = m.pointer.FindFault(m.config.Chunks); err != nil || core.GetLoggedTopology() == nil {
		return // A damaged snapshot is repaired once an order names it.
	}
	m.pointerTopology = string(core.GetLoggedTopology().Document)
	if m.pointerFault == recovery.SnapshotLacksLinks {
		m.unlinkedRoster = new(core.Roster)
	}
	if !m.keys.HasKey(core.Roster.Keys[m.config.Seat]) {
		m.pointerRoster = new(getRosterID(core))
	}
	merged, err := m.topology.mergeDocument(core.GetLoggedTopology(), core.Authority, false)
	if m.rejectMessage(m.config.Seat, err); m.topology.storeDocument(merged) {
		m.config.OnTopology(m.topology.Signed)
	}
}

// getStoredSnapshot returns the name that the signed snapshot has as a surviving state, or zero.
func (m *Member) getStoredSnapshot() topology.StateID {
	if m.pointer == nil {
		return topology.StateID{}
	}
	return snapshot.Describe(m.pointer.Summary, m.pointer.Signatures).GetStateID(m.scope)
}

// restoreLogFromSnapshot changes the store only once the snapshot loads. A log at its index would outrank every state that a later order could name.
func (m *Member) restoreLogFromSnapshot() {
	index, root := m.pointer.Summary.Anchor.Index, m.pointer.Summary.GetRoot()
	if _, err := snapshot.LoadTree(root, m.config.Chunks.ReadChunk, m.config.OperatorKey); errors.Is(err, chunkstore.ErrDamaged) {
		m.config.Logger.Warn("the ordered snapshot lacks chunks; asking the peers for them", "index", index, "error", err)
		m.rejoin.RepairSnapshot(root)
		return
	} else if err != nil {
		m.store.RecordError(err)
		return
	}
	m.config.Logger.Warn("continuing from the signed snapshot by the operator's order", "index", index)
	startup.DiscardWitness(m.store, m.config.Witness)
	m.pointer.RestoreLog(m.store, m.config.Chunks)
	m.completeInstallation(index)
	if !m.store.HasFailed() {
		m.store.RecordError(m.loadReplica())
	}
}

// isBehindOrderedSnapshot reports whether an order replaces this member's log, which no peer could continue.
func (m *Member) isBehindOrderedSnapshot() bool {
	order := m.findOwnRecovery()
	return order != nil && order.UsesSnapshot && m.store.GetCertifiedIndex() < order.State.Index
}
