package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// runEveryProtocol makes the members send every kind of message but Fence. It
// leaves c.Intercept in place, and ends with one rotation of every member key.
func (c *cluster) runEveryProtocol() {
	c.t.Helper()
	submit := func(request *auth.Request) *simulator.Call { return c.listFollowers()[0].RunCall(request) }
	submit(c.newCreateRequest(keyid.Ed25519, c.Topology.Settings.ShardSize))
	submit(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: c.keyID}))
	// The second request comes too late for the member keys of the first, and demands another refresh.
	c.GetLeader().StartCall(c.newRefreshRequest())
	c.AdvanceTime(300 * time.Millisecond)
	submit(c.newRefreshRequest())
	c.WaitForConvergence(supervisionTimeout)

	followers := c.listFollowers()
	followers[3].WipeDataDirectory()
	killNodes(followers[4:]...)
	submit(c.newRefreshRequest())
	c.GetLeader().Kill()
	startNodes(c.Nodes[:]...)
	c.WaitForConvergence(supervisionTimeout)

	before := c.GetCertifiedState().Roster
	c.setRefreshInterval(pacedSettings)
	c.WaitUntil(supervisionTimeout, "the rotations", func() bool {
		return seat.Full.Filter(func(i seat.Index) bool { return c.GetCertifiedState().Roster.Keys[i] == before.Keys[i] }) == 0
	})
	// A rejoin after a rotation also transfers roster links.
	c.setRefreshInterval(onDemandSettings)
	node := c.listFollowers()[0]
	node.WipeDataDirectory()
	node.Start()
	c.WaitForConvergence(supervisionTimeout)
	c.ReplaceMachine(node.Seat).Kill()
	c.PushTopology(seat.Full)
	c.Nodes[node.Seat].Start()
	c.WaitForConvergence(supervisionTimeout)
	c.WaitUntil(supervisionTimeout, "the refreshes that follow the repairs", func() bool {
		return !slices.ContainsFunc(c.GetCertifiedState().Shards, func(shard *groupstate.Shard) bool { return shard.Urgency != groupstate.UrgencyNone })
	})
	c.AdvanceTime(5 * time.Second)
}

func (c *cluster) setRefreshInterval(settings topology.Settings) {
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.RefreshIntervalMS = settings.RefreshIntervalMS })
	c.PushTopology(seat.NewSet(0))
	c.WaitForConvergence(supervisionTimeout)
}

// recordTraffic returns up to 20 packets of each kind from runEveryProtocol.
func (c *cluster) recordTraffic() (packets []simulator.Packet) {
	counts := map[string]int{}
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if counts[getKind(message)]++; counts[getKind(message)] <= 20 {
			packets = append(packets, *p)
		}
		return true
	})
	c.runEveryProtocol()
	c.Intercept = nil
	return packets
}

// groupSummary is what no replayed message may change.
type groupSummary struct {
	roster          roster.Roster
	topologyVersion uint64
	incarnations    [seat.Count]uint64
	subjects        []groupstate.Subject
	shares          [][seat.Count][]byte
	keyCount        int
}

func (c *cluster) getSummary() groupSummary {
	state := c.GetCertifiedState()
	summary := groupSummary{roster: state.Roster, topologyVersion: state.GetTopologyVersion()}
	for i, member := range state.Seats {
		summary.incarnations[i] = member.Incarnation
	}
	for number, shard := range state.Shards {
		summary.subjects, summary.shares = append(summary.subjects, state.GetSubject(uint32(number))), append(summary.shares, c.readShares(uint32(number)))
		summary.keyCount += shard.Slots.Len()
	}
	return summary
}

func TestReplayedMessagesChangeNothing(t *testing.T) {
	foreign := &cluster{Group: simulator.NewGroup(t, simulator.Options{Seed: 2, Settings: onDemandSettings}), t: t}
	foreign.startWithKeys()
	foreignPackets := foreign.recordTraffic()
	c := startCluster(t, onDemandSettings)
	packets := c.recordTraffic()

	getCurrentKeys := func(node *simulator.Node) []roster.Key {
		return []roster.Key{c.GetCertifiedState().Roster.Keys[node.Seat]}
	}
	replay := func(name string, packets []simulator.Packet, readdress func(*simulator.Packet)) {
		before := c.getSummary()
		for _, packet := range packets {
			packet.From, packet.To = c.Nodes[packet.From.Seat], c.Nodes[packet.To.Seat]
			readdress(&packet)
			c.DeliverPacket(packet)
			c.AdvanceTime(time.Millisecond)
		}
		c.AdvanceTime(3 * time.Second)
		c.requireRecovery()
		require.Equal(t, before, c.getSummary(), name)
	}
	useNextSeat := func(p *simulator.Packet) { p.From = c.Nodes[(p.From.Seat+1)%seat.Count] }
	replay("under replaced member keys", packets, func(*simulator.Packet) {})
	replay("in a later epoch", packets, func(p *simulator.Packet) { p.ProvenKeys = getCurrentKeys(p.From) })
	replay("under another seat", packets, func(p *simulator.Packet) { p.ProvenKeys = getCurrentKeys(p.From); useNextSeat(p) })
	replay("by another member", packets, func(p *simulator.Packet) { useNextSeat(p); p.ProvenKeys = getCurrentKeys(p.From) })
	replay("from another cluster", foreignPackets, func(*simulator.Packet) {})
	// Raft trusts every member; TestCorruptLeaderCannotCertifyTwoLogs covers that.
	foreignPackets = slices.DeleteFunc(foreignPackets, func(p simulator.Packet) bool { return strings.HasPrefix(getKind(p.DecodeMessage()), "Log/Raft") })
	replay("from another cluster, by a member", foreignPackets, func(p *simulator.Packet) { p.ProvenKeys = getCurrentKeys(p.From) })
}

// A member's signature counts for its own seat alone.
func TestVotesUnderAnotherSenderMakeNoCertificate(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	index := leader.GetStatus().CertifiedIndex
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Log == nil || message.Log.Vote == nil {
			return true
		}
		for _, relay := range followers[2:] {
			if p.From == leader {
				c.ForgeMessage(relay, p.To, getMemberKey(relay), *message)
			}
		}
		// The relays see no valid vote, so they certify nothing themselves.
		return !getSeats(followers[2:]...).Has(p.From.Seat) && !getSeats(followers[2:]...).Has(p.To.Seat)
	})
	leader.StartCall(c.newCreateRequest(keyid.Ed25519, 1))
	c.AdvanceTime(2 * time.Second)
	require.Equal(t, index, c.GetCertifiedState().Index)
	c.requireRecovery()
	c.WaitUntil(recoveryTimeout, "the certificate", func() bool { return c.GetCertifiedState().Index > index })
}
