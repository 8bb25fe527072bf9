package topology

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// maxAncestorCount bounds Topology.Ancestors up to the last approved document. Later ones do not
// count, or one operator's revocations could make a document include orders that it has never seen.
const maxAncestorCount = 256

// ID tells apart documents that have the same version.
type ID struct {
	Version uint64 `json:"version"`
	// Digest is a prefix of the signed digest, in hex.
	Digest string `json:"digest"`
}

func compareIDs(a, b ID) int {
	return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Digest, b.Digest))
}

// Includes reports whether s is the document with the given ID, or was signed
// with knowledge of it. A version before all of Ancestors counts as known.
func (s *Signed) Includes(id ID) bool {
	oldestVersion := s.Version
	if len(s.Ancestors) > 0 {
		oldestVersion = s.Ancestors[0].Version
	}
	return id == s.ID || id.Version < oldestVersion || slices.Contains(s.Ancestors, id)
}

// ListUnknownTo returns the IDs of s and of its ancestors that other does not include.
func (s *Signed) ListUnknownTo(other *Signed) []ID {
	return slices.DeleteFunc(append(slices.Clone(s.Ancestors), s.ID), other.Includes)
}

// DraftSuccessor returns a copy of s that, once signed, includes s and superseded.
func (s *Signed) DraftSuccessor(superseded ...*Signed) *Topology {
	var discarded []ID
	for _, other := range superseded {
		discarded = append(discarded, other.ListUnknownTo(s)...)
	}
	next := s.draftSuccessorDiscarding(discarded)
	for _, other := range superseded {
		next.Version = max(next.Version, other.getLastRevocationVersion()+1)
	}
	return next
}

func (s *Signed) draftSuccessorDiscarding(discarded []ID) *Topology {
	next, ancestors := s.Clone(), slices.Concat(s.Ancestors, discarded, []ID{s.ID})
	slices.SortFunc(ancestors, compareIDs)
	ancestors = slices.Compact(ancestors)
	approvedCount := slices.Index(ancestors, s.ApprovedID) + 1
	next.Version, next.Ancestors = ancestors[len(ancestors)-1].Version+1, ancestors[max(0, approvedCount-maxAncestorCount):]
	for i := range next.Groups {
		next.Groups[i].KeyRestore, next.Groups[i].KeyImport = nil, nil
	}
	return next
}

// Receipt says which topology a member has durably stored.
type Receipt struct {
	ID ID
	// IsProven is false for a member that may have been rolled back, is rejoining, or is refused by its group.
	IsProven bool
	// IsLogged reports that the member has applied the topology from its group's certified log.
	IsLogged bool
	// FirstUnloggedVersion follows the last version that the member has applied. It is 0 without IsProven, and for an earlier release.
	FirstUnloggedVersion uint64
	// IsCurrent reports that the member holds the current share of every key.
	IsCurrent bool
	// SignedRosterVersion is that of the member's signed snapshot, which no later checkpoint can verify. It is nil for an earlier release.
	SignedRosterVersion *uint64
	// LacksCheckpoint reports that the log of an added group without keys has not had that group's checkpoint. It is not sent to clients.
	LacksCheckpoint bool
	// GroupStarts is empty outside group 0, and for an earlier release.
	GroupStarts GroupStarts
}

// FindEarlierCheckpoint returns a group's checkpoint in document, if that is one of the ancestors of s.
func (s *Signed) FindEarlierCheckpoint(document []byte, rootKey roster.Key, group uint16) (checkpoint roster.Roster, isFound bool) {
	earlier, err := ParseReceived(document, rootKey)
	if err != nil || !slices.Contains(s.Ancestors, earlier.ID) || int(group) >= len(earlier.Groups) {
		return checkpoint, false
	}
	return earlier.Groups[group].Checkpoint, true
}
