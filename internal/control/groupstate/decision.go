package groupstate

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
	// MaxRejectionCount bounds the rejections that the state keeps for one credential.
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

// Decision is the log's answer to a request. It has either Outcome or Err.
type Decision struct {
	// Index is the entry that 4 members must have applied before a client is told.
	Index   uint64
	Outcome *Outcome
	Err     *apierror.Error
	// BatchSize and NextGroup are those of a creation's Placement.
	BatchSize uint32
	NextGroup uint16
}

func getBodyDigest(request *auth.Request) [16]byte {
	digest := request.GetBodyDigest()
	return [16]byte(digest[:])
}

// getRejectionKey separates the steps of a creation: the rejection of one says nothing about another.
func getRejectionKey(request *auth.Request) [16]byte {
	if request.Operation != auth.CreateKey {
		return getBodyDigest(request)
	}
	route := request.GetRoute()
	digest := codec.ComputeDigest("step-rejection", getBodyDigest(request), route.BatchIndex, route.Step, route.IsFormat1)
	return [16]byte(digest[:])
}

// FindDecision returns the answer to an authenticated request, or nil if the request
// has yet to go through the log. No entry applies a request that has a decision.
func (s *State) FindDecision(request *auth.Request) *Decision {
	history := s.RequestHistories[request.CredentialID]
	isForgotten := request.ExpiresAtMS <= history.ForgottenThroughMS
	if rejection, ok := history.Rejections[getRejectionKey(request)]; ok && !isForgotten && request.ExpiresAtMS <= rejection.ExpiresAtMS {
		return &Decision{Index: rejection.Index, Err: &apierror.Error{
			Code: rejection.Code, Outcome: apierror.OutcomeRejected,
			Message: cmp.Or(rejection.message, "the group rejected this request earlier; sign it with a later expires_at_ms to try again"),
		}}
	}
	if request.Operation == auth.CreateKey {
		if decision := s.findCreationDecision(request); decision != nil {
			return decision
		}
	} else if outcome := s.FindOutcome(request); outcome != nil && request.ExpiresAtMS <= outcome.ForgetAtMS-retentionMS {
		// A retry that would outlive the outcome goes through the log, which retains the outcome for longer.
		return &Decision{Index: outcome.Index, Outcome: outcome}
	}
	if isForgotten {
		return &Decision{Err: apierror.New(apierror.RequestExpired,
			"expires_at_ms is %d, and the group keeps no outcomes of credential %q through %d ms; check the clocks, and sign the request again",
			request.ExpiresAtMS, request.CredentialID, history.ForgottenThroughMS)}
	}
	return nil
}

// recordDecision records that the current entry has applied a request, or rejected it for a reason that is not nil.
func (s *State) recordDecision(request *auth.Request, reason *apierror.Error) {
	history := s.RequestHistories[request.CredentialID]
	history.LatestExpiryMS = max(history.LatestExpiryMS, request.ExpiresAtMS)
	if reason != nil {
		if history.Rejections == nil {
			history.Rejections = map[[16]byte]Rejection{}
		}
		history.Rejections[getRejectionKey(request)] = Rejection{ExpiresAtMS: request.ExpiresAtMS, Index: s.Index, Code: reason.Code, message: reason.Message}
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
	s.RequestHistories[request.CredentialID] = history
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
