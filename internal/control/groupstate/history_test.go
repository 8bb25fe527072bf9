package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// startTerms returns the last of one term per root group after base.
func (f *fixture) startTerms(base *topology.Signed, rootGroups ...uint16) *topology.Signed {
	for _, group := range rootGroups {
		base = f.approveChange(base, func(draft *topology.Topology) { draft.StartTerm(group) })
	}
	return base
}

// runInBothFormats runs check with the rules of formats 5 and 6.
func runInBothFormats(t *testing.T, check func(f *fixture, hasLatestRules bool)) {
	check(newFixtureOfFormat(t, testScope, groupstate.EntryFormat), false)
	check(newFixture(t, testScope), true)
}

// A corrupt leader can log any document.
func TestLogTakesNoTermThatUndoesARevocation(t *testing.T) {
	runInBothFormats(t, func(f *fixture, hasLatestRules bool) {
		backup := f.approveChange(f.logOperators(), func(draft *topology.Topology) {
			draft.Credentials = append(draft.Credentials, topology.Credential{ID: "stolen", AddedVersion: draft.Version})
		})
		f.requireCommands(groupstate.Command{Topology: f.approveChange(backup, func(draft *topology.Topology) { draft.RemoveCredentials("stolen") }).Document})
		outdated := f.startTerms(backup, 0, 0, 0)
		f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: outdated.Document}}), [32]byte{})
		require.Equal(t, hasLatestRules, f.State.GetLoggedTopology().FindCredential("stolen") == nil)

		// A member that has installed the term without a log gives it up.
		kept, err := f.State.ApplyTopologyDecisions(outdated, true)
		require.NoError(t, err)
		require.Equal(t, f.State.GetLoggedTopology().ID, kept.ID)
	})
}

func TestRootThatMissedATermAssumesThatEveryGroupHasStarted(t *testing.T) {
	runInBothFormats(t, func(f *fixture, hasLatestRules bool) {
		f.requireCommands(f.buildTopology(func(*topology.Group) { f.topology.Groups[1].RecordsStart = true }))
		base := f.logOperators()
		require.False(t, f.State.GetGroupStarts().HasStarted(1), "the first term after an earlier release is no move")
		f.requireCommands(groupstate.Command{Topology: f.startTerms(base, 1, 0).Document})
		require.Equal(t, hasLatestRules, f.State.GetGroupStarts().HasStarted(1))
	})
}

func TestStateKeepsTheLastKeysOfReplacedMachines(t *testing.T) {
	runInBothFormats(t, func(f *fixture, hasLatestRules bool) {
		f.requireCommands(f.buildRotation(6, roster.Key{99}))
		var expected []topology.ReplacedKey
		for serial := range uint64(topology.MaxFormerMachineCount + 1) {
			if hasLatestRules {
				expected = append(expected[max(0, len(expected)+1-topology.MaxFormerMachineCount):], topology.ReplacedKey{PreviousSerial: serial, Serial: serial + 1, Key: f.State.Roster.Keys[6]})
			}
			f.requireCommands(f.buildTopology(func(group *topology.Group) {
				group.Members[6].Replacement = topology.Replacement{Serial: serial + 1, MemberKey: roster.Key{1, byte(serial)}}
			}))
			require.Equal(t, expected, f.State.Seats[6].ReplacedKeys)
		}
	})
}
