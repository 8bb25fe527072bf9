package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestImportReportsASharedIndexPastTheFork(t *testing.T) {
	buildCreation := func(f *fixture) format4.Command { return f.buildNamedStep("lost", "", 0) }
	for name, test := range map[string]struct {
		format       int
		buildCommand func(*fixture) format4.Command
	}{
		"creation":             {4, buildCreation},
		"creation of format 1": {1, buildCreation},
		"change":               {4, func(f *fixture) format4.Command { return f.buildKeyRequest(auth.DisableKey) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			discarded, forkIndex := f.cloneState(t), f.State.Index
			discarded.Format = test.format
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

func TestImportReportsThatItMayOmitACancellationOfAnEarlierFormat(t *testing.T) {
	f := newFixture(t, testScope)
	f.State.Format, f.State.Format4Index = 3, 0
	applyCommands(t, f.State, 3, f.buildDeletion(f.keyID))
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, 3, f.buildKeyRequest(auth.CancelDeletion))
	f.ClockMS += time.Hour.Milliseconds()
	applyCommands(t, discarded, 3, f.buildTick(seat.Full))
	f.requireCommands(f.buildForkTick())
	f.importBranch(discarded, sharedIndex)
	require.True(t, f.State.ImportReport.IsIncomplete)
	f.importBranch(discarded, 0)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}
