package volepool

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// batch holds consecutive unused VOLEs of one exchange.
type batch struct {
	origin *exchange
	// firstIndex is that of halves[0]. size is their number at first, whose memory the batch still holds, and 0 for a single.
	firstIndex uint64
	halves     []vole.Half
	size       int
	storeTime  time.Time
	// sequence is stock.sequence before the first VOLE of the batch was stored.
	sequence uint64
	// mapping is nil for halves on the heap. It is unmapped once it is unreachable.
	mapping *[]byte
}

func (b *batch) getFirstID() wire.VOLEID {
	return wire.VOLEID{Exchange: b.origin.ID, Index: b.firstIndex}
}

// splitFirst moves the first VOLE into a batch of its own.
func (b *batch) splitFirst() *batch {
	single := &struct {
		batch
		storage [1]vole.Half
	}{batch: batch{origin: b.origin, firstIndex: b.firstIndex, storeTime: b.storeTime}}
	copy(single.storage[:], b.halves)
	b.halves[0].Erase()
	b.firstIndex, b.halves, single.halves = b.firstIndex+1, b.halves[1:], single.storage[:]
	return &single.batch
}

func (b *batch) hasVOLE(id wire.VOLEID) bool {
	return id.Index-b.firstIndex < uint64(len(b.halves)) && b.origin.ID == id.Exchange
}

// stock holds this member's halves of the VOLEs with one peer, in one role. Both lists are in order of age.
type stock struct {
	batches []*batch
	// singles holds R's VOLEs that only a token can claim, or those of S that a later one has overtaken.
	singles singleList
	// No batch or single was stored before oldestTime.
	oldestTime time.Time
	// sequence counts the stored VOLEs, and at least otBatchSize per batch.
	sequence uint64
}

// listBatches returns the batches and the singles.
func (s *stock) listBatches() []*batch { return s.singles.appendSingles(slices.Clone(s.batches)) }

// findVOLE returns the batch or single that contains an unused VOLE, or nil. R uses its oldest batch first.
func (s *stock) findVOLE(id wire.VOLEID) *batch {
	if index := slices.IndexFunc(s.batches, func(b *batch) bool { return b.hasVOLE(id) }); index >= 0 {
		return s.batches[index]
	}
	return s.singles.findSingle(id)
}

// findExchange returns an exchange from which an unused VOLE remains, or nil.
func (s *stock) findExchange(id uint64) *exchange {
	for _, b := range s.listBatches() {
		if b.origin.ID == id {
			return b.origin
		}
	}
	return nil
}

// takeVOLE removes the VOLE at an index of b, and returns it in a batch of its own.
func (s *stock) takeVOLE(b *batch, index uint64) *batch {
	if b.size == 0 {
		s.singles.removeSingle(b)
		return b
	}
	for b.firstIndex < index {
		s.singles.addSingle(b.splitFirst(), 2*maxTokenCount)
	}
	taken := b.splitFirst()
	if len(b.halves) == 0 {
		s.batches = slices.DeleteFunc(s.batches, func(other *batch) bool { return other == b })
	}
	return taken
}

// addBatch erases the oldest batches beyond the limits, each after a call of onErase, and the singles that have expired.
func (s *stock) addBatch(added *batch, maxSize, maxCount int, maxAge time.Duration, onErase func(*batch)) {
	if added.size >= largeBatchSize {
		added.moveHalves(added)
	}
	added.sequence, s.sequence = s.sequence, s.sequence+uint64(max(added.size, otBatchSize))
	s.batches = append(s.batches, added)
	for size := s.sumSizes(time.Time{}); ; s.batches[0], s.batches = nil, s.batches[1:] {
		oldest := s.batches[0]
		if size -= oldest.size; size < maxSize && len(s.batches) <= maxCount && added.storeTime.Sub(oldest.storeTime) <= maxAge {
			break
		}
		onErase(oldest)
		clear(oldest.halves)
	}
	s.mergeSmallBatches()
	// R keeps a token's VOLE as long as S does. If only S redeemed the token, the attempt would fail.
	if expiryTime := added.storeTime.Add(-2 * maxBatchAge); s.oldestTime.Before(expiryTime) {
		s.oldestTime = added.storeTime
		s.eraseBatches(func(b *batch) bool {
			isExpired := b.storeTime.Before(expiryTime)
			if !isExpired && b.storeTime.Before(s.oldestTime) {
				s.oldestTime = b.storeTime
			}
			return isExpired
		})
	}
}

// precedes reports whether next continues b. They then have one setup, and so one generation.
func (b *batch) precedes(next *batch) bool {
	return b.origin == next.origin && b.firstIndex+uint64(len(b.halves)) == next.firstIndex
}

// mergeSmallBatches joins the consecutive messages of an OT setup before the newest batch, once they hold largeBatchSize
// VOLEs or the newest has another origin. Each search of a full reserve then visits about 100 batches instead of 2,560.
func (s *stock) mergeSmallBatches() {
	end := len(s.batches) - 1
	start, count := end, 0
	for start > 0 && s.batches[start-1].size <= otBatchSize && (start == end || s.batches[start-1].precedes(s.batches[start])) {
		start--
		count += len(s.batches[start].halves)
	}
	if end-start < 2 || count < largeBatchSize && s.batches[end-1].origin == s.batches[end].origin {
		return
	}
	first := s.batches[start]
	// With an earlier storeTime, S could erase a VOLE before R does.
	merged := &batch{origin: first.origin, firstIndex: first.firstIndex, size: count, storeTime: s.batches[end-1].storeTime, sequence: first.sequence}
	merged.moveHalves(s.batches[start:end]...)
	s.batches = slices.Replace(s.batches, start, end, merged)
}

// eraseLaggingBatches erases the batches from OT after which more than maxOTLag VOLEs were stored.
func (s *stock) eraseLaggingBatches() {
	s.batches = eraseSelected(s.batches, func(b *batch) bool { return s.sequence-b.sequence > maxOTLag && b.origin.source == sourceOT })
}

// countVOLEs returns the number of VOLEs in batches that may serve a generation.
func (s *stock) countVOLEs(minGeneration uint64) int {
	return s.countNewVOLEs(minGeneration, time.Time{})
}

// countNewVOLEs is countVOLEs for the batches that were stored since a time.
func (s *stock) countNewVOLEs(minGeneration uint64, since time.Time) (count int) {
	for _, b := range s.batches {
		if b.origin.generation >= minGeneration && !b.storeTime.Before(since) {
			count += len(b.halves)
		}
	}
	return count
}

// sumSizes returns the size of the batches that were stored after a time.
func (s *stock) sumSizes(after time.Time) (size int) {
	for _, b := range s.batches {
		if b.storeTime.After(after) {
			size += b.size
		}
	}
	return size
}

// eraseBatches calls isSelected for the batches in order of age, and then for the singles.
func (s *stock) eraseBatches(isSelected func(*batch) bool) {
	s.batches = eraseSelected(s.batches, isSelected)
	s.singles.eraseSingles(isSelected)
}

// eraseSelected returns the remaining batches.
func eraseSelected(batches []*batch, isSelected func(*batch) bool) []*batch {
	return slices.DeleteFunc(batches, func(b *batch) bool {
		isErased := isSelected(b)
		if isErased {
			clear(b.halves)
		}
		return isErased
	})
}

// truncateExchange erases the VOLEs of an exchange from an index on.
func (s *stock) truncateExchange(id, index uint64) {
	s.eraseBatches(func(b *batch) bool {
		if b.origin.ID == id {
			keptCount := min(max(index, b.firstIndex)-b.firstIndex, uint64(len(b.halves)))
			clear(b.halves[keptCount:])
			b.halves = b.halves[:keptCount]
		}
		return len(b.halves) == 0
	})
}
