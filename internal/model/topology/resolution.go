package topology

import "slices"

// ListRevokedBy returns the IDs of the credentials of s that rival, a conflicting document, has revoked.
// rival also lacks those of uncertainIDs, but the ancestors do not show whether it has ever had them.
func (s *Signed) ListRevokedBy(rival *Signed) (revokedIDs, uncertainIDs []string) {
	for _, credential := range s.Credentials {
		hasSameKey := func(other Credential) bool {
			return other.ID == credential.ID && other.PublicKey == credential.PublicKey
		}
		hasUnknownOrder := !s.Includes(rival.ApprovedID)
		// A resolution gives a version several documents. A release up to 5de5922 sets no AddedVersion.
		additions := slices.DeleteFunc(append(slices.Clone(s.Ancestors), s.ID), func(id ID) bool { return id.Version != credential.AddedVersion })
		switch {
		case slices.ContainsFunc(rival.revoked, func(revoked Credential) bool {
			return revoked.ID == credential.ID && revoked.AddedVersion >= credential.AddedVersion || hasUnknownOrder && hasSameKey(revoked)
		}):
			revokedIDs = append(revokedIDs, credential.ID)
		case !hasUnknownOrder, slices.ContainsFunc(rival.Credentials, hasSameKey):
		case len(additions) == 1 && slices.Contains(rival.Ancestors, additions[0]):
			revokedIDs = append(revokedIDs, credential.ID)
		case len(additions) == 0, slices.ContainsFunc(additions, rival.Includes):
			uncertainIDs = append(uncertainIDs, credential.ID)
		}
	}
	return revokedIDs, uncertainIDs
}

// HasOtherMachines reports whether g and other, which have one number in conflicting topologies, come from different enrollments.
func (g *Group) HasOtherMachines(other *Group) bool {
	if g.Checkpoint.Version == 0 && other.Checkpoint.Version == 0 {
		return g.Checkpoint.Keys != other.Checkpoint.Keys
	}
	for index, member := range g.Members {
		if member.PeerAddress == other.Members[index].PeerAddress || g.Checkpoint.Keys[index] == other.Checkpoint.Keys[index] {
			return false
		}
	}
	return true
}
