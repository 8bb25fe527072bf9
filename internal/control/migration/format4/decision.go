package format4

import (
	"cmp"
	"maps"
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
	// LatestExpiryMS is the highest expiry of a decided request.
	LatestExpiryMS int64
	// ForgottenThroughMS is at least the expiry of every request whose outcome or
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
	// IsLegacy says that the name got its keys before format 4.
	IsLegacy bool
	// IsUnrelated says that the request ID does not concern the key of the label.
	IsUnrelated bool
}

func getBodyDigest(request *auth.Request) [16]byte {
	digest := request.GetBodyDigest()
	return [16]byte(digest[:])
}

// getRejectionKey separates the steps of a creation: the rejection of one says nothing about another.
// name is an element of listNames.
func getRejectionKey(request, name *auth.Request) [16]byte {
	if request.Operation != auth.CreateKey {
		return getBodyDigest(request)
	}
	route, domain := name.GetRoute(), "step-rejection"
	if name.Label != request.Label {
		domain = "request-id-step-rejection"
	}
	digest := codec.ComputeDigest(domain, getBodyDigest(request), route.BatchIndex, route.Step, route.IsFormat1)
	return [16]byte(digest[:])
}

// getTentativeKey is the key in Rejections of a tentative step for which the group lacked spare keys.
func getTentativeKey(request *auth.Request) [16]byte {
	digest := codec.ComputeDigest("tentative-step", getRejectionKey(request, request))
	return [16]byte(digest[:])
}

func (s *State) listNames(request *auth.Request) []*auth.Request {
	if s.isEntryBefore(formatWithShareClaims) {
		return []*auth.Request{request}
	}
	return request.SplitNames()
}

// getHistoryKey returns the key in RequestHistories. Creations have a history of
// their own, so that their rejections void no other change. A credential ID has no space.
func (s *State) getHistoryKey(request *auth.Request) string {
	if request.Operation != auth.CreateKey || s.isEntryBefore(formatWithShareClaims) {
		return request.CredentialID
	}
	return request.CredentialID + " create"
}

func (h *RequestHistory) findRejection(request *auth.Request, key [16]byte) (rejection Rejection, isFound bool) {
	rejection, isFound = h.Rejections[key]
	return rejection, isFound && request.ExpiresAtMS > h.ForgottenThroughMS && request.ExpiresAtMS <= rejection.ExpiresAtMS
}

// FindDecision returns the answer to an authenticated request, or nil if the request
// has yet to go through the log. No entry applies a request that has a decision.
func (s *State) FindDecision(request *auth.Request) *Decision {
	if request.Operation == auth.CreateKey && request.FindOnly && !s.isEntryBefore(formatWithShareClaims) {
		// The log never decides a lookup, or the role read could fill it.
		return cmp.Or(s.findStepDecision(request), &Decision{Flags: StepFlags{IsOpen: true}})
	}
	histories := []RequestHistory{s.RequestHistories[s.getHistoryKey(request)]}
	if request.Operation == auth.CreateKey {
		// This one has the creations that were rejected before format 4.
		histories = append(histories, s.RequestHistories[request.CredentialID])
	}
	var forgottenThroughMS int64
	for _, name := range s.listNames(request) {
		key := getRejectionKey(request, name)
		for _, history := range histories {
			forgottenThroughMS = max(forgottenThroughMS, history.ForgottenThroughMS)
			if rejection, isFound := history.findRejection(request, key); isFound {
				return &Decision{Index: rejection.Index, Err: &apierror.Error{
					Code: rejection.Code, Outcome: apierror.OutcomeRejected,
					Message: cmp.Or(rejection.message, "the group rejected this request earlier; sign it with a later expires_at_ms to try again"),
				}}
			}
		}
	}
	isForgotten := request.ExpiresAtMS <= forgottenThroughMS
	if request.Operation == auth.CreateKey {
		// A forgotten request may have been rejected at this step, so it must reach no later one.
		if decision := s.findCreationDecision(request); decision != nil && (!isForgotten || !decision.leadsToLaterStep(request)) {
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
	if options := request.StepOptions; request.Operation == auth.CreateKey && !s.isEntryBefore(formatWithShareClaims) && (options.IsQuery || options.IsTentative) {
		if _, isFull := histories[0].findRejection(request, getTentativeKey(request)); isFull || options.IsQuery {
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
	if request.Operation != auth.CreateKey || s.isEntryBefore(formatWithShareClaims) {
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
	history.LatestExpiryMS = max(history.LatestExpiryMS, request.ExpiresAtMS)
	if reason != nil {
		if history.Rejections == nil {
			history.Rejections = map[[16]byte]Rejection{}
		}
		history.Rejections[s.selectRejectionKey(request, reason)] = Rejection{ExpiresAtMS: request.ExpiresAtMS, Index: s.Index, Code: reason.Code, message: reason.Message}
	}
	if len(history.Rejections) > MaxRejectionCount {
		earliestMS := history.LatestExpiryMS
		for _, rejection := range history.Rejections {
			earliestMS = min(earliestMS, rejection.ExpiresAtMS)
		}
		history.forgetThrough(earliestMS)
	}
	if s.RequestHistories == nil {
		s.RequestHistories = map[string]RequestHistory{}
	}
	s.RequestHistories[historyKey] = history
}

func (h *RequestHistory) forgetThrough(expiryMS int64) {
	h.ForgottenThroughMS = max(h.ForgottenThroughMS, min(expiryMS, h.LatestExpiryMS))
	maps.DeleteFunc(h.Rejections, func(_ [16]byte, rejection Rejection) bool { return rejection.ExpiresAtMS <= h.ForgottenThroughMS })
}

// forgetExpiredRequests discards the outcomes and rejections whose retention has ended.
func (s *State) forgetExpiredRequests() {
	maps.DeleteFunc(s.Outcomes, func(_ RequestKey, outcome *Outcome) bool {
		return outcome.ForgetAtMS != 0 && outcome.ForgetAtMS < s.TimeMS
	})
	for credentialID, history := range s.RequestHistories {
		history.forgetThrough(s.TimeMS - retentionMS)
		s.RequestHistories[credentialID] = history
	}
}
