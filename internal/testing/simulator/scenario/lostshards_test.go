package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// toggleShardFiles damages keyID's shard file on nodes, or undoes an earlier call, and restarts them.
func (c *cluster) toggleShardFiles(nodes ...*simulator.Node) {
	killNodes(nodes...)
	for _, node := range nodes {
		require.True(c.t, node.DamageShard(c.keyID.Shard))
	}
	startNodes(nodes...)
}

// startWithLostShard leaves keyID's shard, which has the group key, on seats 4 to 6, and follows the command `fleet declare-shards-lost`.
func startWithLostShard(t *testing.T, settings topology.Settings) *cluster {
	c := startCluster(t, settings)
	c.declareShardLost()
	return c
}

func (c *cluster) declareShardLost() {
	t := c.t
	c.DisableChecker()
	require.True(t, c.GetCertifiedState().Shards[c.keyID.Shard].HasGroupKey)
	c.toggleShardFiles(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	require.Equal(t, member.StateRepairing, c.Nodes[0].GetState())
	require.Contains(t, c.Nodes[0].GetStatus().Remedy, "declare-shards-lost")
	var status fleetstatus.GroupStatus
	for index, node := range c.Nodes {
		status.Members[index] = new(node.GetStatus().Recovery)
	}
	order := status.PlanLostShards()
	require.Equal(t, []uint32{c.keyID.Shard}, order.Shards)
	status.Members[0] = nil
	require.Empty(t, status.PlanLostShards().Shards, "a silent member may have the fourth share")
	order.Serial = 1
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].LostShards = order })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "convergence", c.IsConverged)
}

func TestRequestsThatNeedALostShardNameTheCause(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	creation := auth.Request{Operation: auth.CreateKey, Scheme: c.keyID.Scheme, Count: 1, Label: "user-1"}
	require.Equal(t, c.keyID.Shard, c.Nodes[0].RequireCall(c.AuthorizeRequest(creation)).Keys[0].ID.Shard)
	c.declareShardLost()
	lookup := creation
	lookup.FindOnly = true
	for index, request := range []auth.Request{{Operation: auth.RefreshKey, KeyID: c.keyID}, lookup, creation} {
		for _, node := range []*simulator.Node{c.Nodes[0], c.Nodes[6]} {
			call := node.StartCall(c.AuthorizeRequest(request))
			c.AdvanceTime(time.Second)
			require.True(t, apierror.IsShardLost(call.Err), "request %d returned %v", index, call.Err)
			require.False(t, apierror.IsRejected(call.Err))
		}
	}
}

func TestSigningWithALostShardNamesTheCause(t *testing.T) {
	c := startWithLostShard(t, onDemandSettings)
	err := c.Nodes[0].RunCall(c.NewSignRequest(c.keyID)).Err
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
	require.True(t, apierror.IsShardLost(err), "%v", err)
}

func TestGroupWithALostShardWorksWithoutIt(t *testing.T) {
	c := startWithLostShard(t, pacedSettings)
	index := c.GetCertifiedState().Index
	c.AdvanceTime(3 * pacedCycle)
	c.WaitUntil(recoveryTimeout, "convergence", c.IsConverged)
	require.Equal(t, 1, c.Nodes[0].GetStatus().Recovery.LostShardCount)
	for _, member := range c.GetCertifiedState().Seats {
		require.Greater(t, member.SettledIndex, index, "the log can be compacted")
	}
	key := c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	require.NotEqual(t, c.keyID.Shard, key.Shard)

	c.ReplaceMachine(6).Kill()
	c.PushTopology(seat.Full)
	c.Nodes[6].Start()
	c.WaitUntil(recoveryTimeout, "convergence", c.IsConverged)
	c.requireSignatureBy(getSeats(c.Nodes[3:]...), key)
}

func TestLostShardReturnsWithItsFourthShare(t *testing.T) {
	c := startWithLostShard(t, onDemandSettings)
	c.toggleShardFiles(c.Nodes[3])
	c.WaitUntil(recoveryTimeout, "its refresh and repair", func() bool {
		return c.IsConverged() && !slices.ContainsFunc(c.Nodes[:], func(node *simulator.Node) bool { return node.GetStatus().Recovery.LostShardCount > 0 })
	})
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
}

// Seat 3 has its file again, and is down during the replacement of another holder.
func TestShareCheckProtectsALostShardBesideASilentMember(t *testing.T) {
	c := startWithLostShard(t, onDemandSettings)
	c.toggleShardFiles(c.Nodes[3])
	c.Nodes[3].Kill()
	c.ReplaceMachine(6).Kill()
	c.PushTopology(seat.Full)
	for range 2 {
		c.AdvanceTime(20 * time.Second)
		require.Zero(t, c.GetCertifiedState().Roster.Serials[6])
		c.Nodes[3].Start()
	}
}
