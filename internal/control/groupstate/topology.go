package groupstate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// documentCache holds the result of parsing a document of the state.
type documentCache struct {
	document []byte
	signed   *topology.Signed
}

// parseDocument returns nil for an empty document.
func (c *documentCache) parseDocument(document []byte, rootKey roster.Key) *topology.Signed {
	if !isSameSlice(c.document, document) {
		c.document = document
		c.signed, _ = topology.Parse(document, rootKey) // The log has verified any other document.
	}
	return c.signed
}

// GetLoggedTopology returns the parsed TopologyDocument, or nil before the first one.
func (s *State) GetLoggedTopology() *topology.Signed {
	return s.loggedCache.parseDocument(s.TopologyDocument, s.operatorKey)
}

// parseTopology returns a certified document of this group that is signed by the given operators or their successors. members has the rules in effect.
func (s *State) parseTopology(command *Command, authority roster.Authority, members *roster.Roster) (*topology.Signed, error) {
	signed, err := topology.Parse(command.Topology, s.operatorKey)
	if err == nil {
		err = cmp.Or(checkDocumentSize(signed, members), signed.CheckAuthority(authority), signed.CheckCertificate())
	}
	if err != nil {
		return nil, err
	}
	if signed.ClusterID != s.Scope.ClusterID || int(s.Scope.Group) >= len(signed.Groups) {
		return nil, fmt.Errorf("the topology of cluster %q does not contain this group", signed.ClusterID)
	}
	return signed, nil
}

// CheckTopologyBody returns an error unless the body of next is the logged one, or may replace it.
func (s *State) CheckTopologyBody(next *topology.Signed) error {
	logged := s.GetLoggedTopology()
	switch {
	case logged == nil:
		return next.CheckAuthority(s.Authority)
	case next.ApprovedID == logged.ApprovedID && !logged.Succeeds(next):
		return nil
	}
	return cmp.Or(next.CheckSuccessorOf(logged), next.CheckOrdersOf(logged, s.Scope.Group), s.checkHistory(next))
}

// checkHistory needs a logged topology.
func (s *State) checkHistory(next *topology.Signed) error {
	if !s.checksHistory() {
		return nil
	}
	return next.CheckHistoryOf(s.GetLoggedTopology())
}

// AdmitTopology returns what the log takes of offered: its body, the logged orders and revocations, and the new ones that are valid here.
func (s *State) AdmitTopology(offered *topology.Signed) (*topology.Signed, error) {
	logged := s.GetLoggedTopology()
	open, err := offered.FilterOrders(func(order *topology.SignedOrder) bool {
		return order.Group == s.Scope.Group && (logged != nil && logged.HasOrder(order.ID) || !s.isDecided(&order.Order))
	})
	if err != nil {
		return nil, err
	}
	return open.Admit(logged, open, s.Authority)
}

// ApplyTopologyDecisions returns a member's document with all that the log has, and without the orders that it refuses. With discardsConflictingBody,
// the logged body replaces one that cannot succeed it. A revocation or a lost machine always stays: an operator may have been told that the member refuses it.
func (s *State) ApplyTopologyDecisions(own *topology.Signed, discardsConflictingBody bool) (*topology.Signed, error) {
	logged, result := s.GetLoggedTopology(), own
	if logged == nil {
		return own, nil
	}
	kept, err := own.FilterOrders(func(order *topology.SignedOrder) bool { return order.Kind == topology.OrderAdmission && order.Lost })
	if err == nil && (logged.Succeeds(own) || discardsConflictingBody && s.CheckTopologyBody(own) != nil) {
		result, err = logged.Admit(nil, own, s.Authority)
	}
	if err == nil {
		result, err = s.AdmitTopology(result)
	}
	if err == nil {
		result, err = result.AddSignatures(kept)
	}
	if err != nil || result.IsEqual(own) {
		return own, err
	}
	return result, nil
}

// isDecided reports whether the log has taken a replacement or a withdrawal with the serial of order.
// The roster can be ahead of the logged topology: a key recovery restores serials, and an invalid command changes only the roster.
func (s *State) isDecided(order *topology.Order) bool {
	oppositeSerial := s.Roster.WithdrawnSerials[order.Seat]
	if order.Replacement.IsWithdrawn {
		oppositeSerial = s.Roster.Serials[order.Seat]
	}
	return order.Kind == topology.OrderReplacement && order.Serial <= max(s.getLoggedGroup().Members[order.Seat].Replacement.Serial, oppositeSerial)
}

// CheckTopology returns an error unless next is all that the log has, and more.
func (s *State) CheckTopology(next *topology.Signed) error {
	if err := s.CheckTopologyBody(next); err != nil {
		return err
	}
	admitted, err := s.AdmitTopology(next)
	if logged := s.GetLoggedTopology(); err == nil && (!admitted.IsEqual(next) || logged != nil && next.IsEqual(logged)) {
		err = fmt.Errorf("topology version %d lacks a logged order or revocation, has one that the log refuses, or is not new", next.Version)
	}
	return err
}

func (s *State) prepareTopology(command *Command) (func(), error) {
	next, err := s.parseTopology(command, s.Authority, &s.Roster)
	if err == nil {
		err = s.CheckTopology(next)
	}
	return func() {
		s.resumeErasure(next.Topology)
		s.recordCheckpoint(next.Topology)
		s.applyRecovery(next)
		s.markLostShards(next.Groups[s.Scope.Group].LostShards)
		if order, logged := next.Groups[s.Scope.Group].KeyRestore, s.getLoggedGroup().KeyRestore; order != nil && (logged == nil || !slices.Equal(order.Data, logged.Data) ||
			next.Groups[s.Scope.Group].RestoreSerial != s.getLoggedGroup().RestoreSerial) {
			s.restoreKeys(order)
		}
		if s.topology != nil && s.topology.HomeGroupCount != next.HomeGroupCount {
			s.HomeChangeIndex = s.Index
		}
		s.followRoot(next)
		// A document of an earlier log format may have omitted a revocation that the log had.
		if logged := s.GetLoggedTopology(); logged != nil && logged.ApprovedID != next.ApprovedID {
			s.RevokedCredentials = nil
		}
		s.RevokedCredentials = slices.Compact(slices.Sorted(slices.Values(append(next.ListRevocations(), s.RevokedCredentials...))))
		s.TopologyDocument, s.Authority = command.Topology, next.Authority
		s.setTopology(next)
		for i, order := range next.Groups[s.Scope.Group].Members {
			if member := &s.Seats[i]; order.ReadmitSerial > member.ReadmitSerial {
				member.ReadmitSerial, member.IsExpired, member.BehindIndex, member.UnorderedReturnMS = order.ReadmitSerial, false, 0, 0
			}
		}
	}, err
}

// setTopology takes the parsed TopologyDocument.
func (s *State) setTopology(signed *topology.Signed) {
	s.topology, s.loggedCache = signed.WithoutCredentials(s.RevokedCredentials...), documentCache{s.TopologyDocument, signed}
}

// addReplacements is the compare-and-swap of each seat. It reads nothing but members, so it runs even if prepareTopology refuses the command.
func (s *State) addReplacements(members *roster.Roster, command *Command) {
	orders, err := s.parseTopology(command, members.Authority, members)
	if err == nil {
		orders, err = orders.Admit(nil, orders, members.Authority)
	}
	if err != nil {
		return
	}
	group := &orders.Groups[s.Scope.Group]
	if command.IsKeyRecovery() {
		*members = members.RecoverKeys(group.KeyRecoveries)
		return
	}
	members.Authority = orders.Authority
	for i := range seat.Full.All() {
		switch order := group.Members[i].Replacement; {
		case order.Serial <= members.GetDecidedSerial(i):
		case order.IsWithdrawn:
			members.WithdrawnSerials[i] = order.Serial
		default:
			members.Keys[i], members.Serials[i] = order.MemberKey, order.Serial
		}
	}
}

// GetCandidate returns the parsed Candidate, or nil.
func (s *State) GetCandidate() *topology.Signed {
	return s.candidateCache.parseDocument(s.Candidate, s.operatorKey)
}

// CheckCandidate returns an error unless this log may make candidate the one successor of its topology, and every group will adopt it.
func (s *State) CheckCandidate(candidate *topology.Signed) error {
	logged := s.GetLoggedTopology()
	groupKey, hasGroupKey := s.FindGroupKey()
	switch {
	case logged == nil || !hasGroupKey:
		return errors.New("the log has no topology or no group key yet")
	case logged.Root.Group != s.Scope.Group || candidate.Root.Group != s.Scope.Group || candidate.Root.GroupKey != groupKey.PublicKey:
		return fmt.Errorf("group %d is not the root of topology version %d, or has another group key", s.Scope.Group, candidate.Version)
	case candidate.Parent != logged.ApprovedID || len(s.Candidate) > 0 || logged.Root.Term != "" && candidate.Root.Term != logged.Root.Term:
		return fmt.Errorf("topology version %d %w %d, or that has another successor", candidate.Version, topology.ErrConflict, logged.Version)
	case len(candidate.Groups) < len(logged.Groups):
		return fmt.Errorf("topology version %d has %d groups, expected at least %d", candidate.Version, len(candidate.Groups), len(logged.Groups))
	}
	err := cmp.Or(s.checkCandidateSize(candidate, logged), candidate.CheckCandidateOf(logged), s.checkHistory(candidate),
		candidate.CheckContinuity(logged.Topology), candidate.CheckHandoverBinding(logged.Authority))
	for group := range uint16(len(logged.Groups)) {
		err = cmp.Or(err, candidate.CheckOrdersOf(logged, group))
	}
	return err
}

func (s *State) prepareCandidate(document []byte) (func(), error) {
	candidate, err := topology.Parse(document, s.operatorKey)
	if err == nil {
		err = s.CheckCandidate(candidate)
	}
	return func() { s.Candidate, s.candidateCache = document, documentCache{document, candidate} }, err
}

// followRoot runs before next replaces the logged topology.
func (s *State) followRoot(next *topology.Signed) {
	logged := s.GetLoggedTopology()
	if logged == nil || logged.ApprovedID != next.ApprovedID {
		s.Candidate = nil
	}
	if logged == nil && next.Root.Group != 0 || logged != nil && s.mayHaveMovedRoot(logged, next) {
		s.assumeGroupStarts(next.Topology)
	}
}

// mayHaveMovedRoot reports whether another group may have been the root between logged and next, because this log can miss a whole term.
// The first term after an earlier release is no move, if the root has certified it as the successor of logged.
func (s *State) mayHaveMovedRoot(logged, next *topology.Signed) bool {
	return logged.Root.Group != next.Root.Group || s.assumesStartsInEachTerm() && logged.Root.Term != next.Root.Term && next.Parent != logged.ApprovedID
}
