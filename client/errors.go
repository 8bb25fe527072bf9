package client

import "github.com/dilmun-keyvault/dilmun/internal/model/apierror"

// Error is a failure with a stable Code and a Message that names the cause.
// A call whose context ends returns the context's error instead.
type Error = apierror.Error

// Code classifies an Error. Its method IsRetryable reports whether the same
// call may succeed later.
type Code = apierror.Code

// The codes of an Error. docs/api.md describes them.
const (
	CodeInvalidArgument  = apierror.InvalidArgument
	CodeUnauthenticated  = apierror.Unauthenticated
	CodePermissionDenied = apierror.PermissionDenied
	CodeRequestExpired   = apierror.RequestExpired
	CodeKeyNotFound      = apierror.KeyNotFound
	CodeKeyDisabled      = apierror.KeyDisabled
	CodeKeyDeleted       = apierror.KeyDeleted
	CodeConflict         = apierror.Conflict
	CodeRedirected       = apierror.Redirected
	CodeInternal         = apierror.Internal
	CodeNoCapacity       = apierror.NoCapacity
	CodeNoQuorum         = apierror.NoQuorum
	CodeUnavailable      = apierror.Unavailable
	CodeOverloaded       = apierror.Overloaded
	CodeRateLimited      = apierror.RateLimited
)

// GetErrorCode returns the code of the Error in err's chain. It returns the
// empty code for nil, and CodeInternal for an error without a code.
func GetErrorCode(err error) Code { return apierror.GetCode(err) }

// IsRejected reports whether err is the final error of a change: the change has not
// taken effect and never will. After any other error, whatever its code, the outcome is unknown.
func IsRejected(err error) bool { return apierror.IsRejected(err) }
