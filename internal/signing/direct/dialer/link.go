package dialer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/tcpdial"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	maxClientUnsentSize = 4 << 20
	// Each ping gets a status, and keeps the node from closing an idle connection.
	pingInterval = 2 * time.Second
	// maxSilentPingCount is the number of unanswered pings after which a connection is dead.
	// The kernel of a paused member still acknowledges them, so it resumes without a handshake for each
	// of its clients. A lost machine or path ends the connection after direct.HandshakeTimeout.
	maxSilentPingCount = 15

	// maxSpareDialInterval replaces retry.MaxBackoff while the group has a quorum without the member. A returning
	// member reports for as long that it is degraded, so its handshakes spread over that time at no cost in latency.
	maxSpareDialInterval = 2 * time.Second
	// maxRefusedDialInterval applies to a node that answers, because each refusal costs it a handshake.
	maxRefusedDialInterval = policy.MaxFailurePeriod
	// minFilteredDialCount dials take about 3 s, which exceeds the restart of a node behind a TCP proxy.
	minFilteredDialCount = 16
)

var errRefused = errors.New("the node refused the connection")

// link keeps one connection to one member open.
type link struct {
	pool        *Pool
	coordinator *coordinator.Coordinator
	node        int
	seat        seat.Index
	// hasDialed is closed when the first dial has succeeded or failed.
	hasDialed chan struct{}
	// stream is nil while the member is not connected.
	stream atomic.Pointer[transport.Stream]
	// isDown applies while stream is nil.
	isDown atomic.Bool
	// closedDialCount counts the consecutive dials that were closed in the handshake without transport.ErrBusy.
	closedDialCount atomic.Int64
	// isDegraded is what the coordinator was last told.
	isDegraded atomic.Bool
	// awaitsAnswer is set from a start or a probe until the next frame.
	awaitsAnswer atomic.Bool
	// busyTimer ends the effect of the last busy alert. It belongs to maintainConnection.
	busyTimer *time.Timer
}

func (l *link) getAddress() string { return l.pool.config.GetTopology().FindMember(l.node).APIAddress }

// maintainConnection runs until the pool is closed. A connection stays in use until its successor is ready.
func (l *link) maintainConnection() {
	ctx, reportDial := l.pool.ctx, sync.OnceFunc(func() { close(l.hasDialed) })
	defer reportDial()
	for interval := retry.MinBackoff; ctx.Err() == nil; {
		startTime := time.Now()
		needsSuccessor, err := l.openConnection()
		l.recordDial(err)
		reportDial()
		switch {
		case err == nil:
			<-needsSuccessor
			interval = retry.MinBackoff
		case errors.Is(err, errRefused):
			interval = min(2*interval, maxRefusedDialInterval)
		default:
			interval = min(2*interval, maxSpareDialInterval)
		}
		// A restarted member that completes a quorum should have all handshakes before the requests of the first clients saturate it.
		dialTime := startTime.Add(addJitter(interval))
		for checkTime := startTime; checkTime.Before(dialTime); {
			checkTime = checkTime.Add(min(addJitter(retry.MaxBackoff), dialTime.Sub(checkTime)))
			if wait.Sleep(ctx, time.Until(checkTime)) != nil || !errors.Is(err, errRefused) && !l.hasQuorum() {
				break
			}
		}
	}
}

// addJitter separates the clients that lost a member at the same time.
func addJitter(interval time.Duration) time.Duration { return interval - rand.N(interval/2) }

// hasQuorum reports whether 4 members of the link's group are connected, and neither silent nor degraded.
func (l *link) hasQuorum() bool {
	group, _ := topology.LocateNode(l.node)
	return (l.pool.GetConnectedSeats(group) &^ l.pool.GetDegradedSeats(group) &^ l.coordinator.GetSilentSeats()).GetSize() >= seat.Threshold
}

// recordDial leaves isDown as it is after a connection that was closed in the handshake, as both a busy listener and a firewall do.
func (l *link) recordDial(err error) {
	operation, isOperation := errors.AsType[*net.OpError](err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, errRefused), isUnverified, isOperation && operation.Op == "remote error":
		l.isDown.Store(false)
	case err == nil, isOperation && operation.Op == "dial":
		l.isDown.Store(true)
	case errors.Is(err, context.DeadlineExceeded):
		// One handshake without an answer has taken as long as minFilteredDialCount closed ones.
		l.isDown.Store(true)
		l.closedDialCount.Store(minFilteredDialCount)
		return
	case !errors.Is(err, transport.ErrBusy):
		l.closedDialCount.Add(1)
		return
	}
	l.closedDialCount.Store(0)
}

// recordBusyAlert makes the member count as alive for policy.RequestTimeout, within which a busy listener repeats its alert.
func (l *link) recordBusyAlert() {
	reportBusy := func(isBusy bool) {
		if l.stream.Load() == nil {
			l.coordinator.RecordCondition(policy.Condition{Member: l.seat, IsDegraded: l.isDegraded.Load(), IsBusy: isBusy})
		}
	}
	if l.busyTimer != nil {
		l.busyTimer.Stop()
	}
	reportBusy(true)
	l.busyTimer = time.AfterFunc(policy.RequestTimeout, func() { reportBusy(false) })
}

// isFiltered reports whether a firewall seems to close or drop the direct handshakes. It may still pass HTTP.
func (l *link) isFiltered() bool { return l.closedDialCount.Load() >= minFilteredDialCount }

// openConnection puts a new connection into use. The returned channel is closed
// when that has failed or must be renewed.
func (l *link) openConnection() (needsSuccessor <-chan struct{}, err error) {
	config, address := &l.pool.config, l.getAddress()
	dialCtx, cancelDial := context.WithTimeout(l.pool.ctx, direct.HandshakeTimeout)
	defer cancelDial()
	conn, err := tcpdial.Dial(dialCtx, config.Dialer, address)
	if err != nil {
		return nil, err
	}
	defer acquireHandshakeSlot(l.pool.ctx)()
	ctx, cancel := context.WithTimeout(l.pool.ctx, direct.HandshakeTimeout)
	defer cancel()
	tlsConfig := pki.NewClientConfig(config.Roots, l.node)
	tlsConfig.NextProtos, tlsConfig.DynamicRecordSizingDisabled = []string{direct.ProtocolName}, true
	stream, err := transport.OpenStream(transport.WithBusyCallback(ctx, l.recordBusyAlert), conn, tlsConfig, maxClientUnsentSize)
	if err != nil {
		return nil, err
	}
	stream.SetAcknowledgementTimeout(direct.HandshakeTimeout)
	stopTimeout := context.AfterFunc(ctx, stream.Close)
	helloTime := time.Now()
	status, err := l.proveCredential(stream)
	if !stopTimeout() || err != nil {
		stream.Close()
		return nil, cmp.Or(err, ctx.Err())
	}
	if previous := l.stream.Swap(stream); previous != nil {
		// The replaced connection still delivers the replies to its requests.
		time.AfterFunc(coordinator.RequestTimeout, previous.Close)
	}
	renewal, requestRenewal := context.WithCancel(context.Background())
	// The hello's round trip saves the member a probe. The next ping corrects one that a busy listener has lengthened.
	l.handleStatus(&status, time.Since(helloTime), requestRenewal)
	go l.receiveFrames(stream, address, requestRenewal)
	return renewal.Done(), nil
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

func (l *link) handleStatus(status *direct.Status, roundTrip time.Duration, requestRenewal func()) {
	l.pool.config.OnTopologyVersion(l.node, status.TopologyVersion)
	if l.reportCondition(status.IsDegraded, roundTrip); status.MustRenew {
		requestRenewal()
	}
}

// reportCondition lets a light client learn of distances and failures from its pings, and not from a request.
func (l *link) reportCondition(isDegraded bool, roundTrip time.Duration) {
	l.isDegraded.Store(isDegraded)
	l.coordinator.RecordCondition(policy.Condition{Member: l.seat, IsDegraded: isDegraded, RoundTrip: roundTrip})
}

// pingTimer measures the round trips of one connection's pings, which are answered in order.
type pingTimer struct {
	mutex        sync.Mutex
	pendingCount int
	lastTime     time.Time
}

func (t *pingTimer) recordPing() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pendingCount, t.lastTime = t.pendingCount+1, time.Now()
}

// measureRoundTrip returns 0 unless status answers the last ping.
func (t *pingTimer) measureRoundTrip(status *direct.Status) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if status.MustRenew {
		return 0
	}
	if t.pendingCount--; t.pendingCount != 0 {
		return 0
	}
	return time.Since(t.lastTime)
}

func (l *link) receiveFrames(stream *transport.Stream, address string, requestRenewal func()) {
	ctx, cancel := context.WithCancel(l.pool.ctx)
	defer cancel()
	var pings pingTimer
	go l.sendPings(ctx, stream, &pings, address, requestRenewal)
	for {
		frame, err := stream.Receive(direct.MaxFrameSize)
		if err != nil {
			break
		}
		if l.awaitsAnswer.Store(false); !direct.IsControlFrame(frame) {
			l.coordinator.Receive(l.seat, frame)
		} else if status := new(direct.Status); direct.DecodeControlFrame(frame, status) == nil {
			l.handleStatus(status, pings.measureRoundTrip(status), requestRenewal)
		}
	}
	if l.stream.CompareAndSwap(stream, nil) {
		l.reportCondition(true, 0)
	}
	requestRenewal()
}

// sendPings closes the stream when ctx ends or the member is silent. It counts
// pings instead of time, so a client that was paused reads its backlog first.
func (l *link) sendPings(ctx context.Context, stream *transport.Stream, pings *pingTimer, address string, requestRenewal func()) {
	defer stream.Close()
	// The random phase spreads the pings of connections that were opened together.
	timer := time.NewTimer(rand.N(pingInterval))
	defer timer.Stop()
	for silentCount := 0; silentCount < maxSilentPingCount; timer.Reset(pingInterval) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if silentCount++; stream.CheckReceived() {
			silentCount = 0
		} else if l.stream.Load() == stream {
			l.reportCondition(true, 0)
		}
		if l.getAddress() != address {
			requestRenewal()
		}
		pings.recordPing()
		stream.Send(direct.PingFrame)
	}
}
