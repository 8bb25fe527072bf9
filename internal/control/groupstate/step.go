package groupstate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// These are the rules for the steps of a creation. A label and a request ID each have a
// route of their own. A step that passes to another group fixes nothing else. One entry gives the keys to all
// names of a creation, in the group where their routes end, so a creation takes effect wholly or not at all.

func (p *Placement) hasKeys() bool { return len(p.Outcome.Slots) > 0 }

func (p *Placement) countKeys() (count uint32) {
	for _, slots := range p.Outcome.Slots {
		count += uint32(slots.Count)
	}
	return count
}

// hasBinding reports whether the first key of slots was created in format 3 or later.
func (s *State) hasBinding(slots SlotRange) bool {
	_, digest := s.Shards[slots.Shard].Bindings.LocateRecord(int(slots.FirstSlot))
	return digest != [32]byte{}
}

// findNamePlacement returns the decision on a result of SplitNames, or nil.
func (s *State) findNamePlacement(name *auth.Request) *Placement {
	route := name.GetRoute()
	if route.Step == 0 {
		return s.findFirstStep(name, route.BatchIndex)
	}
	return s.findRecordedStep(name, route.BatchIndex, route.Step)
}

// findStepDecision returns what the placements say about a step, or nil if the log has yet to decide it.
func (s *State) findStepDecision(request *auth.Request) *Decision {
	var last *Placement
	isOpen, isFormat1 := false, false
	for _, name := range request.SplitNames() {
		placement := s.findNamePlacement(name)
		if converted := s.convertFormat1Digest(name, placement); converted != nil {
			placement, isFormat1 = converted, true
		}
		if placement == nil {
			isOpen = true
			continue
		}
		switch ambiguity := s.GetFormat1Group().CheckAmbiguity(name, placement.NextGroup); {
		case ambiguity != nil:
			return &Decision{Index: placement.Outcome.Index, Err: ambiguity}
		case !placement.hasKeys():
			return &Decision{Index: placement.Outcome.Index, Outcome: &placement.Outcome, NextGroup: placement.NextGroup, Flags: StepFlags{IsShortcut: placement.IsShortcut}}
		case s.isUnrelatedID(request, name, placement):
			return &Decision{Index: placement.Outcome.Index, Flags: StepFlags{IsUnrelated: true}}
		case isFormat1 && request.Label == "":
			// The count may include further batches, which only the node can find.
			last = placement
			continue
		}
		err := s.checkNamedKeys(request, name, placement)
		if err == nil && last != nil && !slices.Equal(last.Outcome.Slots, placement.Outcome.Slots) {
			err = NewSplitNamesError(request)
		}
		if last == nil || placement.Outcome.Index > last.Outcome.Index {
			last = placement
		}
		if err != nil {
			index := last.Outcome.Index
			if record := s.findOtherLabel(request, name); record != nil {
				index = max(index, record.Outcome.Index)
			}
			return &Decision{Index: index, Err: err.WithOutcome(apierror.OutcomeRejected)}
		}
	}
	if isOpen {
		return nil
	}
	decision := &Decision{Index: last.Outcome.Index, Outcome: &last.Outcome, BatchSize: last.BatchSize, NextGroup: last.NextGroup, Flags: StepFlags{IsLegacy: last.IsIndependent, IsFormat1: isFormat1}}
	s.addJoinFlags(request, &decision.Flags)
	if first := last.Outcome.Slots[0]; request.IsLookup() {
		// Every later batch looks up batch 0, and needs none of its records.
		first.Count = 1
		decision.Outcome = &Outcome{Index: last.Outcome.Index, Slots: []SlotRange{first}}
	}
	return decision
}

// NewSplitNamesError returns the conflict of a creation whose label and request ID have different keys.
func NewSplitNamesError(request *auth.Request) *apierror.Error {
	return apierror.New(apierror.Conflict, "request ID %q and label %q name different keys; a creation with either name alone returns its key", request.RequestID, request.Label)
}

// findOtherLabel returns the label record of name, if that is a request ID that has a label other than the request's.
func (s *State) findOtherLabel(request, name *auth.Request) *Placement {
	if name.Label == request.Label {
		return nil
	}
	key, expected := getLabelRecord(name, request.Label)
	if actual := s.Placements.Find(key); actual != nil && actual.Outcome.BodyDigest != expected.Outcome.BodyDigest {
		return actual
	}
	return nil
}

// checkNamedKeys returns the reason for which the request can never have the keys of one of its names.
func (s *State) checkNamedKeys(request, name *auth.Request, placement *Placement) *apierror.Error {
	switch route := name.GetRoute(); {
	case placement.Outcome.BodyDigest != digestParameters(name) && (!name.FindOnly || name.Import != nil):
		conflict := newParametersConflict(name)
		if name.Label != request.Label {
			conflict.Message += "; a label alone names a key of each scheme, so omit the request ID for a further key"
		}
		return conflict
	case name.Import != nil && s.checkImportedKey(name, placement) != nil:
		return s.checkImportedKey(name, placement)
	case max(route.BatchIndex, name.BatchIndex) > 0 && route.BatchSize != placement.BatchSize:
		return placement.newBatchSizeConflict(name)
	case s.findOtherLabel(request, name) != nil:
		return apierror.New(apierror.Conflict, "request ID %q was used with another label; use a new request ID for label %q", request.RequestID, request.Label)
	}
	return nil
}

// checkStep returns the reason to reject an undecided step, other than the state of keys. A defect in
// a field that nobody signs is no *apierror.Error, or any member could have a request rejected.
func (s *State) checkStep(request *auth.Request) error {
	if err := request.ValidateStep(s.topology); err != nil {
		return errors.New("creation: " + err.Error())
	}
	if err := s.checkAttempt(request); err != nil {
		return err
	}
	switch route := request.GetRoute(); {
	case request.IsLookup():
		return newMissingBatchConflict(request)
	case int(route.NextGroup) >= len(s.topology.Groups):
		return fmt.Errorf("creation: group %d is not in topology version %d", route.NextGroup, s.topology.Version)
	case request.Group != 0 && !request.AllowRedirect && route.NextGroup != request.Group:
		return fmt.Errorf("creation: the request names group %d, not group %d", request.Group, route.NextGroup)
	case request.StepOptions.Names != auth.AllNames && route.NextGroup == route.Group:
		return errors.New("creation: a step of one of two names cannot assign a key")
	case route.Step > 0 || route.IsRoot():
		return nil
	}
	root := s.findFirstStep(request, 0)
	if root == nil {
		return newMissingBatchConflict(request)
	}
	if err := s.checkNamedKeys(request, request, root); err != nil && root.hasKeys() {
		return err
	}
	return nil
}

// splitOpenNames returns the names of an undecided step that have no placement, and the keys of any other.
func (s *State) splitOpenNames(request *auth.Request) (open []*auth.Request, source *Placement) {
	for _, name := range request.SplitNames() {
		if placement := s.findNamePlacement(name); placement != nil {
			source = cmp.Or(s.convertFormat1Digest(name, placement), placement)
		} else {
			open = append(open, name)
		}
	}
	return open, source
}

func (s *State) prepareStep(request *auth.Request) (func(), error) {
	// A step without a valid endorsement is not even rejected.
	err := cmp.Or(s.checkEndorsement(request), s.checkStep(request))
	if err != nil {
		return nil, err
	}
	route, assignSlots := request.GetRoute(), func() {}
	placement := Placement{BatchSize: route.BatchSize, NextGroup: route.NextGroup}
	open, source := s.splitOpenNames(request)
	// A step that only passes a name on fixes no owner.
	if source != nil || route.NextGroup == route.Group {
		if err := s.checkOwnerSignatures(request); err != nil {
			return nil, err
		}
	}
	switch {
	case s.hasNameLimit(route.Step):
		return nil, s.newNameLimitError()
	case source != nil && route.NextGroup != route.Group && request.Group != 0 && !request.AllowRedirect:
		return nil, fmt.Errorf("creation: the request names group %d, but its key is in group %d", request.Group, route.Group)
	case source != nil:
		placement, err = *source, CheckUndeleted(request, s.ListKeys(&source.Outcome)[0])
	case request.StepOptions.IsNextGroupFull && request.Group != 0 && !request.AllowRedirect && route.NextGroup != route.Group:
		return nil, apierror.New(apierror.NoCapacity, "group %d has too few spare %s keys; it is full, or lacks one of the 7 members that generate more", request.Group, request.Scheme.GetCurve())
	case route.NextGroup == route.Group:
		placement.Outcome.BodyDigest = digestParameters(request)
		assignSlots, err = s.prepareSlots(request, request.CountBatchKeys(route.BatchIndex, route.BatchSize), &placement.Outcome)
	}
	return func() {
		assignSlots()
		placement.Outcome.Index, placement.IsIndependent, placement.HasUnboundKeys = s.Index, false, false
		for _, name := range open {
			s.recordPlacement(name, new(placement))
		}
		if placement.hasKeys() {
			s.recordLabel(request)
		}
	}, err
}

// checkOwnerSignatures gives a rejection only if the credential has signed the owners' signatures. Any member can add one to another copy.
func (s *State) checkOwnerSignatures(request *auth.Request) error {
	if len(request.NewOwnerSignatures) == 0 {
		return nil
	}
	err := s.getVerdicts().verifyOwners(request, s.Scope.ClusterID, s.getOwnershipRules())
	if err != nil && !request.CoversOwnerSignatures(s.topology) {
		return &UnloggedDenialError{Denial: err}
	}
	return err
}

// recordLabel sets the label record of a request ID whose step has keys.
func (s *State) recordLabel(request *auth.Request) {
	names := request.SplitNames()
	key, record := getLabelRecord(names[len(names)-1], request.Label)
	if request.HasTwoNames() {
		record.Outcome.Index = s.Index
		s.SetPlacement(key, record)
		if len(names) > 1 {
			s.recordJoin(request)
		}
	} else if request.Label == "" && request.HomeGroup == nil && request.GetRoute().BatchIndex == 0 && s.Placements.Find(key) != nil {
		// Before format 4, a step without keys wrote the record too.
		s.SetPlacement(key, nil)
	}
}

// CheckUndeleted keeps a creation from handing out the address of a key that will never sign again.
func CheckUndeleted(request *auth.Request, key keyring.Key) error {
	name, kind := request.DescribeID(), "request ID"
	if request.HasTwoNames() {
		name, kind = fmt.Sprintf("%s or request ID %q", name, request.RequestID), "label and request ID"
	} else if request.Label != "" {
		kind = "label"
	}
	switch key.State {
	case keyring.KeyDeleted:
		return apierror.New(apierror.KeyDeleted, "%s names the deleted key %v; use a new %s", name, key.ID, kind)
	case keyring.KeyPendingDeletion:
		return apierror.New(apierror.KeyDisabled, "%s names key %v, which is scheduled for deletion; cancel that, or use a new %s", name, key.ID, kind)
	}
	return nil
}
