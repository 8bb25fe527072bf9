package simulator

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Network holds the conditions that apply to each packet when it is sent.
type Network struct {
	// A packet takes Latency plus up to Jitter, so packets are reordered.
	Latency, Jitter time.Duration
	// The probabilities that a packet is lost, repeated, or held for up to MaxDelay.
	LossRate, DuplicationRate, DelayRate float64
	MaxDelay                             time.Duration
	// BytesPerSecond[to], unless it is 0, limits each control connection to that seat. Its packets then wait in a queue.
	BytesPerSecond [seat.Count]int
	// Blocked[from] holds the seats that receive nothing from that seat.
	Blocked [seat.Count]seat.Set
	// BlockedFromClients holds the seats that exchange no message with a coordinating client.
	BlockedFromClients seat.Set
	// Intercept, unless it is nil, sees each packet before the conditions above
	// apply. It may edit the packet or crash a node, and returns false to drop the packet.
	Intercept func(*Packet) bool

	traceChecksum uint32
	// queueEnds[from][to] is the time at which a limited connection has sent its queue.
	queueEnds [seat.Count][seat.Count]time.Duration
}

// Packet is one message between two machines.
type Packet struct {
	From, To *Node
	// IsSigning is false on the control channel.
	IsSigning bool
	// ProvenKeys are the member keys that the sender has proven on the connection.
	ProvenKeys []roster.Key
	// Payload is shared between packets: replace it, and do not modify it.
	Payload []byte
	// Delay is added to the latency.
	Delay time.Duration
}

// DecodeMessage returns a copy of the control message. It is empty on the signing channel.
func (p *Packet) DecodeMessage() *member.Message {
	var message member.Message
	if p.IsSigning || codec.Unmarshal(p.Payload, &message) != nil {
		return &member.Message{}
	}
	return &message
}

// SetMessage replaces the payload.
func (p *Packet) SetMessage(message *member.Message) { p.Payload = codec.Marshal(message) }

// BlockTraffic drops what the senders send to the receivers, in addition to earlier blocks.
func (n *Network) BlockTraffic(senders, receivers seat.Set) {
	for from := range senders.All() {
		n.Blocked[from] |= receivers
	}
}

// IsolateSeats drops the traffic between side and the other seats, both ways.
func (n *Network) IsolateSeats(side seat.Set) {
	n.BlockTraffic(side, seat.Full&^side)
	n.BlockTraffic(seat.Full&^side, side)
}

// HealPartitions removes all blocks.
func (n *Network) HealPartitions() { n.Blocked, n.BlockedFromClients = [seat.Count]seat.Set{}, 0 }

// GetTraceChecksum covers the time, the seats and the bytes of every packet sent so far.
func (n *Network) GetTraceChecksum() uint32 { return n.traceChecksum }

// DrawDuration returns a random duration from minimum to maximum.
func (g *Group) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(g.Random.Int64N(int64(maximum-minimum)+1))
}

func (g *Group) drawChance(probability float64) bool {
	return probability > 0 && g.Random.Float64() < probability
}

// sendPayload follows the transport: a control message goes to every process
// of the seat, and a signing message to the newest authorized one.
func (g *Group) sendPayload(from *Node, to seat.Index, isSigning bool, payload []byte) (isSent bool) {
	g.checker.observeSend(from.Seat, to, payload)
	for _, target := range slices.Backward(g.machines[to]) {
		if !from.IsRunning() || !target.IsRunning() || isSigning && !from.Ring.IsPeerAuthorized(to, target.provenKeys) {
			continue
		}
		g.routePacket(Packet{From: from, To: target, IsSigning: isSigning, ProvenKeys: from.provenKeys, Payload: payload})
		if isSent = true; isSigning {
			break
		}
	}
	return isSent
}

func (g *Group) tracePayload(from, to seat.Index, payload []byte) {
	header := append(binary.BigEndian.AppendUint64(make([]byte, 0, 10), uint64(g.now)), byte(from), byte(to))
	g.traceChecksum = crc32.Update(crc32.Update(g.traceChecksum, castagnoliTable, header), castagnoliTable, payload)
}

func (g *Group) routePacket(packet Packet) {
	g.tracePayload(packet.From.Seat, packet.To.Seat, packet.Payload)
	if packet.IsSigning && signingtest.IsBatchLost(packet.Payload) {
		return
	}
	if g.Intercept != nil && !g.Intercept(&packet) || g.Blocked[packet.From.Seat].Has(packet.To.Seat) || g.drawChance(g.LossRate) {
		return
	}
	if rate := g.BytesPerSecond[packet.To.Seat]; rate > 0 && !packet.IsSigning {
		queueEnd := &g.queueEnds[packet.From.Seat][packet.To.Seat]
		*queueEnd = max(*queueEnd, g.now) + time.Duration(len(packet.Payload))*time.Second/time.Duration(rate)
		packet.Delay += *queueEnd - g.now
	}
	for isFirst := true; isFirst || g.drawChance(g.DuplicationRate); isFirst = false {
		delayed := packet
		if g.drawChance(g.DelayRate) {
			delayed.Delay += g.DrawDuration(0, g.MaxDelay)
		}
		g.DeliverPacket(delayed)
	}
}

// DeliverPacket passes a packet to the process that runs on packet.To after the
// latency. It bypasses Intercept, partitions and loss.
func (g *Group) DeliverPacket(packet Packet) {
	g.ScheduleTask(packet.Delay+g.DrawDuration(g.Latency, g.Latency+g.Jitter), func() {
		if node := packet.To; node.IsRunning() {
			node.process.runTask(func() { node.receivePacket(packet) })
		}
	})
}

func (n *Node) receivePacket(packet Packet) {
	switch from := packet.From.Seat; {
	case packet.IsSigning && n.Ring.IsPeerAuthorized(from, packet.ProvenKeys):
		n.process.runWork(&n.process.cpu.peerQueues[from], messageCost, func() { n.Signing.Receive(from, slices.Clone(packet.Payload)) })
	case !packet.IsSigning && n.Member != nil:
		n.Member.Receive(member.Envelope{From: from, ProvenKeys: packet.ProvenKeys, Payload: packet.Payload})
		n.group.checker.observeDelivery(&packet)
		n.ScheduleFlush()
	}
}
