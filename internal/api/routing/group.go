package routing

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxPolledGroupCount is the number of random groups whose members FindGroup asks, besides those of the root.
	maxPolledGroupCount = 2
	// groupPollInterval separates the starts of two polls, so that their cost does not grow with the number of requests.
	groupPollInterval = 20 * time.Millisecond
)

// groupPoll serves the calls of FindGroup that began before its start. A later call may follow an order that the poll has missed.
type groupPoll struct {
	// deadline is the latest among those calls. Router.groupPollMutex guards it until the start.
	deadline time.Time
	// isConfirmed is valid once done is closed.
	isConfirmed bool
	// hasNewGroups is closed once the topology has more groups than before the poll.
	hasNewGroups, done chan struct{}
}

// FindGroup reports whether the cluster has a group, if necessary in a newer topology, for which it also asks seeds.
//
// It returns false only if 4 serving members of the root have no newer topology, because the root has
// logged a group before its first key. Without that confirmation the error is NoQuorum, or that of ctx.
func (r *Router) FindGroup(ctx context.Context, group int, seeds []*Node, timeout time.Duration) (bool, error) {
	groupCount := r.countGroups()
	if group < groupCount {
		return group >= 0, nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	poll := r.joinGroupPoll(groupCount, seeds, time.Now().Add(timeout))
	for hasNewGroups, isConfirmed := poll.hasNewGroups, false; group >= r.countGroups(); {
		if isConfirmed {
			return false, nil
		} else if waitCtx.Err() != nil {
			return false, cmp.Or[error](r.CheckOpen(), ctx.Err(), apierror.New(apierror.NoQuorum,
				"group %d is not in topology version %d, and no 4 members of group %d confirmed that this version is the newest; %s", group, r.getTopologyVersion(), r.config.GetTopology().Root.Group, quorumRemedy))
		}
		select {
		case <-hasNewGroups:
			hasNewGroups = nil
		case <-poll.done:
			isConfirmed = poll.isConfirmed
			cancel()
		case <-waitCtx.Done():
		}
	}
	// The rest of the caller's timeout may be too short for a late attempt to start the probes that tell an outage from overload.
	for _, node := range r.ListMembers(uint16(group), 0) {
		node.startProbe()
	}
	return true, nil
}

func (r *Router) countGroups() int { return len(r.config.GetTopology().Groups) }

// joinGroupPoll returns a poll that has not started, and that does not time out before deadline.
func (r *Router) joinGroupPoll(groupCount int, seeds []*Node, deadline time.Time) *groupPoll {
	r.groupPollMutex.Lock()
	defer r.groupPollMutex.Unlock()
	poll := r.nextGroupPoll
	if poll == nil {
		poll = &groupPoll{hasNewGroups: make(chan struct{}), done: make(chan struct{})}
		r.nextGroupPoll = poll
		time.AfterFunc(groupPollInterval-time.Since(r.groupPollTime), func() {
			r.groupPollMutex.Lock()
			r.nextGroupPoll, r.groupPollTime = nil, time.Now()
			r.groupPollMutex.Unlock()
			poll.isConfirmed = r.runGroupPoll(poll, groupCount, seeds)
			close(poll.done)
		})
	}
	if deadline.After(poll.deadline) {
		poll.deadline = deadline
	}
	return poll
}

// runGroupPoll reports whether 4 serving members of the root have no newer topology than the Router.
func (r *Router) runGroupPoll(poll *groupPoll, groupCount int, seeds []*Node) (isConfirmed bool) {
	root := r.config.GetTopology().Root.Group
	nodes, others := slices.Concat(seeds, r.ListMembers(root, 0)), slices.DeleteFunc(rand.Perm(groupCount), func(group int) bool { return group == int(root) })
	for _, polled := range others[:min(len(others), maxPolledGroupCount)] {
		nodes = append(nodes, r.ListMembers(uint16(polled), 0)...)
	}
	ctx, cancel := context.WithDeadline(r.lifetime, poll.deadline)
	defer cancel()
	// A node that does not confirm the topology sends nil.
	confirmations := make(chan *Node, len(nodes))
	for _, node := range nodes {
		go func() {
			if !r.confirmTopology(ctx, node) {
				node = nil
			}
			confirmations <- node
		}()
	}
	confirmedSeats, reportNewGroups := seat.Set(0), sync.OnceFunc(func() { close(poll.hasNewGroups) })
	for range nodes {
		node := <-confirmations
		if r.countGroups() > groupCount {
			reportNewGroups()
		}
		if node != nil && node.Number/seat.Count == int(root) && r.config.GetTopology().Root.Group == root {
			if confirmedSeats = confirmedSeats.With(node.GetSeat()); confirmedSeats.GetSize() >= seat.Threshold {
				return true
			}
		}
	}
	return false
}

// confirmTopology reports whether node serves, and has no newer topology than the Router has after asking it.
func (r *Router) confirmTopology(ctx context.Context, node *Node) bool {
	// The probe is first: a member that lost its disk may have an old topology until it serves.
	probe, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
	if err != nil {
		return false
	}
	version, err := r.fetchTopology(ctx, node)
	return err == nil && probe.GetIsServing() && version <= r.getTopologyVersion()
}
