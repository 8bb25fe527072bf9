package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func isVotingHeartbeat(m *member.Message) bool { return m.Heartbeat != nil && m.Heartbeat.IsVoting }

// runCrashLoop kills the leader and 2 followers killDelay after each fatal message of theirs, and restarts them. Every 3 s, for up to
// roundCount rounds, a client requests a refresh, which invites every live member. It returns an error once a shard is overdue.
func runCrashLoop(t *testing.T, isFatal func(*member.Message) bool, killDelay time.Duration, roundCount int) (*cluster, error) {
	const interval, downtime = 10 * time.Second, 400 * time.Millisecond
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 2})
	followers := c.listFollowers()
	restarting, restartCount := getSeats(c.GetLeader(), followers[0], followers[1]), 0
	var scheduled seat.Set
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if node := p.From; (restarting &^ scheduled).Has(node.Seat) && isFatal(message) {
			scheduled, restartCount = scheduled.With(node.Seat), restartCount+1
			c.ScheduleTask(killDelay, node.Kill)
			c.ScheduleTask(killDelay+downtime, func() { scheduled = scheduled.Without(node.Seat); node.Start() })
		}
		return true
	})
	for range roundCount {
		followers[5].StartCall(c.newRefreshRequest())
		isOverdue := c.RunUntil(3*time.Second, func() bool {
			limitMS := c.GetWallTime().Add(-interval).UnixMilli()
			return slices.ContainsFunc(c.GetCertifiedState().Shards, func(shard *groupstate.Shard) bool { return shard.RefreshedAtMS < limitMS })
		})
		if isOverdue {
			return c, fmt.Errorf("a shard is older than the refresh interval after %d restarts", restartCount)
		}
	}
	require.Positive(t, restartCount)
	return c, nil
}

func TestRefreshKeepsItsIntervalWhileThreeMembersRestartInALoop(t *testing.T) {
	// Each function selects the message at which its sender is killed.
	for name, isFatal := range map[string]func(*member.Message) bool{
		"at the first vote": isVotingHeartbeat,
		"at each offer":     func(m *member.Message) bool { return m.ExchangeResponse != nil },
		"as the leader":     func(m *member.Message) bool { return isRaftType(m, raftpb.MsgApp) },
	} {
		t.Run(name, func(t *testing.T) {
			c, err := runCrashLoop(t, isFatal, 0, 5)
			require.NoError(t, err)
			c.requireRecovery()
		})
	}
}

func TestRefreshKeepsItsIntervalWhileThreeMembersCrashAfterTheirFirstVote(t *testing.T) {
	_, err := runCrashLoop(t, isVotingHeartbeat, 10*time.Millisecond, 100)
	require.NoError(t, err)
}

// The leader knows that 3 members have just returned. The restarted member does not, so it refuses a plan without them.
func TestRefreshResumesAfterAnOutageBesideARestartedMember(t *testing.T) {
	const interval = 10 * time.Second
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 2})
	followers := c.listFollowers()
	absent, restarted := followers[:3], followers[3]
	killNodes(absent...)
	restarted.Reboot()
	restarted.Start()
	c.AdvanceTime(interval + 2*time.Second)
	startNodes(absent...)
	c.WaitUntil(interval/2, "the refresh of every shard", func() bool { return restarted.GetStatus().OldestShareAge < interval })
}

// One exchange and its log entry together take more than a 24th of the interval.
func TestRefreshKeepsItsIntervalWithManyShardsAndSlowRoundTrips(t *testing.T) {
	const interval = 10 * time.Second
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 12})
	c.Latency = 40 * time.Millisecond
	for range 16 {
		c.AdvanceTime(time.Second)
		require.Less(t, c.GetLeader().GetStatus().OldestShareAge, interval)
	}
}

// An exchange takes about 160 ms and a log entry 105 ms. If commands had entries of their own, each record would wait for the second one.
func TestCommandsDoNotDelayOverdueShards(t *testing.T) {
	const interval, commandGap = 5 * time.Second, 50 * time.Millisecond
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 12})
	c.Latency = 25 * time.Millisecond
	for range 2 * interval / commandGap {
		c.Nodes[0].StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
		c.AdvanceTime(commandGap)
	}
	require.Less(t, c.GetLeader().GetStatus().OldestShareAge, interval*9/10)
}

func TestStalledExchangeOfAnOverdueShardDoesNotBlockCommands(t *testing.T) {
	c := startCluster(t, topology.Settings{RefreshIntervalMS: 10_000})
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.ExchangeResponse == nil })
	c.WaitUntil(recoveryTimeout, "an overdue shard", func() bool { return c.Nodes[0].GetStatus().OldestShareAge > 6*time.Second })
	for range 10 {
		call := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID}))
		require.Less(t, call.Latency, 400*time.Millisecond)
		c.AdvanceTime(200 * time.Millisecond)
	}
}

// Each flush stands for a sync of a network disk. One exchange at a time takes more than a 66th of the interval.
func TestRefreshKeepsItsIntervalWith66ShardsAndCommands(t *testing.T) {
	const interval, commandGap = 10 * time.Second, 80 * time.Millisecond
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), SpareShards: 33})
	c.WaitUntil(recoveryTimeout, "66 shards", func() bool { return len(c.GetCertifiedState().Shards) >= 66 })
	c.Latency = 20 * time.Millisecond
	for _, node := range c.Nodes {
		node.MaxFlushDelay = 16 * time.Millisecond
	}
	var maxAge time.Duration
	for range 2 * interval / commandGap {
		c.Nodes[0].StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
		c.AdvanceTime(commandGap)
		maxAge = max(maxAge, c.GetLeader().GetStatus().OldestShareAge)
	}
	t.Logf("the oldest share reached %v", maxAge)
	require.Less(t, maxAge, interval)
}
