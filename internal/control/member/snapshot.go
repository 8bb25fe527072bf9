package member

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

const (
	// maxReplayCost bounds the work that a restart repeats. A unit is about 100 µs.
	maxReplayCost = 3000
	// snapshotInterval is the number of entries for which a snapshot is signed, or the log compacted.
	snapshotInterval = 8
)

func loadSnapshot(store *grouplog.Store, operatorKey roster.Key) (*migration.Applier, error) {
	return decodeSnapshot(store, store.GetRow(grouplog.TableLocal, rowSnapshot), operatorKey)
}

func decodeSnapshot(store *grouplog.Store, snapshot []byte, operatorKey roster.Key) (*migration.Applier, error) {
	applier, err := migration.DecodeSnapshot(snapshot, operatorKey)
	if errors.Is(err, release.ErrUnknownFormat) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrCorrupt, err)
	}
	state := applier.State
	if state.Index < store.GetBaseIndex() || state.Index > store.GetCertifiedIndex() {
		return nil, fmt.Errorf("%w: the snapshot at index %d is outside the certified log", kv.ErrCorrupt, state.Index)
	}
	for number := range state.Shards {
		if err := applier.SetPublicKeys(number, store.GetRow(grouplog.TablePublicKeys, uint64(number))); err != nil {
			return nil, fmt.Errorf("%w: shard %d: %w", kv.ErrCorrupt, number, err)
		}
	}
	return applier, nil
}

// snapshotPolicy tracks the stored snapshot, from which a restart replays the log.
type snapshotPolicy struct {
	// signed is the last snapshot that a quorum has signed, or zero. A member that adopts this log starts from it.
	signed     rejoin.Summary
	replayCost int
	// unstored is nil, or the unsigned snapshot of unstoredIndex that storeSnapshots has yet to store.
	unstored      []byte
	unstoredIndex uint64
}

// compactLog takes a snapshot if a replay would be too long, and deletes the entries that no member needs.
func (p *snapshotPolicy) compactLog(store *grouplog.Store, applier *migration.Applier, settledIndex uint64, isFetchingBacklog bool) {
	state := applier.State
	if isFetchingBacklog && p.replayCost < 4*maxReplayCost {
		return
	}
	if p.replayCost > maxReplayCost && p.unstored == nil {
		p.unstored, p.unstoredIndex, p.replayCost = applier.EncodeSnapshot(), state.Index, 0
	}
	if target := min(state.GetCompactionIndex(), settledIndex, p.signed.Anchor.Index); target >= store.GetBaseIndex()+snapshotInterval {
		store.CompactEntries(target)
	}
}

// storeSnapshots stores each snapshot whose entries a restart need not replay.
func (m *Member) storeSnapshots() {
	if m.rejoinServer.StoreSignedSnapshot() {
		m.snapshots = snapshotPolicy{signed: rejoin.LoadSignedSummary(m.store)}
	}
	if p, isReplayNeeded := &m.snapshots, m.config.IsReplayNeeded; p.unstored != nil && (isReplayNeeded == nil || !isReplayNeeded(p.unstoredIndex)) {
		rejoin.StoreUnsignedSnapshot(m.store, p.unstored)
		p.unstored = nil
	}
}

// signSnapshotIfDue follows a tick. All live members sign at the first tick after each multiple of snapshotInterval.
func (m *Member) signSnapshotIfDue() {
	signed, index := &m.snapshots.signed, m.state.Index
	isDue := signed.Size == 0 || index/snapshotInterval > signed.Anchor.Index/snapshotInterval || signed.RosterVersion != m.state.Roster.Version
	if isDue && m.state.HasCurrentFormat() && m.store.GetCertifiedIndex() <= index+snapshotInterval && !m.fetcher.IsFetchingBacklog(m.getUptime()) {
		m.multicastMessage(seat.Full, &Message{SnapshotVote: m.rejoinServer.MakeVote(m.signAsMember)})
	}
}

func (m *Member) isRosterVerifiable(version uint64) bool {
	checkpoint := m.topology.Groups[m.config.Group].Checkpoint
	return version >= checkpoint.Version && m.log.HasHadRoster(checkpoint)
}
