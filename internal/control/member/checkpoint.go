package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A checkpoint cannot verify a log that has stopped before it. So a member keeps the preceding topology, and
// the roster links from its checkpoint, until it has a signed snapshot that the present checkpoint verifies.

// keepSnapshotTopology follows each change of the topology, and the loading of the stored one.
func (t *topologyStore) keepSnapshotTopology(previous *topology.Signed) {
	group, document := t.scope.Group, t.store.GetRow(grouplog.TableLocal, rowSnapshotTopology)
	if document == nil && previous.Groups[group].Checkpoint != t.Groups[group].Checkpoint {
		document = previous.Document
		t.store.PutRow(grouplog.TableLocal, rowSnapshotTopology, document)
	}
	t.snapshotTopology = string(document)
	t.earlierCheckpoint, _ = t.FindEarlierCheckpoint(document, t.operatorKey, group)
}

// discardEarlierCheckpoint deletes what keepSnapshotTopology keeps, once it is no longer needed.
func (m *Member) discardEarlierCheckpoint() {
	t, group := m.topology, &m.topology.Groups[m.config.Group]
	if t.snapshotTopology == "" || !m.isSnapshotVerifiedBy(group.Checkpoint) {
		return
	}
	t.snapshotTopology, t.earlierCheckpoint = "", roster.Roster{}
	m.store.PutRow(grouplog.TableLocal, rowSnapshotTopology, nil)
}

// compactRosterLinks deletes the links that verify neither the signed snapshot nor a retained entry.
func (m *Member) compactRosterLinks() {
	group := &m.topology.Groups[m.config.Group]
	version := min(group.Checkpoint.Version, m.state.GetRetainedCheckpoint().Roster.Version)
	// If the log lacks the checkpoint, the operator verifies the next one by the links after the key recovery, whose versions may be lower.
	if _, isFound := group.FindKeyRecoveryAfterCheckpoint(); !isFound && m.topology.snapshotTopology == "" && m.store.HasRosterLink(version-1) && m.isSnapshotVerifiedBy(group.Checkpoint) {
		m.store.CompactRosterLinks(version)
	}
}

func (m *Member) isSnapshotVerifiedBy(checkpoint roster.Roster) bool {
	signed := m.snapshots.keeper.GetSignedSummary()
	return signed.Size != 0 && checkpoint != roster.Roster{} && signed.RosterVersion >= checkpoint.Version && m.log.HasHadRoster(checkpoint)
}

// hasVerifiableSnapshot reports whether a peer can verify the signed snapshot, if need be by a checkpoint that a recovery order names.
func (m *Member) hasVerifiableSnapshot() bool {
	return m.isSnapshotVerifiedBy(m.topology.Groups[m.config.Group].Checkpoint) ||
		m.isSnapshotVerifiedBy(m.topology.earlierCheckpoint) || m.isSnapshotVerifiedBy(m.topology.getRecovery().EarlierCheckpoint)
}
