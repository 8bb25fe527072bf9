package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// getLabelRecord returns the entry of State.Placements that names the label of a request ID.
func getLabelRecord(unlabelled *auth.Request, label string) (RequestKey, *Placement) {
	key, value := codec.ComputeDigest("label-key", unlabelled.HashID()), codec.ComputeDigest("label-text", label)
	return RequestKey(key[:]), &Placement{Outcome: Outcome{BodyDigest: [16]byte(value[:])}}
}
