package routing

import (
	"context"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getSilence returns for how long the node has owed the answer to a probe at now.
// It is 0 for a node that answers, and the largest duration for one that has failed.
func (n *Node) getSilence(now time.Time) time.Duration {
	if since := n.silentSince.Load(); since != nil {
		return max(now.Sub(*since), 1)
	}
	return 0
}

// isUnresponsive reports whether the node has failed, or has ignored a probe for a third of timeout, and has answered nothing since.
func (n *Node) isUnresponsive(timeout time.Duration) bool {
	return n.getSilence(time.Now()) >= timeout/3 && !n.isBusy()
}

func (n *Node) recordAnswer() { n.silentSince.Store(nil) }

func (n *Node) recordFailure() { n.silentSince.Store(new(time.Time)) }

// startProbe tests the node in the background, so that no request does. It does
// nothing during another probe, and for failoverDelay after it.
func (n *Node) startProbe() {
	if n.isProbing.Swap(true) {
		return
	}
	n.silentSince.CompareAndSwap(nil, new(time.Now()))
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		// A node that does not serve stays silent, as does one that gives an error.
		if response, _ := n.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{}); response.GetIsServing() {
			n.recordAnswer()
		}
		time.AfterFunc(failoverDelay, func() { n.isProbing.Store(false) })
	}()
}

// countResponsive returns the number of nodes that are not unresponsive.
func countResponsive(nodes []*Node, timeout time.Duration) int {
	return len(slices.DeleteFunc(nodes, func(node *Node) bool { return node.isUnresponsive(timeout) }))
}

// HasQuorum reports whether at least 4 of the group's members are responsive.
func (r *Router) HasQuorum(group uint16) bool {
	return countResponsive(r.ListMembers(group, 0), DefaultQuorumTimeout) >= seat.Threshold
}
