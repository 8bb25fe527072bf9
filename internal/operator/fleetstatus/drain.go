package fleetstatus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// DrainThreshold is the number of other current members at which a node may
	// stop. The group then still signs after one more failure.
	DrainThreshold = seat.Threshold + 1
	// StopWindow is the time after DrainNode within which the node may stop.
	StopWindow = 5 * time.Minute
	// maxLeaseAge leaves a lease time for StopWindow, and as much slack as it has used.
	maxLeaseAge = (apiwire.DrainLeaseDuration - StopWindow) / 2
	// maxLeaseAttempts ends a call whose node answers, but refuses the lease.
	maxLeaseAttempts = 3
)

// CheckDrain returns an error unless DrainThreshold other members of the node's group say that they are
// current, have one wire version and no lease, and wait for nothing, such as their own restart check.
// It also waits for ECDSA reserves that are filling, which bridge the node's absence. node must be in the report.
func (r *Report) CheckDrain(node int) error { return r.checkOtherMembers(node, false) }

// hasLeasePriority reports whether only leases keep node from stopping, and all of them are on nodes with higher numbers.
func (r *Report) hasLeasePriority(node int) bool {
	return r.checkOtherMembers(node, true) == nil &&
		!slices.ContainsFunc(r.ListMembers(r.Nodes[node].Group), func(other Node) bool { return other.IsDraining && other.Node < node })
}

func (r *Report) checkOtherMembers(node int, ignoresLeases bool) error {
	if r.Nodes[node].IsHidden {
		return fmt.Errorf("node %d runs, but does not answer this machine, so it can get no lease: %s", node, r.Nodes[node].Error)
	}
	for _, other := range r.ListMembers(r.Nodes[node].Group) {
		if other.Node != node && other.ECDSASource == apiwire.SourceFilling {
			return fmt.Errorf("node %d is filling its reserve for ECDSA", other.Node)
		}
	}
	return r.checkCount(r.Nodes[node].Group, node, DrainThreshold, "other current members", func(other Node) bool {
		return isCurrent(other) && other.WaitingFor == "" && (!other.IsDraining || ignoresLeases)
	})
}

// DrainCluster is the part of a cluster that DrainNode uses. *client.Client implements it.
type DrainCluster interface {
	GetStatus(context.Context) (*client.FleetStatus, error)
	LeaseDrain(ctx context.Context, node int, leaseID string) error
	CancelDrain(ctx context.Context, node int, leaseID string) error
}

// drainLease is one call's lease. Each has a new id, so that a delayed cancellation ends no later one.
type drainLease struct {
	cluster DrainCluster
	node    int
	// id is empty unless the node may have the lease.
	id        string
	startTime time.Time
}

func (l *drainLease) takeLease(ctx context.Context) error {
	l.cancelLease(ctx)
	l.id, l.startTime = rand.Text(), time.Now()
	err := l.cluster.LeaseDrain(ctx, l.node, l.id)
	if err != nil {
		l.cancelLease(ctx)
		return fmt.Errorf("cannot take the lease: %w; a node of an earlier release needs that release's `node drain`", err)
	}
	return nil
}

func (l *drainLease) cancelLease(ctx context.Context) {
	if l.id != "" {
		// A lease that stays only delays other calls, until it ends by itself.
		_ = l.cluster.CancelDrain(context.WithoutCancel(ctx), l.node, l.id)
		l.id = ""
	}
}

// DrainNode returns once CheckDrain has passed on a status that it has read after taking a lease on node. Of any
// calls that succeed, the one with the last lease has therefore seen all others, and counted none of their nodes.
// A node that is down gets no lease, and no call counts it.
func DrainNode(ctx context.Context, cluster DrainCluster, node int, timeout time.Duration) (hasLease bool, err error) {
	deadline, lease := time.Now().Add(timeout), drainLease{cluster: cluster, node: node}
	defer func() {
		if !hasLease {
			lease.cancelLease(ctx)
		}
	}()
	for followsLease, failureCount := false, 0; ; {
		fetchTime := time.Now()
		fleet, err := cluster.GetStatus(ctx)
		if err != nil {
			return false, err
		}
		report := NewReport(fleet)
		switch err = report.CheckDrain(node); {
		case err != nil:
			// Among concurrent calls, one keeps its lease, and so succeeds once the others have yielded.
			if !report.hasLeasePriority(node) {
				lease.cancelLease(ctx)
			}
		case !report.Nodes[node].IsReachable:
			return false, nil
		case lease.id != "" && report.Nodes[node].IsDraining && time.Since(lease.startTime) < maxLeaseAge:
			return true, nil
		case followsLease:
			err = fmt.Errorf("node %d does not report its lease", node)
			lease.cancelLease(ctx)
		default:
			if err = lease.takeLease(ctx); err == nil {
				followsLease = true
				continue
			} else if failureCount++; failureCount == maxLeaseAttempts {
				return false, err
			}
		}
		if followsLease = false; time.Now().After(deadline) {
			return false, fmt.Errorf("%w after %v: %w", ErrTimeout, timeout, err)
		}
		// The random part separates the calls that have yielded at the same time.
		interval := getPollInterval(len(report.Nodes))
		if cause := wait.Sleep(ctx, interval+mathrand.N(interval+2*time.Since(fetchTime))); cause != nil {
			return false, errors.Join(cause, err)
		}
	}
}
