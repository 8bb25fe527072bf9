package grouplog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

const tickInterval = 50 * time.Millisecond

var (
	testScope = roster.Scope{ClusterID: "cluster"}
	// rotationData is the entry that replaces the key of seat 0 with the last of privateKeys.
	rotationData         = []byte("rotation")
	privateKeys, genesis = generateKeys()
)

func generateKeys() (keys [seat.Count + 1]ed25519.PrivateKey, members roster.Roster) {
	for i := range keys {
		seed := sha256.Sum256([]byte{byte(i)})
		if keys[i] = ed25519.NewKeyFromSeed(seed[:]); i < seat.Count {
			members.Keys[i] = roster.GetPublicKey(keys[i])
		}
	}
	return keys, members
}

type memoryCounter struct {
	value uint64
	// err, unless it is nil, fails SetCounter.
	err error
}

func (c *memoryCounter) GetCounter() uint64 { return c.value }

func (c *memoryCounter) SetCounter(value uint64) error {
	if c.err == nil {
		c.value = value
	}
	return c.err
}

func openRows(t testing.TB, disk *memfs.FS) kv.Store {
	disk.Restart()
	rows, err := memkv.Open(disk, "/log")
	require.NoError(t, err)
	return rows
}

func openStore(t testing.TB, disk *memfs.FS, counter Counter) *Store {
	store, err := OpenStore(openRows(t, disk), counter, [32]byte{1})
	require.NoError(t, err)
	return store
}

type packet struct {
	from, to seat.Index
	message  *Message
}

// network holds 7 logs and the packets in flight. A test decides their order.
type network struct {
	t       testing.TB
	uptime  time.Duration
	nodes   [seat.Count]*testNode
	packets []packet
	// live holds the seats that run and reach each other.
	live seat.Set
	// unresponsive holds the seats that count as reachable, and receive nothing.
	unresponsive seat.Set
	unstable     seat.Set
}

// testNode implements Host.
type testNode struct {
	*Log
	network         *network
	bootIDs         [seat.Count]uint64
	holdsHandover   bool
	holdsWithdrawal bool
}

func newNetwork(t testing.TB, live seat.Set) *network {
	n := &network{t: t, live: live}
	for i := range seat.Full.All() {
		node := &testNode{network: n, bootIDs: [seat.Count]uint64{1, 1, 1, 1, 1, 1, 1}}
		node.Log = New(Config{
			Scope: testScope, Seat: i, Roster: genesis, Store: openStore(t, memfs.New(1), &memoryCounter{}), Host: node,
			Jitter: rand.New(rand.NewPCG(1, uint64(i))), Logger: slog.New(slog.DiscardHandler),
		})
		if n.nodes[i] = node; live.Has(i) {
			node.StartVoting(nil)
		}
	}
	return n
}

func (h *testNode) GetUptime() time.Duration        { return h.network.uptime }
func (h *testNode) EndsInEarlierFormat(uint64) bool { return false }
func (h *testNode) HasCurrentFormat([]byte) bool    { return true }
func (h *testNode) IsPastBarrier(uint64) bool       { return true }
func (n *testNode) GetDismissedSeats() seat.Set     { return 0 }
func (h *testNode) GetUnstable() seat.Set           { return h.network.unstable }

func (h *testNode) IsBetterConnected(_, _ seat.Index) bool { return false }
func (h *testNode) GetReachable() seat.Set {
	return h.network.live.Without(h.Seat) | h.network.unresponsive
}
func (h *testNode) GetBootIDs() [seat.Count]uint64 { return h.bootIDs }

func (h *testNode) SendLogMessage(to seat.Index, message *Message) {
	var decoded Message
	require.NoError(h.network.t, codec.Unmarshal(codec.Marshal(message), &decoded))
	if h.network.live.Has(to) {
		h.network.packets = append(h.network.packets, packet{h.Seat, to, &decoded})
	}
}

func (h *testNode) SignWith(key roster.Key, digest [32]byte) []byte {
	found := slices.IndexFunc(privateKeys[:], func(candidate ed25519.PrivateKey) bool { return roster.GetPublicKey(candidate) == key })
	return ed25519.Sign(privateKeys[found], digest[:])
}

func (h *testNode) AdvanceRoster(before roster.Roster, data []byte, _ [32]byte, _ bool) roster.Roster {
	if slices.Equal(data, rotationData) {
		before.Version++
		before.Keys[0] = roster.GetPublicKey(privateKeys[seat.Count])
	}
	if string(data) == "handover" {
		before.Version++
		before.Authority.Version++
	}
	return before
}

func (h *testNode) flushLog() {
	h.Advance()
	require.NoError(h.network.t, h.Store.Sync())
}

func (h *testNode) getCertified() Anchor { return h.Store.GetAnchor(h.Store.GetCertifiedIndex()) }

func (n *network) deliverPacket(p packet) {
	n.nodes[p.to].Receive(p.from, p.message)
	n.nodes[p.to].flushLog()
}

func (n *network) deliverAll() {
	for len(n.packets) > 0 {
		next := n.packets[0]
		n.packets = n.packets[1:]
		n.deliverPacket(next)
	}
}

func (n *network) runTicks(count int) {
	for range count {
		n.uptime += tickInterval
		for i := range n.live.All() {
			n.nodes[i].Tick(true)
			n.nodes[i].flushLog()
		}
		n.deliverAll()
	}
}

// startCampaign leaves the candidate's pre-votes in flight.
func (n *network) startCampaign(candidate seat.Index) *testNode {
	node := n.nodes[candidate]
	require.NoError(n.t, node.node.Campaign())
	node.flushLog()
	return node
}

func (n *network) electLeader(candidate seat.Index) *testNode {
	leader := n.startCampaign(candidate)
	n.deliverAll()
	require.True(n.t, leader.CanPropose())
	return leader
}

func (n *network) certifyEntries(leader *testNode, entries ...[]byte) {
	for _, data := range entries {
		leader.ProposeEntry(data)
		leader.flushLog()
		n.deliverAll()
		require.True(n.t, leader.CanPropose())
	}
}

func (h *testNode) HasForeignOrder(data []byte) bool {
	return string(data) == "handover" && !h.holdsHandover
}

func (h *testNode) HasOwnReplacement([]byte) bool { return false }
func (h *testNode) HasPendingWithdrawal() bool    { return h.holdsWithdrawal }
func (h *testNode) HasWithdrawnOrder(data []byte) bool {
	return string(data) == "replacement" && h.holdsWithdrawal
}
func (h *testNode) CanBeCertified(uint64, []byte) bool { return true }
