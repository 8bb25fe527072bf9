package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

var linkSettings = topology.Settings{RefreshIntervalMS: 20_000, MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds()}

// requireTimelyRefresh requires that every shard gets a new epoch in each of 3 consecutive refresh intervals.
func (c *cluster) requireTimelyRefresh() {
	c.t.Helper()
	interval, refreshedAtMS := c.Topology.Settings.GetRefreshInterval(), map[int]int64{}
	for range 3 {
		for number, shard := range c.GetCertifiedState().Shards {
			refreshedAtMS[number] = shard.RefreshedAtMS
		}
		c.AdvanceTime(interval)
		for number, previousMS := range refreshedAtMS {
			require.Greater(c.t, c.GetCertifiedState().Shards[number].RefreshedAtMS, previousMS, "shard %d", number)
		}
	}
}

// In the link lists, 0 is the leader and 1 to 6 are its followers.
func TestRefreshContinuesWhileFourMembersReachEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		connected      []int
		twoWay, oneWay [][2]int
	}{
		"one link to a follower":         {connected: []int{0, 1, 2, 3}, twoWay: [][2]int{{4, 1}}},
		"links to all followers":         {connected: []int{0, 1, 2, 3}, twoWay: [][2]int{{4, 1}, {4, 2}, {4, 3}}},
		"one member reaches both sides":  {connected: []int{0, 1, 2, 3}, twoWay: [][2]int{{1, 4}, {1, 5}, {1, 6}, {4, 5}, {4, 6}, {5, 6}}},
		"a member only sends":            {connected: []int{0, 1, 2, 3}, oneWay: [][2]int{{4, 0}, {4, 1}, {4, 2}, {4, 3}}},
		"a member only receives":         {connected: []int{0, 1, 2, 3}, oneWay: [][2]int{{0, 4}, {1, 4}, {2, 4}, {3, 4}}},
		"the leader is outside the four": {connected: []int{1, 2, 3, 4}, twoWay: [][2]int{{0, 1}, {0, 5}, {0, 6}}},
		"the leader has one-way links":   {connected: []int{1, 2, 3, 4}, oneWay: [][2]int{{0, 1}, {0, 2}, {3, 0}, {4, 0}, {5, 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, linkSettings)
			c.AdvanceTime(10 * time.Second)
			nodes := append([]*simulator.Node{c.GetLeader()}, c.listFollowers()...)
			c.BlockTraffic(seat.Full, seat.Full)
			openLink := func(from, to int) { c.Blocked[nodes[from].Seat] &^= getSeats(nodes[to]) }
			for _, from := range test.connected {
				for _, to := range test.connected {
					openLink(from, to)
				}
			}
			for _, link := range test.twoWay {
				openLink(link[0], link[1])
				openLink(link[1], link[0])
			}
			for _, link := range test.oneWay {
				openLink(link[0], link[1])
			}
			electionCount := c.Marks["log: new leader"]
			c.requireTimelyRefresh()
			c.GetLeader().CreateKeys(keyid.Ed25519, 1)
			require.LessOrEqual(t, c.Marks["log: new leader"]-electionCount, 2*seat.Count)
			c.requireRecovery()
		})
	}
}

func TestRefreshWaitsForASlowFifthMember(t *testing.T) {
	for _, delay := range []time.Duration{550 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t, topology.Settings{RefreshIntervalMS: 60_000, MaxAbsenceMS: linkSettings.MaxAbsenceMS})
			followers := c.listFollowers()
			killNodes(followers[:2]...)
			c.Intercept = func(p *simulator.Packet) bool {
				if p.From == followers[2] || p.To == followers[2] {
					p.Delay = delay
				}
				return true
			}
			c.AdvanceTime(15 * time.Second)
			c.requireTimelyRefresh()
		})
	}
}

func TestRefreshOmitsAFifthMemberThatWouldMissEveryRound(t *testing.T) {
	c := startCluster(t, linkSettings)
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	c.Intercept = func(p *simulator.Packet) bool {
		if p.From == followers[2] || p.To == followers[2] {
			p.Delay = 6 * time.Second
		}
		return true
	}
	c.AdvanceTime(30 * time.Second)
	epoch := c.getEpoch()
	require.True(t, c.RunUntil(2*linkSettings.GetRefreshInterval(), func() bool { return c.getEpoch() > epoch }))
}

// Only the leader sees the silences, so it counts the member as unstable while the participants require it.
func TestRefreshWaitsForASlowFifthMemberThatIsUnstableAtTheLeader(t *testing.T) {
	c := startCluster(t, topology.Settings{RefreshIntervalMS: 60_000, MaxAbsenceMS: linkSettings.MaxAbsenceMS})
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == followers[2] || p.To == followers[2] {
			p.Delay = 550 * time.Millisecond
		}
		return p.From != followers[2] || p.To != c.GetLeader() || message.Heartbeat == nil || c.GetTime()%(10*time.Second) > 1100*time.Millisecond
	})
	c.AdvanceTime(15 * time.Second)
	failureCount := c.Marks["log: an exchange failed"]
	c.requireTimelyRefresh()
	require.Less(t, c.Marks["log: an exchange failed"]-failureCount, 30)
}

func TestSlowFifthMemberKeepsAShortRefreshInterval(t *testing.T) {
	const interval = 10 * time.Second
	c := startCluster(t, topology.Settings{RefreshIntervalMS: interval.Milliseconds(), MaxAbsenceMS: linkSettings.MaxAbsenceMS})
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	c.Intercept = func(p *simulator.Packet) bool {
		if p.From == followers[2] || p.To == followers[2] {
			p.Delay = 2 * time.Second
		}
		return true
	}
	isOverdue := c.RunUntil(6*interval, func() bool { return followers[3].GetStatus().OldestShareAge > interval })
	testenv.ExpectFailure(t, "A refresh takes 3 round trips of the fifth-nearest live member", func(t require.TestingT) { require.False(t, isOverdue) })
}

// A corrupt leader can feign any failure of its own links, so they must not make a plan of 4 acceptable.
func TestLeaderThatCutsItsLinksGetsNoSealsForAPlanOfFour(t *testing.T) {
	c := startCluster(t, linkSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	killNodes(followers[:2]...)
	c.AdvanceTime(10 * time.Second)
	c.BlockTraffic(getSeats(leader), getSeats(followers[2]))
	c.BlockTraffic(getSeats(followers[2]), getSeats(leader))
	planCount := 0
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == leader {
			message.Heartbeat.Connectivity = member.Connectivity{LiveCount: seat.Count, CompleteCount: seat.Count}
		}
		if request := message.ExchangeRequest; request != nil && request.Plan != nil && p.From == leader {
			planCount++
		}
		if response := message.ExchangeResponse; response != nil && response.Round > exchange.RoundInvite && p.To == leader {
			require.True(t, response.IsRefusal, "seat %d", p.From.Seat)
		}
		return true
	})
	c.AdvanceTime(30 * time.Second)
	require.Positive(t, planCount)
}

// A withheld report makes each tick wait for longer than the lifetime of a member key.
func TestTicksSurviveRotationsDuringTheirCollection(t *testing.T) {
	c := startCluster(t, topology.Settings{RefreshIntervalMS: 8000, MaxAbsenceMS: 6000})
	follower, tickIndexes := c.listFollowers()[0], map[uint64]bool{}
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return message.Report != nil && p.From == follower
	})
	c.RunUntil(10*time.Second, func() bool {
		tickIndexes[c.GetCertifiedState().TickIndex] = true
		return false
	})
	require.Greater(t, len(tickIndexes), 5)
	require.Zero(t, c.Marks["log: a part of a log entry had no effect"])
}

// The member hears its peers for 3 s of every 6 s and never receives an exchange's request, while all of its own messages arrive.
func TestFifthMemberWithInboundStallsDoesNotDelayRefresh(t *testing.T) {
	c := startCluster(t, linkSettings)
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	c.AdvanceTime(10 * time.Second)
	refusalCount := 0
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if response := message.ExchangeResponse; response != nil && response.IsRefusal {
			refusalCount++
		}
		return p.To != followers[2] || message.ExchangeRequest == nil && c.GetTime()%(6*time.Second) < 3*time.Second
	})
	c.AdvanceTime(15 * time.Second)
	refusalCount = 0
	c.requireTimelyRefresh()
	require.Zero(t, refusalCount)
}
