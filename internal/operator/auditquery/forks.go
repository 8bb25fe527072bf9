package auditquery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// keyChange is one change of a key, with the members of group that have recorded it.
type keyChange struct {
	group     uint16
	logIndex  uint64
	recorders seat.Set
	time      time.Time
}

// indexRange says that node has recorded every change of a key from the log index start to before end. Its
// lines at end may be incomplete.
type indexRange struct {
	node       int
	start, end uint64
}

// forkDetector finds the changes that one member has recorded, and that another has passed without a line.
// Members of one log record the same changes, so only the branches of a fork differ.
type forkDetector struct {
	query   *query
	changes map[identity]keyChange
	ranges  []indexRange
	// previous is the last line of the current series that is no sign line, and isRangeOpen is true if the next one may extend the last range.
	previous    line
	isRangeOpen bool
	// forkIndexes has the lowest log index at which the members of a group differ.
	forkIndexes map[uint16]uint64
}

func newForkDetector(q *query) *forkDetector {
	return &forkDetector{query: q, changes: map[identity]keyChange{}, forkIndexes: map[uint16]uint64{}}
}

func (d *forkDetector) startSeries() { d.previous, d.isRangeOpen = line{}, false }

func (d *forkDetector) addLine(text []byte) {
	if bytes.Contains(text, []byte(`"event":"`+eventSign+`"`)) {
		return
	}
	l, _, isWhole := decodeLine(text)
	if !isWhole || l.Sequence == 0 || l.Event == eventSign {
		return
	}
	isConsecutive := l.Sequence == d.previous.Sequence+1 && (l.Sequence == 1 || l.Node == d.previous.Node)
	d.previous, d.isRangeOpen = l, d.isRangeOpen && isConsecutive && l.Event != eventSkipChanges
	// Release 82e9f125 records no restored key, so its members would differ from later ones.
	if l.LogIndex == 0 || l.Event == eventSkipChanges || l.Event == "restore_key" {
		return
	}
	group, index := topology.LocateNode(l.Node)
	id := d.query.computeIdentity(&l)
	change, isKnown := d.changes[id]
	if !isKnown {
		change = keyChange{group: group, logIndex: l.LogIndex, time: l.Time}
	}
	change.recorders = change.recorders.With(index)
	d.changes[id] = change

	if last := len(d.ranges) - 1; d.isRangeOpen && l.LogIndex >= d.ranges[last].end {
		d.ranges[last].end = l.LogIndex
		return
	}
	started := indexRange{l.Node, l.LogIndex, l.LogIndex}
	if !isConsecutive {
		started.start++ // The entry's first lines may be missing.
	}
	d.ranges, d.isRangeOpen = append(d.ranges, started), true
}

// findForks follows the last addLine, and reports each group's first difference.
func (d *forkDetector) findForks() {
	// The lines of orders end a range in a changes file, so there can be many.
	slices.SortFunc(d.ranges, func(a, b indexRange) int { return cmp.Compare(a.start, b.start) })
	ranges := map[int][]indexRange{}
	for _, next := range d.ranges {
		if merged := ranges[next.node]; len(merged) > 0 && next.start <= merged[len(merged)-1].end {
			merged[len(merged)-1].end = max(merged[len(merged)-1].end, next.end)
		} else if next.start < next.end {
			ranges[next.node] = append(merged, next)
		}
	}
	listDissenters := func(change keyChange) seat.Set {
		return (seat.Full &^ change.recorders).Filter(func(i seat.Index) bool {
			own := ranges[topology.GetNodeNumber(change.group, i)]
			index, _ := slices.BinarySearchFunc(own, change.logIndex+1, func(r indexRange, end uint64) int { return cmp.Compare(r.end, end) })
			return index < len(own) && own[index].start <= change.logIndex
		})
	}
	firstChanges := map[uint16]keyChange{}
	for _, change := range d.changes {
		first, isFound := firstChanges[change.group]
		isEarlier := !isFound || cmp.Or(cmp.Compare(change.logIndex, first.logIndex), cmp.Compare(change.recorders, first.recorders)) < 0
		if isEarlier && listDissenters(change) != 0 {
			firstChanges[change.group] = change
		}
	}
	for _, group := range slices.Sorted(maps.Keys(firstChanges)) {
		first := firstChanges[group]
		d.forkIndexes[group] = first.logIndex
		// Every later time depends on the branch, and no earlier one is known to be unaffected.
		d.query.reportGap(time.Time{}, time.Time{}, "the members of group %d differ, as after a fork: nodes %v recorded a change at log index %d at %s, and nodes %v passed that index without it; "+
			"from that index, the field nodes names the members that recorded each change",
			group, topology.ListNodes(group, first.recorders), first.logIndex, first.time.Format(time.RFC3339), topology.ListNodes(group, listDissenters(first)))
	}
}

// listRecorders returns the nodes that have recorded a change, or nil unless its group's log has forked by then.
func (d *forkDetector) listRecorders(id identity) []int {
	change, isKnown := d.changes[id]
	if forkIndex, hasForked := d.forkIndexes[change.group]; !isKnown || !hasForked || change.logIndex < forkIndex {
		return nil
	}
	return topology.ListNodes(change.group, change.recorders)
}
