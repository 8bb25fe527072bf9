package grouplog

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// TrustedRoster is a roster of the log, after which the store has verified links.
type TrustedRoster struct {
	Roster roster.Roster
	// Index is not before the entry that made Roster. It is math.MaxUint64 if no such index is known.
	Index uint64
}

// VerifyEarlierPage prepares a peer's result of ReadPageThrough for PrependPage. An absent member refuses a page with a missing or
// invalid certificate, so the page keeps those of the stored roster links, and one other that is verified.
// The links run from after trusted through rosterVersion. The certificates before both trusted.Index and the first link stay unverified.
func (s *Store) VerifyEarlierPage(page *Page, scope roster.Scope, trusted TrustedRoster, rosterVersion uint64, recoveries ...roster.KeyRecovery) error {
	if len(page.Entries) > 0 && sumPageCosts(page.Entries[1:]) >= pageSize {
		return fmt.Errorf("the page exceeds %d bytes by more than its first entry", pageSize)
	}
	anchors := listAnchors(page.Start, page.Entries)
	lastIndex := anchors[len(anchors)-1].Index
	links := s.listLinksBetween(page.Start.Index, lastIndex, min(trusted.Roster.Version, rosterVersion), rosterVersion)
	// The certificates after unverifiedIndex are replaced. The last roster signs those after signersIndex.
	unverifiedIndex, signers, signersIndex := trusted.Index, trusted.Roster, trusted.Index
	if len(links) > 0 {
		lastLink := links[len(links)-1]
		unverifiedIndex, signers, signersIndex = min(trusted.Index, links[0].Certificate.Position.Index-1), lastLink.Roster, lastLink.Certificate.Position.Index
	}
	received := page.Certificates
	page.Certificates = slices.DeleteFunc(slices.Clone(received), func(c roster.Certificate) bool { return c.Position.Index > unverifiedIndex })
	for _, rosterLink := range links {
		page.Certificates = append(page.Certificates, rosterLink.Certificate)
	}
	if len(received) == 0 {
		return nil
	}
	last := received[len(received)-1]
	if index := last.Position.Index; index > max(signersIndex, page.Start.Index) && index <= lastIndex {
		last.Position.LogHash, last.Position.RosterDigest = anchors[index-page.Start.Index].Hash, signers.ComputeDigest()
		if err := signers.VerifyCertificate(scope, &last, recoveries); err != nil {
			return fmt.Errorf("certificate for index %d: %w", index, err)
		}
		page.Certificates = append(page.Certificates, last)
	}
	return nil
}

// TrimThrough drops the entries through index, if the page has a later one.
func (p *Page) TrimThrough(index uint64) {
	if count := index - p.Start.Index; index > p.Start.Index && count < uint64(len(p.Entries)) {
		p.Start, p.Entries = listAnchors(p.Start, p.Entries[:count])[count], p.Entries[count:]
	}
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
