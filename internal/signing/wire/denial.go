package wire

import (
	"errors"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

const maxDenialLength = 512

// denialCodes are the errors that a signer may report about a request.
var denialCodes = []apierror.Code{
	apierror.InvalidArgument, apierror.Unauthenticated, apierror.PermissionDenied, apierror.RequestExpired,
	apierror.KeyNotFound, apierror.KeyDisabled, apierror.KeyDeleted, apierror.RateLimited,
}

// DecodeDenial returns nil unless payload has one of denialCodes.
func DecodeDenial(payload, serials []byte) *apierror.Error {
	code, text, _ := strings.Cut(string(payload[:min(len(payload), maxDenialLength)]), " ")
	if !slices.Contains(denialCodes, apierror.Code(code)) {
		return nil
	}
	return &apierror.Error{Code: apierror.Code(code), Message: strings.ToValidUTF8(text, ""), Serials: DecodeSerials(serials)}
}

// DecodeSerials takes the key record of a StatusDenied or StatusUnavailable.
func DecodeSerials(keyRecord []byte) apierror.Serials {
	return apierror.Serials(keyRecord[:min(len(keyRecord), maxDenialLength)])
}

// EncodeDenial returns the payload of a StatusDenied.
func EncodeDenial(err error) []byte {
	denial, isCoded := errors.AsType[*apierror.Error](err)
	if !isCoded {
		denial = apierror.New(apierror.Internal, "%v", err)
	}
	return []byte(string(denial.Code) + " " + denial.Message)
}
