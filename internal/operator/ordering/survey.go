// Package ordering is the operator's side of an order: it learns what the nodes hold, has the root certify a
// version of the topology, and sends orders to their groups. It keeps no state. Start with FetchSurvey.
package ordering

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const (
	// maxFetchCount bounds the documents that are downloaded at once.
	maxFetchCount = 16
	// maxUnloggedOrderCount is below the step of a serial that approvers accept.
	maxUnloggedOrderCount = 256
	// maxSurveyRoundCount allows for a new machine that alone knows of a further replacement.
	maxSurveyRoundCount    = 3
	unverifiedFetchTimeout = 2 * time.Second
)

// Survey is what the answering nodes hold. It believes a statement about a log only from 4 proven members of its group.
type Survey struct {
	// Topology is the directory's document, merged with those of the nodes, and without the orders that a log has refused.
	Topology *topology.Signed
	// IsOwnDiscarded reports that the root has a body that conflicts with the directory's.
	IsOwnDiscarded bool
	// RefusedOrders holds the directory's orders against which a log has decided.
	RefusedOrders []topology.SignedOrder
	// DroppedRevocations holds the credentials that are valid in Topology, because no log took a replaced operator's revocation.
	DroppedRevocations []string
	// UnloggedLosses holds the declarations of replaced operators that Topology lacks, and by which some members refuse a node.
	UnloggedLosses []topology.Order
	// ConflictingBodies holds the bodies that other groups have logged, and that conflict with Topology.
	ConflictingBodies []*topology.Signed
	// UnloggedBodies holds the further conflicting bodies that members of the groups without a quorum have stored.
	UnloggedBodies []*topology.Signed
	// RootTopology is the body in the root's log, or nil if that is unknown, or an earlier one of the same term.
	RootTopology *topology.Signed
	// Receipts is indexed by node.
	Receipts []client.TopologyReceipt
	// TrustsOwnAnswers makes KnowsMachine accept a node's own answer, although a replaced machine can still give one.
	// The survivors of a group without a quorum need valid certificates to take any order.
	TrustsOwnAnswers bool

	// unverifiedNodes lists the members of silent groups that have sent a document to mergeUnverifiedDocuments.
	unverifiedNodes []int
}

// FetchSurvey asks every node, and makes sdk use the result's addresses. It succeeds even if none answers.
func FetchSurvey(ctx context.Context, sdk *client.Client, own *topology.Signed) (*Survey, error) {
	previous := &Survey{Topology: own}
	for roundCount := 1; ; roundCount++ {
		survey, err := completeSurvey(ctx, sdk, previous.Topology, sdk.FetchTopologyReceipts(ctx))
		if err != nil {
			return nil, err
		}
		survey.mergeUnverifiedDocuments(ctx)
		survey.IsOwnDiscarded, survey.RefusedOrders = survey.IsOwnDiscarded || previous.IsOwnDiscarded, append(survey.RefusedOrders, previous.RefusedOrders...)
		sdk.UseOrders(survey.Topology)
		// A new body or order may name nodes that have not been asked.
		if survey.Topology.IsEqual(previous.Topology) || roundCount == maxSurveyRoundCount {
			return survey, nil
		}
		previous = survey
	}
}

// mergeUnverifiedDocuments asks the members of the silent groups without verifying their certificates, which may have expired.
func (s *Survey) mergeUnverifiedDocuments(ctx context.Context) {
	own := s.Topology
	ctx, cancel := context.WithTimeout(ctx, unverifiedFetchTimeout)
	defer cancel()
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return own }})
	defer router.Close()
	documents := make([][]byte, own.GetNodeCount())
	var requests sync.WaitGroup
	for _, group := range s.ListSilentGroups() {
		for _, node := range router.ListMembers(uint16(group), 0) {
			requests.Go(func() {
				response, _ := node.Cluster.GetTopology(ctx, &dilmunv1.GetTopologyRequest{})
				documents[node.Number] = response.GetDocument() // After an error it is empty.
			})
		}
	}
	requests.Wait()
	for node, document := range documents {
		if signed, err := topology.ParseReceived(document, own.GetRootKey()); err == nil && signed.CheckHandoverBinding(own.Authority) == nil {
			s.Topology, _ = s.Topology.Merge(signed) // A conflicting document may be replayed.
			s.unverifiedNodes = append(s.unverifiedNodes, node)
		}
	}
}

// KnowsMachine reports whether the survey would show a replacement of node: 4 members of its group have sent their topology.
func (s *Survey) KnowsMachine(node int) bool {
	group, index := topology.LocateNode(node)
	answered := seat.Full.Filter(func(i seat.Index) bool {
		member := topology.GetNodeNumber(group, i)
		return member < len(s.Receipts) && s.Receipts[member].Err == nil || slices.Contains(s.unverifiedNodes, member)
	})
	return s.TrustsOwnAnswers && answered.Has(index) || answered.GetSize() >= seat.Threshold
}

// completeSurvey downloads each document that a receipt names, unless own has all of it.
func completeSurvey(ctx context.Context, sdk *client.Client, own *topology.Signed, receipts []client.TopologyReceipt) (*Survey, error) {
	holders := map[string][]int{}
	for node, receipt := range receipts {
		isEarlier := receipt.Term != "" && receipt.Term == own.Root.Term && receipt.ApprovedID.Version < own.ApprovedID.Version && len(receipt.Revocations) == 0
		if receipt.Err == nil && (receipt.ID != own.ID && !isEarlier || slices.ContainsFunc(receipt.OrderIDs, func(id string) bool { return !own.HasOrder(id) })) {
			key := fmt.Sprint(receipt.ID, receipt.OrderIDs)
			holders[key] = append(holders[key], node)
		}
	}
	// Former operators can sign a body that conflicts with their handover, so the documents with the most holders are merged first.
	keys := slices.SortedFunc(maps.Keys(holders), func(a, b string) int { return cmp.Or(len(holders[b])-len(holders[a]), cmp.Compare(a, b)) })
	documents := make([]*topology.Signed, len(keys))
	var fetches errgroup.Group
	fetches.SetLimit(maxFetchCount)
	for i, key := range keys {
		fetches.Go(func() error {
			for _, node := range holders[key][:min(len(holders[key]), seat.Threshold)] {
				fetched, _ := sdk.FetchNodeTopology(ctx, node) // After an error the document is empty.
				signed, err := topology.Parse(fetched.Document, own.GetRootKey())
				if err != nil || signed.ClusterID != own.ClusterID {
					continue
				}
				if documents[i] = signed; fmt.Sprint(signed.ID, topology.ListOrderIDs(signed.Orders)) == key {
					break
				}
			}
			return ctx.Err()
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return NewSurvey(own, receipts, slices.DeleteFunc(documents, func(signed *topology.Signed) bool { return signed == nil }))
}

// NewSurvey merges the nodes' documents into own.
func NewSurvey(own *topology.Signed, receipts []client.TopologyReceipt, documents []*topology.Signed) (s *Survey, err error) {
	s = &Survey{Receipts: receipts}
	documents = append(slices.Clip(documents), own)
	s.mergeDocuments(own, documents)
	if held := s.findMajorityBody(int(s.Topology.Root.Group), documents); held != nil {
		s.mergeDocuments(held, documents)
		s.IsOwnDiscarded = s.Topology.ApprovedID != own.ApprovedID && !s.Topology.Supersedes(own)
	}
	if root := s.findLoggedBody(int(s.Topology.Root.Group), documents); root != nil && s.isConflicting(root) {
		s.IsOwnDiscarded = root.ApprovedID != own.ApprovedID && !root.Supersedes(own)
		if s.Topology, err = root.Admit(nil, s.Topology, root.Authority); err != nil {
			return nil, err
		}
	}
	s.RootTopology = s.findLoggedBody(int(s.Topology.Root.Group), documents)
	for group := range len(receipts) / seat.Count {
		if logged := s.findLoggedBody(group, documents); logged != nil && s.isConflicting(logged) && !slices.Contains(s.ConflictingBodies, logged) {
			s.ConflictingBodies = append(s.ConflictingBodies, logged)
		}
	}
	for group := range len(receipts) / seat.Count {
		for _, held := range s.listUnloggedBodies(group, documents) {
			isSame := func(other *topology.Signed) bool { return other.ID == held.ID }
			if !slices.ContainsFunc(s.ConflictingBodies, isSame) && !slices.ContainsFunc(s.UnloggedBodies, isSame) {
				s.UnloggedBodies = append(s.UnloggedBodies, held)
			}
		}
	}
	// What a log has is valid, even if its operators have been replaced since.
	for _, signed := range documents {
		if !s.hasQuorum(func(receipt *topology.Receipt) bool { return receipt.IsLogged && receipt.ID == signed.ID }) {
			continue
		}
		logged, err := signed.FilterOrders(s.IsLogged)
		if err == nil {
			s.Topology, err = s.Topology.AddSignatures(logged)
		}
		if err != nil {
			return nil, err
		}
	}
	if s.Topology, err = s.Topology.FilterOrders(func(order *topology.SignedOrder) bool { return !s.isRefused(order) }); err != nil {
		return nil, err
	}
	for _, signed := range documents {
		s.DroppedRevocations = append(s.DroppedRevocations, s.Topology.ListUndoneRevocations(signed)...)
		for _, order := range signed.Orders {
			if order.Kind == topology.OrderAdmission && order.Lost && int(order.Group) < len(s.Topology.Groups) && !s.Topology.HasOrder(order.ID) {
				s.UnloggedLosses = append(s.UnloggedLosses, order.Order)
			}
		}
	}
	s.DroppedRevocations = slices.Compact(slices.Sorted(slices.Values(s.DroppedRevocations)))
	// An order that the directory itself has overridden is no loss.
	s.RefusedOrders = slices.DeleteFunc(slices.Clone(own.Orders), func(order topology.SignedOrder) bool {
		return int(order.Group) >= len(s.Topology.Groups) || !s.isRefused(&order) || !order.IsInEffect(own.Topology) || order.IsInEffect(s.Topology.Topology)
	})
	return s, nil
}

// mergeDocuments sets Topology to first, merged with documents.
func (s *Survey) mergeDocuments(first *topology.Signed, documents []*topology.Signed) {
	s.Topology = first
	for _, signed := range documents {
		s.Topology, _ = s.Topology.Merge(signed) // The logs decide a conflict.
	}
}

func (s *Survey) getMembers(group int) []client.TopologyReceipt {
	return s.Receipts[min(len(s.Receipts), group*seat.Count):min(len(s.Receipts), (group+1)*seat.Count)]
}

// isConfirmed reports whether 4 proven members of group have a receipt that satisfies matches.
func (s *Survey) isConfirmed(group int, matches func(*topology.Receipt) bool) bool {
	return client.CountReceipts(s.getMembers(group), func(receipt *topology.Receipt) bool { return receipt.IsProven && matches(receipt) }) >= seat.Threshold
}

// hasQuorum is isConfirmed for any group.
func (s *Survey) hasQuorum(matches func(*topology.Receipt) bool) bool {
	for group := range len(s.Receipts) / seat.Count {
		if s.isConfirmed(group, matches) {
			return true
		}
	}
	return false
}

func (s *Survey) findLoggedBody(group int, documents []*topology.Signed) *topology.Signed {
	index := slices.IndexFunc(documents, func(signed *topology.Signed) bool {
		return signed.CheckCertificate() == nil && s.isConfirmed(group, func(receipt *topology.Receipt) bool { return receipt.LoggedID == signed.ApprovedID })
	})
	if index < 0 {
		return nil
	}
	return documents[index]
}

func (s *Survey) isConflicting(logged *topology.Signed) bool {
	switch merged := s.Topology; {
	case logged.ApprovedID == merged.ApprovedID:
		return false
	case !merged.Supersedes(logged):
		return true
	case merged.Root.Term == "" || merged.Root.Term != logged.Root.Term:
		return merged.CheckAuthority(logged.Authority) != nil
	}
	// A forked root has certified both.
	for group := range uint16(len(logged.Groups)) {
		if s.Topology.CheckOrdersOf(logged, group) != nil {
			return true
		}
	}
	return s.Topology.CheckAuthority(logged.Authority) != nil
}

// ListConflictingGroups returns the groups that have logged one of ConflictingBodies.
func (s *Survey) ListConflictingGroups() (groups []int) {
	for group := range len(s.Receipts) / seat.Count {
		if s.findLoggedBody(group, s.ConflictingBodies) != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// CheckConflict returns an ErrConflict if ConflictingBodies is not empty. Any version ends a conflict of an earlier release, which has no term.
func (s *Survey) CheckConflict() error {
	if s == nil || len(s.ConflictingBodies) == 0 || s.Topology.Root.Term == "" {
		return nil
	}
	return NewConflictError(s.ListConflictingGroups())
}

// OverrideUnloggedLosses raises the serial of each admission above those of UnloggedLosses for its node. A forged serial raises none by much.
func (s *Survey) OverrideUnloggedLosses(orders []topology.Order) {
	for i, order := range orders {
		for _, loss := range s.UnloggedLosses {
			if order.Kind == topology.OrderAdmission && loss.GetNode() == order.GetNode() && loss.Serial < order.Serial+maxUnloggedOrderCount {
				orders[i].Serial = max(orders[i].Serial, loss.Serial+1)
			}
		}
	}
}

// IsLogged reports whether the order's group has it in its log.
func (s *Survey) IsLogged(order *topology.SignedOrder) bool {
	return s.isConfirmed(int(order.Group), func(receipt *topology.Receipt) bool { return slices.Contains(receipt.LoggedOrderIDs, order.ID) })
}

// IsWaiting reports whether the order's group has a quorum, and lacks the order in its log.
func (s *Survey) IsWaiting(order *topology.SignedOrder) bool {
	return s.isConfirmed(int(order.Group), func(receipt *topology.Receipt) bool { return !slices.Contains(receipt.LoggedOrderIDs, order.ID) })
}

// isRefused reports whether the order's group lacks it, and will never take it.
func (s *Survey) isRefused(order *topology.SignedOrder) bool {
	return s.isConfirmed(int(order.Group), func(receipt *topology.Receipt) bool {
		isDecided := order.Kind == topology.OrderReplacement && receipt.DecidedSerials[order.Seat] >= order.Serial
		return !slices.Contains(receipt.OrderIDs, order.ID) && (isDecided || !s.Topology.HasPresentOperators(order) && receipt.LoggedID == s.Topology.ApprovedID)
	})
}

// IsReplaced reports whether the log of node's group has applied the seat's last replace order in Topology.
func (s *Survey) IsReplaced(node int) bool {
	group, index := topology.LocateNode(node)
	order := s.Topology.GetMember(node).Replacement
	// The decided order may be another one with that serial.
	isUnlogged := func(other topology.SignedOrder) bool {
		return other.Kind == topology.OrderReplacement && other.GetNode() == node && other.Serial == order.Serial && !s.IsLogged(&other)
	}
	return !order.IsWithdrawn && !slices.ContainsFunc(s.Topology.Orders, isUnlogged) &&
		s.isConfirmed(int(group), func(receipt *topology.Receipt) bool { return receipt.DecidedSerials[index] == order.Serial })
}

// IsReplacementWaiting reports whether the log of node's group has yet to decide the seat's last replace order in Topology.
func (s *Survey) IsReplacementWaiting(node int) bool {
	group, index := topology.LocateNode(node)
	order := s.Topology.GetMember(node).Replacement
	isWaiting := func(receipt *topology.Receipt) bool {
		return receipt.IsProven && order.IsPending(receipt.DecidedSerials[index])
	}
	return client.CountReceipts(s.getMembers(int(group)), isWaiting) > 0 && !s.IsReplaced(node)
}

// FindReplacedKey returns the last member key of the machine that lost node's seat by the replace order with the given serial, if 4 members agree on it.
func (s *Survey) FindReplacedKey(node int, serial uint64) (key roster.Key, isFound bool) {
	group, index := topology.LocateNode(node)
	for _, member := range s.getMembers(int(group)) {
		keys := member.ReplacedKeys[index]
		position := slices.IndexFunc(keys, func(replaced topology.ReplacedKey) bool {
			return replaced.PreviousSerial < serial && serial <= replaced.Serial
		})
		if position >= 0 && s.isConfirmed(int(group), func(receipt *topology.Receipt) bool {
			return slices.Contains(receipt.ReplacedKeys[index], keys[position])
		}) {
			return keys[position].Key, true
		}
	}
	return roster.Key{}, false
}

// FindGroupKey returns the key on which 4 members of group agree. It is public and never changes, so they need no proof.
func (s *Survey) FindGroupKey(group uint16) (key roster.Key, isFound bool) {
	members := s.getMembers(int(group))
	for _, candidate := range members {
		key = candidate.GroupKey
		if key != (roster.Key{}) && client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.GroupKey == key }) >= seat.Threshold {
			return key, true
		}
	}
	return roster.Key{}, false
}

// HasLostGroupKey reports whether so many members of group lack their share of its group key that the others cannot certify a version.
func (s *Survey) HasLostGroupKey(group int) bool {
	return s.isConfirmed(group, func(receipt *topology.Receipt) bool { return receipt.LacksGroupKeyShare })
}

// HasLostEveryGroupKey reports whether no group can certify a version.
func (s *Survey) HasLostEveryGroupKey() bool {
	for group := range s.Topology.Groups {
		if !s.HasLostGroupKey(group) {
			return false
		}
	}
	return true
}

// HasLoggedTerm reports whether the log of group has a body of the term of Topology.
func (s *Survey) HasLoggedTerm(group int) bool {
	return s.isConfirmed(group, func(receipt *topology.Receipt) bool {
		return receipt.Term == s.Topology.Root.Term && receipt.LoggedID == receipt.ApprovedID
	})
}

// ListSilentGroups returns the groups of which fewer than 4 members answer.
func (s *Survey) ListSilentGroups() (groups []int) {
	for group := range s.Topology.Groups {
		if client.CountReceipts(s.getMembers(group), func(*topology.Receipt) bool { return true }) < seat.Threshold {
			groups = append(groups, group)
		}
	}
	return groups
}

// CheckReleases returns an error if a node runs an earlier release, which ignores orders and certificates.
func (s *Survey) CheckReleases() error {
	var nodes []int
	for node, receipt := range s.Receipts {
		if receipt.Err == nil && receipt.ApprovedID == (topology.ID{}) {
			nodes = append(nodes, node)
		}
	}
	// Up to 3 corrupt members of each group must not block an order.
	for group := range s.Topology.Groups {
		if client.CountReceipts(s.getMembers(group), func(receipt *topology.Receipt) bool { return receipt.ApprovedID == topology.ID{} }) >= seat.Threshold {
			return fmt.Errorf("nodes %v run an earlier release, which takes no order of this one; upgrade the nodes first", nodes)
		}
	}
	return nil
}
