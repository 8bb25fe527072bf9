package snapshot

import (
	"errors"
	"fmt"
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// The rows of grouplog.TableSnapshots. Each is written only after its chunks are durable. Row 1 belongs to package migration.
const (
	// rowSigned is the Description of the last signed snapshot. No entry after it may be compacted.
	rowSigned = 0
	// rowRestartRoot is the root of the snapshot from which a restart replays the log: the signed one, or a later one.
	rowRestartRoot = 2
)

// ErrOtherBranch is the error for a log that does not lead through the anchor of its snapshot.
var ErrOtherBranch = errors.New("the log does not continue the signed snapshot")

// Loaded is a state that has applied no entry after its snapshot.
type Loaded struct {
	*migration.Applier
	Tree *chunkstore.Tree
	// readChunk is nil unless the log store has rows of an earlier format, which it then serves too.
	readChunk chunkstore.ReadFunc
}

// LoadTree decodes the authenticated snapshot with the given root.
func LoadTree(root chunkstore.Ref, readChunk chunkstore.ReadFunc, operatorKey roster.Key) (*Loaded, error) {
	applier, tree, err := migration.LoadSnapshot(root, readChunk, operatorKey)
	if err != nil {
		return nil, err
	}
	return &Loaded{Applier: applier, Tree: tree}, nil
}

func loadSignedRow(store *grouplog.Store) (signed Description, isFound bool) {
	isFound = store.LoadRow(grouplog.TableSnapshots, rowSigned, &signed) && signed.IsSigned()
	return signed, isFound
}

func putRestartRoot(store *grouplog.Store, root chunkstore.Ref) {
	if store.GetRow(grouplog.TableSnapshots, rowRestartRoot) == nil {
		migration.DeleteSnapshotRows(store)
	}
	store.PutRow(grouplog.TableSnapshots, rowRestartRoot, codec.Marshal(root))
}

// StoreGenesis writes the state of an empty log.
func StoreGenesis(store *grouplog.Store, chunks *chunkstore.Store, genesis *migration.Applier) error {
	tree := genesis.CaptureSnapshot()
	if err := chunks.WriteTree(tree); err != nil {
		return err
	}
	putRestartRoot(store, tree.Root.GetRef())
	return nil
}

// InstallSnapshot replaces the log with an empty one at d.Head, and its snapshots with that of d. The store is then not intact.
// It archives the earlier signed snapshot, because nothing shows that the new log continues it.
func InstallSnapshot(store *grouplog.Store, chunks *chunkstore.Store, d *Description) {
	store.RecordError(archivePointer(chunks, func(stored Summary) bool { return stored != d.Summary }))
	store.SetIntact(false)
	store.ResetLog(d.Head)
	store.PutRow(grouplog.TableSnapshots, rowSigned, codec.Marshal(Describe(d.Summary, d.Signatures)))
	putRestartRoot(store, d.Summary.GetRoot())
}

// DiscardSnapshots makes the store one from which no state can be loaded.
func DiscardSnapshots(store *grouplog.Store) {
	store.PutRow(grouplog.TableSnapshots, rowSigned, nil)
	store.PutRow(grouplog.TableSnapshots, rowRestartRoot, nil)
}

// DamageError says that chunks of the snapshot with the root Root are missing or damaged. Any peer that has them can supply them.
type DamageError struct {
	Root  chunkstore.Ref
	cause error
}

func (e *DamageError) Error() string { return "cannot read the snapshot: " + e.cause.Error() }

func (e *DamageError) Unwrap() error { return e.cause }

// source reads the snapshots of a log store.
type source struct {
	store       *grouplog.Store
	operatorKey roster.Key
	readChunk   chunkstore.ReadFunc
	// restartRoot is zero if the store has no snapshot.
	restartRoot    chunkstore.Ref
	hasEarlierRows bool
}

func openSource(store *grouplog.Store, chunks *chunkstore.Store, operatorKey roster.Key) *source {
	s := &source{store: store, operatorKey: operatorKey, readChunk: chunks.ReadChunk}
	if store.LoadRow(grouplog.TableSnapshots, rowRestartRoot, &s.restartRoot) {
		return s
	}
	if rows := migration.ReadSnapshotRows(store); rows != nil {
		s.restartRoot, s.readChunk, s.hasEarlierRows = rows.Root.GetRef(), rows.IndexChunks(s.readChunk), true
	}
	return s
}

func (s *source) loadState(root chunkstore.Ref) (*Loaded, error) {
	if root.Size == 0 {
		return nil, fmt.Errorf("%w: it names no snapshot", kv.ErrCorrupt)
	}
	loaded, err := LoadTree(root, s.readChunk, s.operatorKey)
	switch {
	case errors.Is(err, chunkstore.ErrDamaged):
		return nil, &DamageError{Root: root, cause: err}
	case err != nil:
		return nil, err
	case loaded.State.Index < s.store.GetBaseIndex() || loaded.State.Index > s.store.GetCertifiedIndex():
		return nil, fmt.Errorf("%w: the snapshot at index %d is outside the certified log", kv.ErrCorrupt, loaded.State.Index)
	case s.hasEarlierRows:
		loaded.readChunk = s.readChunk
	}
	loaded.UpgradeIndex = s.store.GetUpgradeIndex()
	return loaded, nil
}

// LoadState returns the state from which a restart replays the store's log. It writes nothing.
// If chunks of that snapshot are lost it tries the signed one, which the peers have too, and otherwise returns a *DamageError.
func LoadState(store *grouplog.Store, chunks *chunkstore.Store, operatorKey roster.Key) (*Loaded, error) {
	s := openSource(store, chunks, operatorKey)
	loaded, err := s.loadState(s.restartRoot)
	if _, isDamaged := errors.AsType[*DamageError](err); isDamaged {
		if signed, isFound := loadSignedRow(store); isFound && signed.Summary.GetRoot() != s.restartRoot {
			return s.loadState(signed.Summary.GetRoot())
		}
	}
	return loaded, err
}

// LoadVerifiedState returns the state in the signed snapshot of an untrusted store, if its certified log continues it. It writes nothing.
func LoadVerifiedState(
	store *grouplog.Store, chunks *chunkstore.Store, operatorKey roster.Key, scope roster.Scope, checkpoint roster.Roster, recoveries []roster.KeyRecovery,
) (*Loaded, error) {
	signed, _ := loadSignedRow(store)
	if err := signed.ExtendToLog(store, 0).verifyChain(scope, checkpoint, store.ListRosterLinks(checkpoint.Version, math.MaxInt), recoveries); err != nil {
		return nil, err
	}
	if !store.ContainsAnchor(signed.Summary.Anchor) {
		return nil, ErrOtherBranch
	}
	return openSource(store, chunks, operatorKey).loadState(signed.Summary.GetRoot())
}
