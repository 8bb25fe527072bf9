// Package dialer is a client's end of the connections of package direct.
package dialer

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Config holds everything that a Pool uses.
type Config struct {
	Roots *pki.Roots
	// Dialer may be nil.
	Dialer        *net.Dialer
	CredentialID  string
	CredentialKey ed25519.PrivateKey
	// GetBudget returns a group's budget for extra attempts.
	GetBudget func(group uint16) *retry.Budget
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

	mutex  sync.Mutex
	groups map[uint16]*group
}

type group struct {
	coordinator  *coordinator.Coordinator
	links        [seat.Count]*link
	isUsed       atomic.Bool
	startDialing func()
	// isReady is closed once 4 members are connected, or each has been dialed. dialCount counts those first dials.
	isReady     chan struct{}
	reportReady func()
	dialCount   atomic.Int32
}

// NewPool returns a pool without connections. The caller must Close it.
func NewPool(config Config) *Pool {
	p := &Pool{config: config, groups: map[uint16]*group{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close closes all connections for good, and fails the calls in progress.
func (p *Pool) Close() { p.cancel() }

// getGroup requires a group of the topology.
func (p *Pool) getGroup(number uint16) *group {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.groups[number] == nil {
		g := &group{isReady: make(chan struct{})}
		g.reportReady = sync.OnceFunc(func() { close(g.isReady) })
		g.coordinator = coordinator.NewForClient(coordinator.Config{Send: g.sendMessage, Budget: p.config.GetBudget(number)})
		context.AfterFunc(p.ctx, g.coordinator.Close)
		for index := range seat.Full.All() {
			g.links[index] = &link{
				pool: p, coordinator: g.coordinator,
				node: topology.GetNodeNumber(number, index), seat: index, hasDialed: make(chan struct{}),
			}
		}
		g.startDialing = sync.OnceFunc(func() {
			for _, l := range g.links {
				go l.maintainConnection()
				go func() {
					<-l.hasDialed
					if g.dialCount.Add(1) == seat.Count || p.GetConnectedSeats(number).GetSize() >= seat.Threshold {
						g.reportReady()
					}
				}()
			}
		})
		p.groups[number] = g
	}
	return p.groups[number]
}

func (g *group) sendMessage(to seat.Index, m *wire.Message) bool {
	l := g.links[to]
	stream := l.stream.Load()
	if stream == nil {
		return false
	}
	if m.Kind == wire.KindStart || m.Kind == wire.KindProbe {
		defer stream.WatchDelivery()
		// A stream loses nothing, so a probe behind an unanswered message would only add to a slow member's queue.
		if l.awaitsAnswer.Swap(true) && m.Kind == wire.KindProbe {
			return true
		}
	}
	return stream.SendEncoding(m.AppendEncoding)
}

// Connect returns when one dial of every node has succeeded or failed, or ctx has ended.
func (p *Pool) Connect(ctx context.Context) {
	var links []*link
	for number := range p.config.GetTopology().Groups {
		g := p.getGroup(uint16(number))
		g.startDialing()
		links = append(links, g.links[:]...)
	}
	for _, l := range links {
		select {
		case <-l.hasDialed:
		case <-ctx.Done():
			return
		}
	}
}

// AwaitFirstDials waits up to timeout for the dials that a group's second signature starts. The members would
// coordinate a new client's first burst at 4 times the cost, and refuse a part of it.
func (p *Pool) AwaitFirstDials(ctx context.Context, group uint16, timeout time.Duration) {
	if g := p.getGroup(group); g.isUsed.Load() && g.dialCount.Load() < seat.Count {
		g.startDialing()
		select {
		case <-g.isReady:
		case <-ctx.Done():
		case <-time.After(timeout):
		}
	}
}

// PrepareSignature reports whether to call Sign. Otherwise the signers are up, but are not yet connected or refuse the connection.
// The group's second signature starts the dials, because a process that signs once would pay 7 handshakes for nothing.
func (p *Pool) PrepareSignature(group uint16) (isDirect bool) {
	g := p.getGroup(group)
	if g.isUsed.Swap(true) {
		g.startDialing()
	}
	connected := p.GetConnectedSeats(group)
	if connected.GetSize() >= seat.Threshold {
		return true
	}
	down := p.GetDownSeats(group)
	if down == seat.Full {
		// Sign has no fallback while all members are silent.
		return !slices.ContainsFunc(g.links[:], (*link).isFiltered)
	}
	return connected != 0 && down.GetSize() > seat.Count-seat.Threshold
}

// Sign is coordinator.Coordinator.Sign. The request needs no Signature.
func (p *Pool) Sign(ctx context.Context, request *auth.Request, timeout time.Duration, startFallback func()) (*coordinator.Result, error) {
	return p.getGroup(request.KeyID.Group).coordinator.Sign(ctx, request, timeout, startFallback)
}

// AnnounceBatch is coordinator.Coordinator.AnnounceBatch.
func (p *Pool) AnnounceBatch(request *auth.Request, size int) {
	p.getGroup(request.KeyID.Group).coordinator.AnnounceBatch(request, size)
}

// GetConnectedSeats returns the members of a group that have accepted the credential.
func (p *Pool) GetConnectedSeats(group uint16) seat.Set {
	links := &p.getGroup(group).links
	return seat.Full.Filter(func(index seat.Index) bool { return links[index].stream.Load() != nil })
}

// GetDegradedSeats returns the members of a group that ignore pings, have lost their connection or report that they are degraded.
func (p *Pool) GetDegradedSeats(group uint16) seat.Set {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g := p.groups[group]
	return seat.Full.Filter(func(index seat.Index) bool { return g != nil && g.links[index].isDegraded.Load() })
}

// GetUnresponsiveSeats returns the members of a group that are down, or connected and silent.
func (p *Pool) GetUnresponsiveSeats(group uint16) seat.Set {
	return p.GetDownSeats(group) | p.getGroup(group).coordinator.GetSilentSeats()&p.GetConnectedSeats(group)
}

// GetDownSeats returns the members of a group that have not answered since a connection or a dial failed.
func (p *Pool) GetDownSeats(group uint16) seat.Set {
	links := &p.getGroup(group).links
	return seat.Full.Filter(func(index seat.Index) bool { return links[index].isDown.Load() && links[index].stream.Load() == nil })
}
