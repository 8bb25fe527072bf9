package routing

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func (r *Router) getTopologyVersion() uint64 {
	if current := r.config.GetTopology(); current != nil {
		return current.Version
	}
	return 0
}

// ObserveVersion fetches the node's topology in the background if version is newer.
func (r *Router) ObserveVersion(node *Node, version uint64) {
	if r.config.AdoptTopology != nil && version > r.getTopologyVersion() {
		r.StartPoll(func() []*Node { return []*Node{node} })
	}
}

// StartPoll runs PollTopology in the background, unless another has just started.
func (r *Router) StartPoll(listNodes func() []*Node) {
	r.backgroundPolls.Do(func() {
		// A failure is ignored: the next response or failed call starts another poll.
		go func() { _ = r.PollTopology(context.Background(), listNodes(), connectTimeout) }()
	})
}

// PollTopology asks nodes in parallel, and adopts the newest topology that they have.
// It waits failoverDelay for the others after the first answer, and fails only if none answers within timeout.
func (r *Router) PollTopology(ctx context.Context, nodes []*Node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			response, err := node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{KnownVersion: r.getTopologyVersion()})
			if err == nil && len(response.GetDocument()) > 0 {
				err = r.config.AdoptTopology(ctx, response.GetDocument())
			}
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
