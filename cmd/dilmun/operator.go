package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// operatorSession is an open operator directory, with a client once it has a topology.
type operatorSession struct {
	*provision.Operator
	app *application
	sdk *client.Client
}

// runAsOperator calls run with the directory of the profile open. It first
// adopts a newer topology from the nodes, so that a directory that was restored
// from a backup signs no second topology under a version in use.
func (a *application) runAsOperator(ctx context.Context, run func(*operatorSession) error) error {
	directory, err := a.getProfileDirectory()
	if err != nil {
		return err
	}
	operator, err := provision.OpenOperator(directory)
	if errors.Is(err, provision.ErrNoOperator) {
		return fmt.Errorf("%w; this command needs the profile that `dilmun fleet enroll` or `dilmun cluster up` wrote, in its original directory", err)
	} else if err != nil {
		return err
	}
	defer operator.Close()
	session := &operatorSession{Operator: operator, app: a}
	if operator.Topology == nil {
		return run(session)
	}
	if err := operator.SaveProfile(); err != nil {
		return err
	}
	if session.sdk, err = a.openClient(ctx); err != nil {
		return err
	}
	defer session.sdk.Close()
	// An order must be possible while every node is down.
	if newest, err := session.sdk.FetchTopology(ctx); err == nil {
		signed, err := topology.Parse(newest.Document, operator.Manifest.OperatorKey)
		if err != nil {
			return err
		}
		if err := operator.AdoptTopology(signed); err != nil {
			return err
		}
	}
	return run(session)
}

// issueOrder calls change, which signs a new topology, and then pushes that to
// the nodes. change returns the result for JSON, and a sentence for people.
func (a *application) issueOrder(ctx context.Context, change func(*operatorSession) (object, string, error)) error {
	return a.runAsOperator(ctx, func(session *operatorSession) error {
		if session.Topology == nil {
			return provision.ErrNotEnrolled
		}
		result, text, err := change(session)
		if err != nil {
			return err
		}
		acceptedCount, err := session.pushTopology(ctx)
		if err != nil {
			return err
		}
		version, nodeCount := session.Topology.Version, session.Topology.GetNodeCount()
		result["topology_version"], result["accepted_count"], result["node_count"] = version, acceptedCount, nodeCount
		return a.printResult(result, "%s\n%d of %d nodes accepted topology version %d.", text, acceptedCount, nodeCount, version)
	})
}

// pushTopology sends the topology to every node, and fails unless it reached a
// member of each group, which passes it on. The nodes of a local cluster also
// read it from the file.
func (s *operatorSession) pushTopology(ctx context.Context) (acceptedCount int, err error) {
	errs := make([]error, s.Topology.GetNodeCount())
	if err := provision.RunInParallel(len(errs), func(node int) error {
		var version uint64
		if version, errs[node] = s.sdk.PushNodeTopology(ctx, node, s.Topology.Document); version > s.Topology.Version {
			return fmt.Errorf("node %d has topology version %d, which is newer than the operator's %d; repeat the command", node, version, s.Topology.Version)
		}
		return nil
	}); err != nil {
		return 0, err
	}
	_, localErr := s.app.openLocalCluster()
	for node, err := range errs {
		if err == nil {
			acceptedCount++
		}
		if node%seat.Count == 0 && localErr != nil && !slices.Contains(errs[node:][:seat.Count], nil) {
			return 0, fmt.Errorf("topology version %d is saved, but no member of group %d accepted it; run `dilmun fleet push` when one is reachable: %w",
				s.Topology.Version, node/seat.Count, err)
		}
	}
	return acceptedCount, nil
}
