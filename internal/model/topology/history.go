package topology

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file has the rules by which no body undoes what its author has not seen. A term needs no certificate,
// so an outdated operator directory can sign any number of them, and their version numbers prove nothing.

// anyTerm is the key in a VersionVector for the terms that a body of release 82e9f125 supersedes without naming them.
const anyTerm = "*"

// schemaWithSupersededTerms is the first SchemaVersion whose terms name what they supersede.
const schemaWithSupersededTerms = 4

// VersionVector holds the last approved version that a body covers of each term. The bodies of the releases up to 9fe3d9d have the empty term.
type VersionVector map[string]uint64

// includeVersions raises the entries of v to those of other.
func (v VersionVector) includeVersions(other VersionVector) {
	for term, version := range other {
		v[term] = max(v[term], version)
	}
}

// coversVersions reports whether no entry of other is higher than that of v.
func (v VersionVector) coversVersions(other VersionVector) bool {
	for term, version := range other {
		if version > max(v[term], v[anyTerm]) {
			return false
		}
	}
	return true
}

// buildHistory returns a new vector of all that the body t covers, if that has the given approved version.
func (t *Topology) buildHistory(version uint64) VersionVector {
	history := VersionVector{t.Root.Term: version}
	if history.includeVersions(t.SupersededTerms); t.SupersededTerms == nil {
		history[anyTerm] = t.Root.AfterVersion
	}
	maps.DeleteFunc(history, func(_ string, version uint64) bool { return version == 0 })
	return history
}

func (s *Signed) getHistory() VersionVector { return s.buildHistory(s.ApprovedID.Version) }

// credentialIdentity tells a credential from a later or an earlier one with its ID.
type credentialIdentity struct {
	id           string
	publicKey    roster.Key
	addedVersion uint64
}

func (c *Credential) getIdentity() credentialIdentity {
	return credentialIdentity{c.ID, c.PublicKey, c.AddedVersion}
}

func indexCredentials(credentials []Credential) map[credentialIdentity]bool {
	index := make(map[credentialIdentity]bool, len(credentials))
	for i := range credentials {
		index[credentials[i].getIdentity()] = true
	}
	return index
}

// CheckHistoryOf returns an ErrConflict if the body of s may undo something in the body of present. Every descendant of that body passes.
// Single operators' revocations do not count, because Admit carries them over.
func (s *Signed) CheckHistoryOf(present *Signed) error {
	var cause string
	switch id, isRevoked := s.findUndoneRevocation(present); {
	case isRevoked:
		cause = fmt.Sprintf("may have revoked credential %q", id)
	case len(s.Groups) < len(present.Groups):
		cause = fmt.Sprintf("has %d groups", len(present.Groups))
	case s.SchemaVersion < present.SchemaVersion:
		cause = fmt.Sprintf("has schema_version %d", present.SchemaVersion)
	case s.Root.Term != present.Root.Term && !s.getHistory().coversVersions(VersionVector{present.Root.Term: present.ApprovedID.Version}):
		cause = "its author did not have"
	default:
		return nil
	}
	return fmt.Errorf("topology version %d %w %d, which %s; repeat the order while the nodes answer, or run `dilmun fleet move-root`", s.Version, ErrConflict, present.Version, cause)
}

// findUndoneRevocation returns a credential of s that the body of present lacks, although no later version has added or kept it.
func (s *Signed) findUndoneRevocation(present *Signed) (id string, isFound bool) {
	approved := indexCredentials(slices.Concat(present.Credentials, present.revoked))
	for _, credential := range s.Credentials {
		// The releases up to 5de5922 set no AddedVersion, so such a credential may be later than a body without a schema.
		isUndated := credential.AddedVersion == 0 && present.SchemaVersion == 0
		if !approved[credential.getIdentity()] && !isUndated && max(credential.AddedVersion, credential.KeptVersion) <= present.ApprovedID.Version {
			return credential.ID, true
		}
	}
	return "", false
}

// Supersedes is Succeeds for a holder that also applies CheckHistoryOf.
func (s *Signed) Supersedes(other *Signed) bool {
	return s.Succeeds(other) && s.CheckHistoryOf(other) == nil
}

// findSharedVersion returns a version after which no credential that s has added is known to other. In doubt the result is too high.
func (s *Signed) findSharedVersion(other *Signed) (shared uint64) {
	if s.Root.Term == "" && other.Root.Term == "" {
		for _, ancestor := range other.Ancestors {
			if slices.Contains(s.Ancestors, ancestor) {
				shared = max(shared, ancestor.Version)
			}
		}
		return shared
	}
	own, others := s.getHistory(), other.getHistory()
	for term, version := range own {
		shared = max(shared, min(version, max(others[term], others[anyTerm])))
	}
	for _, version := range others {
		shared = max(shared, min(version, own[anyTerm]))
	}
	return shared
}

// ListRevokedBy returns the IDs of the credentials of s that conflicting lacks, and may have had, or whose keys it has revoked unknown to s.
func (s *Signed) ListRevokedBy(conflicting *Signed) (ids []string) {
	valid, sharedVersion := indexCredentials(conflicting.Credentials), s.findSharedVersion(conflicting)
	revokedKeys := conflicting.findRevokedKeys(sharedVersion)
	for _, credential := range conflicting.Credentials {
		delete(revokedKeys, formatRevokedKey(credential.PublicKey))
	}
	for _, credential := range s.Credentials {
		if !valid[credential.getIdentity()] && (credential.AddedVersion <= sharedVersion || revokedKeys[formatRevokedKey(credential.PublicKey)]) {
			ids = append(ids, credential.ID)
		}
	}
	return ids
}

// IsOtherEnrollment reports whether two roots have added g and other under one number. A group has no identity, so this compares what two versions of it
// share: a checkpoint or, because only the last ones are recorded, an address.
func (g *Group) IsOtherEnrollment(other *Group) bool {
	if !g.RecordsStart || !other.RecordsStart {
		return false
	}
	digests := append(slices.Clone(g.EarlierCheckpoints), g.Checkpoint.ComputeDigest())
	if slices.Contains(digests, other.Checkpoint.ComputeDigest()) || slices.ContainsFunc(other.EarlierCheckpoints, func(digest roster.Key) bool { return slices.Contains(digests, digest) }) {
		return false
	}
	isComplete := max(len(g.EarlierCheckpoints), len(other.EarlierCheckpoints)) < maxEarlierCheckpointCount
	return isComplete || seat.Full.Filter(func(i seat.Index) bool { return g.Members[i].PeerAddress == other.Members[i].PeerAddress }) == 0
}

// KeepChangesOf gives t, the successor of base, those changes of the discarded body conflicting that no order may undo: added groups,
// orders for groups, and revocations. It marks each credential that stays although conflicting lacks it, so call it after StartTerm.
func (t *Topology) KeepChangesOf(base, conflicting *Signed) {
	t.Groups = append(t.Groups, conflicting.Groups[min(len(t.Groups), len(conflicting.Groups)):]...)
	for group := range conflicting.Groups {
		// The orders for another enrollment would give this group's shares to machines of that one.
		if kept, other := &t.Groups[group], &conflicting.Groups[group]; !kept.IsOtherEnrollment(other) {
			kept.KeepOrders(other)
		}
	}
	t.RemoveCredentials(base.ListRevokedBy(conflicting)...)
	valid := indexCredentials(conflicting.Credentials)
	for i := range t.Credentials {
		if credential := &t.Credentials[i]; !valid[credential.getIdentity()] && credential.AddedVersion <= conflicting.ApprovedID.Version {
			credential.KeptVersion = t.Version
		}
	}
}
