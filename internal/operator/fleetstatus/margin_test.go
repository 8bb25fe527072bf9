package fleetstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberThatMayNotSignGivesNoMargin(t *testing.T) {
	fleet := newFleet(unreachable, unreachable, unreachable)
	fleet.Nodes[3].Recovery.Remedy.IsUnconfirmed = true
	report := NewReport(fleet)
	require.Equal(t, -1, report.Groups[0].GetQuorumMargin())
	require.Error(t, report.CheckReady())
}
