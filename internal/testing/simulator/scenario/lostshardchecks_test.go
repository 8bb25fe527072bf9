package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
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

func TestRecoveryOrderNeedsNoHolderOfALostShard(t *testing.T) {
	c := startWithLostShard(t, onDemandSettings)
	key := c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	c.AdvanceTime(snapshotDelay)
	c.cutPower(6)
	require.False(t, c.recoverGroup(fleetstatus.RecoveryOptions{}).SkipsShareCheck)
	c.waitForLeader(c.Nodes[:6]...)
	c.waitForState(c.Nodes[0], member.StateCurrent)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), key)
}
