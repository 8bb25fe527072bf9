package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestImportReportsANameThatOneBranchPassedToAnotherGroup(t *testing.T) {
	f := newFixture(t, testScope)
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep("", "passed-here", 0), f.buildNamedStep("", "passed-there", 1))
	f.requireCommands(f.buildNamedStep("", "passed-here", 1), f.buildNamedStep("", "passed-there", 0))
	for range 2 {
		f.importBranch(discarded, sharedIndex)
		require.Equal(t, []groupstate.ImportFailure{{Count: 1, Reason: groupstate.ImportHasNameConflict}}, f.State.ImportReport.Failures)
		require.Equal(t, 1, f.State.ImportReport.RouteConflictCount)
	}
}

func TestImportGivesNoKeyASecondLabel(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildNamedStep("signup", "", 0))
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep("signup", "alice", 0))
	f.requireCommands(f.buildNamedStep("signup", "bob", 0))
	f.importBranch(discarded, sharedIndex)
	require.Equal(t, 1, f.State.ImportReport.RouteConflictCount)
	testenv.ExpectLimit(t, "A restored key can have two labels", func(t require.TestingT) {
		require.Nil(t, f.State.FindOutcome(f.buildNamedStep("", "alice", 0).Request))
	})
}

func TestImportNamesTheKeyWithTwoLabels(t *testing.T) {
	for _, format := range []int{3, 4} {
		f := newFixture(t, testScope)
		f.AddShard(curve.Ed25519)
		applyCommands(t, f.State, format, f.buildNamedStep("contested", "", 0), f.buildNamedStep("uncontested", "", 0), f.buildNamedStep("labelled", "dave", 0))
		discarded, sharedIndex := f.cloneState(t), f.State.Index
		applyCommands(t, discarded, format, f.buildNamedStep("contested", "alice", 0), f.buildNamedStep("uncontested", "carol", 0))
		applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep("dave-there", "dave", 0))
		f.requireCommands(f.buildNamedStep("contested", "bob", 0), f.buildNamedStep("dave-here", "dave", 0))
		reasons := map[keyid.ID]groupstate.ImportReason{}
		for _, part := range discarded.ExportParts(sharedIndex, 1) {
			f.importKeys(part.Order)
			for _, failure := range f.State.ImportReport.Failures {
				reasons[part.Keys[failure.FirstPosition].ID] = failure.Reason
			}
		}
		require.Equal(t, map[keyid.ID]groupstate.ImportReason{f.findKeyID(f.State, "", "bob"): groupstate.ImportHasOtherLabel}, reasons)
	}
}
