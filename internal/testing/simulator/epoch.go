package simulator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// GetSavedEpoch returns the last epoch of a shard that 4 members have acknowledged.
func (g *Group) GetSavedEpoch(shard uint32) uint64 { return g.checker.getSavedEpoch(shard) }

// AdvanceEpoch refreshes a key as the schedule does, and returns the saved epoch. Unlike
// RefreshKey it replaces no member key, so an earlier copy of a keystore stays usable.
func (n *Node) AdvanceEpoch(id keyid.ID) uint64 {
	g := n.group
	g.t.Helper()
	demand := &refresh.Demand{Shard: id.Shard, Epoch: g.checker.state.Shards[id.Shard].Epoch}
	for deadline := g.now + callTimeout; g.now < deadline; {
		leader := n.GetStatus().Leader
		for _, sender := range g.Nodes {
			if leader >= 0 && sender.Seat != seat.Index(leader) {
				packet := Packet{From: sender, To: g.Nodes[leader], ProvenKeys: []roster.Key{g.checker.state.Roster.Keys[sender.Seat]}}
				packet.SetMessage(&member.Message{Format: member.WireFormat, TopologyVersion: g.Topology.Version, OrderDigest: g.Topology.OrderDigest, RefreshDemand: demand})
				g.DeliverPacket(packet)
			}
		}
		if g.RunUntil(time.Second, func() bool { return g.checker.getSavedEpoch(id.Shard) > demand.Epoch }) {
			return demand.Epoch + 1
		}
	}
	g.Failf("timeout: shard %d did not leave epoch %d within %s", id.Shard, demand.Epoch, callTimeout)
	return 0
}

// RequestEpoch requests a refresh, and returns the next epoch once it is saved. It does
// not wait for the reply, which needs every live member, even a corrupt one.
func (n *Node) RequestEpoch(id keyid.ID) uint64 {
	g := n.group
	g.t.Helper()
	epoch := g.checker.state.Shards[id.Shard].Epoch + 1
	n.StartCall(g.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id}))
	g.WaitUntil(callTimeout, "the requested epoch", func() bool { return g.checker.getSavedEpoch(id.Shard) >= epoch })
	return epoch
}
