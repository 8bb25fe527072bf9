package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

const (
	// maxReplayCost bounds the work that a restart repeats. A unit is about 100 µs.
	maxReplayCost = 3000
	// minCompactedCount is the least number of entries for which a snapshot is saved.
	minCompactedCount = 8
)

func loadSnapshot(store *grouplog.Store, operatorKey roster.Key) (*groupstate.State, error) {
	state, err := groupstate.DecodeSnapshot(store.GetRow(grouplog.TableLocal, rowSnapshot), operatorKey)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrCorrupt, err)
	}
	if state.Index < store.GetBaseIndex() || state.Index > store.GetCertifiedIndex() {
		return nil, fmt.Errorf("%w: the snapshot at index %d is outside the certified log", kv.ErrCorrupt, state.Index)
	}
	for number, shard := range state.Shards {
		if err := shard.SetPublicKeys(store.GetRow(grouplog.TablePublicKeys, uint64(number))); err != nil {
			return nil, fmt.Errorf("%w: shard %d: %w", kv.ErrCorrupt, number, err)
		}
	}
	return state, nil
}

// snapshotPolicy tracks the stored snapshot, from which a restart replays the log.
type snapshotPolicy struct {
	index      uint64
	replayCost int
}

// compactLog saves a snapshot if a replay would be too long, and deletes the entries that no member needs.
func (p *snapshotPolicy) compactLog(store *grouplog.Store, state *groupstate.State, settledIndex uint64, isFetchingBacklog bool) {
	if isFetchingBacklog && p.replayCost < 4*maxReplayCost {
		return
	}
	target := min(state.GetCompactionIndex(), settledIndex)
	canCompact := target >= store.GetBaseIndex()+minCompactedCount
	if p.replayCost > maxReplayCost || canCompact && target > p.index {
		store.PutRow(grouplog.TableLocal, rowSnapshot, state.EncodeSnapshot())
		*p = snapshotPolicy{index: state.Index}
	}
	if canCompact {
		store.CompactEntries(target)
	}
}
