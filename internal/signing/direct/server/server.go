// Package server is a signer's end of the connections of package direct.
package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// A client that is refused at maxConnectionCount signs through a member instead.
	maxConnectionCount  = 4096
	maxServerUnsentSize = 128 << 10
	// maxHeldFrameCount bounds the requests whose replies wait for one write.
	maxHeldFrameCount = 16
	// renewalGap separates two requests to renew a connection, so that handshakes take a small part of one core.
	// With many connections it is shorter, so that two rotations fit in the timeout of a refresh request.
	renewalGap     = 25 * time.Millisecond
	maxRenewalTime = 10 * time.Second
	// recoveryTime lets a node that returns finish its clients' handshakes, reach its other peers and make VOLEs, before it is preferred.
	recoveryTime = 2 * time.Second
	// checkInterval is the silence after which a connection is closed.
	checkInterval = direct.MaxSilence
)

// Config holds everything that a Server uses.
type Config struct {
	// Node is this node's number in the topology.
	Node int
	// GetTopology returns the newest topology without blocking.
	GetTopology func() *topology.Signed
	Signer      *signer.Signer
	// Batch, GetResponsivePeers and Registerer may be nil.
	Batch              *transport.WriteBatch
	GetResponsivePeers func() seat.Set
	Registerer         prometheus.Registerer
}

// Server is the signer's end of all direct connections. It is safe for concurrent use.
type Server struct {
	config Config
	// degradedTime is nil, or when a status last found a cause of Status.IsDegraded.
	degradedTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// connections holds whether each open connection must be renewed.
	connections      map[*serverConnection]bool
	current, pending memberKey
}

// memberKey is one of this node's member keys, with the time at which the Server first saw it.
type memberKey struct {
	key       roster.Key
	startTime time.Time
}

type serverConnection struct {
	*transport.Stream
	credential auth.ProvenCredential
}

// New returns a Server that serves nothing until RegisterProtocol.
func New(config Config) *Server {
	s := &Server{config: config, connections: map[*serverConnection]bool{}}
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dilmun_direct_connections", Help: "Open connections of clients that coordinate for themselves.",
	}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return float64(len(s.connections))
	})
	return s
}

// RegisterProtocol adds direct.ProtocolName to httpServer, which must have a TLSConfig and serve
// the returned listener. The connections close when ctx ends. chargeRateLimit is
// called for each authenticated request.
func (s *Server) RegisterProtocol(ctx context.Context, httpServer *http.Server, listener net.Listener, chargeRateLimit func(*topology.Credential) error) net.Listener {
	// With a TLSNextProto, HTTP/2 is no longer on by default.
	httpServer.Protocols = new(http.Protocols)
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetHTTP2(true)
	httpServer.TLSConfig = httpServer.TLSConfig.Clone()
	httpServer.TLSConfig.NextProtos = []string{"h2", "http/1.1", direct.ProtocolName}
	httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		direct.ProtocolName: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if stream, err := transport.AcceptStream(conn, maxServerUnsentSize); err == nil {
				defer context.AfterFunc(ctx, stream.Close)()
				defer stream.Close()
				stream.JoinBatch(s.config.Batch)
				s.serveStream(stream, chargeRateLimit)
			}
		},
	}
	return transport.NewStreamListener(listener)
}

// SetMemberKeys ties the connections to the node's member keys; pending may be zero.
//
// A copy of the node's memory contains the traffic keys, with which a thief
// could send requests in a client's name. That must end when the copy's member
// key does. So clients renew their connections one after another when a new key
// is pending, and those that are older than the current key are closed.
func (s *Server) SetMemberKeys(current, pending roster.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	switch current {
	case s.current.key:
	case s.pending.key:
		s.current = s.pending
	default:
		s.current = memberKey{current, now}
	}
	isPendingNew := pending != roster.Key{} && pending != s.pending.key
	if isPendingNew {
		s.pending = memberKey{pending, now}
	}
	var delay time.Duration
	for c := range s.connections {
		if c.GetStartTime().Before(s.current.startTime) {
			c.Close()
		} else if isPendingNew {
			time.AfterFunc(delay, func() { s.requestRenewal(c) })
			delay += s.getRenewalTimeLocked() / time.Duration(len(s.connections))
		}
	}
}

// GetRenewalTime returns the time in which SetMemberKeys asks all clients to renew their connections.
func (s *Server) GetRenewalTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getRenewalTimeLocked()
}

func (s *Server) getRenewalTimeLocked() time.Duration {
	return min(time.Duration(len(s.connections))*renewalGap, maxRenewalTime)
}

func (s *Server) requestRenewal(c *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isOpen := s.connections[c]; isOpen {
		s.connections[c] = true
		s.sendStatus(c.Stream, direct.Status{MustRenew: true})
	}
}

// checkDegradation returns Status.IsDegraded.
func (s *Server) checkDegradation() bool {
	if getPeers := s.config.GetResponsivePeers; s.config.Signer.Ring.LacksShares() || getPeers != nil && getPeers().GetSize() < seat.Threshold-1 {
		s.degradedTime.Store(new(time.Now()))
	}
	degradedTime := s.degradedTime.Load()
	return degradedTime != nil && time.Since(*degradedTime) < recoveryTime
}

func (s *Server) sendStatus(stream *transport.Stream, reply direct.Status) {
	reply.TopologyVersion, reply.SigningVersion = s.config.GetTopology().Version, wire.Version
	reply.IsDegraded = s.checkDegradation()
	stream.Send(direct.EncodeControlFrame(&reply))
}

func (s *Server) serveStream(stream *transport.Stream, chargeRateLimit func(*topology.Credential) error) {
	c, err := s.admitConnection(stream)
	if err != nil {
		s.sendStatus(stream, direct.Status{Refusal: err.Error()})
		return
	}
	defer s.removeConnection(c)
	stream.HoldWrites()
	s.sendStatus(c.Stream, direct.Status{})
	client := s.config.Signer.AttachClient(signer.ClientConfig{
		CredentialID: c.credential.GetID(),
		Authorize: func(request *auth.Request) error {
			credential, err := c.credential.VerifyRequest(s.config.GetTopology().Topology, request)
			if err != nil {
				return err
			}
			return chargeRateLimit(credential)
		},
		Send: func(payload []byte) {
			// A client that does not read must not keep a node signing.
			if !stream.Send(payload) {
				stream.Close()
			}
		},
	})
	defer client.Close()
	stream.ReleaseWrites()
	s.scheduleCheck(c)
	s.receiveFrames(c, client)
}

func (s *Server) admitConnection(stream *transport.Stream) (*serverConnection, error) {
	timer := time.AfterFunc(direct.HandshakeTimeout, stream.Close)
	defer timer.Stop()
	frame, err := stream.Receive(direct.MaxHelloSize)
	if err != nil {
		return nil, err
	}
	var clientHello direct.Hello
	if err := direct.DecodeControlFrame(frame, &clientHello); err != nil {
		return nil, fmt.Errorf("the hello is malformed: %w", err)
	}
	if clientHello.SigningVersion != wire.Version {
		return nil, fmt.Errorf("the client's signing messages have version %d, expected %d", clientHello.SigningVersion, wire.Version)
	}
	current := s.config.GetTopology()
	claim, err := direct.NewClaim(stream, current.ClusterID, s.config.Node, clientHello.CredentialID)
	if err != nil {
		return nil, err
	}
	credential, err := claim.Verify(current.Topology, clientHello.Signature)
	if err != nil {
		return nil, err
	}
	stream.MarkAuthenticated()
	c := &serverConnection{Stream: stream, credential: credential}
	return c, s.addConnection(c)
}

func (s *Server) addConnection(c *serverConnection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.GetStartTime().Before(s.current.startTime) || c.GetStartTime().Before(s.pending.startTime) {
		return fmt.Errorf("the connection is older than the member key of node %d; connect again", s.config.Node)
	}
	if len(s.connections) >= maxConnectionCount && !s.freeConnectionLocked(c.credential.GetID()) {
		return fmt.Errorf("node %d accepts %d direct connections, and this credential has its share of them", s.config.Node, maxConnectionCount)
	}
	s.connections[c] = false
	return nil
}

// freeConnectionLocked reports whether a credential may add a connection. At the limit, it closes one of the credential
// with the most. That must have at least 2 more, or two credentials would displace each other for ever.
func (s *Server) freeConnectionLocked(credentialID string) bool {
	counts, totalCount := map[string]int{}, 0
	var victim *serverConnection
	for other, mustRenew := range s.connections {
		// A connection that must be renewed does not count, or it would keep out its own successor.
		if id := other.credential.GetID(); !mustRenew {
			totalCount++
			if counts[id]++; victim == nil || counts[id] > counts[victim.credential.GetID()] {
				victim = other
			}
		}
	}
	if totalCount < maxConnectionCount {
		return true
	}
	if counts[victim.credential.GetID()] < counts[credentialID]+2 {
		return false
	}
	delete(s.connections, victim)
	victim.Close()
	return true
}

func (s *Server) removeConnection(c *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// scheduleCheck closes the connection once it is silent or revoked.
func (s *Server) scheduleCheck(c *serverConnection) {
	time.AfterFunc(checkInterval, func() {
		if _, err := c.credential.FindCredential(s.config.GetTopology().Topology); err == nil && c.CheckReceived() {
			s.scheduleCheck(c)
		} else {
			c.Close()
		}
	})
}

// receiveFrames runs until the connection fails or a frame is malformed. The
// replies to requests that arrived together share their arithmetic and one write, and none waits for
// a request that has yet to arrive.
func (s *Server) receiveFrames(c *serverConnection, client *signer.Client) {
	heldCount := 0
	releaseReplies := func() {
		if heldCount > 0 {
			heldCount = 0
			client.FinishBatches()
			c.ReleaseWrites()
		}
	}
	c.SetBeforeRead(func(mayBlock bool) {
		if mayBlock {
			releaseReplies()
		}
		s.config.Signer.RestoreStocks()
	})
	for {
		frame, err := c.Receive(direct.MaxFrameSize)
		if err != nil {
			return
		}
		if heldCount++; heldCount == 1 {
			c.HoldWrites()
		}
		if direct.IsControlFrame(frame) && len(frame) == len(direct.PingFrame) {
			s.sendStatus(c.Stream, direct.Status{})
		} else if !client.ReceiveBatched(frame) {
			return
		}
		if heldCount == maxHeldFrameCount {
			releaseReplies()
		}
	}
}
