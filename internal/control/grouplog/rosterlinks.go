package grouplog

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// PutRosterLink stores a verified link of the chain of member keys.
func (s *Store) PutRosterLink(rosterLink *roster.Link) {
	s.PutRow(tableRosters, rosterLink.Roster.Version, codec.Marshal(rosterLink))
}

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

// CompactRosterLinks deletes the links through version.
func (s *Store) CompactRosterLinks(version uint64) { s.deleteRows(tableRosters, 0, version+1) }
