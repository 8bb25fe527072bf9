package node

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const (
	// authorityFetchInterval bounds the fetches, which anyone can cause by a handshake.
	authorityFetchInterval = 2 * time.Second
	authorityFetchTimeout  = 30 * time.Second
)

// reportUnknownAuthority implements pki.Roots.OnUnknownAuthority. The handshake fails, and is repeated after the fetch.
func (n *node) reportUnknownAuthority(number int) {
	select {
	case n.unknownAuthorities <- number:
	default:
	}
}

// fetchAuthorities follows a change of CA that this node has missed, until ctx ends. Only its peers would
// send it the topology with the new CA, and it refuses their certificates, so it asks their API without that check.
func (n *node) fetchAuthorities(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case number := <-n.unknownAuthorities:
			n.pollTopology(ctx, number)
			_ = wait.Sleep(ctx, authorityFetchInterval) // The select notices the end of ctx.
		}
	}
}

// pollTopology asks the peers, and node number if it is in another group.
func (n *node) pollTopology(ctx context.Context, number int) {
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, Dialer: n.dialer, GetTopology: n.topology.Load, AdoptTopology: backend{n}.AdoptTopology})
	defer router.Close()
	var nodes []*routing.Node
	for peer := range seat.Full.Without(n.seat).All() {
		nodes = append(nodes, router.GetNode(topology.GetNodeNumber(n.group, peer)))
	}
	if group, _ := topology.LocateNode(number); group != n.group && number < n.topology.Load().GetNodeCount() {
		nodes = append(nodes, router.GetNode(number))
	}
	if err := router.PollTopology(ctx, nodes, authorityFetchTimeout); err != nil {
		n.logger.Debug("cannot fetch a topology after a certificate of an unknown CA", "error", err)
	}
}
