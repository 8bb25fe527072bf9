package auth

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// minFormat1DeletionDelay is the least delay that a log entry of format 1 may hold.
const minFormat1DeletionDelay = time.Second

// AuthenticateFormat1 is Authenticate under the rules of log entries of format 1.
// It clears the fields that the decoder of that format ignored.
func (r *Request) AuthenticateFormat1(t *topology.Topology) error {
	r.OwnerType, r.NewOwnerSignatures = "", nil
	r.BatchSize, r.BatchIndex, r.HomeGroup, r.Route, r.Label, r.FindOnly = 0, 0, nil, nil, "", false
	if r.Operation > GetStatus || len(r.Owner) > p256OwnerSize || len(r.OwnerSignature) > maxSignatureSize {
		return newInvalidArgument("a log entry of format 1 holds no recovery, passkey or owner set")
	}
	current := *r
	if r.DeletionDelayMS >= minFormat1DeletionDelay.Milliseconds() {
		current.DeletionDelayMS = max(r.DeletionDelayMS, MinDeletionDelay.Milliseconds())
	}
	return cmp.Or(current.Validate(), r.verifySignature(t))
}
