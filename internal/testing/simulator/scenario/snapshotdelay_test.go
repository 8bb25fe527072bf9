package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

func TestNoSnapshotHidesAChangeThatTheAuditLogMayLose(t *testing.T) {
	c := newCluster(t, pacedSettings)
	node, reportCount := c.Nodes[0], 0
	var unsyncedIndex uint64
	node.OnKeyChanges = func(logIndex uint64, changes []groupstate.KeyChange, _ bool) {
		if changes[0].Request.Operation == auth.DisableKey {
			unsyncedIndex, reportCount = logIndex, reportCount+1
		}
	}
	node.IsReplayNeeded = func(logIndex uint64) bool { return unsyncedIndex != 0 && unsyncedIndex <= logIndex }
	c.startWithKeys()
	node.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID}))
	// The first restart replays the change. Its line is then synced, so the second starts from a later snapshot.
	for range 2 {
		c.AdvanceTime(20 * time.Second)
		node.CutPower()
		node.Start()
		c.WaitForConvergence(recoveryTimeout)
		require.Equal(t, 2, reportCount)
		unsyncedIndex = 0
	}
}
