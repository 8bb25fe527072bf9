package auditquery

import (
	"encoding/json/v2"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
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
			l.convertToSummary()
		}
	}
}

func (l *orderLine) convertToSummary() {
	l.IsSummary, l.Approvers, l.LastApprovers = true, nil, l.Approvers
	l.line.Fields, _ = json.Marshal(&l.orderFields) // The fields have been decoded.
}

// markUncertainRemovals marks the removal of a credential by a version that may only cover a single operator's revocation. Such a
// revocation succeeds once 4 members of each group have it, so the version has made the removal if 4 members of one group have the line.
func markUncertainRemovals(all []*orderLine) {
	for _, l := range all {
		// A revocation raises the version by 1, and a body skips that number.
		if !l.isOfEarlierRelease() || !l.isRemoval() || len(l.Approvers) == 0 || l.Version <= l.PreviousVersion+1 {
			continue
		}
		witnesses, hasQuorum := map[uint16]seat.Set{}, false
		for _, location := range l.copies {
			group, index := topology.LocateNode(max(location.node, 0))
			witnesses[group] = witnesses[group].With(index)
			hasQuorum = hasQuorum || witnesses[group].GetSize() >= seat.Threshold
		}
		if !hasQuorum {
			l.convertToSummary()
		}
	}
}

// selectEarlierLines identifies an order by its change, and by the number of equal changes before it in the same directory.
// If the order also has a line with an order_id, it only gives that line its time.
func selectEarlierLines(all []*orderLine) (selected []line) {
	occurrences := map[digest][]occurrence{}
	for _, l := range all {
		if id := computeDigest(l.Field, l.Old, l.New, l.Version); !l.IsSummary {
			for _, location := range l.copies {
				occurrences[id] = append(occurrences[id], occurrence{location, l})
			}
		}
	}
	for _, equal := range occurrences {
		equal = sortOccurrences(equal)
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
		for _, next := range equal {
			if first, isFound := earliest[numbers[next.line.OrderID]]; isFound && first.time.Before(next.line.line.Time) {
				next.line.line.Time, next.line.line.Sequence = first.time, first.sequence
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
