package scenario

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func hasExpiryAlert(node *simulator.Node) bool { return hasAlert(node, member.AlertMemberExpired) }

// The two followers are 3 links apart, so neither reaches a member that verifies the other's proof.
func TestMemberThatFetchesFromAFollowerExpiresOnlyAfterItsStop(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.cutLinksOfTwoFollowers()
	isFlagged := func() bool { return slices.ContainsFunc(followers, hasExpiryAlert) }
	require.False(t, c.RunUntil(maxAbsence+5*time.Second, isFlagged), c.FormatStatus())

	stopped := followers[0]
	stopped.Kill()
	followers = followers[1:]
	require.False(t, c.RunUntil(maxAbsence-3*time.Second, isFlagged), c.FormatStatus())
	c.AdvanceTime(6 * time.Second)
	for _, node := range followers {
		require.Equal(t, member.StateExpired, node.GetStatus().Seats[stopped.Seat].State)
	}
	c.HealPartitions()
	c.requireRefusal(stopped, c.GetLeader())
}

func TestFalseHeldIndexDoesNotOutlastItsSender(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	stopped, corrupt := followers[0], followers[1]
	stopped.Kill()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == corrupt {
			statement := &message.Heartbeat.Presence.Statement
			statement.Admitted, statement.TickIndex, statement.AgesMS, statement.TickLags = seat.Full, math.MaxUint64, [seat.Count]uint64{}, [seat.Count]uint64{}
		}
		return true
	})
	c.AdvanceTime(maxAbsence + 3*time.Second)
	require.NotEqual(t, member.StateExpired, followers[2].GetStatus().Seats[stopped.Seat].State)
	corrupt.Kill()
	c.AdvanceTime(maxAbsence + 3*time.Second)
	require.Equal(t, member.StateExpired, followers[2].GetStatus().Seats[stopped.Seat].State)
}
