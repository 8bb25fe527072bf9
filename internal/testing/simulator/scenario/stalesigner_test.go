package scenario

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The request starts together with the stale member, which 3 paused members make the fourth signer.
func TestStaleMemberSignsTheFirstRequestAfterItsStart(t *testing.T) {
	for _, missedEpochCount := range []uint64{18, 42} {
		t.Run(fmt.Sprint(missedEpochCount), func(t *testing.T) {
			c := startCluster(t, pacedSettings)
			stale, firstEpoch := c.Nodes[6], c.getEpoch()
			stale.Kill()
			c.AdvanceTime(2 * pacedCycle)
			for c.getEpoch() < firstEpoch+missedEpochCount {
				c.Nodes[3].RefreshKey(c.keyID)
			}
			stale.Start()
			for _, node := range c.Nodes[:3] {
				node.Pause()
			}
			call := c.StartDirectCall(c.NewSignRequest(c.keyID))
			c.WaitUntil(recoveryTimeout, "the signature", func() bool { return call.IsDone })
			require.NoError(t, call.Err)
			require.Equal(t, getSeats(c.Nodes[3:]...), call.Result.Signers)
		})
	}
}
