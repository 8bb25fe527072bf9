package fleetstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedLookupAdvisesNoReplacement(t *testing.T) {
	fleet := newFleet(unreachable)
	fleet.Nodes[0].HasFailedLookup = true
	remedy := NewReport(fleet).Nodes[0].Remedy
	require.Contains(t, remedy, "nameservers")
	require.NotContains(t, remedy, "replace")
}
