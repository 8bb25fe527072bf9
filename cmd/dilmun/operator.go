package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// operatorSession is an open operator directory, with a client once it has a topology.
type operatorSession struct {
	*provision.Operator
	sdk *client.Client
	// isOwnOrderDiscarded is the result of provision.Operator.Reconcile.
	isOwnOrderDiscarded bool
	// afterConfirmation, if set, completes an order once every group has applied it.
	afterConfirmation func() error
}

// runAsOperator calls run with the directory of the profile open. It first
// reconciles the directory with the nodes' topologies, because it may have been
// restored from a backup, or another copy may be in use.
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
	session := &operatorSession{Operator: operator}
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
	if err := session.reconcileTopology(ctx); err != nil {
		return err
	}
	return run(session)
}

// reconcileTopology succeeds also while every node is down: the nodes refuse an order that would undo another.
func (s *operatorSession) reconcileTopology(ctx context.Context) (err error) {
	receipts := s.sdk.FetchTopologyReceipts(ctx)
	known := map[topology.ID]*topology.Signed{s.Topology.ID: s.Topology}
	held, isProven := make([]*topology.Signed, len(receipts)), make([]bool, len(receipts))
	for node, receipt := range receipts {
		if receipt.Err != nil {
			continue
		}
		if known[receipt.ID] == nil {
			fetched, err := s.sdk.FetchNodeTopology(ctx, node)
			if err != nil {
				continue
			}
			signed, err := topology.Parse(fetched.Document, s.Manifest.OperatorKey)
			if err != nil {
				return err
			}
			known[signed.ID] = signed
		}
		held[node], isProven[node] = known[receipt.ID], receipt.IsProven
	}
	ownVersion := s.Topology.Version
	if s.isOwnOrderDiscarded, err = s.Reconcile(held, isProven); s.isOwnOrderDiscarded {
		fmt.Fprintf(os.Stderr, "dilmun: warning: this directory's unconfirmed orders up to topology version %d conflict with another copy's, and are discarded\n", ownVersion)
	}
	return err
}

// issueOrder is the path of every order. It calls change, which signs a new
// topology unless it repeats an order, and succeeds once 4 members of every group
// have applied that. change returns the result for JSON, and a sentence for people.
func (a *application) issueOrder(ctx context.Context, change func(*operatorSession) (object, string, error)) error {
	return a.runAsOperator(ctx, func(session *operatorSession) error {
		if session.Topology == nil {
			return provision.ErrNotEnrolled
		}
		result, text, err := change(session)
		if err != nil {
			return err
		}
		acceptedCount, err := session.sdk.PushTopology(ctx, session.Topology.Document)
		if err != nil {
			return fmt.Errorf("%w\nThe order is saved. Repeat the command to complete it, once `dilmun status` shows 4 current members in those groups", err)
		}
		if err := session.RecordConfirmation(); err != nil {
			return err
		}
		if session.afterConfirmation != nil {
			if err := session.afterConfirmation(); err != nil {
				return err
			}
		}
		version, nodeCount := session.Topology.Version, session.Topology.GetNodeCount()
		result["topology_version"], result["accepted_count"], result["node_count"] = version, acceptedCount, nodeCount
		return a.printResult(result, "%s\n%d of %d nodes accepted topology version %d.", text, acceptedCount, nodeCount, version)
	})
}
