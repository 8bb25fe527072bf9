// Package localcluster runs a cluster on one machine, with one background
// process per node. Nothing restarts a node that exits.
//
// Its directory is both the operator directory and the host directory of
// package provision, so a stopped node finds the newest topology when it starts.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// MaxNodeCount bounds a local cluster.
const MaxNodeCount = 2002

const (
	// markerName is the file that distinguishes a local cluster from the operator directory of a fleet.
	markerName = "local-cluster"
	// A ready cluster is given this long to make all members current and to generate all spare keys.
	settleTimeout        = 10 * time.Second
	settleTimeoutPerNode = 100 * time.Millisecond
)

// ErrNotFound is returned by Open for a directory without a local cluster.
var ErrNotFound = errors.New("no local cluster")

// Options configure StartCluster and CreateCluster.
type Options struct {
	Directory string
	// Executable is the dilmun binary. The default is that of this process.
	Executable string
	// NodeCount is a multiple of 7. Zero selects 7, or the size of an existing
	// cluster. A larger count adds groups to an existing cluster.
	NodeCount int
	// Settings has zeros for the default values, or those of an existing cluster.
	Settings topology.Settings
}

// Cluster controls the processes of a local cluster. It is safe for concurrent
// use, also by several processes.
type Cluster struct {
	provision.Host
	executable string
	manifest   *provision.Manifest
}

// Open returns the existing cluster in a directory, or ErrNotFound. An empty
// executable selects that of this process.
func Open(directory, executable string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if !IsClusterDirectory(directory) {
		return nil, fmt.Errorf("%w in %s; `dilmun cluster up --dir D` creates one", ErrNotFound, directory)
	}
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	manifest, err := provision.LoadManifest(provision.GetManifestPath(directory))
	if err != nil {
		return nil, err
	}
	return &Cluster{Host: provision.Host{Directory: directory}, executable: executable, manifest: manifest}, nil
}

// IsClusterDirectory reports whether directory is that of a local cluster.
func IsClusterDirectory(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, markerName))
	return err == nil
}

// StartCluster creates or restarts a cluster, and returns when it can create keys and
// sign. It readmits the nodes if all were stopped for longer than the maximum absence. After an error,
// the nodes that have started keep running; if any may have, StartCluster also returns the cluster.
func StartCluster(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := CreateCluster(options)
	if err != nil {
		return nil, err
	}
	wasStopped := true
	for node := range cluster.GetNodeCount() {
		wasStopped = wasStopped && !cluster.IsRunning(node)
	}
	err = provision.RunInParallel(cluster.GetNodeCount(), func(node int) error {
		if err := cluster.StartNode(ctx, node); !errors.Is(err, ErrRunning) {
			return err
		}
		return cluster.ResumeNode(node)
	})
	if err != nil {
		return cluster, err
	}
	return cluster, cluster.waitUntilReady(ctx, wasStopped)
}

// readmitExpiredGroups readmits each group in which expiry leaves no quorum, except for the members that are declared lost.
// A group with a quorum was not stopped for too long, so its expired members had expired before.
func (c *Cluster) readmitExpiredGroups(ctx context.Context, sdk *client.Client, report *fleetstatus.Report, isReadmitted map[int]bool) error {
	expiredCounts := map[int]int{}
	for _, node := range report.Nodes {
		if node.State == client.NodeExpired && !isReadmitted[node.Node/seat.Count] {
			expiredCounts[node.Node/seat.Count]++
		}
	}
	maps.DeleteFunc(expiredCounts, func(_, count int) bool { return count < seat.Threshold })
	if len(expiredCounts) == 0 {
		return nil
	}
	operator, err := provision.OpenOperator(c.Directory)
	if err != nil {
		return err
	}
	defer operator.Close()
	var nodes []int
	for node := range c.GetNodeCount() {
		if expiredCounts[node/seat.Count] > 0 && !operator.Topology.GetMember(node).Lost {
			nodes, isReadmitted[node/seat.Count] = append(nodes, node), true
		}
	}
	if err := operator.ReadmitNode(nodes...); err != nil {
		return fmt.Errorf("readmit nodes %v, which were stopped for longer than the maximum absence: %w", nodes, err)
	}
	// A node acts on the order without a confirmation, and the caller's wait shows the result.
	_, _ = sdk.PushTopology(ctx, operator.Topology.Document)
	return nil
}

// StopNodes stops all nodes and keeps their data.
func (c *Cluster) StopNodes(ctx context.Context) error {
	// No limit applies, so that no node runs on for long without its peers.
	var group errgroup.Group
	for node := range c.GetNodeCount() {
		group.Go(func() error { return c.StopNode(ctx, node) })
	}
	return group.Wait()
}

// OpenClient returns a client with every role. The caller closes it.
func (c *Cluster) OpenClient(ctx context.Context, options client.Options) (*client.Client, error) {
	profile, err := client.LoadProfile(c.GetProfilePath())
	if err != nil {
		return nil, err
	}
	return client.New(ctx, profile, options)
}

// WaitUntilReady waits until every group can create keys and sign, and fails at
// once if a node that this needs has exited. It then waits for a limited time
// until all members are current and all spare keys exist, because a group that
// loses a member generates no more.
func (c *Cluster) WaitUntilReady(ctx context.Context) error { return c.waitUntilReady(ctx, false) }

func (c *Cluster) waitUntilReady(ctx context.Context, mayReadmit bool) error {
	sdk, err := c.OpenClient(ctx, client.Options{})
	if err != nil {
		return err
	}
	defer sdk.Close()
	var exitErr error
	isReadmitted := map[int]bool{}
	timeout := startTimeout + time.Duration(c.GetNodeCount())*time.Second/2
	err = fleetstatus.WaitUntil(ctx, sdk, timeout, func(report *fleetstatus.Report) error {
		readyErr := report.CheckReady()
		if readyErr != nil && mayReadmit {
			exitErr = c.readmitExpiredGroups(ctx, sdk, report, isReadmitted)
		}
		for _, node := range report.Nodes[:c.GetNodeCount()] {
			if readyErr != nil && !node.IsReachable && !c.IsRunning(node.Node) {
				exitErr = c.describeExit(node.Node)
				break
			}
		}
		if exitErr != nil {
			// This ends the wait.
			readyErr = nil
		}
		return readyErr
	})
	if err := cmp.Or(exitErr, err); err != nil {
		return fmt.Errorf("the cluster is not ready: %w", err)
	}
	signed, err := c.manifest.GetTopology()
	if err != nil {
		return err
	}
	// A partly assigned shard counts as one of the spare shards.
	minSpareCount := (signed.Settings.SpareShards-1)*signed.Settings.ShardSize + 1
	err = fleetstatus.WaitUntil(ctx, sdk, settleTimeout+time.Duration(c.GetNodeCount())*settleTimeoutPerNode, func(report *fleetstatus.Report) error {
		return cmp.Or(report.CheckCurrent(seat.Count), report.CheckSpareKeys(minSpareCount))
	})
	if errors.Is(err, fleetstatus.ErrTimeout) {
		return nil
	}
	return err
}

// GetNodeCount returns the number of nodes.
func (c *Cluster) GetNodeCount() int { return len(c.manifest.Nodes) }

// GetDirectory returns the cluster's absolute directory.
func (c *Cluster) GetDirectory() string { return c.Directory }

// GetProfilePath returns the profile of the cluster's operator.
func (c *Cluster) GetProfilePath() string { return provision.GetProfilePath(c.Directory) }

// GetAddresses returns the addresses of a node, which must be below GetNodeCount.
func (c *Cluster) GetAddresses(node int) provision.Addresses {
	return c.manifest.Nodes[node].GetAddresses()
}

// GetWitnessPath returns a node's witness. Removing it while the node is stopped has the effect of a reboot.
func (c *Cluster) GetWitnessPath(node int) string {
	return filepath.Join(startup.GetDefaultWitnessDirectory(), startup.GetWitnessName(c.manifest.ClusterID, node))
}

// GetLogPath returns the file to which a node's output is appended.
func (c *Cluster) GetLogPath(node int) string {
	return filepath.Join(c.GetNodeDirectory(node), "node.log")
}

func (c *Cluster) getPIDPath(node int) string {
	return filepath.Join(c.GetNodeDirectory(node), "node.pid")
}
