package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// The interval between two requests to one member doubles from minPollInterval to maxPollInterval.
	minPollInterval, maxPollInterval = 50 * time.Millisecond, 400 * time.Millisecond
	// stragglerTimeout bounds the wait for the first answers of the other members after a group's confirmation.
	stragglerTimeout = time.Second
	// largeOrderTimeout is the least timeout for a large document. A member gives no receipt while it parses one.
	largeOrderTimeout = time.Minute
)

var errNoReceipt = apierror.New(apierror.Unavailable, "a member has not answered in time")

// Delivery is a signed topology for some groups. It serves the operator commands.
type Delivery struct {
	Topology *topology.Signed
	Groups   []int
	// IsComplete reports whether a group needs no further wait.
	IsComplete func(group int, members []TopologyReceipt) bool
	// Timeout is OrderTimeout by default.
	Timeout time.Duration
}

// UseOrders makes the client use the addresses in the orders of signed, unless it has a later topology. It serves the operator commands.
func (c *Client) UseOrders(signed *topology.Signed) {
	c.adoptionMutex.Lock()
	defer c.adoptionMutex.Unlock()
	if current := c.topology.Load(); current.ID == signed.ID || signed.Succeeds(current) && len(signed.Groups) >= len(current.Groups) {
		c.topology.Store(signed)
		c.roots.ReplaceCertificates(signed.CACertificates)
	}
}

// Deliver sends each member the document with the orders of its group, and returns the last receipts by node. A group
// ends once it is complete, when fewer than 4 members answer, or at the timeout. So no group waits for another.
func (c *Client) Deliver(ctx context.Context, delivery Delivery) ([]TopologyReceipt, error) {
	signed := delivery.Topology
	c.UseOrders(signed)
	withoutOrders, err := signed.FilterOrders(func(*topology.SignedOrder) bool { return false })
	if err != nil {
		return nil, err
	}
	receipts := slices.Repeat([]TopologyReceipt{{Err: errNoReceipt}}, signed.GetNodeCount())
	slots := make(chan struct{}, maxReceiptRequestCount)
	var groups sync.WaitGroup
	defer groups.Wait()
	for _, group := range delivery.Groups {
		document := withoutOrders
		if slices.ContainsFunc(signed.Orders, func(order topology.SignedOrder) bool { return int(order.Group) == group }) {
			if document, err = signed.SelectGroup(uint16(group)); err != nil {
				return nil, err
			}
		}
		groups.Go(func() {
			c.deliverToGroup(ctx, &delivery, document, group, slots, receipts[group*seat.Count:][:seat.Count])
		})
	}
	return receipts, nil
}

type memberReceipt struct {
	index   seat.Index
	receipt TopologyReceipt
}

func (c *Client) deliverToGroup(ctx context.Context, delivery *Delivery, document *topology.Signed, group int, slots chan struct{}, members []TopologyReceipt) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates := make(chan memberReceipt)
	for index := range seat.Full.All() {
		go c.pollMember(ctx, topology.GetNodeNumber(uint16(group), index), document, slots, updates)
	}
	timeout, isLarge, startTime := cmp.Or(delivery.Timeout, OrderTimeout), len(document.Document) > largeDocumentSize, time.Now()
	if isLarge {
		timeout = max(timeout, largeOrderTimeout)
	}
	var answered seat.Set
	mayBeParsing := false
	for timer, isComplete := time.NewTimer(timeout), false; ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			return
		case update := <-updates:
			mayBeParsing = mayBeParsing || isLarge && answered != seat.Full && time.Since(startTime) >= c.options.Timeout/2
			answered = answered.With(update.index)
			// The receipts of a complete group stay true if a member fails or receives another order afterwards.
			previous := members[update.index]
			members[update.index] = update.receipt
			if isComplete && (update.receipt.Err != nil || !delivery.IsComplete(group, members)) {
				members[update.index] = previous
			}
		}
		if !isComplete && delivery.IsComplete(group, members) {
			isComplete = true
			timer.Reset(stragglerTimeout)
		}
		if answered == seat.Full && (isComplete || !mayBeParsing && CountReceipts(members, func(*topology.Receipt) bool { return true }) < seat.Threshold) {
			return
		}
	}
}

// pollMember sends the document until the member has received it, and then only queries, until ctx ends.
func (c *Client) pollMember(ctx context.Context, node int, document *topology.Signed, slots chan struct{}, updates chan<- memberReceipt) {
	request := &dilmunv1.PushTopologyRequest{Document: document.Document}
	isStored := func(held *topology.Receipt) bool {
		return held.HasStored(document) && !slices.ContainsFunc(document.Orders, func(order topology.SignedOrder) bool { return !slices.Contains(held.OrderIDs, order.ID) })
	}
	var refusal error
	hasTimedOut := false
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		startTime := time.Now()
		receipt := c.fetchReceipt(ctx, node, request, isStored)
		<-slots
		// One timeout shows no outage: the document itself makes every node of a host busy at once.
		if receipt.Err != nil && time.Since(startTime) >= c.options.Timeout && !hasTimedOut {
			hasTimedOut = true
			continue
		}
		if code := apierror.GetCode(receipt.Err); receipt.Err == nil || code == apierror.Conflict || code == apierror.PermissionDenied {
			request = &dilmunv1.PushTopologyRequest{IsQuery: true}
			// The member takes the orders and revocations of a document whose body it refuses.
			if receipt.Err != nil && refusal == nil {
				refusal = receipt.Err
				continue
			}
		}
		receipt.Refusal = refusal
		_, index := topology.LocateNode(node)
		select {
		case updates <- memberReceipt{index, receipt}:
		case <-ctx.Done():
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// CountReceipts returns the number of nodes that have answered with a receipt that satisfies matches.
func CountReceipts(receipts []TopologyReceipt, matches func(*topology.Receipt) bool) (count int) {
	for i := range receipts {
		if receipts[i].Err == nil && matches(&receipts[i].Receipt) {
			count++
		}
	}
	return count
}

// Confirmation is the outcome of sending a topology to every group.
type Confirmation struct {
	Receipts []TopologyReceipt
	// AcceptedCount is the number of nodes that have stored it.
	AcceptedCount int
	// In these groups, fewer than 4 members have logged it. One that has not started adopts it before its first key.
	UnconfirmedGroups, UnstartedGroups []int
	// Err describes UnconfirmedGroups, and is nil if there are none.
	Err error
}

// ConfirmTopology sends signed to every node, and waits until each group has logged its body and revocations, and decided awaitedOrders.
func (c *Client) ConfirmTopology(ctx context.Context, signed *topology.Signed, awaitedOrders ...topology.SignedOrder) (*Confirmation, error) {
	isLogged := func(receipt *topology.Receipt) bool {
		return receipt.HasLogged(signed) && receipt.HasDecided(awaitedOrders)
	}
	delivery := Delivery{Topology: signed, IsComplete: func(_ int, members []TopologyReceipt) bool {
		isRefused := func(receipt TopologyReceipt) bool {
			return receipt.Refusal != nil && receipt.IsLogged && !receipt.HasStored(signed)
		}
		return CountReceipts(members, isLogged) >= seat.Threshold || len(slices.DeleteFunc(slices.Clone(members), isRefused)) <= seat.Count-seat.Threshold
	}}
	for group := range signed.Groups {
		delivery.Groups = append(delivery.Groups, group)
	}
	receipts, err := c.Deliver(ctx, delivery)
	if err != nil {
		return nil, err
	}
	isStored := func(receipt *topology.Receipt) bool { return receipt.HasStored(signed) }
	result, detail := &Confirmation{Receipts: receipts, AcceptedCount: CountReceipts(receipts, isStored)}, ""
	var rootReceipts []topology.Receipt
	for _, receipt := range receipts[int(signed.Root.Group)*seat.Count:][:seat.Count] {
		rootReceipts = append(rootReceipts, receipt.Receipt)
	}
	for group, members := range slices.Collect(slices.Chunk(receipts, seat.Count)) {
		switch {
		case CountReceipts(members, isLogged) >= seat.Threshold:
		case signed.IsUnstarted(group, rootReceipts):
			result.UnstartedGroups = append(result.UnstartedGroups, group)
		default:
			result.UnconfirmedGroups = append(result.UnconfirmedGroups, group)
			detail = fmt.Sprintf("in group %d, %d members stored it and %d applied it%s", group, CountReceipts(members, isStored), CountReceipts(members, isLogged), DescribeFailure(members))
		}
	}
	if len(result.UnconfirmedGroups) > 0 {
		result.Err = apierror.New(apierror.NoQuorum, "fewer than %d members of groups %v confirmed topology version %d, which may still take effect: %s",
			seat.Threshold, result.UnconfirmedGroups, signed.Version, detail)
	}
	return result, nil
}

// DescribeFailure returns the refusal or the error of one of members in parentheses, or "".
func DescribeFailure(members []TopologyReceipt) string {
	var refusal, failure error
	for _, receipt := range members {
		refusal, failure = cmp.Or(refusal, receipt.Refusal), cmp.Or(failure, receipt.Err)
	}
	if cause := cmp.Or(refusal, failure); cause != nil {
		return fmt.Sprintf(" (%v)", cause)
	}
	return ""
}

// PushTopology sends a signed topology to every node, and returns how many have stored it. It succeeds once 4 proven
// members of every group that has started have applied it, or a successor, from their log. After CodeNoQuorum it may still take effect.
func (c *Client) PushTopology(ctx context.Context, document []byte) (acceptedCount int, err error) {
	if err := c.adoptTopology(ctx, document); err != nil {
		return 0, err
	}
	signed, err := topology.Parse(document, c.operatorKey)
	if err != nil {
		return 0, err
	}
	result, err := c.ConfirmTopology(ctx, signed, signed.Orders...)
	if err != nil {
		return 0, err
	}
	return result.AcceptedCount, result.Err
}
