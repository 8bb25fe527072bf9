package grouplog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// VerifyEarlierPage prepares a peer's result of ReadPageThrough for PrependPage. An absent member refuses a page with a missing or
// invalid certificate, so the page keeps those of the stored roster links, and one other that is verified.
// The links run from after checkpointVersion through rosterVersion. Earlier rosters are unknown, so their certificates stay unverified.
func (s *Store) VerifyEarlierPage(page *Page, scope roster.Scope, checkpointVersion, rosterVersion uint64, recoveries ...roster.KeyRecovery) error {
	if len(page.Entries) > 0 && sumPageCosts(page.Entries[1:]) >= pageSize {
		return fmt.Errorf("the page exceeds %d bytes by more than its first entry", pageSize)
	}
	anchors := listAnchors(page.Start, page.Entries)
	links := s.listLinksBetween(page.Start.Index, anchors[len(anchors)-1].Index, min(checkpointVersion, rosterVersion), rosterVersion)
	if len(links) == 0 {
		return nil
	}
	received := page.Certificates
	page.Certificates = slices.DeleteFunc(slices.Clone(received), func(c roster.Certificate) bool { return c.Position.Index >= links[0].Certificate.Position.Index })
	for _, rosterLink := range links {
		page.Certificates = append(page.Certificates, rosterLink.Certificate)
	}
	if len(received) == 0 {
		return nil
	}
	last, lastLink := received[len(received)-1], links[len(links)-1]
	if index := last.Position.Index; index > max(lastLink.Certificate.Position.Index, page.Start.Index) && index <= anchors[len(anchors)-1].Index {
		last.Position.LogHash, last.Position.RosterDigest = anchors[index-page.Start.Index].Hash, lastLink.Roster.ComputeDigest()
		if err := lastLink.Roster.VerifyCertificate(scope, &last, recoveries); err != nil {
			return fmt.Errorf("certificate for index %d: %w", index, err)
		}
		page.Certificates = append(page.Certificates, last)
	}
	return nil
}

// listLinksBetween returns the stored links of the entries after startIndex through lastIndex, and the one before them.
// Links through checkpointVersion may be left from a log that this member has lost.
func (s *Store) listLinksBetween(startIndex, lastIndex, checkpointVersion, rosterVersion uint64) []roster.Link {
	countLinksThrough := func(index uint64) int {
		return sort.Search(int(rosterVersion-checkpointVersion), func(offset int) bool {
			next := s.ListRosterLinks(checkpointVersion+uint64(offset), 1)
			return len(next) > 0 && next[0].Certificate.Position.Index > index
		})
	}
	first := max(countLinksThrough(startIndex)-1, 0)
	count := countLinksThrough(lastIndex) - first
	if links := s.ListRosterLinks(checkpointVersion+uint64(first), count); len(links) == count {
		return links
	}
	return nil
}
