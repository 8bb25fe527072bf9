package migration

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// Up to format 4, the log store held the snapshots and the public keys.
const (
	// tablePublicKeys has one row per shard.
	tablePublicKeys grouplog.Table = 'K'
	// rowRestartSnapshot of grouplog.TableLocal is the snapshot from which a restart replays the log.
	rowRestartSnapshot = 0
	// rowSignedSnapshot of grouplog.TableSnapshots is the signed snapshot, unless that is in rowRestartSnapshot.
	rowSignedSnapshot = 1
)

// ReadSnapshotRows returns the rows of an earlier format as chunks, or nil if the store has none. Root is the snapshot for a restart.
func ReadSnapshotRows(store *grouplog.Store) *chunkstore.Tree {
	restart := store.GetRow(grouplog.TableLocal, rowRestartSnapshot)
	if restart == nil {
		return nil
	}
	rows := &chunkstore.Tree{Root: chunkstore.WrapBytes(restart)}
	if signed := store.GetRow(grouplog.TableSnapshots, rowSignedSnapshot); signed != nil {
		rows.Children = append(rows.Children, chunkstore.WrapBytes(signed))
	}
	for number := uint64(0); ; number++ {
		publicKeys := store.GetRow(tablePublicKeys, number)
		if publicKeys == nil {
			return rows
		}
		rows.Children = append(rows.Children, chunkstore.WrapBytes(publicKeys))
	}
}

// DeleteSnapshotRows deletes what ReadSnapshotRows reads.
func DeleteSnapshotRows(store *grouplog.Store) {
	store.PutRow(grouplog.TableLocal, rowRestartSnapshot, nil)
	store.PutRow(grouplog.TableSnapshots, rowSignedSnapshot, nil)
	store.DeleteRows(tablePublicKeys, 0, groupstate.MaxShardCount)
}
