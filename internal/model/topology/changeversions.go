package topology

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
)

// Nobody stores the common ancestor of two conflicting bodies. So each body records when its values last changed, and a move of the root merges by that.

// These are keys of Topology.ChangeVersions, beside the names of the settings and the numbers of the nodes.
const (
	// unrecordedKey has the last version whose changes are unknown.
	unrecordedKey = "*"
	// removalKey has the last version that removed a credential, covered a revocation, or superseded a conflicting body.
	removalKey = "credential_removal"
)

// visitValues passes each setting, and the placement of each machine that both t and other have. takeOther sets it in t.
func (t *Topology) visitValues(other *Topology, visit func(key string, isEqual bool, takeOther func())) {
	own, others := &t.Settings, &other.Settings
	visit("refresh_interval_ms", own.RefreshIntervalMS == others.RefreshIntervalMS, func() { own.RefreshIntervalMS = others.RefreshIntervalMS })
	visit("max_absence_ms", own.MaxAbsenceMS == others.MaxAbsenceMS, func() { own.MaxAbsenceMS = others.MaxAbsenceMS })
	visit("spare_shards", own.SpareShards == others.SpareShards, func() { own.SpareShards = others.SpareShards })
	visit("shard_size", own.ShardSize == others.ShardSize, func() { own.ShardSize = others.ShardSize })
	for node := range min(t.GetNodeCount(), other.GetNodeCount()) {
		group, _ := LocateNode(node)
		if a, b := t.GetMember(node), other.GetMember(node); a.Replacement == b.Replacement && !t.Groups[group].IsOtherEnrollment(&other.Groups[group]) {
			visit(strconv.Itoa(node), a.Zone == b.Zone && a.PeerAddress == b.PeerAddress && a.APIAddress == b.APIAddress, func() {
				a.Zone, a.PeerAddress, a.APIAddress = b.Zone, b.PeerAddress, b.APIAddress
			})
		}
	}
}

// RecordChanges sets the ChangeVersions of t, the successor of base.
func (t *Topology) RecordChanges(base *Signed) {
	t.ChangeVersions = map[string]uint64{unrecordedKey: base.ApprovedID.Version}
	maps.Copy(t.ChangeVersions, base.ChangeVersions)
	t.visitValues(base.Topology, func(key string, isEqual bool, _ func()) {
		if !isEqual {
			t.ChangeVersions[key] = t.Version
		}
	})
	kept := indexCredentials(t.Credentials)
	if removed := slices.DeleteFunc(base.ListApprovedCredentials(), func(c Credential) bool { return kept[c.getIdentity()] }); len(removed) > 0 {
		t.ChangeVersions[removalKey] = t.Version
		t.recordRevokedKeys(removed)
	}
}

// mayHaveChanged reports whether a version after sharedVersion has changed the value of key, or has not recorded its changes.
func (t *Topology) mayHaveChanged(key string, sharedVersion uint64) bool {
	return t.ChangeVersions == nil || max(t.ChangeVersions[unrecordedKey], t.ChangeVersions[key]) > sharedVersion
}

// IsUnrecorded reports whether version, which must be positive, may be the order of a release up to 82e9f125.
func (t *Topology) IsUnrecorded(version uint64) bool {
	return t.mayHaveChanged(unrecordedKey, version-1)
}

// MergeBodies gives t, the successor of base, the changes of the bodies that it supersedes: those of KeepChangesOf, and each setting,
// placement and new credential that only the other side has changed. Call it after StartTerm.
func (t *Topology) MergeBodies(base *Signed, conflictingBodies []*Signed) {
	t.RecordChanges(base)
	own := t.Clone()
	for _, conflicting := range conflictingBodies {
		t.KeepChangesOf(base, conflicting)
		t.RemoveCredentials(base.ListPossiblyRevokedBy(conflicting)...)
	}
	// Of two bodies of one side, the later one decides.
	for _, conflicting := range slices.SortedFunc(slices.Values(conflictingBodies), func(a, b *Signed) int { return cmp.Compare(a.ApprovedID.Version, b.ApprovedID.Version) }) {
		sharedVersion := base.findSharedVersion(conflicting)
		// An order for a seat brings the other side's placement with it.
		t.visitValues(own, func(key string, _ bool, takeOwn func()) {
			if own.ChangeVersions[key] > sharedVersion {
				takeOwn()
			}
		})
		// Other operators may hold stolen keys.
		if conflicting.Authority.ChainDigest != base.Authority.ChainDigest || base.mayOverstateSharedVersion(conflicting) {
			continue
		}
		t.visitValues(conflicting.Topology, func(key string, _ bool, takeOther func()) {
			if conflicting.ChangeVersions[key] > sharedVersion && !own.mayHaveChanged(key, sharedVersion) {
				takeOther()
			}
		})
		if !own.mayHaveChanged(removalKey, sharedVersion) {
			t.addNewCredentials(conflicting, append([]*Signed{base}, conflictingBodies...))
		}
	}
	t.RecordChanges(base)
	// A third side may lack the removals of any of these bodies, and the version that it shares with one of them may be above those.
	for _, conflicting := range conflictingBodies {
		t.ChangeVersions[removalKey] = t.Version
		for _, side := range []*Signed{base, conflicting} {
			for name := range side.findRevokedKeys(0) {
				t.ChangeVersions[name] = t.Version
			}
			if side.mayLackRevokedKeys(firstVersion) {
				t.ChangeVersions[droppedEntryKey] = t.Version
			}
		}
	}
	t.recordRevokedKeys(nil)
}

// mayOverstateSharedVersion reports whether other may lack a change of s up to findSharedVersion: a forked
// root gives both one term, and a term of release 82e9f125 seems to cover every lower version.
func (s *Signed) mayOverstateSharedVersion(other *Signed) bool {
	return s.Root.Term == other.Root.Term || other.getHistory()[anyTerm] > s.getHistory()[anyTerm]
}

// addNewCredentials adds each credential of source that none of bodies can have revoked, under any ID.
func (t *Topology) addNewCredentials(source *Signed, bodies []*Signed) {
	ids, keys := map[string]bool{}, map[[32]byte]bool{}
	for _, credential := range t.Credentials {
		ids[credential.ID], keys[credential.PublicKey] = true, true
	}
	for _, credential := range source.Credentials {
		mayHaveRevoked := func(other *Signed) bool {
			sharedVersion := source.findSharedVersion(other)
			return !other.hasCredential(&credential) && (credential.AddedVersion <= sharedVersion || len(other.revoked) > 0 || other.mayHaveChanged(removalKey, sharedVersion))
		}
		if !ids[credential.ID] && !keys[credential.PublicKey] && !slices.ContainsFunc(bodies, mayHaveRevoked) {
			credential.KeptVersion = t.Version
			t.Credentials = append(t.Credentials, credential)
		}
	}
}
