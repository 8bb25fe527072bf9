package client

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchesOfFullGroupsSpreadOverAllOthers(t *testing.T) {
	c := &creation{isRepeatable: true, groups: []uint16{0, 1, 2, 3, 4, 5, 6, 7}}
	// The TypeScript SDK tests the same order. A change would make a repeated call create other keys.
	require.Equal(t, []uint16{0, 1, 7, 3, 2, 6, 4, 5}, c.orderGroups(0, "order-1"))

	const batchCount, fullGroupCount = 4000, 4
	counts := make([]int, len(c.groups))
	for index := range batchCount {
		groups := c.orderGroups(index, fmt.Sprintf("order-1#%d", index))
		counts[groups[slices.IndexFunc(groups, func(group uint16) bool { return group >= fullGroupCount })]]++
	}
	for _, count := range counts[fullGroupCount:] {
		require.InEpsilon(t, batchCount/(len(c.groups)-fullGroupCount), count, 0.1, "batches per group: %v", counts)
	}
}
