package groupstate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

const (
	// retentionMS is the time after a request's expiry for which the state keeps its
	// outcome or rejection. A client can sign a retry during the first half of it.
	retentionMS = int64(2 * auth.MaxLifetime / time.Millisecond)
	// MaxRejectionCount bounds the rejections of one RequestHistory.
	MaxRejectionCount = 2 * MaxCommandCount
)

// RequestHistory prevents the requests of one credential from being decided twice.
type RequestHistory struct {
	_ struct{} `cbor:",toarray"`
	// LatestExpiryMS is the highest expiry of a decided request that no range of State.LaterExpiries covers.
	LatestExpiryMS int64
	// ForgottenThroughMS is at least the expiry of every such request whose outcome or
	// rejection has been discarded. No request that expires by then is applied.
	// Unlike group time it never decreases, so a clock jump permits no replay.
	ForgottenThroughMS int64
	// Rejections is indexed by getRejectionKey.
	Rejections map[[16]byte]Rejection
}

// Rejection is the log's refusal of a request. It holds for every copy of the body
// that expires by ExpiresAtMS, whatever its signatures. A later copy is a new attempt.
type Rejection struct {
	_           struct{} `cbor:",toarray"`
	ExpiresAtMS int64
	// Index is the index of the entry that rejected the request.
	Index uint64
	Code  apierror.Code
	// message is in no snapshot, whose bytes must not depend on the wording of a release.
	message string
}

// Decision is the log's answer to a request. It has Outcome, Err, or only Flags.
type Decision struct {
	// Index is the entry that 4 members must have applied before a client is told.
	Index   uint64
	Outcome *Outcome
	Err     *apierror.Error
	// BatchSize and NextGroup are those of a creation's Placement.
	BatchSize uint32
	NextGroup uint16
	Flags     StepFlags
}

// StepFlags qualifies the answer to a step of a creation.
type StepFlags struct {
	// IsOpen says that the step is undecided: it is a query or a lookup of a label, or it is tentative and the group lacks spare keys.
	IsOpen bool
	// IsLegacy is Placement.IsIndependent.
	IsLegacy bool
	// IsUnrelated says that the request ID does not concern the key of the label.
	IsUnrelated bool
	// IsFormat1 says that the request ID got the keys in format 1. Unless the request has a label, its count is unchecked.
	IsFormat1 bool `cbor:",omitempty"`
	// IsShortcut is that of the Placement. It and the following flags are for the member's own node, which sends them to no other.
	IsShortcut bool `cbor:"-"`
	// IsJoined says that this group has given the label's keys to the request ID of this very request too, at its step IDStep.
	IsJoined bool   `cbor:"-"`
	IDStep   uint32 `cbor:"-"`
	// NeedsEndorsement says that the step is undecided, and lacks a valid Endorsement.
	NeedsEndorsement bool `cbor:"-"`
	// NeedsConversion says that the log must first have the pages of format1.Group.ListMissingPages.
	NeedsConversion bool `cbor:"-"`
}

func getBodyDigest(request *auth.Request) [16]byte {
	digest := request.GetBodyDigest()
	return [16]byte(digest[:])
}

// getRejectionKey separates the steps of a creation: the rejection of one says nothing about another.
// name is an element of SplitNames.
func getRejectionKey(request, name *auth.Request) [16]byte {
	if request.Operation != auth.CreateKey {
		return getBodyDigest(request)
	}
	route, domain := name.GetRoute(), "step-rejection"
	if name.Label != request.Label {
		domain = "request-id-step-rejection"
	}
	// The last value keeps the keys of the rejections that format 4 has recorded.
	digest := codec.ComputeDigest(domain, getBodyDigest(request), route.BatchIndex, route.Step, false)
	return [16]byte(digest[:])
}

// getTentativeKey is the key in Rejections of a tentative step for which the group lacked spare keys.
func getTentativeKey(request *auth.Request) [16]byte {
	digest := codec.ComputeDigest("tentative-step", getRejectionKey(request, request))
	return [16]byte(digest[:])
}

// getHistoryKey returns the key in RequestHistories. Creations have a history of
// their own, so that their rejections void no other change. A credential ID has no space.
func (s *State) getHistoryKey(request *auth.Request) string {
	if request.Operation != auth.CreateKey {
		return request.CredentialID
	}
	return request.CredentialID + creationSuffix
}

const creationSuffix = " create"

// copyCreationHistories runs at the barrier. The history of a credential's other changes may have creations from before format 4, and does not tell which.
func (s *State) copyCreationHistories() {
	for _, credentialID := range slices.Collect(maps.Keys(s.RequestHistories)) {
		if strings.HasSuffix(credentialID, creationSuffix) {
			continue
		}
		source, target := s.RequestHistories[credentialID], s.RequestHistories[credentialID+creationSuffix]
		merged := RequestHistory{
			LatestExpiryMS: max(source.LatestExpiryMS, target.LatestExpiryMS), ForgottenThroughMS: max(source.ForgottenThroughMS, target.ForgottenThroughMS),
			Rejections: map[[16]byte]Rejection{},
		}
		maps.Copy(merged.Rejections, target.Rejections)
		for key, rejection := range source.Rejections {
			if rejection.ExpiresAtMS > merged.Rejections[key].ExpiresAtMS {
				merged.Rejections[key] = rejection
			}
		}
		s.RequestHistories[credentialID+creationSuffix] = merged
	}
}

func (s *State) findRejection(historyKey string, request *auth.Request, key [16]byte) (rejection Rejection, isFound bool) {
	if rejection, isFound = s.RequestHistories[historyKey].Rejections[key]; !isFound {
		return rejection, false
	}
	_, isForgotten := s.findForgottenBound(historyKey, request.ExpiresAtMS)
	return rejection, !isForgotten && request.ExpiresAtMS <= rejection.ExpiresAtMS
}

// FindDecision returns the answer to an authenticated request, or nil if the request
// has yet to go through the log. No entry applies a request that has a decision.
func (s *State) FindDecision(request *auth.Request) *Decision {
	switch {
	case request.Operation != auth.CreateKey:
	case s.awaitsConversion(request):
		return &Decision{Flags: StepFlags{NeedsConversion: true}}
	case request.StepOptions.IsShortcut:
		return s.findShortcutDecision(request)
	case request.FindOnly:
		// The log never decides a lookup, or the role read could fill it.
		return cmp.Or(s.findStepDecision(request), &Decision{Flags: StepFlags{IsOpen: true}})
	}
	historyKeys := []string{s.getHistoryKey(request)}
	if request.Operation == auth.CreateKey && !s.separatesCreationHistories() {
		// This one has the creations that were rejected before format 4.
		historyKeys = append(historyKeys, request.CredentialID)
	}
	var forgottenThroughMS int64
	isForgotten := false
	for _, historyKey := range historyKeys {
		if throughMS, isCovered := s.findForgottenBound(historyKey, request.ExpiresAtMS); isCovered {
			forgottenThroughMS, isForgotten = max(forgottenThroughMS, throughMS), true
		}
	}
	for _, name := range request.SplitNames() {
		key := getRejectionKey(request, name)
		for _, historyKey := range historyKeys {
			if rejection, isFound := s.findRejection(historyKey, request, key); isFound {
				return &Decision{Index: rejection.Index, Err: &apierror.Error{
					Code: rejection.Code, Outcome: apierror.OutcomeRejected,
					Message: cmp.Or(rejection.message, "the group rejected this request earlier; sign it with a later expires_at_ms to try again"),
				}}
			}
		}
	}
	if request.Operation == auth.CreateKey {
		// A forgotten request may have been rejected at this step, so it must reach no later one.
		if decision := s.findStepDecision(request); decision != nil && (!isForgotten || !decision.leadsToLaterStep(request)) {
			return decision
		}
	} else if outcome := s.FindOutcome(request); outcome != nil && request.ExpiresAtMS <= outcome.ForgetAtMS-retentionMS {
		// A retry that would outlive the outcome goes through the log, which retains the outcome for longer.
		return &Decision{Index: outcome.Index, Outcome: outcome}
	}
	if isForgotten {
		return &Decision{Err: apierror.New(apierror.RequestExpired,
			"expires_at_ms is %d, and the group keeps no outcomes of credential %q through %d ms; check the clocks, and sign the request again",
			request.ExpiresAtMS, request.CredentialID, forgottenThroughMS)}
	}
	if options := request.StepOptions; request.Operation == auth.CreateKey && (options.IsQuery || options.IsTentative) {
		if _, isFull := s.findRejection(historyKeys[0], request, getTentativeKey(request)); isFull || options.IsQuery {
			return &Decision{Flags: StepFlags{IsOpen: true}}
		}
	}
	return nil
}

func (d *Decision) leadsToLaterStep(request *auth.Request) bool {
	return d.Outcome != nil && (len(d.Outcome.Slots) == 0 || request.IsLookup() || request.StepOptions.Names != auth.AllNames)
}

// selectRejectionKey returns the key under which an undecided request is rejected. That of a creation
// belongs to a step without a placement, so no copy of the request can have passed it.
func (s *State) selectRejectionKey(request *auth.Request, reason *apierror.Error) [16]byte {
	if request.Operation != auth.CreateKey {
		return getRejectionKey(request, request)
	}
	if request.StepOptions.IsTentative && reason.Code == apierror.NoCapacity {
		return getTentativeKey(request)
	}
	open, _ := s.splitOpenNames(request)
	return getRejectionKey(request, open[0])
}

// recordDecision records that the current entry has applied a request, or rejected it for a reason that is not nil.
func (s *State) recordDecision(request *auth.Request, reason *apierror.Error) {
	historyKey := s.getHistoryKey(request)
	history := s.RequestHistories[historyKey]
	if reason != nil {
		if history.Rejections == nil {
			history.Rejections = map[[16]byte]Rejection{}
		}
		history.Rejections[s.selectRejectionKey(request, reason)] = Rejection{ExpiresAtMS: request.ExpiresAtMS, Index: s.Index, Code: reason.Code, message: reason.Message}
	}
	if s.RequestHistories == nil {
		s.RequestHistories = map[string]RequestHistory{}
	}
	s.RequestHistories[historyKey] = history
	s.coverExpiry(historyKey, request.ExpiresAtMS)
	if len(history.Rejections) > MaxRejectionCount {
		earliestMS := int64(math.MaxInt64)
		for _, rejection := range history.Rejections {
			earliestMS = min(earliestMS, rejection.ExpiresAtMS)
		}
		s.forgetThrough(historyKey, earliestMS)
	}
}

// forgetExpiredRequests discards the outcomes and rejections whose retention has ended.
func (s *State) forgetExpiredRequests() {
	s.forgetExpiredOutcomes()
	for historyKey := range s.RequestHistories {
		s.forgetThrough(historyKey, s.TimeMS-retentionMS)
	}
}
