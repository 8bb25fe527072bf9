// Package routing sends API requests to the members of a group. It keeps the
// connections, follows the topology and the rosters, and fails over from members that fail or are late.
// The SDK uses it for all but direct signatures, and a node to forward a request.
package routing

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/tcpdial"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// Protocol is the protocol and the encoding of API requests.
type Protocol uint8

// The protocols. All run over HTTP/2.
const (
	ConnectProtobuf Protocol = iota
	GRPC
	ConnectJSON
)

// Config holds everything that a Router uses.
type Config struct {
	Roots *pki.Roots
	// Dialer may be nil.
	Dialer   *net.Dialer
	Protocol Protocol
	// GetTopology returns the newest topology without blocking. Only PollTopology allows it to be nil.
	GetTopology func() *topology.Signed
	// GetDegradedSeats, unless it is nil, returns the members that a call asks last. It must not block.
	GetDegradedSeats func(group uint16) seat.Set
	// AdoptTopology must verify the document, which a node claims to be newer. Without it, the Router fetches none.
	AdoptTopology func(ctx context.Context, document []byte) error
	// OnUnreachableGroup, unless it is nil, is called repeatedly while a call reaches no member of its group. It must not block.
	OnUnreachableGroup func(group uint16)
	// NeedsDocument may be nil. If it holds for a node's version that is not newer, the Router passes that node's unverified document to CompareTopology.
	NeedsDocument   func(node int, version uint64) bool
	CompareTopology func(node int, version uint64, document []byte)
}

// Router is safe for concurrent use.
type Router struct {
	config Config
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// nodes maps an endpoint to its *Node. It grows only with the addresses that the operator
	// has signed. A node closes the connection to its former address when that is idle.
	nodes sync.Map
	// groups maps a group's number to its *groupState.
	groups sync.Map
	// backgroundPolls bounds the fetches that a node can cause by claiming a topology version that it does not have.
	backgroundPolls rate.Sometimes
	proofs          singleflight.Group

	// groupPollMutex guards the poll that has yet to start, which may be nil, and the start time of the last one.
	groupPollMutex sync.Mutex
	nextGroupPoll  *groupPoll
	groupPollTime  time.Time
}

type groupState struct {
	// Each group has its own budget, so that the outage of one costs no other its failovers.
	budget retry.Budget
	// crossGroupBudget is for the calls with NeedsOtherGroups.
	crossGroupBudget retry.Budget
	// alertTime is nil, or when a member last dropped a handshake because it was busy.
	alertTime atomic.Pointer[time.Time]
	// throttles maps a throttleID to its *throttle. It grows only with the credentials that the operator has signed.
	throttles sync.Map
	// mutex guards rosterCache and recovery, the last recovery order.
	mutex       sync.Mutex
	rosterCache *rosterCache
	recovery    topology.Recovery
}

type endpoint struct {
	number  int
	address string
}

// NewRouter returns a router that connects to each node on first use.
func NewRouter(config Config) *Router {
	r := &Router{config: config, backgroundPolls: rate.Sometimes{Interval: failoverDelay}}
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	return r
}

func (r *Router) getGroup(group uint16) *groupState {
	state, isKnown := r.groups.Load(group)
	if !isKnown {
		state, _ = r.groups.LoadOrStore(group, new(groupState))
	}
	return state.(*groupState)
}

// GetBudget returns the budget for all extra attempts of the client on a group.
func (r *Router) GetBudget(group uint16) *retry.Budget { return &r.getGroup(group).budget }

// GetNode returns the node with the given number, which must be in the topology.
func (r *Router) GetNode(number int) *Node {
	return r.GetNodeAt(number, r.config.GetTopology().FindMember(number).APIAddress)
}

// GetNodeAt returns the node with the given number at the given address.
func (r *Router) GetNodeAt(number int, address string) *Node {
	node, isKnown := r.nodes.Load(endpoint{number, address})
	if !isKnown {
		node, _ = r.nodes.LoadOrStore(endpoint{number, address}, newNode(r, number, address))
	}
	return node.(*Node)
}

// Close closes every connection, and fails the calls in flight and all later ones.
func (r *Router) Close() { r.endLifetime() }

// CheckOpen returns an error after Close.
func (r *Router) CheckOpen() error {
	if r.lifetime.Err() != nil {
		return apierror.New(apierror.InvalidArgument, "the client is closed")
	}
	return nil
}

// dialNode returns a connection that ends with the router.
func (r *Router) dialNode(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := tcpdial.Dial(ctx, r.config.Dialer, address)
	if err != nil {
		return nil, err
	}
	connection.OnForgotten = r.probeNodes
	return boundConnection{connection, context.AfterFunc(r.lifetime, func() { connection.Close() })}, nil
}

// probeNodes tests all connections at once. A NAT forgets many together, and a call would find them one by one.
func (r *Router) probeNodes() {
	for _, node := range r.nodes.Range {
		node.(*Node).startProbe()
	}
}

type boundConnection struct {
	*tcpdial.Conn
	unbind func() bool
}

func (c boundConnection) Write(data []byte) (int, error) {
	c.WatchDelivery()
	return c.Conn.Write(data)
}

func (c boundConnection) Close() error {
	c.unbind()
	return c.Conn.Close()
}

// ListMembers returns the members of a group in random order, without the excluded ones unless those are all, and probes the
// silent ones. It returns none for a group that is not in the topology.
func (r *Router) ListMembers(group uint16, excluded seat.Set) []*Node {
	members := make([]*Node, 0, seat.Count)
	for _, index := range rand.Perm(seat.Count) {
		if int(group) < len(r.config.GetTopology().Groups) && (!excluded.Has(seat.Index(index)) || excluded == seat.Full) {
			node := r.GetNode(topology.GetNodeNumber(group, seat.Index(index)))
			if members = append(members, node); node.silentSince.Load() != nil {
				node.startProbe()
			}
		}
	}
	return members
}
