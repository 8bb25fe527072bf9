package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// No log has the first order, and the peer gets it only with its own.
func TestUnloggedOrderThatAPeerLearnsLateGivesNoSecondLimit(t *testing.T) {
	c := startCluster(t, expirySettings)
	expired, peer := c.Nodes[0], c.Nodes[1]
	killNodes(c.Nodes[:]...)
	c.ReadmitSeat(expired.Seat)
	expired.Start()
	c.AdvanceTime(2 * time.Second)
	expired.Kill()
	c.AdvanceTime(longAbsence)
	c.ReadmitSeat(peer.Seat)
	startNodes(expired, peer)
	c.AdvanceTime(5 * time.Second)
	testenv.ExpectFailure(t, "A readmission that no log has does not expire", func(t require.TestingT) {
		require.Equal(t, member.StateExpired, peer.GetStatus().Seats[expired.Seat].State)
	})
}
