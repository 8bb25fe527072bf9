package member

import (
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	// survivorCheckInterval limits the rate of captureSurvivingState.
	survivorCheckInterval = time.Second
	// maxCompactedCount bounds the entries that one Flush deletes. A member's return can free 100,000 at once.
	maxCompactedCount = 1024
)

// snapshots is the part of a replica that stores, signs and serves its snapshots.
type snapshots struct {
	keeper          *snapshot.Keeper
	schedule        *snapshot.Schedule
	server          rejoin.Server
	survivorCheckAt time.Duration
}

// openSnapshots precedes the replay of the log.
func (m *Member) openSnapshots(loaded *snapshot.Loaded) snapshots {
	keeper := snapshot.OpenKeeper(snapshot.Config{
		Store: m.store, Chunks: m.config.Chunks, Logger: m.config.Logger, StartTask: m.config.StartTask, SendVote: m.sendSnapshotVote,
	}, loaded)
	schedule := snapshot.NewSchedule(keeper)
	m.lastSnapshotCopy = nil
	return snapshots{keeper: keeper, schedule: schedule, survivorCheckAt: m.getUptime() + survivorCheckInterval, server: rejoin.Server{
		State: loaded.State, Store: m.store, Chunks: m.config.Chunks, Keeper: keeper, Schedule: schedule, HasVerifiableSnapshot: m.hasVerifiableSnapshot,
	}}
}

// GetSnapshotCopy returns the snapshots of the member's last replica, or nil if it has had none. It may follow Suspend or Close.
func (m *Member) GetSnapshotCopy() *snapshot.Copy {
	if m.replica != nil {
		return m.snapshots.keeper.GetCopy()
	}
	return m.lastSnapshotCopy
}

// loadReplica starts from the snapshot of an intact store. Lost chunks come from any peer that has them. If
// none has, the member rejoins, or without a quorum fetches a peer's snapshot that is not behind its own log.
func (m *Member) loadReplica() error {
	loaded, err := snapshot.LoadState(m.store, m.config.Chunks, m.config.OperatorKey)
	if damage, isDamaged := errors.AsType[*snapshot.DamageError](err); isDamaged {
		// The log of an abandoned or lost machine may be another branch.
		sources := (m.peers.seats &^ m.topology.getRecovery().Abandoned).Filter(func(i seat.Index) bool { return !m.topology.getOrders(i).Lost })
		// A fetch ends the witness. Without a quorum the member could then not vote, although a read error may pass.
		if errors.Is(damage, vfs.ErrUnreadable) {
			sources = 0
		}
		m.snapshotFetch = &snapshotFetch{lastIndex: m.store.GetLastIndex(), sources: sources}
		m.startRejoin(damage.Error())
		m.rejoin.RepairSnapshot(damage.Root)
		return nil
	} else if err != nil {
		// Sync then writes nothing, and returns an earlier read error, which is the cause of err.
		m.store.RecordError(err)
		return m.store.Sync()
	}
	m.startReplica(loaded)
	return nil
}

// sendSnapshotVote sends nothing if a rotation has erased the key since the capture.
func (m *Member) sendSnapshotVote(summary snapshot.Summary, members *roster.Roster) {
	if signature := m.keys.SignDigest(members.Keys[m.config.Seat], summary.ComputeDigest(m.scope)); signature != nil {
		vote := &snapshot.Vote{Summary: summary, Signature: signature}
		m.snapshots.keeper.ReceiveVote(m.config.Seat, vote)
		m.multicastMessage(m.peers.seats, &Message{SnapshotVote: vote})
	}
}

// captureSnapshotIfDue follows an applied entry. The votes for one of a backlog are over.
func (m *Member) captureSnapshotIfDue(effects *groupstate.Effects) {
	if now := m.getUptime(); m.store.GetCertifiedIndex() <= m.state.Index+snapshot.EntryInterval && !m.fetcher.IsFetchingBacklog(now) {
		m.snapshots.schedule.CaptureIfDue(effects, now)
	}
}

// advanceSnapshots also deletes the entries that no member needs.
func (m *Member) advanceSnapshots() {
	keeper, now := m.snapshots.keeper, m.getUptime()
	isFetchingBacklog := m.fetcher.IsFetchingBacklog(now)
	m.snapshots.schedule.Advance(isFetchingBacklog, now)
	if !isFetchingBacklog && m.isDue(&m.snapshots.survivorCheckAt, survivorCheckInterval) {
		m.discardEarlierCheckpoint()
		m.compactRosterLinks()
		m.captureSurvivingState()
	}
	keeper.Advance(m.settledIndex, now)
	target := min(m.state.GetCompactionIndex(), m.settledIndex, keeper.GetSignedSummary().Anchor.Index, m.store.GetBaseIndex()+maxCompactedCount)
	if !isFetchingBacklog && target >= m.store.GetBaseIndex()+snapshot.EntryInterval {
		m.store.CompactEntries(target)
	}
}

// captureSurvivingState stores the present state of a log that has stopped without a verifiable snapshot, so that an order can name it.
func (m *Member) captureSurvivingState() {
	if s := &m.snapshots; !m.hasQuorum() && s.keeper.GetRestartIndex() < m.state.Index && !s.keeper.IsWriting() && !m.hasVerifiableSnapshot() {
		s.keeper.CaptureState(false)
	}
}

// isSnapshotPointDue reports whether the leader marks its next entry, which has the given commands.
func (m *Member) isSnapshotPointDue(commands []groupstate.Command) bool {
	hasChange := slices.ContainsFunc(commands, func(c groupstate.Command) bool { return c.Request != nil || c.Rejoin != nil })
	isNeededByPeer := m.getLiveSeats().Filter(func(i seat.Index) bool { return i != m.config.Seat && m.peers.rows[i].NeedsSnapshot }) != 0
	return m.snapshots.schedule.IsPointDue(hasChange, isNeededByPeer, m.getUptime())
}

// sendSnapshotOffer answers a repeated rejoin command. A root's hash is enough to read all key records, so only a peer that may have the log gets one.
func (m *Member) sendSnapshotOffer(to seat.Index) {
	if m.authority.mayReceiveLog(to) {
		m.sendMessage(to, &Message{SnapshotOffer: m.snapshots.server.MakeOffer(to, m.getUptime())})
	}
}
