package scenario

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// deliverPayload runs the receiver on a payload at once, in place of the packet's.
func (c *cluster) deliverPayload(p simulator.Packet, payload []byte) {
	p.To.Member.Receive(member.Envelope{From: p.From.Seat, ProvenKeys: p.ProvenKeys, Payload: payload})
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = p.To.Member.Flush()
		require.NoError(c.t, err)
	}
	require.NotEmpty(c.t, p.To.GetState())
	p.To.ScheduleFlush()
}

// runWithFirstPackets runs every protocol, and calls visit before the first packet
// of each kind arrives, while the receiver is in the state that expects it. It returns the kinds.
func (c *cluster) runWithFirstPackets(visit func(kind string, p simulator.Packet)) []string {
	kinds := map[string]bool{}
	c.Intercept = func(p *simulator.Packet) bool {
		message := p.DecodeMessage()
		kind := getKind(message)
		if entries := listEntries(message); len(entries) > 0 {
			kind += "/with entries"
		}
		if packet := *p; !p.IsSigning && !kinds[kind] {
			kinds[kind] = true
			c.ScheduleTask(0, func() {
				if packet.To.Member != nil {
					visit(kind, packet)
				}
			})
		}
		return true
	}
	c.runEveryProtocol()
	c.startLookup(c.GetLeader(), "unused")

	// Only a conflict makes a member send a Fence. This one names no superseding key.
	sender := c.listFollowers()[0]
	key := c.GetCertifiedState().Roster.Keys[sender.Seat]
	fence := simulator.Packet{From: sender, To: c.GetLeader()}
	fence.SetMessage(&member.Message{Format: member.WireFormat, Fence: &groupstate.Fence{Seat: sender.Seat, Key: key, Signature: make([]byte, 64)}})
	c.Intercept(&fence)
	// Only a stop or a storage error causes this notice.
	closed := simulator.Packet{From: sender, To: c.GetLeader(), ProvenKeys: []roster.Key{key}}
	closed.SetMessage(&member.Message{Format: member.WireFormat, TopologyVersion: c.Topology.ApprovedID.Version, OrderDigest: c.Topology.OrderDigest, IsClosed: true})
	c.Intercept(&closed)
	c.AdvanceTime(time.Second)
	// Only a node that has lost its files sends this query. The proof follows it.
	query := simulator.Packet{From: sender, To: c.GetLeader(), Payload: member.NewHolderSurvey(c.describeHoldings(sender)).EncodeQuery(c.GetTime())}
	c.Intercept(&query)
	c.AdvanceTime(2 * time.Second)
	c.DeliverPacket(query)
	// Only a member without a log that refuses a handover sends this query. The answer follows it.
	rosterQuery := simulator.Packet{From: sender, To: c.GetLeader()}
	rosterQuery.SetMessage(&member.Message{Format: member.WireFormat, RosterQuery: &c.Topology.Groups[0].Checkpoint.Keys[rosterQuery.To.Seat]})
	c.Intercept(&rosterQuery)
	c.DeliverPacket(rosterQuery)
	c.AdvanceTime(2 * time.Second)
	c.certifyTopology(seat.NewSet(sender.Seat), func(*topology.Topology) {})
	return slices.Sorted(maps.Keys(kinds))
}

func requireEveryKind(t *testing.T, kinds []string) {
	for field := range reflect.TypeFor[member.Message]().Fields() {
		isCovered := slices.ContainsFunc(kinds, func(kind string) bool { return kind == field.Name || strings.HasPrefix(kind, field.Name+"/") })
		require.True(t, isCovered || field.Name == "Format" || field.Name == "TopologyVersion" || field.Name == "OrderDigest" || field.Name == "RecoverySerial", "no message has the field %s", field.Name)
	}
}

// An authorized sender may make a receiver waste an attempt. The checker requires
// that nothing invalid is certified or stored, and the group must then converge.
func TestEveryMutatedFieldFromAMemberIsSurvived(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	count := 0
	kinds := c.runWithFirstPackets(func(kind string, p simulator.Packet) {
		for _, mutation := range codectest.ListMutations(p.Payload) {
			if count++; count%faultStride == 0 {
				c.Logf("seat %d: receives %s with another %s", p.To.Seat, kind, mutation.Path)
				c.deliverPayload(p, mutation.Data)
			}
		}
	})
	t.Logf("delivered %d mutations of %d kinds of message", count, len(kinds))
	requireEveryKind(t, kinds)
	c.requireRecovery()
}

func countWrites(disk *memfs.FS) (count int) {
	for operation := memfs.Create; operation <= memfs.Commit; operation++ {
		count += disk.GetOperationCount(operation)
	}
	return count
}

func TestEveryMutatedFieldWithoutAMemberKeyWritesNothing(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	count := 0
	kinds := c.runWithFirstPackets(func(kind string, p simulator.Packet) {
		// These prove themselves, so they take effect if the mutation leaves their content intact.
		isSelfProving := slices.ContainsFunc([]string{"Topology", "Page", "SnapshotOffer", "TransferResponse"}, func(name string) bool {
			return strings.HasPrefix(kind, name)
		})
		p.ProvenKeys = nil
		c.deliverPayload(p, nil)
		for _, mutation := range codectest.ListMutations(p.Payload) {
			if count++; count%faultStride != 0 {
				continue
			}
			before := countWrites(p.To.Disk)
			c.deliverPayload(p, mutation.Data)
			require.True(t, isSelfProving || countWrites(p.To.Disk) == before, "%s with another %s caused a write", kind, mutation.Path)
		}
	})
	requireEveryKind(t, kinds)
	c.requireRecovery()
}
