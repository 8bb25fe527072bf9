package scenario

import (
	"flag"
	"iter"
	"math"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// inputsPerPacket is the number of inputs that a fuzzing process delivers before its group continues to the next kind of message.
const inputsPerPacket = 200

// pendingPacket is the first packet of a kind, whose receiver is in the state that expects it.
type pendingPacket struct {
	simulator.Packet
	kind      string
	mutations []codectest.Mutation
}

// buildPayload mutates one field if data is empty. Otherwise data overwrites the bytes from position, or replaces the payload if that is 0.
func (p *pendingPacket) buildPayload(position int, data []byte) []byte {
	switch {
	case len(data) == 0:
		return p.mutations[position%len(p.mutations)].Data
	case position == 0:
		return slices.Clone(data)
	}
	payload := slices.Clone(p.Payload)
	copy(payload[position%len(payload):], data)
	return payload
}

// visitPendingPackets runs every protocol, and then requires that the group recovers.
func (c *cluster) visitPendingPackets(visit func(*pendingPacket)) {
	c.runWithFirstPackets(func(kind string, p simulator.Packet) {
		visit(&pendingPacket{Packet: p, kind: kind, mutations: codectest.ListMutations(p.Payload)})
	})
	c.requireRecovery()
	require.Len(c.t, c.Nodes[0].CreateKeys(keyid.BIP340, 1), 1)
}

// sharedCluster is suspended before a packet, between the inputs of a fuzzing process.
type sharedCluster struct {
	*cluster
	resume     func() (*pendingPacket, bool)
	packet     *pendingPacket
	inputCount int
}

// getPacket continues the run when the packet has had its inputs, and starts a new group after the last one.
func (s *sharedCluster) getPacket(t *testing.T) *pendingPacket {
	if s.cluster != nil {
		s.t = t
		s.SetTest(t)
		if s.inputCount++; s.inputCount%inputsPerPacket == 0 {
			s.packet, _ = s.resume()
		}
	}
	if s.packet == nil {
		s.cluster = startCluster(t, onDemandSettings)
		// A member's message with a higher term deposes the leader.
		s.awaitsLeader = true
		// The last run ends with the process.
		s.resume, _ = iter.Pull(func(yield func(*pendingPacket) bool) {
			s.visitPendingPackets(func(p *pendingPacket) { yield(p) })
		})
		s.packet, _ = s.resume()
	}
	return s.packet
}

// FuzzReceive precedes the first message of each kind in kindMask with an altered copy.
// That takes seconds, so with -fuzz the inputs share one run, and each alters the message at which it is suspended.
// A failure may then depend on earlier inputs.
func FuzzReceive(f *testing.F) {
	f.Add(uint64(math.MaxUint64), uint16(40), []byte{})
	f.Add(uint64(0x5555555555555555), uint16(77), []byte{})
	f.Add(uint64(math.MaxUint64), uint16(0), codec.Marshal(member.Message{Format: member.WireFormat, Log: &grouplog.Message{Vote: &grouplog.Vote{}}}))
	isFuzzing := flag.Lookup("test.fuzzworker").Value.String() == "true"
	if flag.Lookup("test.fuzz").Value.String() != "" {
		f.Add(uint64(math.MaxUint64), uint16(60), []byte{1})
	}
	var shared sharedCluster
	f.Fuzz(func(t *testing.T, kindMask uint64, position uint16, data []byte) {
		deliver := func(c *cluster, p *pendingPacket) {
			payload := p.buildPayload(int(position), data)
			c.Logf("seat %d: receives %x in place of %s", p.To.Seat, payload, p.kind)
			c.deliverPayload(p.Packet, payload)
		}
		if isFuzzing {
			packet := shared.getPacket(t)
			deliver(shared.cluster, packet)
			return
		}
		c := startCluster(t, onDemandSettings)
		c.visitPendingPackets(func(p *pendingPacket) {
			if kindMask = bits.RotateLeft64(kindMask, 1); kindMask&1 != 0 {
				deliver(c, p)
			}
		})
	})
}
