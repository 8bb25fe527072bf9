package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// pushOrder ends every order. It succeeds once s.Confirmation holds, and then prints result or text.
func (s *operatorSession) pushOrder(ctx context.Context, result object, text string) error {
	if s.Confirmation.Kind == "" {
		acceptedCount, err := s.confirmVersion(ctx, result)
		if err != nil {
			return err
		}
		return s.app.printOrderResult(s.Topology, acceptedCount, result, text)
	}
	outcome, err := s.sendOrders(ctx)
	if err != nil {
		return err
	}
	if len(outcome.UnloggedGroups) > 0 {
		text += fmt.Sprintf("\nNodes %v report that they stored the order. No quorum has confirmed it in groups %v.", outcome.StoredNodes, outcome.UnloggedGroups)
		result["stored_nodes"] = outcome.StoredNodes
	}
	result["topology_version"], result["accepted_count"], result["node_count"] = s.Topology.Version, len(outcome.StoredNodes), s.Topology.GetNodeCount()
	return s.app.printResult(result, "%s", text)
}

// sendOrders completes an order for single groups.
func (s *operatorSession) sendOrders(ctx context.Context) (*ordering.Outcome, error) {
	outcome, err := ordering.SendOrders(ctx, s.sdk, s.Topology, s.NewOrders, s.Confirmation)
	if err != nil {
		return nil, err
	}
	// The other groups have not been asked again.
	for node := range min(len(outcome.Receipts), len(s.Survey.Receipts)) {
		if !slices.Contains(s.Confirmation.ListGroups(), node/seat.Count) {
			outcome.Receipts[node] = s.Survey.Receipts[node]
		}
	}
	outcome.ConflictingBodies, outcome.RootTopology = s.Survey.ConflictingBodies, cmp.Or(outcome.RootTopology, s.Survey.RootTopology)
	if err := cmp.Or(s.FollowSurvey(outcome.Survey), s.completeReplacements(), describePartialOutcome(outcome)); err != nil {
		return outcome, err
	}
	if s.NeedsPublication() {
		if err := s.publishOrders(ctx); err != nil {
			fmt.Fprintf(os.Stderr, "dilmun: warning: the order is in effect, but clients learn its addresses and member keys only after `dilmun fleet push`: %v\n", err)
		}
	}
	return outcome, nil
}

// describePartialOutcome returns outcome.Err, with the parts of the order that hold all the same.
func describePartialOutcome(outcome *ordering.Outcome) error {
	if outcome.Err == nil || len(outcome.AppliedOrders) == 0 {
		return outcome.Err
	}
	var parts, remedy string
	for _, order := range outcome.AppliedOrders {
		parts += "\n- " + order.Describe()
		if order.Kind == topology.OrderReplacement {
			remedy = "\nCopy manifest.json to the machines of those nodes, run `dilmun node install` there, and give the clients their addresses with `dilmun fleet push`."
		}
	}
	return fmt.Errorf("only these parts of the order are in effect:%s%s\nThe other parts have failed: %w", parts, remedy, outcome.Err)
}

// publishOrders needs the root, so its failure does not fail the order.
func (s *operatorSession) publishOrders(ctx context.Context) error {
	if !s.CanPublish() {
		return errors.New("that needs another approval")
	}
	if err := s.PublishOrders(); err != nil {
		return err
	}
	_, err := s.confirmVersion(ctx, object{})
	return err
}

func (s *operatorSession) completeReplacements() error {
	nodes, err := s.RecordConfirmation(s.Survey.IsReplaced)
	if err != nil || s.afterReplacements == nil {
		return err
	}
	return s.afterReplacements(nodes)
}

// confirmVersion sends the directory's topology to every node. The root has certified it, so it holds even where it does not arrive yet.
func (s *operatorSession) confirmVersion(ctx context.Context, result object, awaitedOrders ...topology.SignedOrder) (acceptedCount int, err error) {
	confirmation, err := s.sdk.ConfirmTopology(ctx, s.Topology, awaitedOrders...)
	if err != nil {
		return 0, err
	}
	reportUnstartedGroups(confirmation)
	switch root, refusing := int(s.Topology.Root.Group), ordering.ListRefusingGroups(confirmation, s.Topology); {
	case len(refusing) > 0:
		return 0, fmt.Errorf("%w\nThe order holds only in the other groups: %w", confirmation.Err, ordering.NewConflictError(refusing))
	case slices.Contains(confirmation.UnconfirmedGroups, root), confirmation.Err != nil && s.Confirmation.NeedsEveryGroup:
		return 0, fmt.Errorf("%w\nEach of those groups applies it as soon as it can. Run `dilmun fleet push` to confirm that, once `dilmun status` shows 4 current members in each", confirmation.Err)
	case confirmation.Err != nil:
		result["unconfirmed_groups"] = confirmation.UnconfirmedGroups
		fmt.Fprintf(os.Stderr, "dilmun: warning: the order holds, but groups %v have not confirmed it; they fetch it from the others when they return\n", confirmation.UnconfirmedGroups)
	}
	return confirmation.AcceptedCount, s.checkHandover(confirmation)
}

// checkHandover returns an error if a change of operators has skipped a group, which then still accepts the former operators' orders.
func (s *operatorSession) checkHandover(confirmation *client.Confirmation) error {
	for _, group := range confirmation.UnstartedGroups {
		if s.Confirmation.IsHandover && s.Topology.Groups[group].Checkpoint.Authority.ChainDigest != s.Topology.Authority.ChainDigest {
			return fmt.Errorf("fewer than %d members of group %d report the change of operators, so it may still accept orders of the replaced keys.\n"+
				"The order is in effect in the groups that have started. Start that group and run `dilmun fleet push`. Keep the replaced keys until `dilmun key create --group %[2]d` succeeds",
				seat.Threshold, group)
		}
	}
	return nil
}

func reportUnstartedGroups(confirmation *client.Confirmation) {
	if groups := confirmation.UnstartedGroups; len(groups) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: groups %v do not answer and have no key yet; they apply the order before their first one\n", groups)
	}
}

func (a *application) printOrderResult(signed *topology.Signed, acceptedCount int, result object, text string) error {
	result["topology_version"], result["accepted_count"], result["node_count"] = signed.Version, acceptedCount, signed.GetNodeCount()
	return a.printResult(result, "%s\n%d of %d nodes accepted topology version %d.", text, acceptedCount, signed.GetNodeCount(), signed.Version)
}

type fleetPushCommand struct{}

// Run sends only what is in effect already: the directory saves no other order.
func (fleetPushCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.Survey.CheckConflict(); err != nil {
		return err
	}
	// Only a new version ends a conflict of an earlier release.
	if len(session.Survey.ConflictingBodies) > 0 || session.HasUnknownHomeGroups() {
		if err := session.PublishOrders(); err != nil {
			return err
		}
	}
	session.Confirmation = ordering.Confirmation{NeedsEveryGroup: true, IsHandover: true}
	acceptedCount, pushErr := session.confirmVersion(ctx, object{}, session.Topology.Orders...)
	if err := cmp.Or(session.followNodes(ctx), session.completeReplacements(), errors.Join(pushErr, session.refusals)); err != nil {
		return err
	}
	if session.NeedsPublication() {
		if err := session.PublishOrders(); err != nil {
			return err
		}
		return session.pushOrder(ctx, object{}, "The topology is pushed.")
	}
	return session.app.printOrderResult(session.Topology, acceptedCount, object{}, "The topology is pushed.")
}

// rootFlag lets an order that may be what the groups lack for a quorum do without one.
type rootFlag struct {
	Root *int `placeholder:"G" help:"Also move the root to group G, which may be the present one. The order then needs no certificate, as for 'fleet move-root'."`
	discardFlag
}

type discardFlag struct {
	DiscardConflicts bool `help:"Move the root although that drops a group, or the retirement of a CA, that only a conflicting topology has, or revokes a credential in doubt."`
}

// applyRootFlag warns of each group whose version the move cannot know.
func (s *operatorSession) applyRootFlag(flags rootFlag) error {
	group := flags.Root
	if group == nil {
		return nil
	}
	if *group < 0 || *group >= len(s.Topology.Groups) {
		return fmt.Errorf("the root's group is %d, expected 0 to %d", *group, len(s.Topology.Groups)-1)
	}
	if err := s.checkRoot(*group); err != nil {
		return err
	}
	if silent := s.Survey.ListSilentGroups(); len(silent) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: warning: groups %v do not answer; one that has a later version than %d refuses this one, until you repeat the order while its members answer\n", silent, s.Topology.ApprovedID.Version)
	}
	for _, conflicting := range s.ListConflictingBodies() {
		if ids := s.Topology.ListRevokedBy(conflicting); len(ids) > 0 {
			fmt.Fprintf(os.Stderr, "dilmun: warning: the move revokes the credentials %q, which a conflicting topology may have revoked\n", ids)
		}
		moved := s.PreviewMove()
		for _, credential := range conflicting.Credentials {
			if s.Topology.FindCredential(credential.ID) != nil {
				continue
			}
			verb := "discards"
			if kept := moved.FindCredential(credential.ID); kept != nil && kept.PublicKey == credential.PublicKey {
				verb = "keeps"
			}
			fmt.Fprintf(os.Stderr, "dilmun: warning: the move %s credential %q, which only a conflicting topology has\n", verb, credential.ID)
		}
		for _, difference := range s.ListDiscardedValues(conflicting) {
			fmt.Fprintf(os.Stderr, "dilmun: warning: the move discards %s = %.64q of a conflicting topology\n", difference.Field, fmt.Sprint(difference.Old))
		}
	}
	if s.Survey.HasLostGroupKey(*group) && !s.Survey.HasLostEveryGroupKey() {
		fmt.Fprintf(os.Stderr, "dilmun: warning: group %d lacks the shares of its group key, so it can certify no later version\n", *group)
	}
	s.NextRootGroup, s.DiscardsConflicts = new(uint16(*group)), flags.DiscardConflicts
	return nil
}

// checkRoot returns an error if the root must not move to group.
func (s *operatorSession) checkRoot(group int) error {
	// A move to the present root loses nothing, and may end a conflict.
	if group != int(s.Topology.Root.Group) && s.Survey.HasLostGroupKey(group) && !s.Survey.HasLostEveryGroupKey() {
		return fmt.Errorf("group %d lacks the shares of its group key, so it can certify no version; name another group", group)
	}
	if s.Confirmation.NeedsRunningRoot && slices.Contains(s.Survey.ListSilentGroups(), group) {
		return fmt.Errorf("fewer than %d members of group %d answer; name a group that has a quorum", seat.Threshold, group)
	}
	return nil
}

type fleetMoveRootCommand struct {
	Group int `arg:"" help:"The group that certifies the versions of the topology from now on."`
	discardFlag
}

func (c *fleetMoveRootCommand) Run(ctx context.Context, session *operatorSession) error {
	session.Confirmation.NeedsRunningRoot = true
	if err := session.applyRootFlag(rootFlag{&c.Group, c.discardFlag}); err != nil {
		return err
	}
	if err := session.MoveRoot(uint16(c.Group)); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"root_group": c.Group}, fmt.Sprintf("Group %d is the root.", c.Group))
}
