// Package apiwire converts between the protobuf messages of the public API and
// the internal types. The server and the SDK share it.
package apiwire

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// serialsHeader carries apierror.Error.Serials.
const serialsHeader = "Dilmun-Replacement-Serials"

var connectCodes = map[apierror.Code]connect.Code{
	apierror.InvalidArgument:  connect.CodeInvalidArgument,
	apierror.Unauthenticated:  connect.CodeUnauthenticated,
	apierror.PermissionDenied: connect.CodePermissionDenied,
	apierror.RequestExpired:   connect.CodeUnauthenticated,
	apierror.KeyNotFound:      connect.CodeNotFound,
	apierror.KeyDisabled:      connect.CodeFailedPrecondition,
	apierror.KeyDeleted:       connect.CodeFailedPrecondition,
	apierror.Conflict:         connect.CodeAlreadyExists,
	apierror.Redirected:       connect.CodeFailedPrecondition,
	apierror.Internal:         connect.CodeInternal,
	apierror.NoCapacity:       connect.CodeResourceExhausted,
	apierror.NoQuorum:         connect.CodeUnavailable,
	apierror.Unavailable:      connect.CodeUnavailable,
	apierror.Overloaded:       connect.CodeResourceExhausted,
	apierror.RateLimited:      connect.CodeResourceExhausted,
}

// EncodeError returns the Connect error for err, with an ErrorDetail.
func EncodeError(err *apierror.Error) *connect.Error {
	code, isKnown := connectCodes[err.Code]
	if !isKnown {
		code = connect.CodeInternal
	}
	encoded := connect.NewError(code, errors.New(strings.ToValidUTF8(err.Message, "?")))
	if err.RetryAfter > 0 {
		// A gRPC client with a retry policy waits for this time instead of its own backoff (gRFC A6).
		encoded.Meta().Set("Grpc-Retry-Pushback-Ms", strconv.FormatInt(err.RetryAfter.Milliseconds(), 10))
	}
	if err.Serials != "" {
		encoded.Meta().Set(serialsHeader, string(err.Serials))
	}
	if detail, detailErr := connect.NewErrorDetail(EncodeErrorDetail(err)); detailErr == nil {
		encoded.AddDetail(detail)
	}
	return encoded
}

// EncodeErrorDetail returns all of err but its message.
func EncodeErrorDetail(err *apierror.Error) *dilmunv1.ErrorDetail {
	return &dilmunv1.ErrorDetail{
		Code: string(err.Code), Retryable: err.IsRetryable(), RetryAfterMs: uint32(err.RetryAfter.Milliseconds()),
		Outcome: string(err.Outcome), Attestation: encodeAttestation(err.Attestation),
	}
}

// DecodeError returns the apierror.Error that a non-nil err contains or
// encodes. Any other error is a failure of one node or of the connection to it,
// and gets the code Unavailable.
func DecodeError(err error) *apierror.Error {
	if coded, ok := errors.AsType[*apierror.Error](err); ok {
		return coded
	}
	if encoded, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range encoded.Details() {
			value, _ := detail.Value()
			if known, ok := value.(*dilmunv1.ErrorDetail); ok && known.GetCode() != "" {
				return &apierror.Error{
					Code: apierror.Code(known.GetCode()), Message: encoded.Message(), RetryAfter: time.Duration(known.GetRetryAfterMs()) * time.Millisecond,
					Outcome: apierror.Outcome(known.GetOutcome()), Attestation: DecodeAttestation(known.GetAttestation()),
					Serials: apierror.Serials(encoded.Meta().Get(serialsHeader)),
				}
			}
		}
		return &apierror.Error{Code: apierror.Unavailable, Message: encoded.Message()}
	}
	return &apierror.Error{Code: apierror.Unavailable, Message: err.Error()}
}

// DecodeRejection returns nil unless err has an attestation, which the caller must verify.
func DecodeRejection(err error) (*apierror.Error, *dilmunv1.Attestation) {
	if err != nil {
		if failure := DecodeError(err); failure.Attestation != nil {
			return failure.WithOutcome(apierror.OutcomeRejected), encodeAttestation(failure.Attestation)
		}
	}
	return nil, nil
}

func encodeAttestation(a *apierror.Attestation) *dilmunv1.Attestation {
	if a == nil {
		return nil
	}
	return &dilmunv1.Attestation{Node: a.Node, RosterVersion: a.RosterVersion, Signature: a.Signature}
}

// DecodeAttestation converts an attestation, which may be nil.
func DecodeAttestation(a *dilmunv1.Attestation) *apierror.Attestation {
	if a == nil {
		return nil
	}
	return &apierror.Attestation{Node: a.GetNode(), RosterVersion: a.GetRosterVersion(), Signature: a.GetSignature()}
}

// DigestRejection returns what a member signs to attest that its group's log has
// rejected the request with the given statement.
func DigestRejection(statement []byte, code apierror.Code) [32]byte {
	return codec.ComputeDigest("rejection-attestation", statement, code)
}

// EncodeSignResult returns the result of one request of SignBatch.
func EncodeSignResult(response *dilmunv1.SignResponse, err error) *dilmunv1.SignResult {
	if err == nil {
		return &dilmunv1.SignResult{Response: response}
	}
	failure := DecodeError(err)
	return &dilmunv1.SignResult{
		Error:        EncodeErrorDetail(failure),
		ErrorMessage: strings.ToValidUTF8(failure.Message, "?"),
	}
}
