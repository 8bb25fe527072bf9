package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// operatorSession is an open operator directory, with a client once it has a topology.
type operatorSession struct {
	*provision.Operator
	app *application
	sdk *client.Client
	// refusals describes the unconfirmed orders of this directory that followNodes has found to be without effect.
	refusals error
	// formerKey, unless it is zero, is the operator's statement of the member key that a reversal enrolls.
	formerKey roster.Key
	// afterReplacements, if set, runs once groups have confirmed the replacement of nodes.
	afterReplacements func(nodes []int) error
}

// openSession opens the operator directory of an enrolled cluster for an order, and brings it up to date with the nodes.
func (a *application) openSession(ctx context.Context) (*operatorSession, error) {
	session, err := a.openOperatorDirectory(ctx)
	if err == nil && session.Topology == nil {
		return nil, provision.ErrNotEnrolled
	}
	return session, err
}

// openOperatorDirectory locks the directory of the profile until Close or the end of the process. If it has a topology, it follows the nodes.
func (a *application) openOperatorDirectory(ctx context.Context) (*operatorSession, error) {
	directory, err := a.getProfileDirectory()
	if err != nil {
		return nil, err
	}
	session := &operatorSession{app: a}
	session.Operator, err = readUntilSignal(func() (*provision.Operator, error) { return provision.OpenOperator(directory) })
	if errors.Is(err, provision.ErrNoOperator) {
		return nil, fmt.Errorf("%w; this command needs the profile that `dilmun fleet enroll` or `dilmun cluster up` wrote, in its original directory", err)
	} else if err != nil || session.Topology == nil {
		return session, err
	}
	if err := session.SaveProfile(); err != nil {
		return nil, err
	}
	session.Certify = func(candidate *topology.Signed) (*topology.Signed, error) {
		return ordering.Certify(ctx, session.sdk, session.Topology, candidate)
	}
	if err := session.connectNodes(ctx); err != nil || !session.Survey.IsOwnDiscarded {
		return session, err
	}
	// A client never returns to a lower version, so it would keep the addresses and the groups of the discarded body.
	session.sdk.Close()
	return session, session.connectNodes(ctx)
}

// connectNodes opens the client with the directory's saved topology, and follows the nodes.
func (s *operatorSession) connectNodes(ctx context.Context) (err error) {
	if s.sdk, err = s.app.openClient(ctx); err != nil {
		return err
	}
	return s.followNodes(ctx)
}

// followNodes succeeds also while every node is down: no order from an outdated directory can undo another.
func (s *operatorSession) followNodes(ctx context.Context) error {
	ownVersion := s.Topology.Version
	survey, err := ordering.FetchSurvey(ctx, s.sdk, s.Topology)
	if err != nil {
		return err
	}
	if survey.IsOwnDiscarded {
		fmt.Fprintf(os.Stderr, "dilmun: warning: the root has a topology that conflicts with this directory's version %d, whose unconfirmed changes are discarded; repeat those orders\n", ownVersion)
	}
	if ids := survey.DroppedRevocations; len(ids) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: warning: a replaced operator revoked the credentials %q, but no quorum has confirmed that; they are valid until you revoke them again\n", ids)
	}
	for _, order := range survey.RefusedOrders {
		s.refusals = errors.Join(s.refusals, ordering.NewSupersededError(&order.Order))
		fmt.Fprintf(os.Stderr, "dilmun: warning: an unconfirmed order has no effect, because its group has logged another: %s\n", order.Describe())
	}
	return cmp.Or(survey.CheckReleases(), s.FollowSurvey(survey))
}

// surveyConflict returns nil, and downloads no document, if all logs have one body. It only warns of an error, because it adds to another result.
func (a *application) surveyConflict(ctx context.Context, sdk *client.Client) (survey *ordering.Survey) {
	loggedIDs := map[topology.ID]bool{}
	for members := range slices.Chunk(sdk.FetchTopologyReceipts(ctx), seat.Count) {
		for _, member := range members {
			if member.LoggedID != (topology.ID{}) && client.CountReceipts(members, func(other *topology.Receipt) bool { return other.LoggedID == member.LoggedID }) >= seat.Threshold {
				loggedIDs[member.LoggedID] = true
			}
		}
	}
	if len(loggedIDs) < 2 {
		return nil
	}
	signed, err := a.fetchTopology(ctx, sdk)
	if err == nil {
		survey, err = ordering.FetchSurvey(ctx, sdk, signed)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "dilmun: warning: the groups have different topologies, which could not be compared: %v\n", err)
	}
	return survey
}

// fetchTopology returns the newest topology that the profile or a node has.
func (a *application) fetchTopology(ctx context.Context, sdk *client.Client) (*topology.Signed, error) {
	newest, err := sdk.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	profile, err := a.loadProfile()
	if err != nil {
		return nil, err
	}
	var rootKey roster.Key
	if err := rootKey.UnmarshalText([]byte(profile.OperatorPublicKey)); err != nil {
		return nil, err
	}
	return topology.Parse(newest.Document, rootKey)
}
