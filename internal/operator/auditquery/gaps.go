package auditquery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// sequenceRun is consecutive lines of changes.
type sequenceRun struct {
	first, last         uint64
	firstTime, lastTime time.Time
}

// reportGap ignores lines that are missing outside the query's times. A zero start or end is unbounded.
func (q *query) reportGap(start, end time.Time, format string, args ...any) {
	if !end.IsZero() && end.Before(q.From) || !q.To.IsZero() && !start.Before(q.To) {
		return
	}
	text := fmt.Sprintf(format, args...)
	if !start.IsZero() {
		text += ", after " + start.Format(time.RFC3339Nano)
	}
	if !end.IsZero() {
		text += ", before " + end.Format(time.RFC3339Nano)
	}
	q.gapMutex.Lock()
	defer q.gapMutex.Unlock()
	// A directory has each skip_changes line twice.
	if !q.gaps[text] {
		q.gaps[text] = true
		q.OnGap(text)
	}
}

func (s *series) checkSequence(q *query, next *line) {
	if s.segmentIndex > 0 {
		return
	}
	if s.firstTime.IsZero() {
		s.firstTime = next.Time
	}
	if next.Sequence == 0 {
		s.lastUnnumberedTime = next.Time
		return
	}
	s.nodes[next.Node] = true
	if q.To.IsZero() || next.Time.Before(q.To) {
		s.groupCount = max(s.groupCount, next.GroupCount)
	}
	if next.Event == eventSign {
		previous := &s.lastSign
		if next.Sequence <= previous.Sequence {
			q.reportGap(previous.Time, next.Time, "%s: node %d restarted, and a crash loses the last sign lines", s.directory, next.Node)
			previous.Sequence = 0
		}
		if next.Sequence > previous.Sequence+1 {
			q.reportGap(previous.Time, next.Time, "%s: %d sign lines of node %d are missing", s.directory, next.Sequence-previous.Sequence-1, next.Node)
		}
		previous.Sequence, previous.Time = next.Sequence, next.Time
		return
	}
	if next.Event == eventSkipChanges {
		q.reportGap(time.Time{}, next.Time, "%s: node %d skipped changes at log index %d", s.directory, next.Node, next.LogIndex)
	}
	if last := len(s.changeRuns) - 1; last >= 0 && s.changeRuns[last].last+1 == next.Sequence {
		s.changeRuns[last].last, s.changeRuns[last].lastTime = next.Sequence, next.Time
	} else {
		s.changeRuns = append(s.changeRuns, sequenceRun{next.Sequence, next.Sequence, next.Time, next.Time})
	}
}

// reportUncheckedTimes names the times for which a directory has no audit files, or only lines without a sequence.
func (q *query) reportUncheckedTimes(all []*series) {
	signStartTimes := map[string]time.Time{}
	for _, s := range all {
		if s.hasSignLines {
			signStartTimes[s.directory] = s.firstTime
		}
	}
	for _, s := range all {
		// The audit files have each line of the other series too.
		if start, hasFiles := signStartTimes[s.directory]; !hasFiles || !s.firstTime.IsZero() && (start.IsZero() || s.firstTime.Before(start)) {
			q.reportGap(time.Time{}, start, "%s: the audit files, which have the sign lines, are missing", s.directory)
		}
		if !s.lastUnnumberedTime.IsZero() {
			q.reportGap(time.Time{}, s.lastUnnumberedTime, "%s: lines of an earlier release have no node and no sequence, so missing lines and members are undetectable", s.directory)
		}
	}
}

// reportFinalGaps names the changes that no series of a directory has, and the members without a line.
// It expects the read groups and the key's group, or without a key all groups.
func (q *query) reportFinalGaps(all []*series) {
	q.reportUncheckedTimes(all)
	runs, nodes, groupCount := map[string][]sequenceRun{}, map[int]bool{}, 0
	for _, s := range all {
		groupCount = max(groupCount, int(s.groupCount))
		runs[s.directory] = append(runs[s.directory], s.changeRuns...)
		maps.Copy(nodes, s.nodes)
	}
	for _, directory := range slices.Sorted(maps.Keys(runs)) {
		var covered sequenceRun
		for _, run := range slices.SortedFunc(slices.Values(runs[directory]), func(a, b sequenceRun) int { return cmp.Compare(a.first, b.first) }) {
			if run.first > covered.last+1 {
				q.reportGap(covered.lastTime, run.firstTime, "%s: %d lines of changes are missing", directory, run.first-covered.last-1)
			}
			if run.last > covered.last {
				covered = run
			}
		}
	}
	expectedNodes := slices.Sorted(maps.Keys(nodes))
	if id, err := keyid.Parse(q.KeyID); err == nil {
		expectedNodes = append(expectedNodes, int(id.Group)*seat.Count)
	}
	for group := 0; group < groupCount && q.KeyID == ""; group++ {
		expectedNodes = append(expectedNodes, group*seat.Count)
	}
	for _, node := range expectedNodes {
		for index := range seat.Count {
			if peer := node - node%seat.Count + index; !nodes[peer] {
				q.reportGap(time.Time{}, time.Time{}, "no file has a line of node %d", peer)
			}
		}
	}
}
