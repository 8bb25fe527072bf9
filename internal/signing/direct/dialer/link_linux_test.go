package dialer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// newLinkToPausedNode returns a link to a node that accepts each connection, and then reads nothing.
func newLinkToPausedNode(t *testing.T) *link {
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{direct.ProtocolName}}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		direct.ProtocolName: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			status := direct.EncodeControlFrame(&direct.Status{SigningVersion: wire.Version})
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(status))), status...))
			<-t.Context().Done()
		},
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
	current.Groups[0].Members[0].APIAddress = server.Listener.Addr().String()
	pool := NewPool(Config{
		Roots: pki.AnyAuthority, CredentialKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		GetTopology: func() *topology.Signed { return current }, OnTopologyVersion: func(int, uint64) {},
	})
	t.Cleanup(pool.Close)
	return &link{pool: pool, coordinator: coordinator.NewForClient(coordinator.Config{Send: func(seat.Index, *wire.Message) bool { return false }})}
}

// The kernel treats a full receive buffer as it does a lost path.
func TestConnectionWhoseDataStaysUnacknowledgedIsReplacedBeforeItsPingsExpire(t *testing.T) {
	l := newLinkToPausedNode(t)
	needsSuccessor, err := l.openConnection()
	require.NoError(t, err)
	stream := l.stream.Load()
	for frame := make([]byte, direct.MaxFrameSize); stream.Send(frame); {
	}
	select {
	case <-needsSuccessor:
	case <-time.After(20 * time.Second):
		require.Fail(t, "the connection is still in use")
	}
}

func TestSilentConnectionOutlastsAPauseAndIsThenClosed(t *testing.T) {
	l := newLinkToPausedNode(t)
	conn, err := net.Dial("tcp", l.getAddress())
	require.NoError(t, err)
	stream, err := transport.OpenStream(t.Context(), conn, pki.NewClientConfig(pki.AnyAuthority, 0), maxClientUnsentSize)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		l.sendPings(ctx, stream, new(pingTimer), l.getAddress(), func() {})
		require.InDelta(t, 30, time.Since(startTime).Seconds(), 2)
	})
	require.False(t, stream.Send(direct.PingFrame))
}

func TestOnlyTheAnswerToTheLastPingGivesARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pings pingTimer
		for range 2 {
			pings.recordPing()
			time.Sleep(time.Second)
		}
		require.Zero(t, pings.measureRoundTrip(&direct.Status{}))
		require.Zero(t, pings.measureRoundTrip(&direct.Status{MustRenew: true}))
		require.Equal(t, time.Second, pings.measureRoundTrip(&direct.Status{}))
	})
}

func TestProbeIsNotQueuedBehindAnUnansweredOne(t *testing.T) {
	g := &group{}
	g.links[0] = newLinkToPausedNode(t)
	_, err := g.links[0].openConnection()
	require.NoError(t, err)
	// These would be more than the stream and the kernel hold.
	for range 2_000_000 {
		if !g.sendMessage(0, &wire.Message{Kind: wire.KindProbe}) {
			require.Fail(t, "the probes have filled the stream")
		}
	}
}
