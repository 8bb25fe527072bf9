package topology

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Two sides can each add a credential for one public key, and a revocation on one leaves no credential to compare with the other's.
// So ChangeVersions has an entry per revoked key, with the version that added or last kept its credential. A side that lacks that version has not seen the revocation.

const (
	// firstVersion is shared by all bodies, and revokes nothing.
	firstVersion     = 1
	revokedKeyPrefix = "revoked_"
	// maxRevokedKeyCount bounds those entries. Only credentials since two sides have parted matter, so the latest stay.
	maxRevokedKeyCount = 32
	// droppedEntryKey is the key in ChangeVersions of the highest version among the entries that the body lacks.
	droppedEntryKey = "unlisted_revocation"
)

func formatRevokedKey(key roster.Key) string { return revokedKeyPrefix + hex.EncodeToString(key[:8]) }

// recordRevokedKeys adds the entries of credentials, and removes the earliest beyond maxRevokedKeyCount.
func (t *Topology) recordRevokedKeys(credentials []Credential) {
	for _, credential := range credentials {
		name := formatRevokedKey(credential.PublicKey)
		t.ChangeVersions[name] = max(t.ChangeVersions[name], credential.AddedVersion, credential.KeptVersion)
	}
	names := slices.DeleteFunc(slices.Collect(maps.Keys(t.ChangeVersions)), func(name string) bool { return !strings.HasPrefix(name, revokedKeyPrefix) })
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(t.ChangeVersions[b], t.ChangeVersions[a]), cmp.Compare(a, b))
	})
	for _, name := range names[min(len(names), maxRevokedKeyCount):] {
		t.ChangeVersions[droppedEntryKey] = max(t.ChangeVersions[droppedEntryKey], t.ChangeVersions[name])
		delete(t.ChangeVersions, name)
	}
}

// mayLackRevokedKeys reports whether findRevokedKeys may omit a key, because its entry was dropped or release 82e9f125 has made none.
func (s *Signed) mayLackRevokedKeys(sharedVersion uint64) bool {
	lastUnrecordedVersion := s.ChangeVersions[unrecordedKey]
	if s.ChangeVersions == nil {
		lastUnrecordedVersion = s.ApprovedID.Version
	}
	// One version adds the credential, and another removes it.
	return lastUnrecordedVersion >= sharedVersion+2 || s.ChangeVersions[droppedEntryKey] > sharedVersion
}

// ListPossiblyRevokedBy returns the IDs of the credentials of s, beyond those of ListRevokedBy, whose keys conflicting lacks and may have revoked.
func (s *Signed) ListPossiblyRevokedBy(conflicting *Signed) (ids []string) {
	sharedVersion := s.findSharedVersion(conflicting)
	if s.mayOverstateSharedVersion(conflicting) || conflicting.mayOverstateSharedVersion(s) {
		sharedVersion = firstVersion
	}
	revokedIDs, revokedKeys, validKeys := s.ListRevokedBy(conflicting), conflicting.findRevokedKeys(sharedVersion), map[roster.Key]bool{}
	for _, credential := range conflicting.Credentials {
		validKeys[credential.PublicKey] = true
	}
	for _, credential := range s.Credentials {
		mayBeRevoked := conflicting.mayLackRevokedKeys(sharedVersion) || revokedKeys[formatRevokedKey(credential.PublicKey)]
		if mayBeRevoked && !validKeys[credential.PublicKey] && !slices.Contains(revokedIDs, credential.ID) {
			ids = append(ids, credential.ID)
		}
	}
	return ids
}

// findRevokedKeys returns the entries of s for credentials that were added or kept after sharedVersion, with those of single operators' revocations.
func (s *Signed) findRevokedKeys(sharedVersion uint64) map[string]bool {
	names := map[string]bool{}
	for name, version := range s.ChangeVersions {
		if strings.HasPrefix(name, revokedKeyPrefix) && version > sharedVersion {
			names[name] = true
		}
	}
	for _, credential := range s.revoked {
		if max(credential.AddedVersion, credential.KeptVersion) > sharedVersion {
			names[formatRevokedKey(credential.PublicKey)] = true
		}
	}
	return names
}
