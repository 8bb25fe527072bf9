package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// orderTimeout bounds the wait for members that have a topology but have not confirmed it.
	orderTimeout      = 20 * time.Second
	orderPollInterval = 100 * time.Millisecond
)

// TopologyReceipt describes the topology that a node has durably stored.
type TopologyReceipt struct {
	topology.Receipt
	// Err is set if the node gave no receipt.
	Err error
}

func (c *Client) fetchReceipt(ctx context.Context, number int, request *dilmunv1.PushTopologyRequest) TopologyReceipt {
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.PushTopologyResponse, error) {
		return node.Cluster.PushTopology(ctx, request)
	})
	return TopologyReceipt{Err: err, Receipt: topology.Receipt{
		ID:       topology.ID{Version: response.GetVersion(), Digest: response.GetDigest()},
		IsProven: response.GetIsProven(), IsLogged: response.GetIsLogged(), IsCurrent: response.GetIsCurrent(),
	}}
}

func (c *Client) fetchReceipts(ctx context.Context, nodeCount int, request *dilmunv1.PushTopologyRequest) []TopologyReceipt {
	receipts := make([]TopologyReceipt, nodeCount)
	var group sync.WaitGroup
	for number := range receipts {
		group.Go(func() { receipts[number] = c.fetchReceipt(ctx, number, request) })
	}
	group.Wait()
	return receipts
}

// FetchTopologyReceipts asks every node which topology it has. The index is the node's number.
func (c *Client) FetchTopologyReceipts(ctx context.Context) []TopologyReceipt {
	return c.fetchReceipts(ctx, c.GetNodeCount(), &dilmunv1.PushTopologyRequest{IsQuery: true})
}

// FetchNodeTopology returns one node's topology, even if it is older than the client's.
func (c *Client) FetchNodeTopology(ctx context.Context, number int) (Topology, error) {
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.GetTopologyResponse, error) {
		return node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{})
	})
	if err != nil {
		return Topology{}, err
	}
	signed, err := topology.Parse(response.GetDocument(), c.operatorKey)
	if err != nil {
		return Topology{}, err
	}
	// The document may be one that the client refuses to use.
	_ = c.adoptTopology(ctx, signed.Document)
	return Topology{Version: signed.Version, Document: signed.Document}, nil
}

// PushNodeTopology sends a signed topology to one node, at its address in the
// newest topology, and returns the version that the node holds afterwards.
func (c *Client) PushNodeTopology(ctx context.Context, number int, document []byte) (uint64, error) {
	if err := c.adoptTopology(ctx, document); err != nil {
		return 0, err
	}
	receipt := c.fetchReceipt(ctx, number, &dilmunv1.PushTopologyRequest{Document: document})
	return receipt.ID.Version, receipt.Err
}

// PushTopology sends a signed topology to every node, and returns how many have
// stored it. It succeeds once 4 proven members of every group have applied exactly
// this document from their log. After CodeNoQuorum it may still take effect.
func (c *Client) PushTopology(ctx context.Context, document []byte) (acceptedCount int, err error) {
	if err := c.adoptTopology(ctx, document); err != nil {
		return 0, err
	}
	signed, err := topology.Parse(document, c.operatorKey)
	if err != nil {
		return 0, err
	}
	for deadline := time.Now().Add(orderTimeout); ; {
		receipts := c.fetchReceipts(ctx, signed.GetNodeCount(), &dilmunv1.PushTopologyRequest{Document: document})
		var unconfirmed []int
		var detail string
		acceptedCount = 0
		canComplete := true
		for group, members := range slices.Collect(slices.Chunk(receipts, seat.Count)) {
			storedCount, loggedCount, cause := countReceipts(members, signed.ID)
			acceptedCount += storedCount
			if loggedCount < seat.Threshold {
				unconfirmed, canComplete = append(unconfirmed, group), canComplete && storedCount >= seat.Threshold
				detail = fmt.Sprintf("in group %d, %d members stored it and %d applied it%s", group, storedCount, loggedCount, cause)
			}
		}
		if len(unconfirmed) == 0 {
			return acceptedCount, nil
		}
		if !canComplete || time.Now().After(deadline) || wait.Sleep(ctx, orderPollInterval) != nil {
			return acceptedCount, apierror.New(apierror.NoQuorum, "fewer than %d members of groups %v confirmed topology version %d, which may still take effect: %s",
				seat.Threshold, unconfirmed, signed.Version, detail)
		}
	}
}

// countReceipts counts the members that have the topology with the given ID. cause describes one that has not.
func countReceipts(members []TopologyReceipt, id topology.ID) (storedCount, loggedCount int, cause string) {
	for _, receipt := range members {
		switch {
		case receipt.Err != nil:
			cause = fmt.Sprintf(" (%v)", receipt.Err)
		case receipt.ID != id:
			cause = fmt.Sprintf(" (one has the later version %d)", receipt.ID.Version)
		case receipt.IsLogged:
			storedCount, loggedCount = storedCount+1, loggedCount+1
		default:
			storedCount++
		}
	}
	return storedCount, loggedCount, cause
}
