package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestMessagesOfEverySizeArriveWithProvenKeys(t *testing.T) {
	t.Parallel()
	first, second := newTestGroup(t).startPair()
	random := rand.NewChaCha8([32]byte{})
	for channel := range ChannelCount {
		boundary := maxRecordSize - frameHeaderSize
		for _, size := range []int{1, boundary, boundary + 1, 100_000, channel.GetMaxMessageSize()} {
			payload := make([]byte, size)
			_, _ = random.Read(payload)
			require.True(t, first.Send(channel, 1, payload))
			message := second.receiveMessage(channel)
			require.True(t, bytes.Equal(payload, message.Payload), "size %d", size)
			require.EqualValues(t, 0, message.From)
			require.Equal(t, []roster.Key{roster.GetPublicKey(makeKey(0))}, message.ProvenKeys)
		}
		require.False(t, first.Send(channel, 1, make([]byte, channel.GetMaxMessageSize()+1)), "too large")
		require.False(t, first.Send(channel, 1, nil), "empty")
		require.False(t, first.Send(channel, 0, []byte{1}), "own seat")
		require.False(t, first.Send(channel, 2, []byte{1}), "peer is down")
		require.False(t, first.Send(channel, 7, []byte{1}), "invalid seat")
		require.EqualValues(t, 5, first.GetCounters(channel).DroppedMessages.Load())
	}
}

func TestConcurrentSendersDoNotInterleave(t *testing.T) {
	t.Parallel()
	first, second := newTestGroup(t).startPair()
	const senderCount, messageCount = 8, 20
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for range messageCount {
				assert.True(t, first.Send(Signing, 1, bytes.Repeat([]byte{byte(sender)}, 1+sender*3000)))
			}
		})
	}
	for range senderCount * messageCount {
		payload := second.receiveMessage(Signing).Payload
		require.True(t, bytes.Equal(bytes.Repeat(payload[:1], 1+int(payload[0])*3000), payload))
	}
	senders.Wait()
}

func TestKeyRotationLosesNoSigningMessage(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.tickInterval = 500 * time.Millisecond
	first, second := g.startPair()
	nodes := []*testNode{first, second}
	sentCount := uint32(0)
	exchangeUntil := func(condition func() bool) {
		for deadline := time.Now().Add(testTimeout); !condition(); sentCount++ {
			require.True(t, time.Now().Before(deadline))
			payload := binary.BigEndian.AppendUint32(nil, sentCount)
			require.True(t, first.Send(Signing, 1, payload))
			require.True(t, second.Send(Signing, 0, payload))
			time.Sleep(time.Millisecond)
		}
	}
	// Both sides rotate at the same time, twice.
	for _, offset := range []byte{10, 20} {
		for i, n := range nodes {
			n.SetMemberKeys(makeKey(offset-10+byte(i)), makeKey(offset+byte(i)))
		}
		exchangeUntil(func() bool {
			return !slices.ContainsFunc(nodes, func(n *testNode) bool {
				peer := 1 - n.config.Seat
				connections := n.listConnections(Signing, peer)
				return len(connections) != 1 || !slices.Contains(connections[0].remote.Keys, roster.GetPublicKey(makeKey(offset+byte(peer))))
			})
		})
		for i, n := range nodes {
			g.authorizeKey(n.config.Seat, makeKey(offset+byte(i)))
			n.SetMemberKeys(makeKey(offset+byte(i)), nil)
		}
	}
	for _, n := range nodes {
		isReceived := make([]bool, sentCount)
		for range sentCount {
			isReceived[binary.BigEndian.Uint32(n.receiveMessage(Signing).Payload)] = true
		}
		require.NotContains(t, isReceived, false)
	}
}

func TestRotatedKeyReachesAPeerThatAcceptsNoConnection(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	first, second := g.startPair()
	require.NoError(t, second.config.Listener.Close())
	// The first rotation has dropped its old key, and the second has not.
	for _, keys := range [][2]ed25519.PrivateKey{{makeKey(10), nil}, {makeKey(10), makeKey(20)}} {
		g.authorizeKey(0, keys[0])
		first.SetMemberKeys(keys[0], keys[1])
		for channel := range ChannelCount {
			waitUntil(t, func() bool {
				return slices.ContainsFunc(second.listConnections(channel, 0), func(c *connection) bool {
					return slices.Equal(c.remote.Keys, first.getPublicKeys())
				})
			})
		}
	}
}

func TestSigningFollowsAuthorityOnOpenConnection(t *testing.T) {
	t.Parallel()
	for _, channel := range []Channel{Signing, Precomputation} {
		g := newTestGroup(t)
		first, second := g.startPair()
		g.authorizeKey(1, makeKey(99))
		require.False(t, first.Send(channel, 1, []byte("to unauthorized")))
		require.True(t, second.Send(channel, 0, []byte("from unauthorized")))
		waitUntil(t, func() bool { return first.GetCounters(channel).UnauthorizedMessages.Load() == 1 })
		require.True(t, second.Send(Control, 0, []byte("control")))
		require.Equal(t, "control", string(first.receiveMessage(Control).Payload))

		g.authorizeKey(1, makeKey(1))
		require.True(t, second.Send(channel, 0, []byte("authorized")))
		require.Equal(t, "authorized", string(first.receiveMessage(channel).Payload))
	}
}

func TestUnauthorizedProcessesDoNotEvictAuthorizedOne(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	first, second := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1))
	second.dialPeer(first)
	first.waitForPeer(1)
	original := first.listConnections(Signing, 1)[0]
	var others []*testNode
	for range 2 * maxConnectionCount {
		other := g.startNode(1, makeKey(99))
		other.dialPeer(first)
		waitUntil(t, func() bool { return other.GetCounters(Signing).Connections.Load() > 0 })
		others = append(others, other)
	}
	require.LessOrEqual(t, len(first.listConnections(Signing, 1)), maxConnectionCount)
	require.True(t, slices.Contains(first.listConnections(Signing, 1), original))
	for channel := range ChannelCount {
		require.True(t, first.Send(channel, 1, []byte{1}))
		second.receiveMessage(channel)
	}
	for _, other := range others {
		require.Empty(t, other.received[Signing])
	}
}

func TestReplacedKeyDoesNotSupersedeConnectionWithSameInstance(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.authorizeKey(1, makeKey(11))
	oldKey, newKey := roster.GetPublicKey(makeKey(1)), roster.GetPublicKey(makeKey(11))
	l := &link{transport: g.startNode(0, makeKey(0)).Transport, peer: 1, channel: Signing, connections: []*connection{
		{remote: &hello{Keys: []roster.Key{oldKey}}},
		{remote: &hello{Keys: []roster.Key{oldKey, newKey}}},
	}}
	require.Equal(t, l.connections[1:], l.appendTargets(nil))
}

func TestControlReachesSupersededMemberAtTopologyAddress(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.authorizeKey(1, makeKey(11))
	first, superseded, copied := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1)), g.startNode(1, makeKey(11))
	first.dialPeer(superseded)
	superseded.waitForPeer(0)
	copied.dialPeer(first)
	waitUntil(t, func() bool { return len(first.listConnections(Control, 1)) == 2 })
	require.True(t, first.Send(Control, 1, []byte{1}))
	superseded.receiveMessage(Control)
	copied.receiveMessage(Control)
}

func TestStalledControlChannelDropsAndDoesNotDelaySigning(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.tickInterval = time.Hour
	resume := make(chan struct{})
	resumeReader := sync.OnceFunc(func() { close(resume) })
	defer resumeReader()
	first, second := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1), func(config *Config) {
		receive := config.Receive
		config.Receive = func(message Message) {
			if message.Channel == Control {
				<-resume
			}
			receive(message)
		}
	})
	first.dialPeer(second)
	first.waitForPeer(1)
	queuedCount := 0
	for payload := make([]byte, 1<<20); first.Send(Control, 1, payload); queuedCount++ {
		require.Less(t, queuedCount, 100, "the queue is not bounded")
	}
	require.True(t, first.Send(Signing, 1, []byte{1}))
	second.receiveMessage(Signing)

	resumeReader()
	for range queuedCount {
		require.Len(t, second.receiveMessage(Control).Payload, 1<<20)
	}
}

func TestRestartedPeerTakesOverFromSilentConnection(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.tickInterval = time.Hour
	first, crashed := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1))
	r := startRelay(t, first.getAddress())
	crashed.dialAddress(0, r.listener.Addr().String())
	first.waitForPeer(1)
	r.generation.Add(1)
	crashed.Close()

	restarted := g.startNode(1, makeKey(1))
	restarted.dialPeer(first)
	for channel := range ChannelCount {
		waitUntil(t, func() bool { return len(first.listConnections(channel, 1)) == 2 })
		require.True(t, first.Send(channel, 1, []byte{1}))
		restarted.receiveMessage(channel)
	}
}

func TestDeadConnectionIsReplacedAndIdleOneIsKept(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.tickInterval = 250 * time.Millisecond
	first, second := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1))
	r := startRelay(t, second.getAddress())
	first.dialAddress(1, r.listener.Addr().String())
	first.waitForPeer(1)
	original := first.listConnections(Signing, 1)[0]
	time.Sleep(2 * maxSilentTicks * g.tickInterval)
	require.True(t, slices.Equal([]*connection{original}, first.listConnections(Signing, 1)))

	r.generation.Add(1)
	waitUntil(t, func() bool {
		connections := first.listConnections(Signing, 1)
		return len(connections) == 1 && connections[0] != original
	})
	require.True(t, first.Send(Signing, 1, []byte{1}))
	second.receiveMessage(Signing)
}

func TestSilentPeerIsUnresponsiveBeforeItIsDisconnected(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	first, second := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1))
	r := startRelay(t, second.getAddress())
	first.dialAddress(1, r.listener.Addr().String())
	first.waitForPeer(1)
	waitUntil(t, func() bool { return first.GetResponsivePeers(Control).Has(1) })
	original := first.listConnections(Control, 1)[0]

	r.generation.Add(1)
	waitUntil(t, func() bool { return first.GetResponsivePeers(Control) == 0 })
	require.True(t, slices.Equal([]*connection{original}, first.listConnections(Control, 1)))
}

func TestAddressChangeTakesEffect(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	first, previous, moved := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1)), g.startNode(1, makeKey(1))
	first.dialPeer(previous)
	first.waitForPeer(1)
	first.dialPeer(moved)
	waitUntil(t, func() bool { return len(first.listConnections(Signing, 1)) == 2 })
	require.True(t, first.Send(Signing, 1, []byte{1}))
	moved.receiveMessage(Signing)
}

func TestHandshakeRefusesOtherIdentities(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	server := g.startNode(0, makeKey(0))
	for name, option := range map[string]func(*Config){
		"another authority": func(c *Config) { c.Identity = newTestGroup(t).issueIdentity(8) },
		"another group":     func(c *Config) { c.Identity = g.issueIdentity(1) },
		"another seat":      func(c *Config) { c.Identity = g.issueIdentity(9) },
		"the server's seat": func(c *Config) { c.Identity = g.issueIdentity(7) },
		"another cluster":   func(c *Config) { c.Scope.ClusterID = "other" },
	} {
		require.Error(t, g.startNode(1, makeKey(1), option).links[0][Control].dialPeer(server.getAddress()), name)
	}
	client := g.startNode(1, makeKey(1))
	require.ErrorContains(t, client.links[2][Control].dialPeer(server.getAddress()), "node-9.dilmun")
	require.Zero(t, server.GetCounters(Control).Connections.Load())
	require.NoError(t, client.links[0][Control].dialPeer(server.getAddress()))
}

func TestOversizedFrameClosesConnection(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	g.tickInterval = time.Hour
	first, second := g.startNode(0, makeKey(0)), g.startNode(1, makeKey(1))
	require.NoError(t, first.links[1][Signing].dialPeer(second.getAddress()))
	c := first.listConnections(Signing, 1)[0]
	_, err := c.tls.Write(binary.BigEndian.AppendUint32(nil, uint32(Signing.GetMaxMessageSize())+1))
	require.NoError(t, err)
	c.socket.flush()
	waitUntil(t, func() bool { return len(first.listConnections(Signing, 1)) == 0 })
}

// BenchmarkRoundTrip sends 400 bytes and waits for their echo.
func BenchmarkRoundTrip(b *testing.B) {
	g := newTestGroup(b)
	var echo *testNode
	first := g.startNode(0, makeKey(0))
	echo = g.startNode(1, makeKey(1), func(config *Config) {
		config.Receive = func(message Message) { echo.Send(Signing, 0, message.Payload) }
	})
	echo.dialPeer(first)
	first.waitForPeer(1)
	payload := make([]byte, 400)
	b.ReportAllocs()
	for b.Loop() {
		require.True(b, first.Send(Signing, 1, payload))
		<-first.received[Signing]
	}
}

// Seat 1 answers its dials, seat 2 is paused, and the others have no address.
func TestWaitForDialsEndsInSpiteOfAPausedPeer(t *testing.T) {
	t.Parallel()
	g := newTestGroup(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	peer, starting := g.startNode(1, makeKey(1)), New(g.startNode(0, makeKey(0)).config)
	starting.SetMemberKeys(makeKey(0), nil)
	starting.SetAddresses([seat.Count]string{1: peer.getAddress(), 2: paused.Addr().String()})
	startTime := time.Now()
	starting.Start()
	defer starting.Close()
	starting.WaitForDials()
	require.GreaterOrEqual(t, time.Since(startTime), maxStartDelay)
	<-starting.links[1][Signing].hasDialed
	require.Equal(t, seat.NewSet(1), starting.GetConnectedPeers(Signing))
}
