package roster

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// KeyRecovery is the operators' order that names the present member keys of a group whose logs have lost their rotations.
type KeyRecovery struct {
	// RosterDigest is the digest of the one roster for which Keys stand in.
	RosterDigest Key `json:"roster_digest"`
	// TimeMS is the time of that roster's last change, by a member's unverified status. It only informs the approvers.
	TimeMS int64 `json:"time_ms"`
	// Keys is zero for a seat that keeps the roster's key.
	Keys [seat.Count]Key `json:"keys"`
	// Serials holds the confirmed replace orders of the machines in Keys, which only the lost logs may have applied.
	Serials [seat.Count]uint64 `json:"serials,omitzero"`
	// CheckpointDigest is the digest of the group's checkpoint at the time of the order. Only the lost logs may have had that roster.
	CheckpointDigest Key `json:"checkpoint_digest,omitzero"`
}

func (r Roster) replaceKeys(order KeyRecovery) Roster {
	for i, key := range order.Keys {
		if key != (Key{}) && key != r.Keys[i] {
			r.Keys[i], r.Serials[i] = key, max(r.Serials[i], order.Serials[i])
		}
	}
	return r
}

// RecoverKeys returns r with the keys and serials of the last of recoveries that names it. The version stays.
func (r Roster) RecoverKeys(recoveries []KeyRecovery) Roster {
	for _, order := range slices.Backward(recoveries) {
		if order.RosterDigest == r.ComputeDigest() {
			return r.replaceKeys(order)
		}
	}
	return r
}

// VerifyCertificate accepts a quorum of r, or of any one of recoveries that names r, so that a later order invalidates no
// stored certificate. It never mixes two of those: member keys that were stolen at different times must not add up to a quorum.
func (r Roster) VerifyCertificate(scope Scope, certificate *Certificate, recoveries []KeyRecovery) error {
	digest := certificate.Position.ComputeDigest(scope)
	err := r.VerifyQuorum(digest, &certificate.Signatures)
	if err != nil && slices.ContainsFunc(recoveries, func(order KeyRecovery) bool {
		recovered := r.replaceKeys(order)
		return order.RosterDigest == r.ComputeDigest() && recovered.VerifyQuorum(digest, &certificate.Signatures) == nil
	}) {
		return nil
	}
	return err
}

// HasCertifiedLink reports whether a quorum of the order's keys has signed link. Omitted seats do not count, because anyone can sign for the zero key.
func (k KeyRecovery) HasCertifiedLink(scope Scope, link Link) bool {
	signers, certificate := Roster{Keys: k.Keys}, link.Certificate
	for i, key := range k.Keys {
		if key == (Key{}) {
			certificate.Signatures[i] = nil
		}
	}
	return link.Roster.ComputeDigest() == certificate.Position.RosterDigest && signers.VerifyCertificate(scope, &certificate, nil) == nil
}
