package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestRestoreReportsEachKeyThatItAdds(t *testing.T) {
	f := newFixture(t, testScope)
	surviving := f.cloneState(t)
	f.requireCommands(f.buildNamedStep("lost", "", 0))
	id, lost := f.findKeyID(f.State, "lost", ""), f.State
	f.State = surviving
	parts := lost.SplitRestoreItems(lost.ListRestoreItems(), groupstate.MaxRestorePartSize)
	require.Len(t, parts, 1)
	applyRestore := func() []groupstate.KeyChange {
		effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildRestore(codec.Marshal(parts[0]))}), [32]byte{})
		require.Empty(t, effects.Errors)
		return effects.KeyChanges
	}
	changes := applyRestore()
	require.Len(t, changes, 1)
	require.Equal(t, groupstate.KeyChange{IsRestored: true, Keys: []keyring.Key{f.requireKey(id)}}, changes[0])
	f.requireCommands(f.buildRestore(codec.Marshal(groupstate.RestorePart{})))
	require.Empty(t, applyRestore(), "the repetition has added nothing")
}

func TestKeyThatTheLostBranchHasErasedIsNotListedAsCancelled(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.runTicks(time.Hour, seat.Full)
	f.discardRefreshes(func() { f.runTicks(2*day, seat.Full) })
	// The report stands for each loss that ends the pending deletion.
	f.State.Abandonment.Cancelled, f.State.Abandonment.CancelledAtMS = []uint64{uint64(f.getKey().Index)}, f.State.TimeMS
	require.Len(t, f.State.ListCancelledKeys(16), 1)
	f.applyShareClaims(0, 1, 2, 3)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	require.Empty(t, f.State.ListCancelledKeys(16))
}
