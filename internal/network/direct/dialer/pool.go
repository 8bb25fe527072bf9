// Package dialer is a client's end of the connections of package direct.
package dialer

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Config holds everything that a Pool uses.
type Config struct {
	Roots *x509.CertPool
	// Dialer may be nil.
	Dialer        *net.Dialer
	CredentialID  string
	CredentialKey ed25519.PrivateKey
	// GetTopology returns the newest topology without blocking.
	GetTopology func() *topology.Signed
	// OnTopologyVersion receives the unverified version that a node reports. It must not block.
	OnTopologyVersion func(node int, version uint64)
}

// Pool is a client's coordinator and connections for each group that it has
// used. It is safe for concurrent use.
type Pool struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc

	mutex  sync.RWMutex
	groups map[uint16]*group
}

type group struct {
	coordinator *coordinator.Coordinator
	links       [seat.Count]*link
}

// NewPool returns a pool without connections. The caller must Close it.
func NewPool(config Config) *Pool {
	p := &Pool{config: config, groups: map[uint16]*group{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close closes all connections for good, and fails the calls in progress.
func (p *Pool) Close() {
	p.cancel()
	p.mutex.RLock()
	groups := slices.Collect(maps.Values(p.groups))
	p.mutex.RUnlock()
	for _, g := range groups {
		g.coordinator.Close()
	}
}

// getGroup starts to connect on first use. The group must be in the topology.
func (p *Pool) getGroup(number uint16) *group {
	p.mutex.RLock()
	g := p.groups[number]
	p.mutex.RUnlock()
	if g != nil {
		return g
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.groups[number] == nil {
		g = &group{}
		g.coordinator = coordinator.NewForClient(coordinator.Config{Send: g.sendMessage})
		for index := range seat.Full.All() {
			g.links[index] = &link{
				pool: p, coordinator: g.coordinator, node: topology.GetNodeNumber(number, index), seat: index, hasDialed: make(chan struct{}),
			}
		}
		for _, l := range g.links {
			go l.maintainConnection()
		}
		p.groups[number] = g
	}
	return p.groups[number]
}

func (g *group) sendMessage(to seat.Index, m *wire.Message) bool {
	stream := g.links[to].stream.Load()
	return stream != nil && stream.Send(m.Encode())
}

// Connect returns when one dial of every node has succeeded or failed, or ctx has ended.
func (p *Pool) Connect(ctx context.Context) {
	var links []*link
	for number := range p.config.GetTopology().Groups {
		links = append(links, p.getGroup(uint16(number)).links[:]...)
	}
	for _, l := range links {
		select {
		case <-l.hasDialed:
		case <-ctx.Done():
			return
		}
	}
}

// StartSign begins a request that needs no Signature. It returns nil if fewer
// than 4 members of the key's group are connected.
func (p *Pool) StartSign(request *auth.Request) *coordinator.Call {
	if p.ctx.Err() != nil || p.GetConnectedSeats(request.KeyID.Group).GetSize() < seat.Threshold {
		return nil
	}
	return p.getGroup(request.KeyID.Group).coordinator.StartCall(request)
}

// GetConnectedSeats returns the members of a group that have accepted the credential.
func (p *Pool) GetConnectedSeats(group uint16) seat.Set {
	links := &p.getGroup(group).links
	return seat.Full.Filter(func(index seat.Index) bool { return links[index].stream.Load() != nil })
}

// HoldWrites queues the frames for a group until release is called, so that
// several requests share one system call per member.
func (p *Pool) HoldWrites(group uint16) (release func()) {
	var streams []*transport.Stream
	for _, l := range p.getGroup(group).links {
		if stream := l.stream.Load(); stream != nil {
			stream.HoldWrites()
			streams = append(streams, stream)
		}
	}
	return func() {
		for _, stream := range streams {
			stream.ReleaseWrites()
		}
	}
}
