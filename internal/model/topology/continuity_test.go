package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessorKeepsTheHomeGroups(t *testing.T) {
	buildTopology := func(homeGroupCount int, generations ...int) *Topology {
		result := &Topology{HomeGroupCount: homeGroupCount}
		for _, generation := range generations {
			result.Groups = append(result.Groups, Group{Generation: generation})
		}
		return result
	}
	for name, step := range map[string]struct {
		present, next *Topology
		isAccepted    bool
	}{
		"a new generation":            {buildTopology(0, 0), buildTopology(0, 0, 1), true},
		"a dropped generation":        {buildTopology(0, 0, 1), buildTopology(0, 0, 0), false},
		"an unpushed group":           {buildTopology(0, 0), buildTopology(0, 0, 0), false},
		"the limit on an old group":   {buildTopology(0, 0), buildTopology(1, 0, 0), true},
		"the limit on the new group":  {buildTopology(0, 0, 0), buildTopology(1, 0, 0), true},
		"a dropped limit":             {buildTopology(1, 0, 0), buildTopology(0, 0, 0), false},
		"a limit on later homes":      {buildTopology(0, 1, 1), buildTopology(1, 1, 1), false},
		"fewer homes without a limit": {buildTopology(0, 0, 0), buildTopology(0, 0, 1), false},
	} {
		require.Equal(t, step.isAccepted, step.next.CheckContinuity(step.present) == nil, name)
	}
}

// Release 5de5922 ignores a revocation, and drops added_version.
func TestOrderThatLowersAddedVersionDoesNotUndoARevocation(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	revoked := revokeCredential(t, base, "added", "a")
	next := applyChange(t, base, func(next *Topology) { next.FindCredential("added").AddedVersion = 0 }, "a", "b")
	next = applyChange(t, next, func(next *Topology) { next.Settings.SpareShards++ }, "a", "b")
	_, err := revoked.Merge(next)
	require.ErrorIs(t, err, ErrConflict)
}
