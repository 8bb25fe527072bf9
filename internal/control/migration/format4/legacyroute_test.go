package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
)

func TestImportReportsADivergedRouteOfAnEarlierFormatFromItsEntry(t *testing.T) {
	for format := 2; format <= 3; format++ {
		f := newFixture(t, testScope)
		f.AddShard(f.State.Shards[0].Curve)
		f.State.Format, f.State.Format4Index = format, 0
		applyCommands(t, f.State, format, f.buildNamedStep("", "returned", 1))
		discarded, sharedIndex, returned := f.cloneState(t), f.State.Index, f.buildNamedStep("", "returned", 0)
		returned.Request.Route.Step = 2
		data := codec.Marshal(format4.Entry{Format: format, Commands: []format4.Command{
			f.buildNamedStep("", "passed-here", 0), f.buildNamedStep("", "passed-there", 1), f.buildNamedStep("", "passed-twice", 1), returned,
		}})
		require.Empty(t, discarded.ApplyEntry(data, [32]byte{}).Errors)
		discarded.ObserveLegacySteps(data)
		applyCommands(t, f.State, 3, f.buildNamedStep("", "passed-here", 1), f.buildNamedStep("", "passed-there", 0), f.buildNamedStep("", "passed-twice", 1))
		for range 2 {
			f.importBranch(discarded, sharedIndex)
			require.Equal(t, []format4.ImportFailure{{Count: 1, Reason: format4.ImportHasNameConflict}}, f.State.ImportReport.Failures)
			require.Equal(t, 1, f.State.ImportReport.RouteConflictCount)
		}
	}
}
