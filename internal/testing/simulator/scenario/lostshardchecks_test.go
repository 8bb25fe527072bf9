package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// `node install` erases a former machine if 4 receipts have IsCurrent.
func TestReceiptIsNotCurrentWithoutALostShard(t *testing.T) {
	c := startWithLostShard(t, onDemandSettings)
	for index, node := range c.Nodes {
		receipt, err := node.Member.SyncTopology()
		require.NoError(t, err)
		require.Equal(t, index >= 4, receipt.IsCurrent, "seat %d", index)
	}
}
