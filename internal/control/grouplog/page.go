package grouplog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	// pageSize is the size in bytes at which a page ends, once it has a certificate.
	pageSize = 256 << 10
	// largePageSize replaces it on a fast link, where the round trips would otherwise limit a catch-up.
	largePageSize = 4 * pageSize
	// maxPageSize leaves room for the rest of a control message of 8 MiB.
	maxPageSize = 8<<20 - 64<<10
	// Each index that is a multiple of certificateInterval has a certificate, and so has each entry
	// above largeEntrySize. The entries between two certificates are therefore below maxPageSize.
	certificateInterval = 32
	largeEntrySize      = 64 << 10
)

// Page is a run of certified entries. It proves itself, so any one peer can serve it.
type Page struct {
	_ struct{} `cbor:",toarray"`
	// Start is the anchor before the first entry.
	Start   Anchor
	Entries []Entry
	// Certificates ascend by index. They include one for each change of roster.
	Certificates []roster.Certificate
}

// IsFull reports whether the page has reached the size at which a sender ends it.
func (p *Page) IsFull() bool { return sumPageCosts(p.Entries) >= pageSize }

func sumPageCosts(entries []Entry) (size int) {
	for _, entry := range entries {
		size += getPageCost(len(entry.Data))
	}
	return size
}

// PageOverhead is what an entry counts toward the size of a page or a tail beside its data. It covers a certificate.
const PageOverhead = 4 * entryOverhead

func getPageCost(dataSize int) int { return dataSize + PageOverhead }

// readEntries returns the entries after start through last, with their certificates.
func (s *Store) readEntries(start, last uint64) *Page {
	page := &Page{Start: s.GetAnchor(start)}
	for index := start + 1; index <= last; index++ {
		page.Entries = append(page.Entries, s.GetEntry(index))
		if certificate := s.GetCertificate(index); certificate != nil {
			page.Certificates = append(page.Certificates, *certificate)
		}
	}
	return page
}

func (s *Store) getPageCost(index uint64) int {
	return getPageCost(int(s.links[index-s.header.Base.Index-1].Size))
}

// needsCertificate depends only on the log, so that all voters stop at the same entries.
func (s *Store) needsCertificate(index uint64) bool {
	return index%certificateInterval == 0 || s.getPageCost(index) > largeEntrySize
}

// ReadPageAfter returns entries that follow index and end at a certificate, or
// nil if there are none or they are compacted.
func (s *Store) ReadPageAfter(index uint64) *Page { return s.readPageAfter(index, pageSize) }

// ReadLargePageAfter is ReadPageAfter with 4 times the size.
func (s *Store) ReadLargePageAfter(index uint64) *Page { return s.readPageAfter(index, largePageSize) }

func (s *Store) readPageAfter(index uint64, fullSize int) *Page {
	if index < s.header.Base.Index || index >= s.header.Certified {
		return nil
	}
	last := index
	for next, size := index+1, 0; next <= s.header.Certified; next++ {
		if size += s.getPageCost(next); size > maxPageSize && last > index {
			break
		}
		if next == s.header.Certified || s.GetRow(tableCertificates, next) != nil {
			if last = next; size >= fullSize {
				break
			}
		}
	}
	return s.readEntries(index, last)
}

// ReadPageThrough returns entries that end at index, or nil if it is compacted or not certified.
func (s *Store) ReadPageThrough(index uint64) *Page {
	if index <= s.header.Base.Index || index > s.header.Certified {
		return nil
	}
	start := index
	for size := 0; start > s.header.Base.Index && size < pageSize; start-- {
		size += s.getPageCost(start)
	}
	return s.readEntries(start, index)
}

// hasPositionOf ignores the term, because no hash covers that of Page.Start, which can become the base of a log.
func (a Anchor) hasPositionOf(other Anchor) bool {
	return a.Index == other.Index && a.Hash == other.Hash
}

// PrependPage puts a page before the first entry, if its running hash leads there.
// The certificates are kept for other members; see VerifyEarlierPage.
func (s *Store) PrependPage(page *Page) error {
	anchors := listAnchors(page.Start, page.Entries)
	if len(page.Entries) == 0 || page.Start.Index >= s.header.Base.Index || !anchors[len(anchors)-1].hasPositionOf(s.header.Base) {
		return errors.New("the page does not lead to the start of the log")
	}
	links := make([]link, len(page.Entries))
	for i, entry := range page.Entries {
		links[i] = s.writeEntry(anchors[i], entry)
	}
	for _, certificate := range page.Certificates {
		if index := certificate.Position.Index; index > page.Start.Index && index <= s.header.Base.Index {
			s.PutCertificate(&certificate)
		}
	}
	s.links, s.header.Base = append(links, s.links...), page.Start
	return nil
}

// ReceivePage verifies a page from any source. The next Advance accepts it,
// unless peers must first be asked for a conflict. A page that ends within the
// certified log is ignored.
func (l *Log) ReceivePage(page *Page) error {
	certified := l.Store.GetAnchor(l.Store.header.Certified)
	anchors := listAnchors(page.Start, page.Entries)
	if anchors[len(anchors)-1].Index <= certified.Index {
		return nil
	}
	skipped := slices.IndexFunc(anchors, certified.hasPositionOf)
	if skipped < 0 {
		return fmt.Errorf("the page does not continue the log at index %d", certified.Index)
	}
	// Only the last certificate may be kept, so this member must be able to send the entries as one page.
	if size := sumPageCosts(page.Entries); size > maxPageSize {
		return fmt.Errorf("the page has %d bytes, expected at most %d", size, maxPageSize)
	}
	next := &candidate{anchors: anchors[skipped:], entries: page.Entries[skipped:]}
	before, isPastBarrier := l.Roster, l.Host.IsPastBarrier(certified.Index)
	verifications, failure := errgroup.WithContext(context.Background())
	verifications.SetLimit(processors.GetMaxCount())
	for i, entry := range next.entries {
		if failure.Err() != nil {
			break
		}
		isPastBarrier = isPastBarrier || l.Host.HasCurrentFormat(entry.Data)
		after := l.Host.AdvanceRoster(before, entry.Data, next.anchors[i+1].Hash, isPastBarrier)
		if after == before && i < len(next.entries)-1 {
			continue
		}
		position := roster.Position{Index: next.anchors[i+1].Index, LogHash: next.anchors[i+1].Hash, RosterDigest: after.ComputeDigest()}
		found := slices.IndexFunc(page.Certificates, func(c roster.Certificate) bool { return c.Position == position })
		if found < 0 {
			return cmp.Or(verifications.Wait(), fmt.Errorf("the page lacks a certificate for index %d", position.Index))
		}
		signers := before
		verifications.Go(func() error {
			if err := signers.VerifyCertificate(l.Scope, &page.Certificates[found], l.KeyRecoveries); err != nil {
				return fmt.Errorf("certificate for index %d: %w", position.Index, err)
			}
			return nil
		})
		next.links = append(next.links, roster.Link{Roster: after, Certificate: page.Certificates[found]})
		before = after
	}
	if err := verifications.Wait(); err != nil {
		return err
	}
	l.setCandidate(next)
	if !next.isConclusive() {
		l.sendChecks()
	}
	return nil
}
