package format4

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// labelLink, in an entry of format 3, makes the route of a label and that of the creation's request ID end at the same
// key. At each step the label copies the request ID's decision, or both get the new one.
type labelLink struct {
	// unlabelled is the step under its request ID, or nil if the step does not concern that.
	unlabelled *auth.Request
	// source is the decision that replaces the proposal, or nil.
	source *Placement
}

// getLabelRecord returns the entry of State.Placements that names the label of a request ID.
func getLabelRecord(unlabelled *auth.Request, label string) (RequestKey, *Placement) {
	key, value := codec.ComputeDigest("label-key", unlabelled.HashID()), codec.ComputeDigest("label-text", label)
	return RequestKey(key[:]), &Placement{Outcome: Outcome{BodyDigest: [16]byte(value[:])}}
}

// findLabelLink returns the link of an undecided step.
func (s *State) findLabelLink(request *auth.Request) (labelLink, error) {
	unlabelled, isAtOtherHome := removeLabel(request, s.topology)
	if unlabelled == nil || s.isEntryBefore(formatWithKeyTweaks) {
		return labelLink{}, nil
	}
	if isAtOtherHome {
		// This step fixes no parameters, because the next one may reject them.
		return labelLink{source: &Placement{BatchSize: request.GetRoute().BatchSize, NextGroup: unlabelled.GetHomeGroup(s.topology)}}, nil
	}
	// A program may send one request ID with many labels. Only the first label shares its key.
	key, expected := getLabelRecord(unlabelled, request.Label)
	if actual := s.Placements[key]; actual != nil && actual.Outcome.BodyDigest != expected.Outcome.BodyDigest {
		return labelLink{}, nil
	}
	source := s.findPlacement(unlabelled, 0, unlabelled.GetRoute().Step)
	matches := func(creation *auth.Request) bool { return source.Outcome.BodyDigest == digestParameters(creation) }
	if outcome := s.Outcomes[GetRequestKey(unlabelled)]; outcome != nil && outcome.isFormat1Creation() {
		source = &Placement{Outcome: Outcome{BodyDigest: digestParameters(request), Slots: outcome.Slots}, BatchSize: 1, NextGroup: s.Scope.Group}
		matches = func(creation *auth.Request) bool {
			return outcome.MatchesRequest(format1.BuildBatch(creation, 0, s.Scope.Group, 1))
		}
	}
	if source != nil {
		if isSameKey, err := checkEarlierCreation(unlabelled, matches); !isSameKey {
			return labelLink{}, err
		}
	}
	return labelLink{unlabelled, source}, nil
}

func (s *State) recordLabelLink(link labelLink, label string, placement *Placement) {
	if link.unlabelled == nil {
		return
	}
	if link.source == nil {
		s.recordPlacement(link.unlabelled, placement)
	}
	key, record := getLabelRecord(link.unlabelled, label)
	s.Placements[key] = record
}

// removeLabel returns a labelled step of log format 3 as a step of its request ID, or nil if the
// creation has only one name. A label with another home group passes to that of the
// request ID first; isAtOtherHome reports this extra step.
func removeLabel(r *auth.Request, t *topology.Topology) (unlabelled *auth.Request, isAtOtherHome bool) {
	if !r.HasTwoNames() {
		return nil, false
	}
	unlabelled = r.WithRoute(r.GetRoute())
	unlabelled.Label = ""
	if unlabelled.GetHomeGroup(t) != r.GetHomeGroup(t) {
		if isAtOtherHome = unlabelled.Route.Step == 0; !isAtOtherHome {
			unlabelled.Route.Step--
		}
	}
	return unlabelled, isAtOtherHome
}

// checkEarlierCreation compares a result of removeLabel with the first use of its request ID, which matches
// describes. Another scheme alone is no conflict, because one label names a key of each scheme.
func checkEarlierCreation(r *auth.Request, matches func(*auth.Request) bool) (isSameKey bool, err error) {
	if matches(r) {
		return true, nil
	}
	other := *r
	if slices.ContainsFunc(keyid.Schemes[:], func(scheme keyid.Scheme) bool { other.Scheme = scheme; return matches(&other) }) {
		return false, nil
	}
	return false, apierror.New(apierror.Conflict, "request ID %q was used with another count or owner; pass the owner of its first use", r.RequestID)
}
