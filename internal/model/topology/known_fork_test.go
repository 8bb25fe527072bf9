package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A forked root has certified both bodies. With one version on each branch, their digests decide instead.
func TestBodyOfALostBranchUndoesNoOrder(t *testing.T) {
	backup := buildBackup(t)
	kept := applyChange(t, backup, addDatedCredential("kept", 2), "a", "b")
	lost := applyChange(t, applyChange(t, backup, revokeStolen, "a", "b"), func(next *Topology) { next.Settings.SpareShards++ }, "a", "b")
	// A refusal would be right, and returns the holder's own body.
	merged, _ := kept.Merge(lost)
	testenv.ExpectFailure(t, "A lost branch's topology can undo the kept branch's orders", func(t require.TestingT) { require.NotNil(t, merged.FindCredential("kept")) })
}
