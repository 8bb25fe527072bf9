package grouplog

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// PutRosterLink stores a verified link of the chain of member keys.
func (s *Store) PutRosterLink(rosterLink *roster.Link) {
	s.PutRow(tableRosters, rosterLink.Roster.Version, codec.Marshal(rosterLink))
}

// HasRosterLink reports whether the store has the link to a roster version.
func (s *Store) HasRosterLink(version uint64) bool { return s.GetRow(tableRosters, version) != nil }

// ListRosterLinks returns up to limit consecutive links that follow afterVersion.
func (s *Store) ListRosterLinks(afterVersion uint64, limit int) []roster.Link {
	var links []roster.Link
	for len(links) < limit {
		var next roster.Link
		if !s.LoadRow(tableRosters, afterVersion+1+uint64(len(links)), &next) {
			break
		}
		links = append(links, next)
	}
	return links
}

// HasHadRoster reports whether a roster, which is not older than the stored links, is in the certified log's chain.
func (l *Log) HasHadRoster(members roster.Roster) bool {
	return l.Store.HasHadRoster(l.Scope, members, l.Roster, l.KeyRecoveries)
}

// HasHadRoster is Log.HasHadRoster for a log whose present roster is current.
func (s *Store) HasHadRoster(scope roster.Scope, members, current roster.Roster, recoveries []roster.KeyRecovery) bool {
	if own := s.ListRosterLinks(members.Version-1, 1); len(own) > 0 {
		return own[0].Roster.ComputeDigest() == members.ComputeDigest()
	}
	// A member that has rejoined has no link for its checkpoint.
	links := s.ListRosterLinks(members.Version, 1)
	_, err := members.FollowChain(scope, links, recoveries...)
	return len(links) > 0 && err == nil || members.ComputeDigest() == current.ComputeDigest()
}

// CompactRosterLinks deletes the links before version.
func (s *Store) CompactRosterLinks(version uint64) { s.DeleteRows(tableRosters, 0, version) }
