package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// legacyFork describes a lost branch of format 3, and the deletion that the group holds.
type legacyFork struct {
	// isCancelled schedules the deletion before the fork, and cancels it on the lost branch. Otherwise it follows the fork.
	isCancelled bool
	// isCompacted removes all entries of the lost branch, and hasAllEntries keeps even those before the fork.
	isCompacted, hasAllEntries bool
	// hasForgotten continues the lost branch until its outcomes have expired.
	hasForgotten bool
	// isReplaced then applies one replace order on both branches.
	isReplaced bool
	// isDeleted completes the deletion before the import.
	isDeleted bool
}

// importLostBranch returns the state of the key after the import.
func (fork legacyFork) importLostBranch(t *testing.T) keyring.KeyState {
	f := newFixture(t, testScope)
	f.State.Format, f.State.Format4Index = 3, 0
	entries := map[uint64][]byte{}
	applyEntry := func(commands ...format4.Command) {
		applyCommands(t, f.State, 3, commands...)
		entries[f.State.Index] = codec.Marshal(format4.Entry{Format: 3, Commands: commands})
	}
	applyLaterTick := func(delay time.Duration) {
		f.ClockMS += delay.Milliseconds()
		applyEntry(f.buildTick(seat.Full))
	}
	rotateKey := func() {
		next := exchangetest.DeriveKey("rotation", f.State.Index, f.ClockMS)
		applyEntry(f.buildRotation(0, roster.GetPublicKey(next)))
		f.Members[0].Key = next
	}
	if fork.isCancelled {
		applyEntry(f.buildDeletion(f.keyID))
	}
	applyLaterTick(time.Hour)
	rotateKey()
	surviving := f.cloneState(t)
	applyLaterTick(time.Second)
	if applyEntry(f.buildKeyRequest(auth.RefreshKey)); fork.isCancelled {
		applyEntry(f.buildKeyRequest(auth.CancelDeletion), f.buildKeyRequest(auth.EnableKey))
	}
	if fork.hasForgotten {
		applyLaterTick(time.Hour)
	}
	var replacement []format4.Command
	if fork.isReplaced {
		replacement = append(replacement, f.buildTopology(func(group *topology.Group) {
			group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
		}))
	}
	for applyEntry(replacement...); f.State.Index < surviving.Index+20; {
		applyEntry()
	}
	discarded := f.State
	discarded.ObserveEntries(func(index uint64) ([]byte, bool) {
		return entries[index], fork.hasAllEntries || !fork.isCompacted && index > surviving.Index
	})
	order, _ := discarded.ExportKeys(0)

	f.State = surviving
	applyLaterTick(time.Second)
	applyEntry(replacement...)
	rotateKey()
	if !fork.isCancelled {
		applyEntry(f.buildDeletion(f.keyID))
	}
	f.requireCommands(f.buildForkTick())
	if fork.isDeleted {
		f.runTicks(2*day, quorum)
	}
	f.importKeys(order)
	return f.getKey().State
}

func TestImportKeepsADeletionThatTheLostLogProvablyDidNotCancel(t *testing.T) {
	for _, fork := range []legacyFork{{}, {isCompacted: true}, {hasAllEntries: true, hasForgotten: true}} {
		require.Equal(t, keyring.KeyPendingDeletion, fork.importLostBranch(t), "%+v", fork)
		fork.isDeleted = true
		require.Equal(t, keyring.KeyDeleted, fork.importLostBranch(t), "%+v", fork)
	}
}

func TestImportRestoresALegacyCancellationWhateverTheLostLogRetains(t *testing.T) {
	for _, fork := range []legacyFork{{}, {isCompacted: true}, {hasAllEntries: true}} {
		for flags := range 8 {
			fork.isCancelled, fork.hasForgotten, fork.isReplaced, fork.isDeleted = true, flags&1 != 0, flags&2 != 0, flags&4 != 0
			require.Equal(t, keyring.KeyDisabled, fork.importLostBranch(t), "%+v", fork)
		}
	}
}
