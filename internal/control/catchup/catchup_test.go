package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const ownIndex = 10

func newFetcher() *Fetcher { return &Fetcher{} }

// buildLogs makes peers reachable and ahead by lag.
func buildLogs(peers seat.Set, lag uint64) Logs {
	logs := Logs{OwnIndex: ownIndex, Reachable: peers}
	for i := range peers.All() {
		logs.CertifiedIndexes[i] = ownIndex + lag
	}
	return logs
}

func TestFirstFetchDependsOnLagAndLogState(t *testing.T) {
	const never = -1
	for name, test := range map[string]struct {
		lag              uint64
		conditions       Conditions
		expectedAt       time.Duration
		expectedCaughtUp bool
	}{
		"current":                    {conditions: Conditions{HasAllHeartbeats: true}, expectedAt: never, expectedCaughtUp: true},
		"heartbeats are outstanding": {expectedAt: never},
		"current with a candidate":   {conditions: Conditions{HasAllHeartbeats: true, HasCandidate: true}, expectedAt: never},
		"not voting":                 {lag: 1, conditions: Conditions{HasAllHeartbeats: true}},
		"voting with the usual lag":  {lag: UsualLag, conditions: Conditions{IsVoting: true}, expectedAt: fetchDelay},
		"voting with a larger lag":   {lag: UsualLag + 1, conditions: Conditions{IsVoting: true}},
		"undisputed candidate":       {lag: 9, conditions: Conditions{HasCandidate: true}, expectedAt: never},
		"disputed candidate":         {lag: 9, conditions: Conditions{HasCandidate: true, HasConflicts: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f, fetchedAt := newFetcher(), time.Duration(never)
			for now := time.Duration(0); now < time.Second && fetchedAt == never; now += 10 * time.Millisecond {
				if _, isDue := f.Advance(buildLogs(seat.NewSet(1), test.lag), test.conditions, now); isDue {
					fetchedAt = now
				}
			}
			require.Equal(t, test.expectedAt, fetchedAt)
			require.Equal(t, test.expectedCaughtUp, f.HasCaughtUp())
		})
	}
}

func TestPageEndsTheFetchOnlyIfItIsFullOrConfirmsTheClaim(t *testing.T) {
	for name, test := range map[string]struct {
		lastIndex                              uint64
		isFull, expectedFetch, expectedBacklog bool
	}{
		"full page before the claim":  {lastIndex: 15, isFull: true, expectedFetch: true, expectedBacklog: true},
		"short page before the claim": {lastIndex: 15},
		"page up to the claim":        {lastIndex: 20, isFull: true, expectedFetch: true},
		"full page of known entries":  {lastIndex: ownIndex, isFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, logs := newFetcher(), buildLogs(seat.NewSet(1), 10)
			source, _ := f.Advance(logs, Conditions{}, 0)
			f.RecordPage(source, test.lastIndex, test.isFull, logs, 0)
			_, isDue := f.Advance(logs, Conditions{}, 0)
			require.Equal(t, test.expectedFetch, isDue)
			require.Equal(t, test.expectedBacklog, f.IsFetchingBacklog(0))
		})
	}
}

func TestUnconfirmedClaimsAreTriedInTurnAndThenIgnored(t *testing.T) {
	f, logs := newFetcher(), buildLogs(seat.NewSet(1, 2), 10)
	var fetchCounts [seat.Count]int
	for round := range time.Duration(2 * maxFailureCount) {
		source, _ := f.Advance(logs, Conditions{HasAllHeartbeats: true}, round*fetchTimeout)
		fetchCounts[source]++
		require.False(t, f.HasCaughtUp())
	}
	require.Equal(t, [seat.Count]int{1: maxFailureCount, 2: maxFailureCount}, fetchCounts)
	f.Advance(logs, Conditions{HasAllHeartbeats: true}, time.Hour)
	require.True(t, f.HasCaughtUp())
	f.ResetProgress()
	require.Zero(t, f.GetLag(logs))
	f.ResetFailures(1)
	require.EqualValues(t, 10, f.GetLag(logs))
}

func TestRejoinNeedsFourCompactedPeersAndNoOtherSource(t *testing.T) {
	four := seat.NewSet(1, 2, 3, 4)
	for name, test := range map[string]struct {
		compacted, retaining seat.Set
		failureCount         int
		expected             bool
	}{
		"4 have compacted":               {compacted: four, expected: true},
		"3 have compacted":               {compacted: four.Without(4)},
		"1 retains the entry":            {compacted: four, retaining: seat.NewSet(5)},
		"1 claims it, and sends no page": {compacted: four, retaining: seat.NewSet(5), failureCount: maxFailureCount, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, logs := newFetcher(), buildLogs(test.compacted|test.retaining, 10)
			for i := range test.compacted.All() {
				logs.BaseIndexes[i] = ownIndex + 1
			}
			logs.BaseIndexes[5], f.failureCounts[5] = ownIndex, test.failureCount
			require.Equal(t, test.expected, f.NeedsRejoin(logs))
		})
	}
}

// A backlog defers the shares, so a leader that fills a page with old entries before each new one could stop a member's signing.
func TestFullPageStartsNoBacklogThatThreeVotingPeersLack(t *testing.T) {
	for voting, expectedBacklog := range map[seat.Set]bool{seat.NewSet(1, 2, 3): true, seat.NewSet(1, 2, 3, 4): false} {
		f, logs := newFetcher(), buildLogs(seat.NewSet(1, 2, 3, 4), 1)
		logs.Voting, logs.CertifiedIndexes[1] = voting, ownIndex+1000
		f.RecordPage(1, ownIndex+1, true, logs, 0)
		require.Equal(t, expectedBacklog, f.IsFetchingBacklog(0), "voting peers %v", voting)
	}
}

func TestOnlyAFastSourceOfStoredFullPagesIsAskedAgain(t *testing.T) {
	const lastIndex = ownIndex + 100
	for name, test := range map[string]struct {
		startIndex, storedIndex uint64
		duration                time.Duration
		expectedRepetition      bool
	}{
		"fast":               {ownIndex, lastIndex, fetchTimeout / 2, true},
		"slow":               {ownIndex, lastIndex, fetchTimeout/2 + 1, false},
		"known entries":      {ownIndex - 1, lastIndex, 0, false},
		"disputed candidate": {ownIndex, ownIndex, 0, false},
	} {
		f, logs := newFetcher(), buildLogs(seat.NewSet(1, 2, 3), 1000)
		first, _ := f.Advance(logs, Conditions{}, 0)
		f.RecordFullPage(first, test.startIndex, lastIndex, test.duration)
		f.RecordPage(first, lastIndex, true, logs, test.duration)
		logs.OwnIndex = test.storedIndex
		second, isDue := f.Advance(logs, Conditions{}, test.duration)
		require.True(t, isDue, name)
		require.Equal(t, test.expectedRepetition, second == first, name)
		third, _ := f.Advance(logs, Conditions{}, time.Minute)
		require.NotEqual(t, second, third, name)
	}
}

func TestPeerThatMissedAHeartbeatIsAskedLast(t *testing.T) {
	peers := seat.NewSet(1, 2, 3)
	for overdue, expected := range map[seat.Set]seat.Index{0: 1, peers.Without(3): 3, peers: 1} {
		logs := buildLogs(peers, 1000)
		logs.Overdue = overdue
		source, _ := newFetcher().Advance(logs, Conditions{}, 0)
		require.Equal(t, expected, source, "overdue peers %v", overdue)
	}
}

func TestOnlyAFastSourceIsAskedForLargePages(t *testing.T) {
	f, logs, now := newFetcher(), buildLogs(seat.NewSet(1), 1000), time.Duration(0)
	var sizes []bool
	for _, duration := range []time.Duration{70, 90, 200, 70, 600, 70} {
		source, isDue := f.Advance(logs, Conditions{}, now)
		require.True(t, isDue)
		sizes, now = append(sizes, f.NeedsLargePage()), now+duration*time.Millisecond
		f.RecordFullPage(source, logs.OwnIndex, logs.OwnIndex+10, now)
		f.RecordPage(source, logs.OwnIndex+10, true, logs, now)
		logs.OwnIndex += 10
	}
	require.Equal(t, []bool{false, true, true, false, true, false}, sizes)
}

func TestOnlyTheFirstFetchOfABacklogIsHedged(t *testing.T) {
	f, logs := newFetcher(), buildLogs(seat.Full.Without(0), 1000)
	listSources := func(start time.Duration) (sources []seat.Index) {
		for now := start; now < start+fetchTimeout; now += hedgeDelay / 2 {
			if source, isDue := f.Advance(logs, Conditions{}, now); isDue {
				sources = append(sources, source)
			}
		}
		return sources
	}
	require.Equal(t, []seat.Index{1, 2, 3, 4}, listSources(0))
	f.RecordFullPage(4, ownIndex, ownIndex+100, fetchTimeout)
	f.RecordPage(4, ownIndex+100, true, logs, fetchTimeout)
	logs.OwnIndex += 100
	require.Equal(t, []seat.Index{4}, listSources(fetchTimeout))
	require.Zero(t, f.failureCounts)
}
