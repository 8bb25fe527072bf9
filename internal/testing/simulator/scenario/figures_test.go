package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestStatusSaysThatARestartedMemberDoesNotSignYet(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	peer, restarted := c.GetLeader(), c.listFollowers()[0]
	restarted.Kill()
	c.IsolateSeats(getSeats(peer, restarted))
	restarted.Start()
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, member.StateCurrent, restarted.GetState())
	require.Contains(t, restarted.GetStatus().WaitingFor, "does not sign")
	require.Equal(t, getSeats(restarted), peer.GetStatus().Unconfirmed)
	c.requireRecovery()
	require.Zero(t, peer.GetStatus().Unconfirmed|restarted.GetStatus().Unconfirmed)
}

func TestReadmissionShortensNoLag(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	observer, stopped := c.GetLeader(), c.listFollowers()[0]
	// The second round follows a return after a readmission.
	for range 2 {
		stopped.Kill()
		c.AdvanceTime(30 * time.Second)
		require.Greater(t, observer.GetStatus().Seats[stopped.Seat].GetLag(), 20*time.Second)
		c.ReadmitSeat(stopped.Seat)
		c.PushTopology(getSeats(observer))
		c.AdvanceTime(5 * time.Second)
		view := observer.GetStatus().Seats[stopped.Seat]
		require.Less(t, view.Absence, 10*time.Second, "the time to its expiry starts again")
		require.Zero(t, view.GetLag())
		c.requireRecovery()
	}
}

func TestRemedyNamesTheShardsThatAFormerMachineCannotRestore(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, replaced, damaged := c.GetLeader(), c.listFollowers()[0], c.listFollowers()[1:4]
	c.ReplaceMachine(replaced.Seat).Kill()
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the replacement", func() bool { return leader.GetStatus().Roster.Serials[replaced.Seat] == 1 })
	leader.AdvanceEpoch(c.keyID)
	killNodes(damaged...)
	for _, node := range damaged {
		require.True(t, node.DamageShard(0) && node.DamageShard(1))
	}
	startNodes(damaged...)
	c.AdvanceTime(5 * time.Second)
	require.Regexp(t, fmt.Sprintf(`replace %d --withdraw.*which does not restore shards \[%d\]`, replaced.Seat, c.keyID.Shard), damaged[0].GetStatus().Remedy)
}
