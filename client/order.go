package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// OrderTimeout bounds the wait for members that have a topology but have not confirmed it.
	OrderTimeout = 20 * time.Second
	// A document above largeDocumentSize, such as one that restores keys, is sent only to a node that lacks it.
	largeDocumentSize = 256 << 10
	// maxReceiptRequestCount bounds the concurrent requests of one call.
	maxReceiptRequestCount = 256
)

// TopologyReceipt describes the topology that a node has durably stored.
type TopologyReceipt struct {
	topology.Receipt
	// Err is set if the node gave no receipt.
	Err error
	// Refusal is set if the node has refused the body of the document that was sent.
	Refusal error
}

// pushLargeDocument tries twice, because a node closes a connection that has sent a few such documents without a credential.
func pushLargeDocument(ctx context.Context, node *routing.Node, request *dilmunv1.PushTopologyRequest) (*dilmunv1.PushTopologyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, OrderTimeout)
	defer cancel()
	response, err := node.Cluster.PushTopology(ctx, request)
	if err != nil && apiwire.DecodeError(err).Code == apierror.Unavailable {
		return node.Cluster.PushTopology(ctx, request)
	}
	return response, err
}

// fetchReceipt sends request. It omits a large document if the node's receipt satisfies isStored, which may be nil.
func (c *Client) fetchReceipt(ctx context.Context, number int, request *dilmunv1.PushTopologyRequest, isStored func(*topology.Receipt) bool) TopologyReceipt {
	response, err := askNode(ctx, c, number, func(attemptCtx context.Context, node *routing.Node) (*dilmunv1.PushTopologyResponse, error) {
		if len(request.GetDocument())+len(request.GetCandidate()) <= largeDocumentSize {
			return node.Cluster.PushTopology(attemptCtx, request)
		}
		held, err := node.Cluster.PushTopology(attemptCtx, &dilmunv1.PushTopologyRequest{IsQuery: true})
		if err != nil || isStored != nil && isStored(new(decodeReceipt(held))) {
			return held, err
		}
		return pushLargeDocument(ctx, node, request)
	})
	return TopologyReceipt{Err: err, Receipt: decodeReceipt(response)}
}

// decodeReceipt accepts a nil response.
func decodeReceipt(response *dilmunv1.PushTopologyResponse) topology.Receipt {
	receipt := topology.Receipt{
		ID:       topology.ID{Version: response.GetVersion(), Digest: response.GetDigest()},
		IsProven: response.GetIsProven(), IsLogged: response.GetIsLogged(), IsCurrent: response.GetIsCurrent(), GroupStarts: topology.GroupStarts(response.GetGroupStarts()),
	}
	if response != nil {
		receipt.SignedRosterVersion = response.SignedRosterVersion
	}
	if codec.Unmarshal(response.GetOrderStatus(), &receipt.OrderStatus) != nil {
		receipt.OrderStatus = topology.OrderStatus{}
	}
	return receipt
}

// FetchTopologyReceipts asks every node which topology it has. The index is the node's number.
func (c *Client) FetchTopologyReceipts(ctx context.Context) []TopologyReceipt {
	receipts := make([]TopologyReceipt, c.GetNodeCount())
	var requests errgroup.Group
	requests.SetLimit(maxReceiptRequestCount)
	for number := range receipts {
		requests.Go(func() error {
			receipts[number] = c.ProposeTopology(ctx, number, nil)
			return nil
		})
	}
	_ = requests.Wait() // Each receipt has its own error.
	return receipts
}

// ProposeTopology asks one member of the root to have an approved document certified. Without a candidate, it only fetches the receipt.
func (c *Client) ProposeTopology(ctx context.Context, number int, candidate []byte) TopologyReceipt {
	return c.fetchReceipt(ctx, number, &dilmunv1.PushTopologyRequest{IsQuery: true, Candidate: candidate}, nil)
}

// FetchNodeTopology returns one node's topology, even if it is older than the client's.
func (c *Client) FetchNodeTopology(ctx context.Context, number int) (Topology, error) {
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.GetTopologyResponse, error) {
		return node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{})
	})
	if err != nil {
		return Topology{}, err
	}
	signed, err := topology.ParseReceived(response.GetDocument(), c.operatorKey)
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
	receipt := c.fetchReceipt(ctx, number, &dilmunv1.PushTopologyRequest{Document: document}, nil)
	return receipt.ID.Version, receipt.Err
}

// CompareBranch asks one node which keys and names of a lost branch its group lacks. Both encodings are internal to `dilmun node restore-keys`.
func (c *Client) CompareBranch(ctx context.Context, number int, part []byte) ([]byte, error) {
	request := &auth.Request{Operation: auth.GetStatus}
	if err := c.authorizeRequest(request, nil); err != nil {
		return nil, err
	}
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.CompareBranchResponse, error) {
		return node.Cluster.CompareBranch(ctx, &dilmunv1.CompareBranchRequest{Authorization: apiwire.EncodeAuthorization(request), Part: part})
	})
	return response.GetComparison(), err
}
