package provision

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// This file has the two paths to an order: updateTopology for the body, and updateOrders for single groups.

// draftSuccessor returns the next body with the effect of orders, and its base. The body publishes the effect of the base's orders, so those are the logged ones,
// and each that the body covers: every holder drops such an order, although a part of its effect, such as a signing hold, outlasts the order that overrides it.
func (o *Operator) draftSuccessor(orders ...topology.Order) (base *topology.Signed, next *topology.Topology, err error) {
	if o.Topology == nil {
		return nil, nil, ErrNotEnrolled
	}
	isLogged := func(order *topology.SignedOrder) bool { return o.Survey != nil && o.Survey.IsLogged(order) }
	if base, err = o.Topology.FilterOrders(isLogged); err != nil {
		return nil, nil, err
	}
	published := base.ApplyOrders(orders...)
	if base, err = o.Topology.FilterOrders(func(order *topology.SignedOrder) bool { return isLogged(order) || published.CoversOrder(&order.Order) }); err != nil {
		return nil, nil, err
	}
	next = base.DraftSuccessor().ApplyOrders(orders...)
	for group, checkpoint := range o.nextCheckpoints {
		next.Groups[group].Checkpoint = checkpoint
	}
	return base, next, nil
}

// updateTopology has the next body, which orders and change build, signed and certified, unless it changes nothing.
func (o *Operator) updateTopology(change func(*topology.Topology) error, orders ...topology.Order) error {
	base, next, err := o.draftSuccessor(orders...)
	if err != nil {
		return err
	}
	o.recordFirstNamespaces()
	if err := change(next); err != nil || o.NextRootGroup == nil && reflect.DeepEqual(next, base.DraftSuccessor()) {
		return err
	}
	if err := o.linkDraft(base, next); err != nil {
		return err
	}
	return o.signTopology(base, next)
}

// linkDraft sets the root and the parent of next.
func (o *Operator) linkDraft(base *topology.Signed, next *topology.Topology) error {
	next.RecordEarlierCheckpoints(base.Topology)
	next.RecordChanges(base)
	if o.Survey == nil {
		next.StartTerm(base.Root.Group)
		return nil
	}
	root := o.Survey.RootTopology
	if o.HasUnknownHomeGroups() {
		next.HomeGroupCount = root.CountHomeGroups()
	}
	if o.NextRootGroup != nil {
		o.supersedeBodies(base, next, *o.NextRootGroup, o.ListConflictingBodies())
		return o.checkDiscardedChanges(next)
	}
	if err := o.checkConflict(); err != nil {
		return err
	}
	// No move of the root would help. A log takes a term only after a body that it names, so it still takes one successor per version.
	if o.Survey.HasLostEveryGroupKey() {
		next.StartTerm(base.Root.Group)
		return nil
	}
	key, hasKey := o.Survey.FindGroupKey(base.Root.Group)
	if next.Root.GroupKey == (roster.Key{}) && !hasKey {
		return ordering.NewRootError(base.Root.Group, fmt.Sprintf("lacks %d current members that report its group key", seat.Threshold))
	}
	if base.Root.Term == "" {
		if root == nil {
			return o.newUnloggedBodyError(base)
		}
		for _, conflicting := range o.Survey.ConflictingBodies {
			if ids := base.ListPossiblyRevokedBy(conflicting); len(ids) > 0 {
				return fmt.Errorf("a conflicting topology may have revoked the keys of the credentials %q; run `dilmun fleet move-root 0`", ids)
			}
		}
		o.supersedeBodies(base, next, 0, o.Survey.ConflictingBodies)
		next.Parent = root.ApprovedID
	}
	next.Root.GroupKey = cmp.Or(next.Root.GroupKey, key)
	return nil
}

// newUnloggedBodyError says why the root's log lacks base, a body of an earlier release. Those put a replacement into the body, which then waits with it.
func (o *Operator) newUnloggedBodyError(base *topology.Signed) error {
	for _, node := range topology.ListNodes(base.Root.Group, seat.Full) {
		if o.Survey.IsReplacementWaiting(node) {
			return fmt.Errorf("the root cannot log topology version %d before the replacement of node %d, which an earlier release has ordered; "+
				"complete that with the remedies in `dilmun status`, or run `dilmun node replace %[2]d --withdraw`", base.Version, node)
		}
	}
	return ordering.NewRootError(base.Root.Group, fmt.Sprintf("lacks %d current members that have logged topology version %d", seat.Threshold, base.Version))
}

// checkConflict refuses a version that some groups would refuse, and that the next move of the root may discard. That move keeps a revocation.
func (o *Operator) checkConflict() error {
	if err := o.Survey.CheckConflict(); err != nil && (!o.Confirmation.NeedsEveryGroup || o.Confirmation.IsHandover) {
		return fmt.Errorf("no version of the topology is added: %w", err)
	}
	return nil
}

// supersedeBodies makes next, the successor of base, the first version of a term that also supersedes conflictingBodies.
func (o *Operator) supersedeBodies(base *topology.Signed, next *topology.Topology, rootGroup uint16, conflictingBodies []*topology.Signed) {
	next.StartTerm(rootGroup, conflictingBodies...)
	ownIDs := map[string]bool{}
	for _, credential := range next.Credentials {
		ownIDs[credential.ID] = true
	}
	next.MergeBodies(base, conflictingBodies)
	// `credential revoke --root` can name a credential that only a conflicting body has.
	next.RemoveCredentials(slices.DeleteFunc(slices.Clone(o.Manifest.RevokedCredentials), func(id string) bool { return ownIDs[id] })...)
}

// SetNextCheckpoint makes the next version move a group's checkpoint to a verified roster, even an older one.
func (o *Operator) SetNextCheckpoint(group uint16, checkpoint roster.Roster) {
	if o.nextCheckpoints == nil {
		o.nextCheckpoints = map[uint16]roster.Roster{}
	}
	o.nextCheckpoints[group] = checkpoint
}

// MoveRoot starts a term in which group certifies the versions.
func (o *Operator) MoveRoot(group uint16) error {
	o.NextRootGroup = &group
	return o.updateTopology(func(*topology.Topology) error { return nil })
}

// CombineOrders makes one order of all that giveOrders gives for single groups.
func (o *Operator) CombineOrders(giveOrders func() error) error {
	orders, err := o.collectOrders(giveOrders)
	if err != nil {
		return err
	}
	return o.signOrders(orders)
}

// collectOrders returns the orders that giveOrders gives for single groups. They follow all known orders, logged or not.
func (o *Operator) collectOrders(giveOrders func() error) ([]topology.Order, error) {
	next := o.Topology.Clone()
	o.combined = next
	err := giveOrders()
	if o.combined = nil; err != nil {
		return nil, err
	}
	return topology.DeriveOrders(o.Topology.Topology, next), nil
}

// ReplaceLostGroups makes a version of the replacements that giveOrders gives. They stay unconfirmed, so they can be withdrawn until a key recovery applies them.
func (o *Operator) ReplaceLostGroups(giveOrders func() error) error {
	orders, err := o.collectOrders(giveOrders)
	o.Confirmation = ordering.Confirmation{}
	return o.updateTopology(func(next *topology.Topology) error {
		for _, order := range orders {
			if order.Kind == topology.OrderReplacement {
				next.ReplacedNodes = append(next.ReplacedNodes, order.GetNode())
			}
		}
		return err
	}, orders...)
}

// updateOrders signs the orders for the changes that change makes to nodes, or to Confirmation.Groups.
func (o *Operator) updateOrders(kind topology.OrderKind, nodes []int, change func(*topology.Topology) error) error {
	if o.Topology == nil {
		return ErrNotEnrolled
	}
	for _, node := range nodes {
		if err := o.ValidateMember(node); err != nil {
			return err
		}
	}
	o.Confirmation.Kind, o.Confirmation.Nodes = kind, append(o.Confirmation.Nodes, nodes...)
	if o.combined != nil {
		return change(o.combined)
	}
	return o.CombineOrders(func() error { return change(o.combined) })
}

// signOrders signs with the key of a single operator. For several it writes a proposal and returns ErrNeedsApproval.
func (o *Operator) signOrders(orders []topology.Order) error {
	if len(orders) == 0 {
		return o.adoptTopology(o.Topology)
	}
	if err := checkSchema(o.Topology.Topology); err != nil {
		return err
	}
	if o.Survey != nil {
		o.Survey.OverrideUnloggedLosses(orders)
	}
	if !o.Topology.Operators.IsZero() {
		return o.proposeOrders(orders)
	}
	key, err := o.loadSingleKey()
	if err != nil {
		return err
	}
	defer clear(key)
	signed, err := o.Topology.SignOrders(orders, key)
	if err != nil {
		return err
	}
	return o.addOrders(signed)
}

// proposeOrders adds the body that publishes the orders, so that one approval covers both. It omits that body if the root is unknown.
func (o *Operator) proposeOrders(orders []topology.Order) error {
	base, next, err := o.draftSuccessor(orders...)
	if err != nil {
		return err
	}
	for i := range next.Groups {
		next.Groups[i].KeyRestore = nil
	}
	concernsClients := slices.ContainsFunc(orders, func(order topology.Order) bool { return order.ConcernsClients() })
	if o.Survey == nil || !concernsClients || !base.Operators.IsBound() || o.linkDraft(base, next) != nil {
		return o.writeProposal(base, nil, orders)
	}
	o.completeDraft(next)
	return o.writeProposal(base, next, orders)
}

func (o *Operator) addOrders(orders []topology.SignedOrder) error {
	signed, err := o.Topology.AddOrders(orders...)
	if err != nil {
		return err
	}
	if o.Survey == nil {
		return o.adoptTopology(signed)
	}
	o.NewOrders = orders
	o.followTopology(signed)
	return nil
}

// HasUnknownHomeGroups reports whether the nodes refuse the directory's topology, to which release 51e2c67 added groups that they never got.
func (o *Operator) HasUnknownHomeGroups() bool {
	return o.Survey.RootTopology != nil && o.Topology.CountHomeGroups() > o.Survey.RootTopology.CountHomeGroups()
}

// NeedsPublication reports whether the body lacks a logged order that clients need, or a checkpoint of the present order.
func (o *Operator) NeedsPublication() bool {
	return len(o.nextCheckpoints) > 0 || slices.ContainsFunc(o.Topology.Orders, func(order topology.SignedOrder) bool { return order.ConcernsClients() && o.Survey.IsLogged(&order) })
}

// CanPublish reports whether PublishOrders needs no further approval.
func (o *Operator) CanPublish() bool { return o.publication != nil || o.Topology.Operators.IsZero() }

// PublishOrders makes a version that covers the logged orders.
func (o *Operator) PublishOrders() error {
	candidate := o.publication
	o.Confirmation, o.publication = ordering.Confirmation{}, nil
	if candidate != nil {
		return o.submitVersion(candidate)
	}
	base, next, err := o.draftSuccessor()
	if err == nil {
		err = o.linkDraft(base, next)
	}
	if err != nil {
		return err
	}
	return o.signTopology(base, next)
}

func checkSchema(t *topology.Topology) error {
	if t.SchemaVersion > topology.SchemaVersion {
		return fmt.Errorf("the topology has schema_version %d, expected at most %d; use the binary of the release that signed it", t.SchemaVersion, topology.SchemaVersion)
	}
	return nil
}

func (o *Operator) completeDraft(next *topology.Topology) {
	next.SchemaVersion = topology.SchemaVersion
	// Without a readable key file, or with one from a backup, the topology keeps its status key.
	if key, err := o.loadAdminPublicKey(); err == nil && !slices.Contains(o.Manifest.ReplacedStatusKeys, key) {
		next.StatusKey = key
	}
}

// signTopology signs next, the successor of base, with the key of a single operator. For several it writes a proposal and returns ErrNeedsApproval.
func (o *Operator) signTopology(base *topology.Signed, next *topology.Topology) error {
	if err := checkSchema(next); err != nil {
		return err
	}
	if o.completeDraft(next); !next.Operators.IsZero() {
		return o.writeProposal(base, next, nil)
	}
	key, err := o.loadSingleKey()
	if err != nil {
		return err
	}
	defer clear(key)
	signed, err := topology.Sign(next, key)
	if err != nil {
		return err
	}
	err = o.submitVersion(signed)
	if errors.Is(err, ordering.ErrUncertified) {
		return errors.Join(err, o.savePending(topology.NewProposal(o.Manifest.OperatorKey, base, next), signed.ApprovedID))
	}
	return err
}

// submitVersion has an approved body certified if it needs that, and then saves it.
func (o *Operator) submitVersion(signed *topology.Signed) (err error) {
	if o.Topology != nil {
		if err := signed.CheckVersionSize(o.Topology); err != nil {
			return err
		}
	}
	if signed.Parent != (topology.ID{}) {
		if err := o.checkConflict(); err != nil {
			return err
		}
		if signed, err = o.Certify(signed); err != nil {
			return err
		}
	}
	if o.Topology != nil {
		if signed, err = o.Topology.Merge(signed); err != nil {
			return err
		}
	}
	o.nextCheckpoints = nil
	return o.adoptTopology(signed)
}
