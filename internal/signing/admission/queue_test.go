package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// testQueue records the decisions of a Queue as "+name" and "-name". The first letter of a name is its key.
type testQueue struct {
	Queue
	now       time.Time
	entries   map[string]*Entry
	decisions []string
}

func newTestQueue(credits int, names ...string) *testQueue {
	q := &testQueue{Queue: Queue{RefusesExcess: true}, now: time.Unix(1e9, 0), entries: map[string]*Entry{}}
	q.SetCredits(credits, q.now)
	q.addEntries(names...)
	return q
}

func (q *testQueue) addEntries(names ...string) {
	for _, name := range names {
		q.entries[name] = &Entry{Key: keyid.ID{Slot: uint16(name[0])}, ArrivalTime: q.now, OnDecision: func(isAdmitted bool) {
			q.decisions = append(q.decisions, map[bool]string{true: "+", false: "-"}[isAdmitted]+name)
		}}
		q.AddEntry(q.entries[name], q.now)
	}
}

func TestQueueStartsIdleKeysAndThenTheOldest(t *testing.T) {
	q := newTestQueue(1, "h1", "h2", "a", "h3", "b", "h4")
	q.SetCredits(6, q.now)
	require.Equal(t, []string{"+h1", "+a", "+b", "+h2", "+h3", "+h4"}, q.decisions)
}

func TestOverloadedQueueStartsTheNewest(t *testing.T) {
	q := newTestQueue(1, "h1", "h2", "a", "h3", "b", "h4")
	q.RefusesExcess = false
	q.DeclareOverload(q.now)
	q.SetCredits(6, q.now)
	require.Equal(t, []string{"+h1", "+b", "+a", "+h4", "+h3", "+h2"}, q.decisions)
}

func TestOverloadedQueueRefusesTheBusyKey(t *testing.T) {
	q := newTestQueue(1, "h1", "h2", "h3", "h4")
	q.now = q.now.Add(TargetDelay)
	q.DeclareOverload(q.now)
	require.True(t, q.RefuseIfFull(q.entries["h1"].Key, q.now))
	require.False(t, q.RefuseIfFull(keyid.ID{}, q.now))
	q.addEntries("a")
	require.Equal(t, []string{"+h1", "-h2", "-h3", "-h4"}, q.decisions)
}

func TestMissedDeadlineShowsOverloadOnlyInAnOldBacklog(t *testing.T) {
	q := newTestQueue(1, "a", "b", "c", "d", "e")
	q.RemoveEntry(q.entries["b"], true, q.now.Add(RequestTimeout-1))
	require.Equal(t, []string{"+a"}, q.decisions, "one caller's short timeout must not refuse a burst")
	q.now = q.now.Add(RequestTimeout)
	q.RemoveEntry(q.entries["c"], true, q.now)
	require.Equal(t, []string{"+a", "-d"}, q.decisions)

	q.RemoveEntry(q.entries["a"], false, q.now)
	q.now = q.now.Add(RetryAfter)
	q.addEntries("f", "g", "h", "i", "j")
	require.Equal(t, []string{"+a", "-d", "+e"}, q.decisions, "the queue holds a burst again")
}

func TestForcedEntryRunsWithoutACredit(t *testing.T) {
	q := newTestQueue(0, "a", "b", "c")
	q.SetCredits(1, q.now)
	q.ForceEntry(q.entries["c"])
	require.Equal(t, []string{"+a"}, q.decisions)
	load := q.GetLoad()
	require.Equal(t, []int{2, 1}, []int{load.RunningCount, load.WaitingCount})
}

// loadPhase begins with a burst, and then offers a rate per second. The server finishes one request per millisecond.
type loadPhase struct{ burstSize, rate, durationMS int }

// findOverloadTime returns the millisecond at which the phases first overload a queue, or -1.
func findOverloadTime(phases []loadPhase) (elapsedMS int) {
	q := newTestQueue(1)
	var running *Entry
	for _, phase := range phases {
		for step, dueCount := 0, 1000*phase.burstSize; step < phase.durationMS; step++ {
			for dueCount += phase.rate; dueCount >= 1000; dueCount -= 1000 {
				e := &Entry{ArrivalTime: q.now}
				e.OnDecision = func(bool) { running = e }
				q.AddEntry(e, q.now)
			}
			if q.GetLoad().IsOverloaded {
				return elapsedMS
			}
			if q.now, elapsedMS = q.now.Add(time.Millisecond), elapsedMS+1; running != nil {
				q.RemoveEntry(running, false, q.now)
			}
		}
	}
	return -1
}

func TestBacklogIsOverloadOnlyIfItLasts(t *testing.T) {
	for name, test := range map[string]struct {
		phases     []loadPhase
		expectedMS int
	}{
		"steady load":                    {[]loadPhase{{0, 990, 9000}}, -1},
		"burst beside a light load":      {[]loadPhase{{1400, 100, 9000}}, -1},
		"slow burst beside a light load": {[]loadPhase{{0, 1700, 1100}, {0, 100, 9000}}, -1},
		"excess of a fifth for 3 s":      {[]loadPhase{{0, 1200, 3000}, {0, 400, 9000}}, -1},
		"lasting excess of a fifth":      {[]loadPhase{{0, 1200, 9000}}, 4950},
		"twice the capacity":             {[]loadPhase{{0, 2000, 9000}}, 1650},
		"ten times the capacity":         {[]loadPhase{{0, 10000, 9000}}, 227},
		"burst beside 80% load":          {[]loadPhase{{500, 800, 9000}}, 1650},
		"80% load after a long excess":   {[]loadPhase{{0, 1200, 3000}, {0, 800, 9000}}, 3470},
	} {
		require.InDelta(t, test.expectedMS, findOverloadTime(test.phases), 10, name)
	}
}

// The queue serves one request per millisecond, and 4 arrive in every 5. In order of arrival, none would wait for more than 0.6 s.
func TestQueueRefusesNoBurstBesideASteadyLoad(t *testing.T) {
	q := newTestQueue(1)
	arrivalCount := 0
	addEntries := func(count int) {
		for range count {
			arrivalCount++
			q.addEntries(fmt.Sprint("a", arrivalCount))
		}
	}
	addEntries(600)
	refusalCount := 0
	for step := range 4000 {
		decisions := q.decisions
		q.now, q.decisions = q.now.Add(time.Millisecond), nil
		for _, decision := range decisions {
			if q.RemoveEntry(q.entries[decision[1:]], false, q.now); decision[0] == '-' {
				refusalCount++
			}
		}
		addEntries(min(step%5, 1))
	}
	testenv.ExpectFailure(t, "A burst beside a steady load is partly refused", func(t require.TestingT) { require.Zero(t, refusalCount) })
}
