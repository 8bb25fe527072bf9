package provision

import (
	"crypto/ed25519"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ListUnconfirmedRevocations returns the former operators' revocations in signed that no group is known to hold.
// held and isProven are as for Reconcile.
func ListUnconfirmedRevocations(signed *topology.Signed, held []*topology.Signed, isProven []bool) []string {
	return slices.DeleteFunc(signed.ListFormerRevocations(), func(id string) bool {
		return hasQuorum(held, isProven, func(other *topology.Signed) bool { return slices.Contains(other.ListRevocations(), id) })
	})
}

// RevokeWithOneKey returns a document that revokes a credential, and that every group accepts. It signs the former operators'
// revocations again, except the unconfirmed ones: a former operator and one corrupt member could have added those.
func RevokeWithOneKey(signed *topology.Signed, id string, key ed25519.PrivateKey, held []*topology.Signed, isProven []bool) (*topology.Signed, error) {
	formerIDs, unconfirmedIDs := signed.ListFormerRevocations(), ListUnconfirmedRevocations(signed, held, isProven)
	signed, err := signed.RemoveRevocations(formerIDs...)
	confirmedIDs := slices.DeleteFunc(formerIDs, func(other string) bool { return slices.Contains(unconfirmedIDs, other) })
	for _, revokedID := range append(confirmedIDs, id) {
		if err == nil {
			signed, err = signed.RevokeCredential(revokedID, key)
		}
	}
	return signed, err
}

// listRivalRevocations returns the credentials of kept that a resolution with rival revokes. held and isProven are as for Reconcile.
// A credential that rival may never have had counts if this directory has revoked it, or if a group refuses it already.
func (o *Operator) listRivalRevocations(kept, rival *topology.Signed, held []*topology.Signed, isProven []bool) []string {
	revokedIDs, uncertainIDs := kept.ListRevokedBy(rival)
	for _, id := range uncertainIDs {
		if slices.Contains(o.Manifest.RevokedCredentials, id) ||
			hasQuorum(held, isProven, func(signed *topology.Signed) bool {
				return !kept.Includes(signed.ID) && signed.FindCredential(id) == nil
			}) {
			revokedIDs = append(revokedIDs, id)
		}
	}
	return revokedIDs
}
