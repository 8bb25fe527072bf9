package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

// detachedCounter stands for the keystore of a log store that is only read.
type detachedCounter struct{ grouplog.Counter }

func (detachedCounter) GetCounter() uint64 { return 0 }

// MatchesKeystore reports whether rows are the log store that the member last wrote with counter. It writes nothing.
func MatchesKeystore(rows kv.Store, counter grouplog.Counter, scope roster.Scope, index seat.Index) (bool, error) {
	store, err := grouplog.OpenStore(rows, counter, computeStoreIdentity(scope, index))
	return err == nil && store.MatchesCounter(), err
}

func computeStoreIdentity(scope roster.Scope, index seat.Index) [32]byte {
	return codec.ComputeDigest("identity", scope, index)
}

// ReadStoredTopologies returns the unverified documents in a log store whose checkpoints may verify its state.
func ReadStoredTopologies(rows kv.Store, scope roster.Scope, index seat.Index) [][]byte {
	store, err := grouplog.OpenStore(rows, detachedCounter{}, computeStoreIdentity(scope, index))
	if err != nil {
		return nil
	}
	return [][]byte{store.GetRow(grouplog.TableLocal, rowTopology), store.GetRow(grouplog.TableLocal, rowSnapshotTopology)}
}

// ReadCertifiedState returns the state in the log store and the chunks of a stopped member of the group. It writes nothing, and needs no secret.
// It verifies the state's signatures from checkpoint, or trusts the store if that is nil.
func ReadCertifiedState(
	rows kv.Store, chunks *chunkstore.Store, scope roster.Scope, index seat.Index, operatorKey roster.Key, checkpoint *roster.Roster, recoveries ...roster.KeyRecovery,
) (*groupstate.State, error) {
	store, err := grouplog.OpenStore(rows, detachedCounter{}, computeStoreIdentity(scope, index))
	if err != nil {
		return nil, err
	}
	var applier *snapshot.Loaded
	if checkpoint == nil {
		applier, err = snapshot.LoadState(store, chunks, operatorKey)
	} else {
		applier, err = snapshot.LoadVerifiedState(store, chunks, operatorKey, scope, *checkpoint, recoveries)
	}
	if err != nil {
		return nil, err
	}
	state := applier.State
	// No entry is applied before all match the running hash.
	for next := state.Index + 1; next <= store.GetCertifiedIndex(); next++ {
		store.GetEntry(next)
	}
	for state.Index < store.GetCertifiedIndex() && !store.HasFailed() {
		applier.ApplyEntry(store.GetEntry(state.Index+1).Data, store.GetAnchor(state.Index+1).Hash)
	}
	if store.HasFailed() {
		return nil, store.Sync()
	}
	applier.CrossBarrier()
	return state, nil
}
