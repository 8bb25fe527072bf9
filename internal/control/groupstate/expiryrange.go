package groupstate

import (
	"math"
	"slices"
)

// The log must refuse a request whose decision it has forgotten, also when the clocks return to a time at which that is valid. One bound on
// the expiry would then refuse every request until the clocks reach it again. So a history keeps the ranges that its decided requests have used.

// maxLaterRangeCount bounds the ranges of one element of State.LaterExpiries.
const maxLaterRangeCount = 4

// ExpiryRange covers the expiries of some decided requests. The expiries from FirstMS through ForgottenThroughMS are forgotten.
type ExpiryRange struct {
	_                                   struct{} `cbor:",toarray"`
	FirstMS, LastMS, ForgottenThroughMS int64
}

// findForgottenBound returns the end of the forgotten range of a history that has expiryMS, if any.
func (s *State) findForgottenBound(historyKey string, expiryMS int64) (throughMS int64, isForgotten bool) {
	for _, r := range s.LaterExpiries[historyKey] {
		if r.FirstMS <= expiryMS && expiryMS <= r.ForgottenThroughMS {
			return r.ForgottenThroughMS, true
		}
	}
	throughMS = s.RequestHistories[historyKey].ForgottenThroughMS
	return throughMS, expiryMS <= throughMS
}

// changeExpiryRanges passes change the disjoint ranges of an existing history in ascending order. The first is that of the RequestHistory, and has no lower end.
func (s *State) changeExpiryRanges(historyKey string, change func([]ExpiryRange) []ExpiryRange) {
	history := s.RequestHistories[historyKey]
	first := ExpiryRange{FirstMS: math.MinInt64, LastMS: history.LatestExpiryMS, ForgottenThroughMS: history.ForgottenThroughMS}
	ranges := change(append([]ExpiryRange{first}, s.LaterExpiries[historyKey]...))
	history.LatestExpiryMS, history.ForgottenThroughMS = ranges[0].LastMS, ranges[0].ForgottenThroughMS
	s.RequestHistories[historyKey] = history
	if delete(s.LaterExpiries, historyKey); len(ranges) > 1 {
		if s.LaterExpiries == nil {
			s.LaterExpiries = map[string][]ExpiryRange{}
		}
		s.LaterExpiries[historyKey] = ranges[1:]
	}
}

// mergeWithNext joins the range at index and the next one. Whatever was forgotten stays so.
func mergeWithNext(ranges []ExpiryRange, index int) []ExpiryRange {
	r, next := &ranges[index], ranges[index+1]
	r.LastMS, r.ForgottenThroughMS = max(r.LastMS, next.LastMS), max(r.ForgottenThroughMS, next.ForgottenThroughMS)
	return slices.Delete(ranges, index+1, index+2)
}

// coverExpiry makes a range of the history cover a decided request, and its earlier copies, for which the decision holds too.
func (s *State) coverExpiry(historyKey string, expiryMS int64) {
	s.changeExpiryRanges(historyKey, func(ranges []ExpiryRange) []ExpiryRange {
		if !s.tracksExpiryRanges() || expiryMS <= ranges[0].LastMS {
			ranges[0].LastMS = max(ranges[0].LastMS, expiryMS)
			return ranges
		}
		added, position := ExpiryRange{FirstMS: expiryMS - retentionMS, LastMS: expiryMS}, 1
		for position < len(ranges) && ranges[position].FirstMS < added.FirstMS {
			position++
		}
		ranges = slices.Insert(ranges, position, added)
		for index := position - 1; index+1 < len(ranges); {
			if ranges[index+1].FirstMS <= ranges[index].LastMS {
				ranges = mergeWithNext(ranges, index)
			} else {
				index++
			}
		}
		if len(ranges) > 1+maxLaterRangeCount {
			ranges = mergeWithNext(ranges, selectLeastUsefulGap(ranges, expiryMS))
		}
		return ranges
	})
}

// selectLeastUsefulGap returns the index of the range before the gap that is smallest in proportion to its distance from expiryMS.
// A recent jump of the clocks thus outlasts both the pauses after it and the old ones before it.
func selectLeastUsefulGap(ranges []ExpiryRange, expiryMS int64) (selected int) {
	highestRatio := int64(-1)
	for index, next := range ranges[1:] {
		distanceMS := max(expiryMS-next.FirstMS, ranges[index].LastMS-expiryMS, 0)
		if ratio := distanceMS / (next.FirstMS - ranges[index].LastMS); ratio > highestRatio {
			selected, highestRatio = index, ratio
		}
	}
	return selected
}

// forgetThrough marks the decided requests of a history that expire by expiryMS as forgotten, and discards their rejections.
func (s *State) forgetThrough(historyKey string, expiryMS int64) {
	s.changeExpiryRanges(historyKey, func(ranges []ExpiryRange) []ExpiryRange {
		for i := range ranges {
			if r := &ranges[i]; r.FirstMS <= expiryMS {
				r.ForgottenThroughMS = max(r.ForgottenThroughMS, min(expiryMS, r.LastMS))
			}
		}
		return ranges
	})
	rejections := s.RequestHistories[historyKey].Rejections
	for key, rejection := range rejections {
		if _, isForgotten := s.findForgottenBound(historyKey, rejection.ExpiresAtMS); isForgotten {
			delete(rejections, key)
		}
	}
}
