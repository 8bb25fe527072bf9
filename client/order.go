package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// orderTimeout bounds the wait for members that have a topology but have not confirmed it.
	orderTimeout      = 20 * time.Second
	orderPollInterval = 100 * time.Millisecond
	// A document above largeDocumentSize, such as one that restores keys, is sent only to a node that lacks it.
	largeDocumentSize = 256 << 10
	// largeOrderTimeout replaces orderTimeout for such a document. A member gives no receipt while it parses one.
	largeOrderTimeout = time.Minute
)

// TopologyReceipt describes the topology that a node has durably stored.
type TopologyReceipt struct {
	topology.Receipt
	// Err is set if the node gave no receipt.
	Err error
}

// pushLargeDocument tries twice, because a node closes a connection that has sent a few such documents without a credential.
func pushLargeDocument(ctx context.Context, node *routing.Node, request *dilmunv1.PushTopologyRequest) (*dilmunv1.PushTopologyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, err := node.Cluster.PushTopology(ctx, request)
	if err != nil && apiwire.DecodeError(err).Code == apierror.Unavailable {
		return node.Cluster.PushTopology(ctx, request)
	}
	return response, err
}

// fetchReceipt sends request, whose document has the given ID. The zero ID matches no document.
func (c *Client) fetchReceipt(ctx context.Context, number int, request *dilmunv1.PushTopologyRequest, id topology.ID) TopologyReceipt {
	response, err := askNode(ctx, c, number, func(attemptCtx context.Context, node *routing.Node) (*dilmunv1.PushTopologyResponse, error) {
		if len(request.GetDocument()) <= largeDocumentSize {
			return node.Cluster.PushTopology(attemptCtx, request)
		}
		held, err := node.Cluster.PushTopology(attemptCtx, &dilmunv1.PushTopologyRequest{IsQuery: true})
		if err != nil || (topology.ID{Version: held.GetVersion(), Digest: held.GetDigest()}) == id {
			return held, err
		}
		return pushLargeDocument(ctx, node, request)
	})
	return TopologyReceipt{Err: err, Receipt: topology.Receipt{
		ID:       topology.ID{Version: response.GetVersion(), Digest: response.GetDigest()},
		IsProven: response.GetIsProven(), IsLogged: response.GetIsLogged(), IsCurrent: response.GetIsCurrent(), FirstUnloggedVersion: response.GetFirstUnloggedVersion(),
		SignedRosterVersion: getSignedRosterVersion(response), GroupStarts: topology.GroupStarts(response.GetGroupStarts()),
	}}
}

func (c *Client) fetchReceipts(ctx context.Context, nodeCount int, request *dilmunv1.PushTopologyRequest, id topology.ID) []TopologyReceipt {
	receipts := make([]TopologyReceipt, nodeCount)
	var group sync.WaitGroup
	for number := range receipts {
		group.Go(func() { receipts[number] = c.fetchReceipt(ctx, number, request, id) })
	}
	group.Wait()
	return receipts
}

// FetchTopologyReceipts asks every node which topology it has. The index is the node's number.
func (c *Client) FetchTopologyReceipts(ctx context.Context) []TopologyReceipt {
	return c.fetchReceipts(ctx, c.GetNodeCount(), &dilmunv1.PushTopologyRequest{IsQuery: true}, topology.ID{})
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
	receipt := c.fetchReceipt(ctx, number, &dilmunv1.PushTopologyRequest{Document: document}, topology.ID{})
	return receipt.ID.Version, receipt.Err
}

// PushTopology sends a signed topology to every node, and returns how many have
// stored it. It succeeds once 4 proven members of every group have applied this
// document from their log, with or without concurrent revocations. After CodeNoQuorum it may still take effect.
// It does not need an added group that has not started, because that adopts the document before its first key.
func (c *Client) PushTopology(ctx context.Context, document []byte) (acceptedCount int, err error) {
	if err := c.adoptTopology(ctx, document); err != nil {
		return 0, err
	}
	signed, err := topology.Parse(document, c.operatorKey)
	if err != nil {
		return 0, err
	}
	// isMerged says whether the document with an ID is signed with further revocations.
	isMerged := map[topology.ID]bool{}
	timeout, isLarge := orderTimeout, len(document) > largeDocumentSize
	if isLarge {
		timeout = largeOrderTimeout
	}
	for deadline := time.Now().Add(timeout); ; {
		startTime := time.Now()
		receipts := c.fetchReceipts(ctx, signed.GetNodeCount(), &dilmunv1.PushTopologyRequest{Document: document}, signed.ID)
		mayBeParsing := isLarge && time.Since(startTime) >= c.options.Timeout/2
		var unconfirmed []int
		var detail string
		acceptedCount = 0
		canComplete := true
		for group, members := range slices.Collect(slices.Chunk(receipts, seat.Count)) {
			storedCount, loggedCount, cause := countReceipts(members, signed.ID)
			isChanging := false
			if loggedCount < seat.Threshold {
				isChanging = c.relabelMergedReceipts(ctx, members, group*seat.Count, signed, isMerged)
				storedCount, loggedCount, cause = countReceipts(members, signed.ID)
			}
			acceptedCount += storedCount
			// The log of group 0 decides whether an added group is needed.
			maySkip := storedCount < seat.Threshold && signed.Groups[group].RecordsStart
			if loggedCount < seat.Threshold && (!maySkip || !signed.IsUnstarted(group, filterReceipts(receipts[:seat.Count], signed.ID))) {
				unconfirmed = append(unconfirmed, group)
				canComplete = canComplete && (storedCount >= seat.Threshold || isChanging || maySkip && unconfirmed[0] == 0)
				detail = fmt.Sprintf("in group %d, %d members stored it and %d applied it%s", group, storedCount, loggedCount, cause)
			}
		}
		if len(unconfirmed) == 0 {
			return acceptedCount, nil
		}
		if !canComplete && !mayBeParsing || time.Now().After(deadline) || wait.Sleep(ctx, orderPollInterval) != nil {
			return acceptedCount, apierror.New(apierror.NoQuorum, "fewer than %d members of groups %v confirmed topology version %d, which may still take effect: %s",
				seat.Threshold, unconfirmed, signed.Version, detail)
		}
	}
}

// relabelMergedReceipts gives the ID of signed to each receipt for a document that adds only revocations to it.
// isChanging reports that a node has replaced its document since its receipt.
func (c *Client) relabelMergedReceipts(ctx context.Context, members []TopologyReceipt, firstNode int, signed *topology.Signed, isMerged map[topology.ID]bool) (isChanging bool) {
	for index := range members {
		receipt := &members[index]
		if receipt.Err != nil || receipt.ID.Version <= signed.Version {
			continue
		}
		if _, isKnown := isMerged[receipt.ID]; !isKnown {
			fetched, _ := c.FetchNodeTopology(ctx, firstNode+index) // After an error the document is empty.
			if held, err := topology.Parse(fetched.Document, c.operatorKey); err == nil {
				isMerged[held.ID] = held.ApprovedID == signed.ApprovedID && held.Supersedes(signed)
				isChanging = isChanging || held.ID != receipt.ID
			}
		}
		if isMerged[receipt.ID] {
			receipt.ID = signed.ID
		}
	}
	return isChanging
}

// filterReceipts returns the receipts for the topology with the given ID.
func filterReceipts(members []TopologyReceipt, id topology.ID) (receipts []topology.Receipt) {
	for _, receipt := range members {
		if receipt.Err == nil && receipt.ID == id {
			receipts = append(receipts, receipt.Receipt)
		}
	}
	return receipts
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

// getSignedRosterVersion accepts a nil response.
func getSignedRosterVersion(response *dilmunv1.PushTopologyResponse) *uint64 {
	if response == nil {
		return nil
	}
	return response.SignedRosterVersion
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
