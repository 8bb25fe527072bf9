package absence

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxTickCount rows of tickTimes span the maximum absence.
	maxTickCount = 1000
	// spareTickCount further rows keep the first one beyond that and a tick period.
	spareTickCount = 50
)

// tickTimes dates the ticks that some seat lacks. It ascends by index, and is never empty.
// Each row stands for the ticks after the previous one. The first stands for all earlier ones, which may be far older.
//
// An outage can separate a tick's reports from its certificate by any time, so its own time does not date it.
// It has the time at which this member applied it, or the next tick's if that is earlier.
type tickTimes []tickTime

type tickTime struct {
	_      struct{} `cbor:",toarray"`
	Index  uint64
	TimeMS int64
}

func (t tickTimes) getLastIndex() uint64 { return t[len(t)-1].Index }

// covers reports whether findNext is exact for index.
func (t tickTimes) covers(index uint64) bool { return index >= t[0].Index }

// findNext returns a time that is not before the first tick after index. isBehind is false if there is no such tick.
func (t tickTimes) findNext(index uint64) (timeMS int64, isBehind bool) {
	next := sort.Search(len(t), func(i int) bool { return t[i].Index > index })
	if next == len(t) {
		return 0, false
	}
	return t[next].TimeMS, true
}

// boundLast records that the last tick was certified by timeMS.
func (t tickTimes) boundLast(timeMS int64) { t[len(t)-1].TimeMS = min(t[len(t)-1].TimeMS, timeMS) }

func (t *tickTimes) add(index uint64, timeMS int64, limit time.Duration, oldestIndex uint64) {
	rows, resolutionMS := *t, max(1, limit.Milliseconds()/maxTickCount)
	if last := len(rows) - 1; last > 1 && rows[last-1].TimeMS/resolutionMS == rows[last].TimeMS/resolutionMS {
		rows = slices.Delete(rows, last-1, last)
	}
	rows = append(rows, tickTime{Index: index, TimeMS: timeMS})
	for len(rows) > 2 && (rows[1].Index < oldestIndex || len(rows) > maxTickCount+spareTickCount) {
		rows = slices.Delete(rows, 0, 1)
	}
	*t = rows
}
