package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The machine runs on, as a stolen one would. An entry with a refresh would give it the next shares.
func TestMachineThatIsDeclaredLostGetsNoLaterEntry(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, lost := c.GetLeader(), c.listFollowers()[0]
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(lost.Seat)).Lost = true })
	c.PushTopology(getSeats(append(c.listFollowers()[1:], leader)...))
	c.WaitUntil(recoveryTimeout, "the order's entry", c.IsTopologyLogged)
	messageCount := 0
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.To == lost && (message.Log != nil || message.Page != nil) {
			messageCount++
		}
		return true
	})
	epoch := leader.RefreshKey(c.keyID)
	c.AdvanceTime(5 * time.Second)
	require.Less(t, c.getFileEpoch(lost), epoch)
	require.Zero(t, messageCount)
}
