package topology_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestAddedGroupsAreNoHomeGroups(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		var current topology.Topology
		addGroups := func(count int) {
			current.Groups = append(current.Groups, slices.Repeat([]topology.Group{{Generation: current.GetNextGeneration()}}, count)...)
		}
		if isUpgraded {
			current.Groups = make([]topology.Group, 3)
		} else {
			addGroups(3)
		}
		for range 3 {
			require.Equal(t, 3, current.CountHomeGroups())
			require.Equal(t, isUpgraded, current.HasFormat1Groups())
			addGroups(2)
		}
	}
}
