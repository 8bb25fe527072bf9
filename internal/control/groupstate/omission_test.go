package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestImportReportsASharedIndexPastTheFork(t *testing.T) {
	buildCreation := func(f *fixture) groupstate.Command { return f.buildNamedStep("lost", "", 0) }
	for name, test := range map[string]struct {
		format       int
		buildCommand func(*fixture) groupstate.Command
	}{
		"creation":             {4, buildCreation},
		"creation of format 1": {1, buildCreation},
		"change":               {4, func(f *fixture) groupstate.Command { return f.buildKeyRequest(auth.DisableKey) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			discarded, forkIndex := f.cloneState(t), f.State.Index
			applyCommands(t, discarded, test.format, test.buildCommand(f))
			f.requireCommands(f.buildKeyRequest(auth.EnableKey))
			for _, sharedIndex := range []uint64{forkIndex + 1, forkIndex, 0} {
				f.importBranch(discarded, sharedIndex)
				require.Equal(t, sharedIndex > forkIndex, f.cloneState(t).ImportReport.IsIncomplete, "shared index %d", sharedIndex)
			}
		})
	}
}

func TestImportIsCompleteAfterAnOrderHasMovedADeadline(t *testing.T) {
	f := newFixture(t, testScope)
	f.loseBranchDuringDeletion(t, false)
	discarded := f.cloneState(t)
	f.runTicks(time.Hour, seat.Full)
	require.Greater(t, f.State.Shards[0].ChangeIndexes[0], discarded.Index)
	f.importBranch(discarded, discarded.Index)
	require.False(t, f.State.ImportReport.IsIncomplete)
}
