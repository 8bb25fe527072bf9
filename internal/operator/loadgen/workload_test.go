package loadgen

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

func makeWorkload(schedule Schedule) *Workload {
	return &Workload{Schedule: schedule, Mix: NewDefaultMix(keyid.Schemes), ZipfExponent: 0.99, MessageBytes: 32, GeneratorCount: 1}
}

func collectEvents(t *testing.T, workload *Workload, keyCount int) []history.Event {
	require.NoError(t, workload.Validate())
	events := slices.Collect(workload.GenerateEvents(workload.Mix.SplitKeys(keyCount)))
	require.True(t, slices.IsSortedFunc(events, func(a, b history.Event) int { return cmp.Compare(a.AtUS, b.AtUS) }))
	return events
}

// countByKey returns the number of sign events of one scheme by key index.
func countByKey(events []history.Event, scheme keyid.Scheme) map[int]int64 {
	counts := map[int]int64{}
	for _, event := range events {
		if event.Operation == history.OperationSign && event.Scheme == scheme {
			counts[event.KeyIndex]++
		}
	}
	return counts
}

func sortCountsDescending(counts map[int]int64) []int64 {
	return slices.SortedFunc(maps.Values(counts), func(a, b int64) int { return cmp.Compare(b, a) })
}

func TestWorkloadFollowsMixSkewAndCaps(t *testing.T) {
	const durationS = 10
	events := collectEvents(t, makeWorkload(NewConstantSchedule(20_000, durationS*time.Second)), 30_000)
	require.Len(t, events, 20_000*durationS)

	ecdsaCounts := countByKey(events, keyid.ECDSA)
	require.InEpsilon(t, 6000*durationS, sumCounts(ecdsaCounts), 0.02)
	// Without the cap, the first of 9,000 keys would get about 590 per second.
	for _, count := range sortCountsDescending(ecdsaCounts)[:5] {
		require.InEpsilon(t, MaxECDSAKeyRate*durationS, count, 0.1)
	}
	ed25519Counts := sortCountsDescending(countByKey(events, keyid.Ed25519))
	require.InEpsilon(t, math.Pow(4, 0.99), float64(ed25519Counts[0])/float64(ed25519Counts[3]), 0.1)
}

func TestKeyPickerIsUniformWhenCapsCannotHold(t *testing.T) {
	for _, picker := range []*keyPicker{newKeyPicker(make([]int, 4), 0.99, 0.1), newKeyPicker(make([]int, 4), 0, 1)} {
		for rank, sum := range picker.cumulative {
			require.InDelta(t, float64(rank+1)/4, sum/picker.cumulative[3], 1e-9)
		}
	}
}

func TestWorkloadFollowsRampOntoIdleKeys(t *testing.T) {
	schedule, err := ParseSchedule("0s:2000,2s:2000,5s:20000,5s:0,6s:0")
	require.NoError(t, err)
	workload := makeWorkload(schedule)
	workload.Mix, workload.SurgeOntoIdleKeys = Mix{keyid.Ed25519: 1}, true
	events := collectEvents(t, workload, 100)
	counts := make([]int, 5)
	for _, event := range events {
		counts[event.AtUS/1e6]++
	}
	require.InEpsilonSlice(t, []int{2000, 2000, 5000, 11000, 17000}, counts, 0.05)

	baseKeys := countByKey(events[:4000], keyid.Ed25519)
	require.Len(t, baseKeys, 50)
	surgeCounts := countByKey(events[4000:], keyid.Ed25519)
	maps.DeleteFunc(surgeCounts, func(index int, _ int64) bool { return baseKeys[index] > 0 })
	require.InEpsilon(t, 33_000-3*2000, sumCounts(surgeCounts), 0.02)
}

func TestGeneratorsShareRateAndPopularity(t *testing.T) {
	workload := makeWorkload(NewConstantSchedule(3000, 4*time.Second))
	workload.HotKeyRatePerS, workload.CreateRatePerS, workload.GeneratorCount = 200, 50, 2
	workload.KillNodes, workload.KillAt = []int{1, 2}, time.Second
	var firstTimes, popularKeys []int64
	for workload.GeneratorIndex = range workload.GeneratorCount {
		events := collectEvents(t, workload, 1000)
		kinds := map[string]int{}
		for _, event := range events {
			kinds[cmp.Or(event.Class, string(event.Operation))]++
		}
		require.Equal(t, map[string]int{"sign": 6000, HotKeyClass: 400, "create_key": 100, "fault": 1}, kinds)
		counts := countByKey(events, keyid.BIP340)
		popular := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b int) int { return cmp.Compare(counts[a], counts[b]) })
		firstTimes, popularKeys = append(firstTimes, events[0].AtUS), append(popularKeys, int64(popular))
	}
	require.NotEqual(t, firstTimes[0], firstTimes[1])
	require.Equal(t, popularKeys[0], popularKeys[1])
}

func TestParseScheduleRejectsInvalidPoints(t *testing.T) {
	for _, text := range []string{"", "10s:5", "1s:5,2s:5", "0s:5,2s", "0s:-1,1s:5", "0s:NaN,1s:5", "0s:5,2s:5,1s:5", "0s:5,0s:5"} {
		_, err := ParseSchedule(text)
		require.Error(t, err, text)
	}
}
