package transport

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const testTimeout = time.Minute

func makeKey(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{number}, ed25519.SeedSize))
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond)
}

// testGroup is a certificate authority and the authorized keys, in which seat i starts with makeKey(i).
type testGroup struct {
	t              testing.TB
	caPEM          []byte
	authority      *pki.Authority
	tickInterval   time.Duration
	authorizedKeys [seat.Count]atomic.Pointer[roster.Key]
}

func newTestGroup(t testing.TB) *testGroup {
	caPEM, keyPEM, err := pki.CreateAuthority("test")
	require.NoError(t, err)
	authority, err := pki.ParseAuthority(caPEM, keyPEM)
	require.NoError(t, err)
	g := &testGroup{t: t, caPEM: caPEM, authority: authority}
	for i := range seat.Full.All() {
		g.authorizeKey(i, makeKey(byte(i)))
	}
	return g
}

func (g *testGroup) authorizeKey(index seat.Index, key ed25519.PrivateKey) {
	g.authorizedKeys[index].Store(new(roster.GetPublicKey(key)))
}

func (g *testGroup) issueIdentity(node int) *pki.Identity {
	keyPEM, requestPEM, err := pki.GenerateKey()
	require.NoError(g.t, err)
	certificatePEM, err := g.authority.IssueCertificate(requestPEM, node, nil, time.Hour)
	require.NoError(g.t, err)
	directory := g.t.TempDir()
	writeFile := func(name string, data []byte) string {
		path := filepath.Join(directory, name)
		require.NoError(g.t, os.WriteFile(path, data, 0o600))
		return path
	}
	identity, err := pki.LoadIdentity(pki.Files{
		CAFile: writeFile("ca", g.caPEM), CertificateFile: writeFile("certificate", certificatePEM), KeyFile: writeFile("key", keyPEM),
	}, node)
	require.NoError(g.t, err)
	return identity
}

type testNode struct {
	*Transport
	t        testing.TB
	received [ChannelCount]chan Message
}

// startNode starts a transport that knows no address. Each option edits its configuration.
func (g *testGroup) startNode(index seat.Index, key ed25519.PrivateKey, options ...func(*Config)) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g.t, err)
	n := &testNode{t: g.t}
	for channel := range ChannelCount {
		n.received[channel] = make(chan Message, 1<<16)
	}
	config := Config{
		Scope: roster.Scope{ClusterID: "test", Group: 1}, Seat: index, Identity: g.issueIdentity(topology.GetNodeNumber(1, index)),
		Listener: listener, Dialer: &net.Dialer{}, Logger: slog.New(slog.DiscardHandler), TickInterval: g.tickInterval,
		IsAuthorized: func(peer seat.Index, keys []roster.Key) bool {
			return slices.Contains(keys, *g.authorizedKeys[peer].Load())
		},
		Receive: func(message Message) { n.received[message.Channel] <- message },
	}
	for _, option := range options {
		option(&config)
	}
	n.Transport = New(config)
	n.SetMemberKeys(key, nil)
	n.Start()
	g.t.Cleanup(n.Close)
	return n
}

// startPair returns seats 0 and 1, which have dialed each other.
func (g *testGroup) startPair(options ...func(*Config)) (*testNode, *testNode) {
	first, second := g.startNode(0, makeKey(0), options...), g.startNode(1, makeKey(1), options...)
	first.dialPeer(second)
	second.dialPeer(first)
	first.waitForPeer(1)
	second.waitForPeer(0)
	return first, second
}

func (n *testNode) getAddress() string { return n.config.Listener.Addr().String() }

func (n *testNode) dialPeer(peer *testNode) { n.dialAddress(peer.config.Seat, peer.getAddress()) }

func (n *testNode) dialAddress(peer seat.Index, address string) {
	var addresses [seat.Count]string
	addresses[peer] = address
	n.SetAddresses(addresses)
}

func (n *testNode) waitForPeer(peer seat.Index) {
	n.t.Helper()
	for channel := range ChannelCount {
		waitUntil(n.t, func() bool { return n.GetConnectedPeers(channel).Has(peer) })
	}
}

func (n *testNode) listConnections(channel Channel, peer seat.Index) []*connection {
	l := n.links[peer][channel]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.connections)
}

func (n *testNode) receiveMessage(channel Channel) Message {
	n.t.Helper()
	select {
	case message := <-n.received[channel]:
		return message
	case <-time.After(testTimeout):
		require.FailNow(n.t, "no message arrived", "channel %s", channel)
		return Message{}
	}
}

// relay forwards TCP connections, and can discard their traffic without closing them.
type relay struct {
	listener net.Listener
	// generation is incremented to cut off the existing connections.
	generation atomic.Int64
}

func startRelay(t *testing.T, target string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	r := &relay{listener: listener}
	var acceptor sync.WaitGroup
	t.Cleanup(func() { listener.Close(); acceptor.Wait() })
	acceptor.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			defer client.Close()
			server, err := net.Dial("tcp", target)
			if err != nil {
				continue
			}
			defer server.Close()
			go r.forwardBytes(server, client, r.generation.Load())
			go r.forwardBytes(client, server, r.generation.Load())
		}
	})
	return r
}

func (r *relay) forwardBytes(target io.Writer, source io.Reader, generation int64) {
	buffer := make([]byte, 32<<10)
	for {
		size, err := source.Read(buffer)
		if err != nil || r.generation.Load() != generation {
			return
		}
		_, _ = target.Write(buffer[:size])
	}
}
