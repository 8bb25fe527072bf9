// Package routing sends API requests to the members of a group. It keeps the
// connections, hedges and fails over among members, and avoids those that
// missed. The SDK uses it for every request, and a node to forward one.
package routing

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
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
	// GetTopology returns the newest topology without blocking.
	GetTopology func() *topology.Signed
	// OnTopologyVersion receives the unverified version in each response. It
	// may be nil, and must not block.
	OnTopologyVersion func(node *Node, version uint64)
}

// Router is safe for concurrent use.
type Router struct {
	config Config
	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex sync.Mutex
	// nodes grows only with the addresses that the operator has signed. A node
	// closes the connection to its former address when that is idle.
	nodes  map[endpoint]*Node
	groups map[uint16]*groupState
	// throttles grows only with the groups and credentials that the operator has signed.
	throttles map[admission.Flow]*throttle
}

// groupState is separate for each group, so that the outage of one costs no other its failovers.
type groupState struct {
	budget  retry.Budget
	hedgers [classCount]retry.Hedger
}

type endpoint struct {
	number  int
	address string
}

// NewRouter returns a router that connects to each node on first use.
func NewRouter(config Config) *Router {
	r := &Router{config: config, nodes: map[endpoint]*Node{}, groups: map[uint16]*groupState{}, throttles: map[admission.Flow]*throttle{}}
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	return r
}

// GetBudget returns the budget for all extra attempts of the client on a group.
func (r *Router) GetBudget(group uint16) *retry.Budget { return &r.getGroup(group).budget }

func (r *Router) getGroup(group uint16) *groupState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.groups[group] == nil {
		g := &groupState{}
		for class, minDelay := range minHedgeDelays {
			// A new client's first attempt includes a handshake, and a hedge would add another.
			g.hedgers[class] = retry.Hedger{Budget: &g.budget, InitialDelay: retry.MaxHedgeDelay, MinDelay: minDelay}
		}
		r.groups[group] = g
	}
	return r.groups[group]
}

// GetNode returns the node with the given number, which must be in the topology.
func (r *Router) GetNode(number int) *Node { return r.getNode(r.config.GetTopology(), number) }

func (r *Router) getNode(t *topology.Signed, number int) *Node {
	return r.GetNodeAt(number, t.GetMember(number).APIAddress)
}

// GetNodeAt returns the node with the given number at the given address.
func (r *Router) GetNodeAt(number int, address string) *Node {
	key := endpoint{number, address}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.nodes[key] == nil {
		r.nodes[key] = newNode(r, number, address)
	}
	return r.nodes[key]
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
func (r *Router) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := *cmp.Or(r.config.Dialer, &net.Dialer{})
	dialer.Timeout = connectTimeout
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return boundConnection{connection, context.AfterFunc(r.lifetime, func() { connection.Close() })}, nil
}

type boundConnection struct {
	net.Conn
	unbind func() bool
}

func (c boundConnection) Close() error {
	c.unbind()
	return c.Conn.Close()
}

// ListMembers returns the members of a group in random order, with the avoided
// ones last. It returns none for a group that is not in the topology.
func (r *Router) ListMembers(group uint16) []*Node {
	t := r.config.GetTopology()
	if int(group) >= len(t.Groups) {
		return nil
	}
	preferred, avoided := make([]*Node, 0, seat.Count), []*Node(nil)
	for _, index := range rand.Perm(seat.Count) {
		if node := r.getNode(t, topology.GetNodeNumber(group, seat.Index(index))); node.checkAvoided() {
			avoided = append(avoided, node)
		} else {
			preferred = append(preferred, node)
		}
	}
	return append(preferred, avoided...)
}

// HasQuorum reports whether at least 4 of the group's members are not avoided.
func (r *Router) HasQuorum(group uint16) bool {
	members := r.ListMembers(group)
	return len(members) > 0 && !members[seat.Threshold-1].checkAvoided()
}
