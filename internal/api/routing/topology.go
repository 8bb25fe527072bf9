package routing

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// TopologyFollower fetches newer topologies from nodes.
type TopologyFollower struct {
	getVersion func() uint64
	adopt      func(ctx context.Context, document []byte) error
	// backgroundPolls bounds the fetches that a node can cause by claiming a version that it does not have.
	backgroundPolls rate.Sometimes
}

// NewTopologyFollower returns a follower that passes each document with a
// claimed version above getVersion to adopt, which must verify it.
func NewTopologyFollower(getVersion func() uint64, adopt func(ctx context.Context, document []byte) error) *TopologyFollower {
	return &TopologyFollower{getVersion: getVersion, adopt: adopt, backgroundPolls: rate.Sometimes{Interval: failoverDelay}}
}

// ObserveVersion fetches the node's topology in the background if version is newer.
func (f *TopologyFollower) ObserveVersion(node *Node, version uint64) {
	if version > f.getVersion() {
		f.StartPoll(func() []*Node { return []*Node{node} })
	}
}

// StartPoll runs Poll in the background, unless another has just started.
func (f *TopologyFollower) StartPoll(listNodes func() []*Node) {
	f.backgroundPolls.Do(func() {
		// A failure is ignored: the next response or failed call starts another poll.
		go func() { _ = f.PollTopology(context.Background(), listNodes(), connectTimeout) }()
	})
}

// PollTopology asks nodes in parallel, and adopts the newest topology that they have.
// It waits failoverDelay for the others after the first answer, and fails only if none answers within timeout.
func (f *TopologyFollower) PollTopology(ctx context.Context, nodes []*Node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			response, err := node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{KnownVersion: f.getVersion()})
			if err == nil && len(response.GetDocument()) > 0 {
				err = f.adopt(ctx, response.GetDocument())
			}
			if err != nil {
				err = apierror.New(apierror.Unavailable, "none of %d nodes supplied a topology; node %d at %s: %s",
					len(nodes), node.Number, node.Address, apiwire.DecodeError(err).Message)
			}
			results <- cmp.Or(node.router.CheckOpen(), err)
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
