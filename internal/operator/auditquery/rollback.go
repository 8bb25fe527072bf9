package auditquery

import (
	"cmp"
	"slices"
	"strings"
)

// A node of a release up to 82e9f125 that started without its log recorded the difference to its
// installed topology, which lacks the orders for its group, and then those orders again. This file removes both.

// occurrence is one copy of a line.
type occurrence struct {
	lineCopy
	line *orderLine
}

// sortOccurrences sorts by directory and sequence, and removes the copies that a restart or another file repeats.
func sortOccurrences(occurrences []occurrence) []occurrence {
	slices.SortFunc(occurrences, func(a, b occurrence) int {
		return cmp.Or(cmp.Compare(a.directory, b.directory), cmp.Compare(a.sequence, b.sequence), a.time.Compare(b.time))
	})
	return slices.CompactFunc(occurrences, func(a, b occurrence) bool { return a.directory == b.directory && a.sequence == b.sequence })
}

// getSubject returns the start of Field that names a node or a group.
func (f *orderFields) getSubject() string {
	parts := strings.SplitAfterN(f.Field, ".", 3)
	return strings.Join(parts[:len(parts)-1], "")
}

func (f *orderFields) lowersSerial() (isLowered bool) {
	f.visitSerials(func(_ string, from, to uint64) { isLowered = isLowered || to < from })
	return isLowered
}

// splitDifferences returns the lines of each difference for one node or group. They are consecutive, and sorted by field.
func splitDifferences(occurrences []occurrence) (differences [][]occurrence) {
	start := 0
	for i, next := range occurrences {
		if i+1 == len(occurrences) || occurrences[i+1].sequence != next.sequence+1 ||
			occurrences[i+1].line.getSubject() != next.line.getSubject() || occurrences[i+1].line.Field <= next.line.Field {
			differences, start = append(differences, occurrences[start:i+1]), i+1
		}
	}
	return differences
}

// removeRollbacks removes each difference that lowers a serial, which no order does, and each next line that only restores a field.
func removeRollbacks(all []*orderLine) []*orderLine {
	byDirectory := map[string][]occurrence{}
	for _, l := range all {
		if l.isOfEarlierRelease() && l.PreviousVersion == l.Version {
			for _, location := range l.copies {
				byDirectory[location.directory] = append(byDirectory[location.directory], occurrence{location, l})
			}
		}
	}
	for _, occurrences := range byDirectory {
		rollbacks := map[string]*orderLine{}
		for _, difference := range splitDifferences(sortOccurrences(occurrences)) {
			isRollback := slices.ContainsFunc(difference, func(next occurrence) bool { return next.line.lowersSerial() })
			for _, next := range difference {
				l, rollback := next.line, rollbacks[next.line.Field]
				if delete(rollbacks, l.Field); isRollback {
					rollbacks[l.Field] = l
				}
				if isRollback || rollback != nil && slices.Equal(rollback.Old, l.New) {
					l.copies = slices.DeleteFunc(l.copies, func(other lineCopy) bool { return other.directory == next.directory && other.sequence == next.sequence })
				}
			}
		}
	}
	return slices.DeleteFunc(all, func(l *orderLine) bool { return len(l.copies) == 0 })
}
