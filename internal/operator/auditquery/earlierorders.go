package auditquery

import (
	"cmp"
	"encoding/json/v2"
	"slices"
)

// Releases up to 82e9f125 wrote no order_id, and marked no summary. This file infers both from the other lines.

func (f *orderFields) isOfEarlierRelease() bool { return f.OrderID == "" && !f.IsSummary }

// markEarlierSummaries marks a line that skips a counter's value which another has, or that a later version has brought although it is an order for one group.
func markEarlierSummaries(all []*orderLine) {
	isSummary := map[*orderLine]bool{}
	for _, increases := range listIncreases(all) {
		var values []uint64
		for _, next := range increases {
			values = append(values, next.to)
		}
		slices.Sort(values)
		for _, next := range increases {
			index, _ := slices.BinarySearch(values, next.from+1)
			isSummary[next.line] = isSummary[next.line] || values[index] < next.to
		}
	}
	orderVersions := map[digest][]uint64{}
	for _, l := range all {
		if id := computeDigest(l.Field, l.New); l.PreviousVersion == l.Version && !l.IsSummary {
			orderVersions[id] = append(orderVersions[id], l.Version)
		}
	}
	for _, l := range all {
		isCovered := l.PreviousVersion < l.Version &&
			slices.ContainsFunc(orderVersions[computeDigest(l.Field, l.New)], func(version uint64) bool { return l.PreviousVersion <= version && version <= l.Version })
		if l.isOfEarlierRelease() && (isSummary[l] || isCovered) {
			l.IsSummary, l.Approvers, l.LastApprovers = true, nil, l.Approvers
			l.line.Fields, _ = json.Marshal(&l.orderFields) // The fields have been decoded.
		}
	}
}

// selectEarlierLines identifies an order by its change, and by the number of equal changes before it in the same directory. It omits one that also has a line with an order_id.
func selectEarlierLines(all []*orderLine) (selected []line) {
	type occurrence struct {
		lineCopy
		line *orderLine
	}
	occurrences := map[digest][]occurrence{}
	for _, l := range all {
		// Concurrent revocations take their versions in any sequence, and no credential is removed twice.
		version := l.Version
		if l.isRemoval() {
			version = 0
		}
		if id := computeDigest(l.Field, l.Old, l.New, version); !l.IsSummary {
			for _, location := range l.copies {
				occurrences[id] = append(occurrences[id], occurrence{location, l})
			}
		}
	}
	for _, equal := range occurrences {
		slices.SortFunc(equal, func(a, b occurrence) int {
			return cmp.Or(cmp.Compare(a.directory, b.directory), cmp.Compare(a.sequence, b.sequence), a.time.Compare(b.time))
		})
		equal = slices.CompactFunc(equal, func(a, b occurrence) bool { return a.directory == b.directory && a.sequence == b.sequence })
		// A node that has missed an order gives the next one too low a number, so the highest counts.
		counts, earliest, numbers := map[string]int{}, map[int]occurrence{}, map[string]int{}
		for _, next := range equal {
			counts[next.directory]++
			if number := counts[next.directory]; next.line.OrderID != "" {
				numbers[next.line.OrderID] = max(numbers[next.line.OrderID], number)
			} else if first, isFound := earliest[number]; !isFound || next.time.Before(first.time) {
				earliest[number] = next
			}
		}
		for _, number := range numbers {
			delete(earliest, number)
		}
		for _, first := range earliest {
			result := first.line.line
			result.Time, result.Sequence = first.time, first.sequence
			selected = append(selected, result)
		}
	}
	return selected
}
