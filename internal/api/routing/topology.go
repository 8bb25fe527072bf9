package routing

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func (r *Router) getTopologyVersion() uint64 {
	if current := r.config.GetTopology(); current != nil {
		return current.Version
	}
	return 0
}

// getKnownVersion returns the highest version of node's topology that needs no fetch. A version up
// to the Router's own can be a later approved order, if the Router's topology has revocations that node lacks.
func (r *Router) getKnownVersion(node *Node) uint64 {
	current := r.config.GetTopology()
	if current == nil || r.config.AdoptTopology == nil {
		return r.getTopologyVersion()
	}
	return min(current.Version, max(current.ApprovedID.Version, node.fetchedVersion.Load()))
}

func (r *Router) needsDocument(node *Node, version uint64) bool {
	return r.config.NeedsDocument != nil && r.config.NeedsDocument(node.Number, version)
}

// ObserveVersion fetches the node's topology in the background if version may be newer, and those of its group if it may conflict.
func (r *Router) ObserveVersion(node *Node, version uint64) {
	if r.config.AdoptTopology != nil && version > r.getKnownVersion(node) {
		r.StartPoll(func() []*Node { return []*Node{node} })
	} else if version < r.getKnownVersion(node) && r.needsDocument(node, version) {
		group, _ := topology.LocateNode(node.Number)
		r.StartPoll(func() []*Node { return r.ListMembers(group, 0) })
	}
}

// StartPoll runs PollTopology in the background, unless another has just started.
func (r *Router) StartPoll(listNodes func() []*Node) {
	r.backgroundPolls.Do(func() {
		// A failure is ignored: the next response or failed call starts another poll.
		go func() { _ = r.PollTopology(context.Background(), listNodes(), connectTimeout) }()
	})
}

// fetchTopology returns the version of the node's topology, and adopts a newer one if the Router can.
func (r *Router) fetchTopology(ctx context.Context, node *Node) (version uint64, err error) {
	response, err := node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{KnownVersion: r.getKnownVersion(node)})
	if err == nil && len(response.GetDocument()) > 0 && r.config.AdoptTopology != nil {
		err = r.config.AdoptTopology(ctx, response.GetDocument())
		node.fetchedVersion.Store(response.GetVersion())
	} else if err == nil && r.needsDocument(node, response.GetVersion()) {
		// After an error, the next poll asks again.
		if whole, err := node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{}); err == nil {
			r.config.CompareTopology(node.Number, whole.GetVersion(), whole.GetDocument())
		}
	}
	return response.GetVersion(), err
}

// PollTopology asks nodes in parallel, and adopts the newest topology that they have.
// It waits failoverDelay for the others after the first answer, and fails only if none answers within timeout.
func (r *Router) PollTopology(ctx context.Context, nodes []*Node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			_, err := r.fetchTopology(ctx, node)
			if err != nil {
				err = apierror.New(apierror.Unavailable, "none of %d nodes supplied a topology; node %d at %s: %s",
					len(nodes), node.Number, node.Address, apiwire.DecodeError(err).Message)
			}
			results <- cmp.Or(r.CheckOpen(), err)
		}()
	}
	var lastErr error
	hasAnswer := false
	for range nodes {
		if err := <-results; err != nil {
			lastErr = err
		} else if !hasAnswer {
			hasAnswer = true
			time.AfterFunc(failoverDelay, cancel)
		}
	}
	if hasAnswer {
		return nil
	}
	return lastErr
}
