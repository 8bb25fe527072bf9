package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// CreateCluster provisions a cluster, or applies options to an existing one. It starts no node.
func CreateCluster(options Options) (*Cluster, error) {
	if count := options.NodeCount; count < 0 || count > MaxNodeCount || count%seat.Count != 0 {
		return nil, fmt.Errorf("the node count is %d, expected a multiple of %d up to %d", count, seat.Count, MaxNodeCount)
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	operator, err := provision.OpenOperator(directory)
	if errors.Is(err, provision.ErrNoOperator) {
		operator, err = createOperator(directory, options)
	}
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	if !IsClusterDirectory(directory) {
		return nil, fmt.Errorf("%s is the operator directory of a fleet; choose another directory", directory)
	}
	if err := resizeCluster(operator, options.NodeCount); err != nil {
		return nil, err
	}
	if err := enrollNodes(operator, provision.Host{Directory: directory}); err != nil {
		return nil, err
	}
	if err := operator.UpdateSettings(options.Settings); err != nil {
		return nil, err
	}
	return Open(directory, options.Executable)
}

func createOperator(directory string, options Options) (*provision.Operator, error) {
	placements, err := AllocateAddresses(cmp.Or(options.NodeCount, seat.Count))
	if err != nil {
		return nil, err
	}
	operator, err := provision.CreateOperator(directory, topology.OperatorSet{}, provision.OverrideSettings(topology.NewSettings(), options.Settings), placements)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, markerName), nil, 0o600); err != nil {
		return nil, errors.Join(err, operator.Close())
	}
	return operator, nil
}

func resizeCluster(operator *provision.Operator, nodeCount int) error {
	switch existingCount := len(operator.Manifest.Nodes); {
	case nodeCount == 0 || nodeCount == existingCount:
		return nil
	case nodeCount < existingCount:
		return fmt.Errorf("the cluster has %d nodes and cannot shrink to %d; omit --nodes, or choose another directory", existingCount, nodeCount)
	}
	return operator.AddNodes(func(manifest *provision.Manifest) ([]provision.Placement, error) {
		return AllocateAddresses(nodeCount - len(manifest.Nodes))
	})
}

func getInitOptions(manifest *provision.Manifest, node int) provision.InitOptions {
	address := manifest.Nodes[node].Host
	return provision.InitOptions{ListenHost: address, MetricsHost: address, AllowCopyOnWrite: true, EnablePprof: true}
}

// enrollNodes sets up and enrolls the planned nodes.
func enrollNodes(operator *provision.Operator, host provision.Host) error {
	manifest, firstNode := operator.Manifest, operator.GetEnrolledCount()
	requests := make([]provision.Request, len(manifest.Nodes)-firstNode)
	err := provision.RunInParallel(len(requests), func(index int) (err error) {
		requests[index], err = host.InitNode(manifest, firstNode+index, getInitOptions(manifest, firstNode+index))
		return err
	})
	if err != nil {
		return err
	}
	if err := operator.EnrollNodes(requests); err != nil {
		return err
	}
	// This covers enrolled nodes too: an earlier run may have ended before this
	// step, or their certificates may have been renewed.
	_, err = host.InstallManifest(manifest)
	return err
}

// StageReplacement makes the keys of a node's successor, and leaves the node alone.
func (c *Cluster) StageReplacement(manifest *provision.Manifest, node int) (provision.Request, error) {
	return c.Host.StageReplacement(manifest, node, getInitOptions(manifest, node))
}
