// Package apierror defines the errors that the service reports to clients.
// The names of the codes are part of the public API and never change.
package apierror

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Code classifies an error. Its value is its name on the wire.
type Code string

// Codes after which the same request fails again.
const (
	// InvalidArgument reports a malformed request.
	InvalidArgument Code = "invalid_argument"
	// Unauthenticated reports an unknown credential or an invalid credential signature.
	Unauthenticated Code = "unauthenticated"
	// PermissionDenied reports a missing role, or a missing or invalid owner signature.
	PermissionDenied Code = "permission_denied"
	// RequestExpired reports that the request's expiry has passed.
	RequestExpired Code = "request_expired"
	// KeyNotFound reports that no key has the ID.
	KeyNotFound Code = "key_not_found"
	// KeyDisabled reports a key that is disabled or scheduled for deletion.
	KeyDisabled Code = "key_disabled"
	// KeyDeleted reports a key whose deletion is final.
	KeyDeleted Code = "key_deleted"
	// Conflict reports a request ID that was used with another body, or a
	// change that the current state does not allow.
	Conflict Code = "conflict"
	// Redirected reports that the keys of a direct create request are in
	// another group. The client repeats the request there.
	Redirected Code = "redirected"
	// Internal reports a defect, or an error that has no code.
	Internal Code = "internal"
)

// Codes after which the same request may succeed, later or on another node.
const (
	// NoCapacity reports that a group has too few free slots at present.
	NoCapacity Code = "no_capacity"
	// NoQuorum reports that fewer than 4 members of the group are usable.
	NoQuorum Code = "no_quorum"
	// Unavailable reports that one node cannot serve the request.
	Unavailable Code = "unavailable"
	// Overloaded reports more requests than a node or its group can serve.
	Overloaded Code = "overloaded"
	// RateLimited reports that the credential exceeded its rate limit.
	RateLimited Code = "rate_limited"
)

// IsRetryable reports whether the same request may succeed later or on another node.
func (c Code) IsRetryable() bool {
	switch c {
	case NoCapacity, NoQuorum, Unavailable, Overloaded, RateLimited:
		return true
	default:
		return false
	}
}

// String returns the name of the code.
func (c Code) String() string { return string(c) }

// Outcome says what became of a change that failed. It is empty for any other request.
type Outcome string

// The outcomes of a failed change.
const (
	// OutcomeRejected is final: the signed request has not taken effect and never will.
	OutcomeRejected Outcome = "rejected"
	// OutcomeUnknown is not final: the request may have taken effect, or may still do so.
	OutcomeUnknown Outcome = "unknown"
)

// Attestation is a member's signature of a rejection.
type Attestation struct {
	Node          uint32
	RosterVersion uint64
	Signature     []byte
}

// Error is a failure with a code. Its message reaches the client, so it must
// contain no secret.
type Error struct {
	Code    Code
	Message string
	Outcome Outcome
	// RetryAfter is set with Overloaded: the least time to wait before the next request to the group.
	RetryAfter time.Duration
	// Attestation is set by a member that reports a rejection by its group's log.
	Attestation *Attestation
	// Serials is that of the member which sent the error.
	Serials Serials
}

// unknownOutcomeNote ends the message of an error with OutcomeUnknown.
const unknownOutcomeNote = " (the outcome is unknown: the change may have taken effect, or may still do so)"

// WithOutcome returns a copy of e with the given outcome.
func (e *Error) WithOutcome(outcome Outcome) *Error {
	marked := &Error{Code: e.Code, Message: strings.ReplaceAll(e.Message, unknownOutcomeNote, ""), Outcome: outcome, RetryAfter: e.RetryAfter}
	if outcome == OutcomeUnknown {
		marked.Message += unknownOutcomeNote
	}
	return marked
}

// IsRetryable reports whether the request may succeed later or on another node. The outcome has no part
// in that: a change with OutcomeUnknown and a missing role fails again, although an earlier copy may take effect.
func (e *Error) IsRetryable() bool { return e.Code.IsRetryable() }

// SetOutcome returns the Error in err's chain with the given outcome, or err if there is none.
func SetOutcome(err error, outcome Outcome) error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.WithOutcome(outcome)
	}
	return err
}

// IsRejected reports whether err is the final error of a change.
func IsRejected(err error) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Outcome == OutcomeRejected
}

// New returns an Error whose message is formatted as by fmt.Sprintf.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// NewOverloaded returns an Error with the code Overloaded, whose message ends with the delay.
func NewOverloaded(retryAfter time.Duration, format string, args ...any) *Error {
	retryAfter = max(retryAfter.Round(time.Millisecond), time.Millisecond)
	return &Error{Code: Overloaded, Message: fmt.Sprintf(format, args...) + "; retry after " + retryAfter.String(), RetryAfter: retryAfter}
}

// shardLostNote marks the message of NewShardLost, also after it has passed through other nodes.
const shardLostNote = " is declared lost, so its keys are unusable unless a fourth member's shard file returns"

// NewShardLost returns the error of a request that needs a lost shard. It is not final, because the shard may return.
func NewShardLost(group uint16, shard uint32) *Error {
	return New(NoQuorum, "shard %d of group %d%s", shard, group, shardLostNote)
}

// IsShardLost reports whether err stems from NewShardLost. An immediate repetition fails again.
func IsShardLost(err error) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Code == NoQuorum && strings.Contains(coded.Message, shardLostNote)
}

// memberCauseNote begins the message of WithMemberCause.
const memberCauseNote = "the coordinating member is cut off or recovering: "

// WithMemberCause returns a copy of e which says that its sender's own state is the cause, so another member may succeed.
// The code stays, because a member that is cut off cannot tell that from an outage of its group.
func (e *Error) WithMemberCause() *Error {
	marked := *e
	marked.Message = memberCauseNote + e.Message
	return &marked
}

// HasMemberCause reports whether err is a retryable error that stems from WithMemberCause.
func HasMemberCause(err error) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.IsRetryable() && strings.HasPrefix(coded.Message, memberCauseNote)
}

// Error implements the error interface.
func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// GetCode returns the code of the first Error in err's chain. It returns the
// empty code for nil, and Internal for an error without a code.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}
