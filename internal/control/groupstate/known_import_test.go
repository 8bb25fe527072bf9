package groupstate_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestImportReportsANameThatAnEarlierReleasePassedToAnotherGroup(t *testing.T) {
	countImportFailures := func(format int) int {
		f := newFixture(t, testScope)
		discarded, sharedIndex := f.cloneState(t), f.State.Index
		applyCommands(t, discarded, format, f.buildNamedStep("", "alice", 0))
		applyCommands(t, f.State, format, f.buildNamedStep("", "alice", 1))
		f.importBranch(discarded, sharedIndex)
		return f.State.ImportReport.FailedKeyCount + f.State.ImportReport.RouteConflictCount
	}
	require.Positive(t, countImportFailures(4))
	failureCount := countImportFailures(3)
	testenv.ExpectFailure(t, "An import can omit a name without a report", func(t require.TestingT) { require.Positive(t, failureCount) })
}

func TestImportKeepsADeletionThatAnEarlierReleaseScheduledAfterTheFork(t *testing.T) {
	importLostBranch := func(isCancelled bool) keyring.KeyState {
		f := newFixture(t, testScope)
		discarded := f.cloneState(t)
		applyCommands(t, f.State, 3, f.buildDeletion(f.keyID))
		if isCancelled {
			discarded = f.cloneState(t)
			applyCommands(t, discarded, 3, f.buildKeyRequest(auth.CancelDeletion), f.buildKeyRequest(auth.EnableKey))
			// The outcome of a change expires after 10 minutes.
			maps.DeleteFunc(discarded.Outcomes, func(_ groupstate.RequestKey, outcome *groupstate.Outcome) bool { return outcome.ForgetAtMS != 0 })
		}
		for range 10 {
			applyCommands(t, discarded, 3)
		}
		f.requireCommands(f.buildTick(seat.Full))
		f.requireCommands(f.buildForkTick())
		f.importBranch(discarded, 0)
		return f.getKey().State
	}
	require.Equal(t, keyring.KeyDisabled, importLostBranch(true))
	state := importLostBranch(false)
	testenv.ExpectFailure(t, "An import undoes a deletion of an earlier release", func(t require.TestingT) { require.Equal(t, keyring.KeyPendingDeletion, state) })
}
