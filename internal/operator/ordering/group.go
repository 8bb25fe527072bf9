package ordering

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// minStorageReceiptCount is the number of members that confirm an order without a quorum.
	minStorageReceiptCount = 2
	// quorumTimeout bounds the wait for the log after such an order, which may have given its group a quorum.
	quorumTimeout = 3 * time.Second
	// recoveryTimeout bounds the wait for a group to apply a recovery order.
	recoveryTimeout = time.Minute
)

// Confirmation says what confirms an order. For the zero value, the root certifies a version of the topology.
type Confirmation struct {
	// NeedsEveryGroup is set for a version that withdraws an authority, which holds in a group only once that has logged it.
	NeedsEveryGroup bool `json:"needs_every_group,omitempty"`
	// IsHandover also needs the groups that have not started.
	IsHandover bool `json:"handover,omitempty"`
	// NeedsRunningRoot is set for a move of the root that has no other purpose.
	NeedsRunningRoot bool `json:"needs_running_root,omitempty"`
	// Nodes or Groups are what an order for single groups concerns. 4 members of each of those groups confirm it by logging it.
	Nodes  []int `json:"nodes,omitempty"`
	Groups []int `json:"groups,omitempty"`
	// Kind is that of such an order. Without a quorum, the answering members confirm an admission or a declaration by storing it.
	Kind topology.OrderKind `json:"kind,omitempty"`
	// IsForced marks a replacement that is submitted although fewer than 4 other members are known to hold shares,
	// or a handover that does not wait for the orders of a group without a quorum.
	IsForced bool `json:"forced,omitempty"`
}

// ListGroups returns Groups and the groups of Nodes.
func (c *Confirmation) ListGroups() []int {
	groups := slices.Clone(c.Groups)
	for _, node := range c.Nodes {
		groups = append(groups, node/seat.Count)
	}
	return slices.Compact(slices.Sorted(slices.Values(groups)))
}

// Outcome is the result of SendOrders. Its Topology lacks the new orders that no member has stored.
type Outcome struct {
	*Survey
	// StoredNodes lists the nodes that hold the awaited orders of their group.
	StoredNodes []int
	// UnloggedGroups lists the groups that have confirmed the order by storing it.
	UnloggedGroups []int
	// AppliedOrders holds the new orders that are confirmed and in effect. Each group decides its own, so Err may concern only the others.
	AppliedOrders []topology.SignedOrder
	// Err is nil if every group has confirmed the order, and no concurrent one has overridden it.
	Err error
}

// SendOrders sends signed, which has newOrders, to the groups of confirmation. It also awaits their earlier orders of that kind, so a repeated command completes those.
func SendOrders(ctx context.Context, sdk *client.Client, signed *topology.Signed, newOrders []topology.SignedOrder, confirmation Confirmation) (*Outcome, error) {
	isNew := func(order *topology.SignedOrder) bool {
		return slices.Contains(topology.ListOrderIDs(newOrders), order.ID)
	}
	awaited := map[int][]topology.SignedOrder{}
	for _, order := range signed.Orders {
		if isNew(&order) || order.Kind == confirmation.Kind && (len(confirmation.Nodes) == 0 || slices.Contains(confirmation.Nodes, order.GetNode())) {
			awaited[int(order.Group)] = append(awaited[int(order.Group)], order)
		}
	}
	isLogged := func(group int, members []client.TopologyReceipt) bool {
		return client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.HasDecided(awaited[group]) }) >= seat.Threshold
	}
	delivery := client.Delivery{Topology: signed, Groups: confirmation.ListGroups(), IsComplete: isLogged}
	acceptsStorage := confirmation.Kind == topology.OrderAdmission || confirmation.Kind == topology.OrderIntact
	switch confirmation.Kind {
	case topology.OrderAdmission:
		delivery.Timeout = quorumTimeout
	case topology.OrderIntact:
		delivery.IsComplete = func(_ int, members []client.TopologyReceipt) bool {
			return client.CountReceipts(members, func(*topology.Receipt) bool { return true }) >= seat.Threshold
		}
	case topology.OrderRecovery:
		delivery.Timeout = recoveryTimeout
	default:
	}
	receipts, err := sdk.Deliver(ctx, delivery)
	if err != nil {
		return nil, err
	}
	isHeld := func(order *topology.SignedOrder) bool {
		return client.CountReceipts(receipts[int(order.Group)*seat.Count:][:seat.Count], func(receipt *topology.Receipt) bool { return slices.Contains(receipt.OrderIDs, order.ID) }) > 0
	}
	stored, err := signed.FilterOrders(func(order *topology.SignedOrder) bool { return !isNew(order) || isHeld(order) })
	if err != nil {
		return nil, err
	}
	survey, err := completeSurvey(context.WithoutCancel(ctx), sdk, stored, receipts)
	if err != nil {
		return nil, err
	}
	outcome := &Outcome{Survey: survey}
	var confirmedGroups []int
	for _, group := range delivery.Groups {
		members := survey.getMembers(group)
		holders, others := splitHolders(group, members, awaited[group], signed)
		absent := slices.DeleteFunc(slices.Clone(confirmation.Nodes), func(node int) bool { return node/seat.Count != group || slices.Contains(holders, node) })
		outcome.StoredNodes = append(outcome.StoredNodes, holders...)
		switch {
		case confirmation.Kind == topology.OrderIntact && len(absent) > 0:
			err = fmt.Errorf("node %d has not stored the order; repeat the order's command%s", absent[0], client.DescribeFailure(members))
		case isLogged(group, members):
			confirmedGroups, err = append(confirmedGroups, group), checkEffects(survey.Topology, group, newOrders)
		case acceptsStorage && isStored(holders, others):
			outcome.UnloggedGroups, err = append(outcome.UnloggedGroups, group), checkEffects(survey.Topology, group, newOrders)
		default:
			err = newUnconfirmedError(group, members, holders, others, acceptsStorage)
		}
		outcome.Err = errors.Join(outcome.Err, err)
	}
	confirmedGroups = append(confirmedGroups, outcome.UnloggedGroups...)
	for _, order := range newOrders {
		if slices.Contains(confirmedGroups, int(order.Group)) && order.IsInEffect(survey.Topology.Topology) {
			outcome.AppliedOrders = append(outcome.AppliedOrders, order)
		}
	}
	return outcome, nil
}

// splitHolders returns the answering members that have the body of signed or a later one and all of orders, and the other answering ones.
func splitHolders(group int, members []client.TopologyReceipt, orders []topology.SignedOrder, signed *topology.Signed) (holders, others []int) {
	for index, receipt := range members {
		isMissing := func(order topology.SignedOrder) bool { return !slices.Contains(receipt.OrderIDs, order.ID) }
		switch node := group*seat.Count + index; {
		case receipt.Err != nil:
		case slices.ContainsFunc(orders, isMissing) || len(orders) == 0 && !receipt.HasStored(signed):
			others = append(others, node)
		default:
			holders = append(holders, node)
		}
	}
	return holders, others
}

// isStored reports whether an order is confirmed without a quorum.
func isStored(holders, others []int) bool {
	return len(holders) >= minStorageReceiptCount && len(others) == 0
}

func checkEffects(result *topology.Signed, group int, orders []topology.SignedOrder) (err error) {
	for _, order := range orders {
		if int(order.Group) == group && !order.IsInEffect(result.Topology) {
			err = errors.Join(err, NewSupersededError(&order.Order))
		}
	}
	return err
}

// NewSupersededError describes an order that a concurrent one has overridden.
func NewSupersededError(order *topology.Order) error {
	if order.Kind == topology.OrderReplacement && order.Replacement.IsWithdrawn {
		return NewAppliedError(order.GetNode())
	}
	return fmt.Errorf("%w: %s\nCheck `dilmun status`, and repeat the command if it is still needed", ErrSuperseded, order.Describe())
}

// ErrReplacementApplied reports a withdrawal that comes too late.
var ErrReplacementApplied = errors.New("the group has already applied the replacement")

// NewAppliedError returns an ErrReplacementApplied with its remedies.
func NewAppliedError(node int) error {
	return fmt.Errorf("%w of node %d; run `dilmun node replace %[2]d` to complete it, or repeat --withdraw if the group needs the former machine's shares", ErrReplacementApplied, node)
}

func newUnconfirmedError(group int, members []client.TopologyReceipt, holders, others []int, acceptsStorage bool) error {
	switch failure := client.DescribeFailure(members); {
	case len(holders) == 0:
		return fmt.Errorf("no member of group %d reports that it has stored the order, which may still take effect%s\nRepeat the order's command once its members run", group, failure)
	case acceptsStorage:
		return fmt.Errorf("in group %d, nodes %v have stored the order and nodes %v have not, expected at least %d members and all that answer%s\n"+
			"The members that have it act on it, and pass it on. Start more members, repair or stop those that do not store it, and repeat the command", group, holders, others, minStorageReceiptCount, failure)
	default:
		return fmt.Errorf("fewer than %d members of group %d have applied the order, which may still take effect: nodes %v have stored it%s\n"+
			"Follow the remedies in `dilmun status`, and run `dilmun fleet push` to complete it", seat.Threshold, group, holders, failure)
	}
}
