package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestFixturesCrossTheSignedBarrierWithFourMembers(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		// The restart checks need all 7 members.
		c.dropMessages(isRaftMessage)
		startNodes(c.Nodes[:]...)
		c.AdvanceTime(3 * time.Second)
		killNodes(c.Nodes[:3]...)
		c.Intercept = nil
		c.waitForLeader(c.Nodes[3:]...).CreateKeys(keyid.Ed25519, 1)
		require.True(t, c.readStoredState(c.Nodes[3]).HasLatestRules())
		startNodes(c.Nodes[:3]...)
		c.requireWholeData()
	})
}

func TestMembersSignAndLogNothingUntilFourHaveSignedTheBarrier(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
			if message.Heartbeat != nil && p.From.Seat >= 2 {
				message.Heartbeat.BarrierSignature = make([]byte, 64)
			}
			return true
		})
		tickIndex := c.readStoredState(c.Nodes[0]).TickIndex
		startNodes(c.Nodes[:]...)
		c.waitForLeader(c.Nodes[:]...)
		c.AdvanceTime(3 * time.Second)
		c.requireSignatureBy(seat.NewSet(3, 4, 5, 6), c.keyID)
		state := c.readStoredState(c.Nodes[0])
		require.Equal(t, [2]uint64{groupstate.EntryFormat, tickIndex}, [2]uint64{uint64(state.Format), state.TickIndex})
		c.Intercept = nil
		c.WaitUntil(recoveryTimeout, "the barrier", func() bool { return c.Nodes[0].GetStatus().Roster.HasLatestRules })
		c.requireWholeData()
	})
}
