package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

var undoneChange = []format4.ImportFailure{{Count: 1, Reason: format4.ImportHasOtherRecord}}

// The discarded branch has acknowledged the disabling of a key that both branches have.
func TestImportRestoresOrNamesAChangeOfTheOtherBranch(t *testing.T) {
	for _, format := range []int{3, 4} {
		f := newFixture(t, testScope)
		discarded := f.cloneState(t)
		discarded.Format = format
		applyCommands(t, discarded, format, f.buildKeyRequest(auth.DisableKey))
		order, keys := discarded.ExportKeys(f.State.Index)
		f.importKeys(order)
		require.Equal(t, undoneChange, f.State.ImportReport.Failures)
		require.Equal(t, f.keyID, keys[0].ID)

		f.requireCommands(f.buildKeyRequest(auth.DisableKey))
		f.importKeys(order)
		require.Zero(t, f.State.ImportReport.FailedKeyCount, "the change has been repeated")
	}
}

func TestImportNamesALostCancellationAndALostRecovery(t *testing.T) {
	for _, isCancelled := range []bool{true, false} {
		f := newRecoveryFixture(t)
		f.requireCommands(f.buildRecoveryRequest("new phone"))
		surviving := f.cloneState(t)
		if isCancelled {
			f.requireCommands(f.buildOwnerRequest(auth.CancelRecovery, nil, "phone"))
		}
		// The request's outcome is forgotten meanwhile.
		f.runTicks(30*day, seat.Full)
		require.Nil(t, f.getKey().Recovery)
		order, _ := f.cloneState(t).ExportKeys(surviving.Index)
		f.State = surviving
		f.importKeys(order)
		require.Equal(t, undoneChange, f.State.ImportReport.Failures)
	}
}

func TestImportNamesNoChangeOfTheSurvivingBranch(t *testing.T) {
	f := newFixture(t, testScope)
	require.True(t, f.State.KnowsChangesAfter(0))
	order, _ := f.State.ExportKeys(0)
	f.requireCommands(f.buildKeyRequest(auth.DisableKey))
	f.importKeys(order)
	require.Zero(t, f.State.ImportReport.FailedKeyCount)
}

func TestImportNamesAChangeOfAKeyOfFormat1(t *testing.T) {
	f := newFixture(t, testScope)
	f.State.Format, f.State.Format4Index = 1, 0
	applyCommands(t, f.State, 1, f.buildNamedStep("older", "", 0))
	f.requireCommands()
	f.keyID = f.State.GetShardKeys(0).GetKey(1).ID
	discarded := f.cloneState(t)
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.DisableKey))
	order, keys := discarded.ExportKeys(f.State.Index)
	f.importKeys(order)
	require.Equal(t, undoneChange, f.State.ImportReport.Failures)
	require.Equal(t, f.keyID, keys[0].ID)
}

func TestImportNamesALostPostponementOfADeletion(t *testing.T) {
	for _, delay := range []time.Duration{day, 30 * day} {
		f := newFixture(t, testScope)
		scheduleDeletion := func(delay time.Duration) {
			f.requireCommands(f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: delay.Milliseconds()}))
		}
		scheduleDeletion(day)
		f.runTicks(day/2, seat.Full)
		surviving := f.cloneState(t)
		f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
		scheduleDeletion(delay)
		order, _ := f.State.ExportKeys(surviving.Index)
		f.State = surviving
		f.importKeys(order)
		require.Equal(t, undoneChange, f.State.ImportReport.Failures)

		f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
		scheduleDeletion(delay)
		f.importKeys(order)
		require.Zero(t, f.State.ImportReport.FailedKeyCount, "the change has been repeated")
	}
}

func TestImportNamesALostRestartOfARecovery(t *testing.T) {
	f := newRecoveryFixture(t)
	f.requireCommands(f.buildRecoveryRequest("new phone"))
	f.runTicks(time.Minute, seat.Full)
	surviving := f.cloneState(t)
	f.requireCommands(f.buildRecoveryRequest("new phone"))
	order, _ := f.State.ExportKeys(surviving.Index)
	f.State = surviving
	f.importKeys(order)
	require.Equal(t, undoneChange, f.State.ImportReport.Failures)
}
