package format4_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// loseBranchDuringDeletion applies a recovery order while keyID is pending deletion, and returns the import of the lost branch.
func (f *fixture) loseBranchDuringDeletion(t *testing.T, isCancelled bool) topology.KeyImport {
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildDeletion(f.keyID))
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	if isCancelled {
		applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	}
	f.requireCommands(f.buildTopology(func(group *topology.Group) {
		group.Members[0].Adoption.State = topology.StateID{Index: sharedIndex, Digest: strings.Repeat("1", 64)}
	}))
	order, _ := discarded.ExportKeys(0)
	return order
}

func TestImportRestoresAKeyWhoseDeletionTheLostBranchCancelled(t *testing.T) {
	f := newFixture(t, testScope)
	order := f.loseBranchDuringDeletion(t, true)
	f.runTicks(10*day, seat.Full)
	f.requireRejection(apierror.KeyDeleted, f.buildKeyRequest(auth.CancelDeletion))
	f.requireCommands(f.buildTick(seat.Full))
	f.State = f.cloneState(t)
	f.requireRefreshErases(0)
	f.importKeys(order)
	require.Equal(t, undoneChange, f.State.ImportReport.Failures)
	f.runTicks(format4.ErasureHoldDuration, seat.Full)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
	f.requireRefreshErases(0)
}

func TestDeletionHoldEndsWithoutALostCancellation(t *testing.T) {
	f := newFixture(t, testScope)
	f.importKeys(f.loseBranchDuringDeletion(t, false))
	f.runTicks(format4.ErasureHoldDuration-day, seat.Full)
	f.ClockMS += (10 * day).Milliseconds()
	f.requireCommands(f.buildTick(seat.Full))
	keyCount, _ := f.State.CountPostponedErasures()
	require.Equal(t, 1, keyCount)
	f.runTicks(2*day, seat.Full)
	f.requireRefreshErases(0, 0)
}

func TestImportCancelsNoDeletionThatWasScheduledAfterTheOrder(t *testing.T) {
	f := newFixture(t, testScope)
	order := f.loseBranchDuringDeletion(t, true)
	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
	f.requireCommands(f.buildDeletion(f.keyID))
	f.importKeys(order)
	f.runTicks(10*day, seat.Full)
	f.requireRefreshErases(0, 0)
}

func TestImportRestoresACancelledDeletionAfterAForkWithoutAnOrder(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildTick(seat.Full))
	discarded := f.cloneState(t)
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	f.requireCommands(f.buildForkTick())
	f.runTicks(10*day, seat.Full)
	order, _ := discarded.ExportKeys(0)
	f.importKeys(order)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}

func TestImportOfALogFromBeforeADeletionDoesNotCancelIt(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildKeyRequest(auth.DisableKey))
	order, _ := f.cloneState(t).ExportKeys(0)
	f.loseBranchDuringDeletion(t, false)
	f.importKeys(order)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
}

func TestImportOfALongerBranchCancelsNoDeletionBetweenTwoOrders(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildDeletion(f.keyID))
	discarded := f.cloneState(t)
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	for range 10 {
		applyCommands(t, discarded, 4, f.buildKeyRequest(auth.EnableKey))
	}
	order, _ := discarded.ExportKeys(0)
	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion))
	f.loseBranchDuringDeletion(t, false)
	f.importKeys(order)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
}

func TestImportRestoresADeletionThatTheLostBranchPostponed(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildDeletion(f.keyID))
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	applyCommands(t, discarded, 4, f.buildDeletion(f.keyID))
	postponement, _ := discarded.ExportKeys(0)
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	cancellation, _ := discarded.ExportKeys(0)
	f.requireCommands(f.buildTopology(func(group *topology.Group) {
		group.Members[0].Adoption.State = topology.StateID{Index: sharedIndex, Digest: strings.Repeat("1", 64)}
	}))
	f.runTicks(10*day, seat.Full)
	f.State = f.cloneState(t)
	f.importKeys(postponement)
	f.runTicks(time.Minute, seat.Full)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.runTicks(10*day, seat.Full)
	f.importKeys(postponement)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	f.importKeys(cancellation)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}

func TestImportRestoresACancellationBeforeManyLaterDeletions(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildDeletion(f.keyID))
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	for range 16 {
		applyCommands(t, discarded, 4, f.buildDeletion(f.keyID))
		applyCommands(t, discarded, 4, f.buildKeyRequest(auth.CancelDeletion))
	}
	f.requireCommands(f.buildTopology(func(group *topology.Group) {
		group.Members[0].Adoption.State = topology.StateID{Index: sharedIndex, Digest: strings.Repeat("1", 64)}
	}))
	order, _ := discarded.ExportKeys(0)
	f.importKeys(order)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}

func TestImportRestoresACancellationAfterTheImportOfAnotherBranch(t *testing.T) {
	importCancellation := func(hasEarlierImport bool) keyring.Key {
		f := newFixture(t, testScope)
		f.requireCommands(f.buildTick(seat.Full))
		f.requireCommands(f.buildDeletion(f.keyID))
		cancelled, rescheduled := f.cloneState(t), f.cloneState(t)
		applyCommands(t, cancelled, 4, f.buildKeyRequest(auth.CancelDeletion))
		applyCommands(t, rescheduled, 4, f.buildKeyRequest(auth.CancelDeletion))
		applyCommands(t, rescheduled, 4, f.buildDeletion(f.keyID))
		adopted := topology.StateID{Index: f.State.Index, Digest: strings.Repeat("1", 64)}
		f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Members[0].Adoption.State = adopted }))
		if hasEarlierImport {
			order, _ := rescheduled.ExportKeys(0)
			f.importKeys(order)
		}
		order, _ := cancelled.ExportKeys(0)
		f.importKeys(order)
		return f.getKey()
	}
	require.Equal(t, keyring.KeyDisabled, importCancellation(false).State)
	key := importCancellation(true)
	require.Equal(t, keyring.KeyDisabled, key.State)
}

func TestForkReportsPostponeAnErasureByOneHoldAtMost(t *testing.T) {
	f := newFixture(t, testScope)
	// A full shard has no ErasureHold.
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: uint32(f.State.CountFreeSlots(curve.Ed25519))}))
	f.requireCommands(f.buildDeletion(f.keyID))
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildForkTick())
	f.runTicks(day+time.Hour, seat.Full)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	f.runTicks(format4.ErasureHoldDuration-2*day, seat.Full)
	f.requireCommands(f.buildForkTick())
	keyCount, _ := f.State.CountPostponedErasures()
	require.Equal(t, 1, keyCount)
	f.runTicks(2*day, seat.Full)
	f.requireRefreshErases(0, 0)
}

// importTwice requires that the repetition of an import, which a revocation causes, changes no key.
func (f *fixture) importTwice(branch *format4.State) {
	f.importBranch(branch, 0)
	f.runTicks(time.Hour, seat.Full)
	expected := f.cloneState(f.t).Shards[0]
	f.importBranch(branch, 0)
	require.Equal(f.t, expected, f.cloneState(f.t).Shards[0])
}

func TestImportRestoresACancellationAfterAnUnnoticedFork(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildDeletion(f.keyID))
	cancelled := f.cloneState(t)
	applyCommands(t, cancelled, 4, f.buildKeyRequest(auth.CancelDeletion))
	postponed := f.cloneState(t)
	applyCommands(t, postponed, 4, f.buildKeyRequest(auth.CancelDeletion), f.buildLongDeletion())
	f.importTwice(postponed)
	f.runTicks(10*day, seat.Full)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.importTwice(cancelled)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
}

func (f *fixture) buildLongDeletion() format4.Command {
	return f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: (100 * day).Milliseconds()})
}

func TestImportRestoresACancellationOfAnEarlierFormat(t *testing.T) {
	for commandCount, expected := range []keyring.KeyState{keyring.KeyDeleted, keyring.KeyDisabled, keyring.KeyPendingDeletion} {
		for format := 1; format <= 3; format++ {
			f := newFixture(t, testScope)
			f.State.Format, f.State.Format4Index = format, 0
			stale := f.cloneState(t)
			applyCommands(t, f.State, format, f.buildDeletion(f.keyID))
			discarded, adopted := f.cloneState(t), topology.StateID{Index: f.State.Index, Digest: strings.Repeat("1", 64)}
			applyCommands(t, discarded, format, []format4.Command{f.buildKeyRequest(auth.CancelDeletion), f.buildLongDeletion()}[:commandCount]...)
			f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Members[0].Adoption.State = adopted }))
			f.runTicks(10*day, seat.Full)
			f.importTwice(stale)
			require.Equal(t, keyring.KeyDeleted, f.getKey().State)
			f.importTwice(discarded)
			f.runTicks(80*day, seat.Full)
			require.Equal(t, expected, f.getKey().State, "format %d", format)
		}
	}
}

// A replay must have the result that the entry had under its release. The live rule is that of groupstate/restore_test.go.
func TestImportOnlyReportsACancellationAfterARecoveryOrderOfAnEarlierFormat(t *testing.T) {
	f := newFixture(t, testScope)
	f.State.Format, f.State.Format4Index = 3, 0
	applyCommands(t, f.State, 3, f.buildDeletion(f.keyID))
	discarded, adopted := f.cloneState(t), topology.StateID{Index: f.State.Index, Digest: strings.Repeat("1", 64)}
	applyCommands(t, discarded, 3, f.buildKeyRequest(auth.CancelDeletion))
	applyCommands(t, f.State, 3, f.buildTopology(func(group *topology.Group) { group.Members[0].Adoption.State = adopted }))
	f.importBranch(discarded, 0)
	require.Equal(t, undoneChange, f.State.ImportReport.Failures)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
}
