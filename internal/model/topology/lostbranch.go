package topology

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// A forked root certifies two bodies in one term, so their versions do not show whether one descends from the other.
// These functions compare the records in ChangeVersions instead. s is the body of a lost branch, and usually an ancestor of current.

// ListRevokedCredentials returns the IDs of the credentials of current whose keys s may have revoked, and that no later version has added.
func (s *Signed) ListRevokedCredentials(current *Topology) (ids []string) {
	for _, credential := range current.Credentials {
		// The releases up to 5de5922 set no AddedVersion, so such a credential may be later than a body without a schema.
		isLater := credential.AddedVersion > s.ApprovedID.Version || credential.AddedVersion == 0 && s.SchemaVersion == 0
		if !isLater && !s.hasCredential(&credential) && s.mayHaveRevoked(&credential) {
			ids = append(ids, credential.ID)
		}
	}
	return ids
}

// ListLostChanges names the settings, placements and credentials whose change in s is missing from current.
func (s *Signed) ListLostChanges(current *Signed) (names []string) {
	s.visitValues(current.Topology, func(key string, isEqual bool, _ func()) {
		if isEqual || s.ChangeVersions[key] == 0 || current.mayHaveChanged(key, s.ChangeVersions[key]) {
			return
		}
		if key[0] <= '9' {
			key = "the address or zone of node " + key
		}
		names = append(names, key)
	})
	for _, credential := range s.Credentials {
		if !current.hasPublicKey(credential.PublicKey) && !current.mayHaveRevoked(&credential) {
			names = append(names, fmt.Sprintf("credential %q", credential.ID))
		}
	}
	return names
}

func (t *Topology) hasPublicKey(key roster.Key) bool {
	return slices.ContainsFunc(t.Credentials, func(credential Credential) bool { return credential.PublicKey == key })
}

// mayHaveRevoked is false if s has a record of every revocation since credential was added, and none of its key.
func (s *Signed) mayHaveRevoked(credential *Credential) bool {
	_, hasEntry := s.ChangeVersions[formatRevokedKey(credential.PublicKey)]
	isRevoked := slices.ContainsFunc(s.revoked, func(revoked Credential) bool { return revoked.PublicKey == credential.PublicKey })
	return hasEntry || isRevoked || s.mayLackRevokedKeys(max(credential.AddedVersion, firstVersion)-1)
}
