package dialer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	maxClientUnsentSize = 4 << 20
	// pingInterval is the silence after which the client sends a ping, which gets a status.
	pingInterval = time.Second
	// maxSilentPingCount is the number of unanswered pings after which a connection is out of use, until it answers.
	maxSilentPingCount = 4
	// maxSkippedPingCount bounds the time for which a busy connection gets no status.
	maxSkippedPingCount = 4

	// Dials are at least minDialInterval apart, and back off while they fail: at once, if the budget is spent.
	minDialInterval = 50 * time.Millisecond
	maxDialInterval = 500 * time.Millisecond
	// maxRefusedDialInterval applies to a node that answers, because each refusal costs it a handshake.
	maxRefusedDialInterval = 10 * time.Second
)

var errRefused = errors.New("the node refused the connection")

// link keeps one connection to one member open.
type link struct {
	pool        *Pool
	coordinator *coordinator.Coordinator
	budget      *retry.Budget
	node        int
	seat        seat.Index
	// hasDialed is closed when the first dial has succeeded or failed.
	hasDialed chan struct{}
	// current is the newest connection, or nil before the first.
	current atomic.Pointer[connection]
	// changed wakes maintainConnection.
	changed chan struct{}
}

type connection struct {
	*transport.Stream
	// isSilent is also true once the stream has failed.
	isSilent, mustRenew atomic.Bool
}

// getConnection returns nil while the member is not connected.
func (l *link) getConnection() *connection {
	if c := l.current.Load(); c != nil && !c.isSilent.Load() {
		return c
	}
	return nil
}

// requestSuccessor sets one of a connection's reasons for it.
func (l *link) requestSuccessor(reason *atomic.Bool) {
	reason.Store(true)
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (l *link) getAddress() string { return l.pool.config.GetTopology().GetMember(l.node).APIAddress }

// maintainConnection runs until the pool is closed. A connection stays open until its successor is
// ready, so a member that was only paused resumes without a handshake for each of its clients.
func (l *link) maintainConnection() {
	ctx, reportDial := l.pool.ctx, sync.OnceFunc(func() { close(l.hasDialed) })
	defer reportDial()
	for interval := minDialInterval; ctx.Err() == nil; {
		if c := l.getConnection(); c != nil && !c.mustRenew.Load() {
			select {
			case <-l.changed:
			case <-ctx.Done():
			}
			interval = minDialInterval
			continue
		}
		startTime := time.Now()
		err := l.openConnection()
		reportDial()
		switch {
		case err == nil:
			interval = minDialInterval
		case errors.Is(err, errRefused):
			interval = min(2*interval, maxRefusedDialInterval)
		case 2*interval < maxDialInterval && l.budget.TakeHedge():
			interval *= 2
		default:
			interval = maxDialInterval
		}
		_ = wait.Sleep(ctx, interval-time.Since(startTime)) // The loop condition checks ctx.
	}
}

// openConnection puts a new connection into use.
func (l *link) openConnection() error {
	config, address := &l.pool.config, l.getAddress()
	ctx, cancel := context.WithTimeout(l.pool.ctx, direct.HandshakeTimeout)
	defer cancel()
	tlsConfig := pki.NewClientConfig(config.Roots, l.node)
	tlsConfig.NextProtos, tlsConfig.DynamicRecordSizingDisabled = []string{direct.ProtocolName}, true
	stream, err := transport.DialStream(ctx, cmp.Or(config.Dialer, &net.Dialer{}), address, tlsConfig, maxClientUnsentSize)
	if err != nil {
		return err
	}
	stopTimeout := context.AfterFunc(ctx, stream.Close)
	status, err := l.proveCredential(stream)
	if !stopTimeout() || err != nil {
		stream.Close()
		return cmp.Or(err, ctx.Err())
	}
	c := &connection{Stream: stream}
	if previous := l.current.Swap(c); previous != nil {
		// The replaced connection still delivers the replies to its requests.
		time.AfterFunc(coordinator.RequestTimeout, previous.Close)
	}
	l.handleStatus(c, &status)
	go l.receiveFrames(c, address)
	return nil
}

// proveCredential returns the status with which the node has accepted the connection.
func (l *link) proveCredential(stream *transport.Stream) (status direct.Status, err error) {
	config := &l.pool.config
	if protocol := stream.GetConnectionState().NegotiatedProtocol; protocol != direct.ProtocolName {
		return status, fmt.Errorf("%w: its protocol is %q, expected %q", errRefused, protocol, direct.ProtocolName)
	}
	claim, err := direct.NewClaim(stream, config.GetTopology().ClusterID, l.node, config.CredentialID)
	if err != nil {
		return status, err
	}
	stream.Send(direct.EncodeControlFrame(&direct.Hello{CredentialID: config.CredentialID, Signature: claim.Sign(config.CredentialKey), SigningVersion: wire.Version}))
	frame, err := stream.Receive(direct.MaxFrameSize)
	if err == nil && (direct.DecodeControlFrame(frame, &status) != nil || status.Refusal != "" || status.SigningVersion != wire.Version) {
		err = fmt.Errorf("%w: %q", errRefused, status.Refusal)
	}
	return status, err
}

func (l *link) handleStatus(c *connection, status *direct.Status) {
	l.pool.config.OnTopologyVersion(l.node, status.TopologyVersion)
	if status.MustRenew {
		l.requestSuccessor(&c.mustRenew)
	}
}

func (l *link) receiveFrames(c *connection, address string) {
	ctx, cancel := context.WithCancel(l.pool.ctx)
	defer cancel()
	defer l.requestSuccessor(&c.isSilent)
	go l.sendPings(ctx, c, address)
	for {
		frame, err := c.Receive(direct.MaxFrameSize)
		if err != nil {
			return
		}
		if !direct.IsControlFrame(frame) {
			l.coordinator.Receive(l.seat, frame)
		} else if status := new(direct.Status); direct.DecodeControlFrame(frame, status) == nil {
			c.isSilent.Store(false)
			l.handleStatus(c, status)
		}
	}
}

// sendPings closes the connection when ctx ends. It counts pings instead
// of time, so a client that was paused reads its backlog first.
func (l *link) sendPings(ctx context.Context, c *connection, address string) {
	defer c.Close()
	// The random phase spreads the pings of connections that were opened together.
	timer := time.NewTimer(rand.N(pingInterval))
	defer timer.Stop()
	for silentCount, skippedCount := 0, 0; ; timer.Reset(pingInterval) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if silentCount++; c.CheckReceived() {
			silentCount = 0
		} else if silentCount >= maxSilentPingCount {
			l.requestSuccessor(&c.isSilent)
		}
		if l.getAddress() != address {
			l.requestSuccessor(&c.mustRenew)
		}
		if skippedCount++; silentCount > 0 || skippedCount > maxSkippedPingCount {
			skippedCount = 0
			c.Send(direct.PingFrame)
		}
	}
}
