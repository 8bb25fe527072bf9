package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct/dialer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

const (
	testClusterID    = "test-cluster"
	testCredentialID = "wallet"
	testTimeout      = time.Minute
	pollInterval     = 5 * time.Millisecond
)

// testGroup is 7 servers on loopback ports, with one Ed25519 key.
type testGroup struct {
	t             testing.TB
	roots         *pki.Roots
	credentialKey ed25519.PrivateKey
	key           keyring.Key
	topology      atomic.Pointer[topology.Signed]
	servers       [seat.Count]*Server
	isRateLimited atomic.Bool
}

func startGroup(t testing.TB) *testGroup {
	g := &testGroup{t: t}
	_, g.credentialKey, _ = ed25519.GenerateKey(nil)
	caPEM, caKeyPEM, err := pki.CreateAuthority(testClusterID)
	require.NoError(t, err)
	authority, err := pki.ParseAuthority(caPEM, caKeyPEM)
	require.NoError(t, err)
	g.roots, err = pki.ParseRoots(caPEM)
	require.NoError(t, err)
	publicKey := roster.GetPublicKey(g.credentialKey)
	document := &topology.Topology{ClusterID: testClusterID, Groups: make([]topology.Group, 1), Credentials: []topology.Credential{
		{ID: testCredentialID, PublicKey: publicKey, Roles: topology.AllRoles},
		{ID: "reader", PublicKey: publicKey, Roles: []topology.Role{topology.RoleRead}},
	}}
	g.topology.Store(&topology.Signed{Topology: document})
	shard := sharingtest.GenerateShard(t, curve.Ed25519, 1, 1)
	keys := &keyring.ShardKeys{Curve: curve.Ed25519, PublicKeys: shard.PublicKeys, Slots: keyring.NewSlots(keyring.Slot{Scheme: keyid.Ed25519})}
	g.key = keys.GetKey(0)
	for index := range seat.Full.All() {
		ring := keyring.New()
		service := signing.New(signing.Config{
			Seat: index, Ring: ring, GetTopology: func() *topology.Topology { return g.topology.Load().Topology },
			Send: func(seat.Index, []byte) bool { return false },
		}, schnorr.Register)
		t.Cleanup(service.Close)
		ring.SetKeys(keys)
		ring.InstallShares(0, 0, shard.Shares[index])
		ring.SetPeerKeys([seat.Count]roster.Key{{1}, {1}, {1}, {1}, {1}, {1}, {1}})
		ring.SetServing(true)
		g.servers[index] = New(Config{Node: int(index), GetTopology: g.topology.Load, Signer: service.Signer})
		g.servers[index].SetMemberKeys(roster.Key{1}, roster.Key{})
		document.Groups[0].Members[index].APIAddress = g.startListener(int(index), caPEM, authority)
	}
	return g
}

func (g *testGroup) startListener(node int, caPEM []byte, authority *pki.Authority) (address string) {
	directory := g.t.TempDir()
	writeFile := func(name string, data []byte) string {
		require.NoError(g.t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		return filepath.Join(directory, name)
	}
	keyPEM, requestPEM, err := pki.GenerateKey()
	require.NoError(g.t, err)
	certificatePEM, err := authority.IssueCertificate(requestPEM, node, nil, time.Hour)
	require.NoError(g.t, err)
	identity, err := pki.LoadIdentity(pki.Files{
		CAFile: writeFile("ca", caPEM), CertificateFile: writeFile("certificate", certificatePEM), KeyFile: writeFile("key", keyPEM),
	}, node)
	require.NoError(g.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(g.t, err)
	server := &http.Server{TLSConfig: identity.NewAPIServerConfig(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	wrapped := g.servers[node].RegisterProtocol(g.t.Context(), server, listener, func(*topology.Credential) error {
		if g.isRateLimited.Load() {
			return apierror.New(apierror.RateLimited, "limited by the test")
		}
		return nil
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.ServeTLS(wrapped, "", "") })
	g.t.Cleanup(func() {
		server.Close()
		serving.Wait()
	})
	return listener.Addr().String()
}

func (g *testGroup) changeTopology(change func(*topology.Topology)) {
	next := g.topology.Load().Clone()
	next.Version++
	change(next)
	g.topology.Store(&topology.Signed{Topology: next})
}

func (g *testGroup) connectPool() *dialer.Pool {
	pool := dialer.NewPool(dialer.Config{
		GetBudget: func(uint16) *retry.Budget { return new(retry.Budget) },
		Roots:     g.roots, CredentialID: testCredentialID, CredentialKey: g.credentialKey, GetTopology: g.topology.Load, OnTopologyVersion: func(int, uint64) {},
	})
	g.t.Cleanup(pool.Close)
	pool.Connect(g.t.Context())
	require.Eventually(g.t, func() bool {
		return pool.GetConnectedSeats(0) == seat.Full
	}, testTimeout, pollInterval)
	return pool
}

// signMessage repeats a request that a busy machine has made time out.
func (g *testGroup) signMessage(pool *dialer.Pool, credentialID string) error {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		request := &auth.Request{
			Operation: auth.Sign, KeyID: g.key.ID, Message: []byte("message"), RequestID: "r", CredentialID: credentialID,
			ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli(),
		}
		result, err := pool.Sign(g.t.Context(), request, coordinator.RequestTimeout, nil)
		if err == nil && !ed25519.Verify(g.key.PublicKey, request.Message, result.Signature) {
			return fmt.Errorf("signature %x is invalid", result.Signature)
		}
		if code := apierror.GetCode(err); code != apierror.NoQuorum && code != apierror.Overloaded && code != apierror.Unavailable {
			return err
		}
	}
	return errors.New("every request timed out")
}

func (g *testGroup) dialNode(node int) *transport.Stream {
	config := pki.NewClientConfig(g.roots, node)
	config.NextProtos = []string{direct.ProtocolName}
	conn, err := net.Dial("tcp", g.topology.Load().GetMember(node).APIAddress)
	require.NoError(g.t, err)
	stream, err := transport.OpenStream(g.t.Context(), conn, config, direct.MaxFrameSize*2)
	require.NoError(g.t, err)
	g.t.Cleanup(stream.Close)
	return stream
}

func (g *testGroup) buildHello(stream *transport.Stream, key ed25519.PrivateKey, edit func(*auth.ConnectionClaim)) []byte {
	claim, err := direct.NewClaim(stream, testClusterID, 0, testCredentialID)
	require.NoError(g.t, err)
	edit(&claim)
	return direct.EncodeControlFrame(&direct.Hello{CredentialID: claim.CredentialID, Signature: claim.Sign(key), SigningVersion: wire.Version})
}

// receiveStatus skips signing messages, and returns their number.
func receiveStatus(stream *transport.Stream) (reply direct.Status, skippedCount int, err error) {
	for ; ; skippedCount++ {
		frame, err := stream.Receive(direct.MaxFrameSize)
		if err != nil {
			return reply, skippedCount, err
		}
		if direct.IsControlFrame(frame) {
			return reply, skippedCount, direct.DecodeControlFrame(frame, &reply)
		}
	}
}

// openStream returns a connection to node 0 that has proven the credential.
func (g *testGroup) openStream() *transport.Stream {
	stream := g.dialNode(0)
	stream.Send(g.buildHello(stream, g.credentialKey, func(*auth.ConnectionClaim) {}))
	reply, _, err := receiveStatus(stream)
	require.NoError(g.t, err)
	require.Empty(g.t, reply.Refusal)
	return stream
}

func requireClosed(t *testing.T, stream *transport.Stream) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), checkInterval/2)
	defer cancel()
	defer context.AfterFunc(ctx, stream.Close)()
	for {
		if _, err := stream.Receive(direct.MaxFrameSize); err != nil {
			require.NoError(t, ctx.Err(), "the server kept the connection open")
			return
		}
	}
}

func TestInvalidProofIsRefusedBeforeAnyNonce(t *testing.T) {
	g := startGroup(t)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	keepClaim := func(*auth.ConnectionClaim) {}
	editClaim := func(edit func(*auth.ConnectionClaim)) func(*transport.Stream) []byte {
		return func(stream *transport.Stream) []byte { return g.buildHello(stream, g.credentialKey, edit) }
	}
	for name, buildFrame := range map[string]func(*transport.Stream) []byte{
		"another key":        func(stream *transport.Stream) []byte { return g.buildHello(stream, otherKey, keepClaim) },
		"replayed":           func(*transport.Stream) []byte { return g.buildHello(g.dialNode(0), g.credentialKey, keepClaim) },
		"another node":       editClaim(func(claim *auth.ConnectionClaim) { claim.Node = 1 }),
		"another cluster":    editClaim(func(claim *auth.ConnectionClaim) { claim.ClusterID = "other" }),
		"unknown credential": editClaim(func(claim *auth.ConnectionClaim) { claim.CredentialID = "unknown" }),
		"no sign role":       editClaim(func(claim *auth.ConnectionClaim) { claim.CredentialID = "reader" }),
		"another signing version": func(stream *transport.Stream) []byte {
			var hello direct.Hello
			require.NoError(t, direct.DecodeControlFrame(g.buildHello(stream, g.credentialKey, keepClaim), &hello))
			hello.SigningVersion--
			return direct.EncodeControlFrame(&hello)
		},
		"ping":            func(*transport.Stream) []byte { return direct.PingFrame },
		"empty":           func(*transport.Stream) []byte { return nil },
		"signing message": func(*transport.Stream) []byte { return []byte{1, 5, 1, 1, 32} },
	} {
		t.Run(name, func(t *testing.T) {
			stream := g.dialNode(0)
			stream.Send(buildFrame(stream))
			reply, skippedCount, err := receiveStatus(stream)
			require.NoError(t, err)
			require.NotEmpty(t, reply.Refusal)
			require.Zero(t, skippedCount)
			requireClosed(t, stream)
		})
	}
}

func TestTopologyAppliesToOpenConnections(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*topology.Topology)
		expected apierror.Code
	}{
		"revoked":      {func(next *topology.Topology) { next.Credentials = nil }, apierror.Unauthenticated},
		"key replaced": {func(next *topology.Topology) { next.Credentials[0].PublicKey[0]++ }, apierror.Unauthenticated},
		"role removed": {func(next *topology.Topology) { next.Credentials[0].Roles = nil }, apierror.PermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t)
			pool := g.connectPool()
			require.NoError(t, g.signMessage(pool, testCredentialID))
			g.changeTopology(test.change)
			require.Equal(t, test.expected, apierror.GetCode(g.signMessage(pool, testCredentialID)))
		})
	}
}

func TestConnectionServesOneCredentialWithinItsRateLimit(t *testing.T) {
	g := startGroup(t)
	g.changeTopology(func(next *topology.Topology) { next.Credentials[1].Roles = topology.AllRoles })
	pool := g.connectPool()
	require.Equal(t, apierror.Unauthenticated, apierror.GetCode(g.signMessage(pool, "reader")))
	g.isRateLimited.Store(true)
	require.Equal(t, apierror.RateLimited, apierror.GetCode(g.signMessage(pool, testCredentialID)))
}

func TestNoConnectionOutlivesItsMemberKey(t *testing.T) {
	g := startGroup(t)
	pool, ignoring, unproven := g.connectPool(), g.openStream(), g.dialNode(0)
	g.servers[0].SetMemberKeys(roster.Key{1}, roster.Key{2})
	reply, _, err := receiveStatus(ignoring)
	require.NoError(t, err)
	require.True(t, reply.MustRenew)
	require.Eventually(t, func() bool {
		server := g.servers[0]
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return slices.ContainsFunc(slices.Collect(maps.Keys(server.connections)), func(c *serverConnection) bool { return c.GetStartTime().After(server.pending.startTime) })
	}, testTimeout, pollInterval)

	renewed := g.openStream()
	g.servers[0].SetMemberKeys(roster.Key{2}, roster.Key{})
	requireClosed(t, ignoring)
	unproven.Send(g.buildHello(unproven, g.credentialKey, func(*auth.ConnectionClaim) {}))
	requireClosed(t, unproven)
	renewed.Send(direct.PingFrame)
	reply, _, err = receiveStatus(renewed)
	require.NoError(t, err)
	require.False(t, reply.MustRenew)
	require.NoError(t, g.signMessage(pool, testCredentialID))
}

func TestClientsAreAskedToRenewInTurn(t *testing.T) {
	const clientCount = 20
	g := startGroup(t)
	var streams []*transport.Stream
	for range clientCount {
		streams = append(streams, g.openStream())
	}
	startTime := time.Now()
	g.servers[0].SetMemberKeys(roster.Key{1}, roster.Key{2})
	for _, stream := range streams {
		reply, _, err := receiveStatus(stream)
		require.NoError(t, err)
		require.True(t, reply.MustRenew)
	}
	require.Greater(t, time.Since(startTime), clientCount*10*time.Millisecond, "a node is asked for more than 100 handshakes per second")
}

// A refresh request may wait for two rotations of each member key, and has 35 s.
func TestFullServerRenewsItsConnectionsTwiceWithinARefreshRequest(t *testing.T) {
	server := New(Config{})
	for range maxConnectionCount {
		server.connections[&serverConnection{}] = false
	}
	require.Less(t, 2*server.GetRenewalTime(), 30*time.Second)
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	g := startGroup(t)
	pool := g.connectPool()
	for _, frame := range [][]byte{nil, {0, 0}, {9, 9, 9}, {1, 1, 1}, {1, 5, 3, 1, 1}, make([]byte, direct.MaxFrameSize+1)} {
		stream := g.openStream()
		stream.Send(frame)
		requireClosed(t, stream)
	}
	require.NoError(t, g.signMessage(pool, testCredentialID))
}

func TestConnectionsAreBounded(t *testing.T) {
	g := startGroup(t)
	stream, server := g.openStream(), g.servers[0]
	server.mutex.Lock()
	var placeholders []*serverConnection
	for open := slices.Collect(maps.Keys(server.connections))[0]; len(server.connections) < maxConnectionCount; {
		placeholder := &serverConnection{credential: open.credential}
		placeholders, server.connections[placeholder] = append(placeholders, placeholder), false
	}
	server.mutex.Unlock()
	refused := g.dialNode(0)
	refused.Send(g.buildHello(refused, g.credentialKey, func(*auth.ConnectionClaim) {}))
	reply, _, err := receiveStatus(refused)
	require.NoError(t, err)
	require.Contains(t, reply.Refusal, "has its share")
	stream.Close()
	require.Eventually(t, func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return len(server.connections) == len(placeholders)
	}, testTimeout, pollInterval)
}

// FuzzServerFrames sends a frame before and after the proof. The server must go on serving.
func FuzzServerFrames(f *testing.F) {
	for _, frame := range [][]byte{direct.PingFrame, direct.EncodeControlFrame(&direct.Hello{CredentialID: testCredentialID}), {1, 5, 1, 1, 32}, {1, 6, 0}} {
		f.Add(frame)
	}
	g := startGroup(f)
	f.Fuzz(func(t *testing.T, frame []byte) {
		g.t = t
		unproven := g.dialNode(0)
		unproven.Send(frame)
		requireClosed(t, unproven)
		stream := g.openStream()
		stream.Send(frame)
		stream.Send(nil)
		requireClosed(t, stream)
	})
}
