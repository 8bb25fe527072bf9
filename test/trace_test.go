package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// The load is light enough for two clusters on 2 cores with the race detector.
const (
	loadRatePerS  = 25
	traceKeyCount = 20
	// creationInterval is the time between the create_key events of a trace.
	creationInterval = time.Second
)

func newLoadMix(schemes []keyid.Scheme) loadgen.Mix {
	mix := loadgen.NewDefaultMix(schemes)
	if mix[keyid.ECDSA] > 0 {
		mix[keyid.ECDSA] = 6
	}
	return mix
}

func makeFault(atS float64, action history.Action, nodes ...int) history.Event {
	return history.Event{AtUS: int64(atS * 1e6), Operation: history.OperationFault, Action: action, Nodes: nodes}
}

// traceOutcome is a history that has passed the checker.
type traceOutcome struct {
	summary loadgen.Summary
	records []*history.Record
}

// replayTrace adds load to the given events, runs `dilmun bench --trace`, and
// requires that `dilmun check-history` finds no violation. Each created key
// signs at once, and every key signs in the last 3 seconds.
func (c *cluster) replayTrace(duration time.Duration, events []history.Event) (outcome traceOutcome) {
	c.t.Helper()
	const sweepDuration = 3 * time.Second
	settings := c.loadTopology().Settings
	workload := loadgen.Workload{Schedule: loadgen.NewConstantSchedule(loadRatePerS, duration-sweepDuration),
		Mix: newLoadMix(schemes), ZipfExponent: 0.99, MessageBytes: 215, GeneratorCount: 1}
	keyCounts := workload.Mix.SplitKeys(traceKeyCount)
	header, err := json.Marshal(struct {
		history.Event
		history.Header
	}{history.Event{Operation: history.OperationHeader}, history.Header{NodeCount: c.GetNodeCount(), KeyCounts: keyCounts,
		RefreshIntervalS: float64(settings.RefreshIntervalMS) / 1000, MaxAbsenceS: float64(settings.MaxAbsenceMS) / 1000}})
	require.NoError(c.t, err)

	events = slices.AppendSeq(slices.Clone(events), workload.GenerateEvents(keyCounts))
	for i := range int((duration - sweepDuration) / creationInterval) {
		scheme, atUS := schemes[i%len(schemes)], int64(i)*creationInterval.Microseconds()
		events = append(events,
			history.Event{AtUS: atUS, Operation: history.OperationCreateKey, Scheme: scheme},
			history.Event{AtUS: atUS, Operation: history.OperationSign, Scheme: scheme, KeyIndex: keyCounts[scheme]})
		keyCounts[scheme]++
	}
	for scheme, keyCount := range keyCounts {
		for index := range keyCount {
			at := duration - sweepDuration*time.Duration(index)/time.Duration(keyCount)
			events = append(events, history.Event{AtUS: at.Microseconds(), Operation: history.OperationSign, Scheme: scheme, KeyIndex: index})
		}
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.AtUS, b.AtUS) })
	trace := bytes.NewBuffer(append(header, '\n'))
	for _, event := range events {
		require.NoError(c.t, json.NewEncoder(trace).Encode(event))
	}

	tracePath, historyPath := filepath.Join(c.t.ArtifactDir(), "trace.jsonl"), filepath.Join(c.t.ArtifactDir(), "history.jsonl")
	require.NoError(c.t, os.WriteFile(tracePath, trace.Bytes(), 0o600))
	c.requireCommand(&outcome.summary, "bench", "--trace", tracePath, "--history", historyPath)
	c.t.Logf("%v", &outcome.summary)
	report := c.checkHistory(historyPath, "--trace", tracePath)
	require.EqualValues(c.t, outcome.summary.SignCount, report.SignCount)

	file, err := os.Open(historyPath)
	require.NoError(c.t, err)
	defer file.Close()
	require.NoError(c.t, history.ReadLines(file, func(_ int, record *history.Record) error {
		outcome.records = append(outcome.records, record)
		return nil
	}))
	return outcome
}

// checkHistory requires that `dilmun check-history` with arguments finds no violation.
func (c *cluster) checkHistory(arguments ...string) (report *history.Report) {
	c.t.Helper()
	stdout, stderr, err := c.runCommand(slices.Concat([]string{"check-history", "--json"}, arguments)...)
	require.NoError(c.t, json.NewDecoder(strings.NewReader(stdout)).Decode(&report), stderr)
	c.requireNoViolations(report)
	require.NoError(c.t, err, stderr)
	return report
}

// requireNoViolations fails once for each violation, so that racereport can tell a refusal from a wrong result.
func (c *cluster) requireNoViolations(report *history.Report) {
	c.t.Helper()
	for _, violation := range report.Violations {
		assert.NoError(c.t, fmt.Errorf("rule %s: %s", violation.Rule, violation.Message), "line %d of the history", violation.Line)
	}
	if report.ViolationCount > 0 {
		c.t.FailNow()
	}
}

// requireNoRefusal fails if a signature was refused.
func requireNoRefusal(t *testing.T, summary loadgen.Summary) {
	t.Helper()
	if summary.RefusedCount > 0 {
		requireNoFailedRequest(t, summary)
		require.Zero(t, summary.RefusedCount)
	}
}

// requireNoFailedRequest also covers creations. It fails once for each error code, which racereport reads.
func requireNoFailedRequest(t *testing.T, summary loadgen.Summary) {
	t.Helper()
	if len(summary.Refusals) == 0 {
		return
	}
	for code, count := range summary.Refusals {
		assert.NoError(t, fmt.Errorf("%s: %d requests failed", code, count), "the first error is %q", summary.FirstRefusal)
	}
	t.FailNow()
}

// listSigners returns the nodes that signed a request which was scheduled from fromS and answered before untilS.
func (o *traceOutcome) listSigners(fromS, untilS float64) (signers []int) {
	for _, record := range o.records {
		if float64(record.AtUS) >= fromS*1e6 && float64(record.DoneUS) < untilS*1e6 {
			signers = append(signers, record.Signers...)
		}
	}
	slices.Sort(signers)
	return slices.Compact(signers)
}

// startLoad signs with keys in the background. The returned function stops it,
// and requires a history with no refusal and no other violation.
func (c *cluster) startLoad(keys []client.Key) (stopLoad func()) {
	c.t.Helper()
	return c.startLoadWithOutage(keys, &outage{})
}

// outage is the period in which a load allows a timely no_quorum. Set it before the load stops.
type outage struct{ start, end time.Time }

// allowsRefusal reports whether a record of a load that began at loadStart is such a refusal.
func (o *outage) allowsRefusal(record *history.Record, loadStart time.Time) bool {
	sentAt, doneAt := loadStart.Add(time.Duration(record.AtUS)*time.Microsecond), loadStart.Add(time.Duration(record.DoneUS)*time.Microsecond)
	return record.Error == string(client.CodeNoQuorum) && doneAt.After(o.start) && sentAt.Before(o.end) && doneAt.Sub(sentAt) <= history.DefaultMaxLatency
}

func (c *cluster) startLoadWithOutage(keys []client.Key, allowed *outage) (stopLoad func()) {
	c.t.Helper()
	keySet, keyCounts := loadgen.KeySet{}, map[keyid.Scheme]int{}
	for _, key := range keys {
		converted, err := loadgen.NewKey(key.ID, key.PublicKey)
		require.NoError(c.t, err)
		keySet[key.Scheme] = append(keySet[key.Scheme], converted)
		keyCounts[key.Scheme]++
	}
	workload := loadgen.Workload{Schedule: loadgen.NewConstantSchedule(loadRatePerS, 10*time.Minute),
		Mix: newLoadMix(slices.Collect(maps.Keys(keySet))), MessageBytes: 215, GeneratorCount: 1}
	var isStopped atomic.Bool
	var buffer bytes.Buffer
	var runErr error
	var run sync.WaitGroup
	loadStart := time.Now()
	run.Go(func() {
		_, runErr = loadgen.Run(c.ctx, loadgen.Config{Service: c.sdk, Keys: keySet, History: &buffer,
			Events: func(yield func(history.Event) bool) {
				for event := range workload.GenerateEvents(keyCounts) {
					if !yield(event) || isStopped.Load() {
						return
					}
				}
			}})
	})
	waitForEnd := func() { isStopped.Store(true); run.Wait() }
	c.t.Cleanup(waitForEnd)
	return func() {
		c.t.Helper()
		waitForEnd()
		require.NoError(c.t, runErr)
		var checked bytes.Buffer
		require.NoError(c.t, history.ReadLines(&buffer, func(_ int, record *history.Record) error {
			if allowed.allowsRefusal(record, loadStart) {
				return nil
			}
			return json.NewEncoder(&checked).Encode(record)
		}))
		report, err := history.CheckRecords(&checked, nil, history.NewOptions())
		require.NoError(c.t, err)
		c.requireNoViolations(report)
		require.Positive(c.t, report.SignCount)
	}
}

func newRefreshOptions(interval time.Duration) localcluster.Options {
	return localcluster.Options{Settings: topology.Settings{RefreshIntervalMS: interval.Milliseconds()}}
}

func TestTraceWithIsolation(t *testing.T) {
	skipWithoutIsolation(t)
	c := startCluster(t, newRefreshOptions(10*time.Second))
	nodes := c.listNodesFromLeader()
	outcome := c.replayTrace(22*time.Second, []history.Event{
		makeFault(1, history.ActionIsolate, nodes[:3]...),
		makeFault(6, history.ActionIsolate, nodes[3]),
		makeFault(10, history.ActionHeal, nodes[:4]...),
		makeFault(14, history.ActionIsolate, nodes[4:]...),
	})
	require.ElementsMatch(t, nodes[3:], outcome.listSigners(2, 6))
	require.Empty(t, outcome.listSigners(7, 10), "3 members signed, or isolation is incomplete")
	require.ElementsMatch(t, nodes[:4], outcome.listSigners(15, 22))
	// The rules end with the command, although the trace does not heal the last nodes.
	c.waitForRecovery()
}

func TestTraceWithWipedAndRestoredDisks(t *testing.T) {
	c := startCluster(t, newRefreshOptions(10*time.Second))
	nodes := c.listNodesFromLeader()
	outcome := c.replayTrace(20*time.Second, []history.Event{
		makeFault(1, history.ActionSnapshotDisk, nodes[1], nodes[2]),
		makeFault(8, history.ActionKill, nodes[:3]...),
		makeFault(8.1, history.ActionWipeDisk, nodes[0]),
		makeFault(8.1, history.ActionRestoreDisk, nodes[1], nodes[2]),
		makeFault(9, history.ActionStart, nodes[:3]...),
		makeFault(11, history.ActionKill, nodes[0]),
		makeFault(11.5, history.ActionStart, nodes[0]),
	})
	requireNoRefusal(t, outcome.summary)
	c.waitForRecovery()
	c.forceSigners(outcome.listKeys(), nodes[:4]...)
}

// listKeys returns the keys of the history, each with the highest epoch that signed.
func (o *traceOutcome) listKeys() []client.Key {
	keys := map[string]client.Key{}
	for _, record := range o.records {
		if record.Signature != nil {
			keys[record.KeyID] = client.Key{ID: record.KeyID, Scheme: record.Scheme, PublicKey: record.PublicKey, Epoch: max(*record.Epoch, keys[record.KeyID].Epoch)}
		}
	}
	return slices.Collect(maps.Values(keys))
}

func TestTraceWithRestartOfWholeGroup(t *testing.T) {
	c := startCluster(t, newRefreshOptions(10*time.Second))
	outcome := c.replayTrace(18*time.Second, []history.Event{
		makeFault(3.02, history.ActionKill, allNodes...),
		makeFault(4, history.ActionStart, 0, 2, 4, 6),
		makeFault(10, history.ActionStart, 1, 3, 5),
	})
	require.Equal(t, []int{0, 2, 4, 6}, outcome.listSigners(6, 10))
	c.waitForRecovery()
}

func TestTraceWithRandomFaults(t *testing.T) {
	t.Parallel()
	const durationS, outageLimitS = 20, 4
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c := startCluster(t, newRefreshOptions(10*time.Second))
			random := rand.New(rand.NewPCG(seed, 0))
			pairs := [][2]history.Action{{history.ActionKill, history.ActionStart}, {history.ActionPause, history.ActionResume}}
			if loadgen.CheckIsolation() == nil {
				pairs = append(pairs, [2]history.Action{history.ActionIsolate, history.ActionHeal})
			}
			// Each node fails independently, so the group loses its quorum at times.
			var faults []history.Event
			for _, node := range allNodes {
				for atS := 12 * random.Float64(); atS < durationS-2*outageLimitS; atS += 2 + 10*random.Float64() {
					pair := pairs[random.IntN(len(pairs))]
					faults = append(faults, makeFault(atS, pair[0], node))
					atS += outageLimitS * random.Float64()
					faults = append(faults, makeFault(atS, pair[1], node))
				}
			}
			c.replayTrace(durationS*time.Second, faults)
			c.waitForRecovery()
		})
	}
}
