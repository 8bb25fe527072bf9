package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addOutage pauses nodeCount nodes, from firstNode on, for the given duration.
func (f *fixture) addOutage(firstNode, nodeCount int, duration time.Duration) {
	for index := range nodeCount {
		f.addEvent(event{Op: "fault", Label: "pause", Node: firstNode + index})
	}
	f.now += duration
	for index := range nodeCount {
		f.addEvent(event{Op: "fault", Label: "resume", Node: firstNode + index})
		f.addStatus(firstNode+index, "current")
	}
}

func TestDeadlinesMoveOnlyByOutages(t *testing.T) {
	const outage = 40 * time.Second
	const overdue = deletionGrace + time.Second
	for _, test := range []struct {
		name                   string
		firstNode, pausedCount int
		isOutageBeforeRequest  bool
		scenario               string        // includes the outage
		readDelay              time.Duration // from the end of the outage
		extension              time.Duration // of the deadline in the read
		cancelOffset           time.Duration // from the acknowledged deadline; 0 omits the cancellation
		expectedFinding        string
	}{
		{name: "cancellation within the extension", pausedCount: 4, readDelay: overdue, extension: outage, cancelOffset: outage},
		{name: "read before the first tick", pausedCount: 4, cancelOffset: outage},
		{name: "cancellation after the extension", pausedCount: 4, cancelOffset: outage + overdue, expectedFinding: "cancelled after"},
		{name: "cancellation after the reported deadline", pausedCount: 4, readDelay: overdue, extension: outage - 4*time.Second,
			cancelOffset: outage - 4*time.Second + overdue, expectedFinding: "cancelled after"},
		{name: "late cancellation with a quorum", pausedCount: 3, cancelOffset: overdue, expectedFinding: "cancelled after"},
		{name: "pending after the extension", pausedCount: 4, readDelay: time.Hour, extension: outage, expectedFinding: "still pending"},
		{name: "excessive extension", pausedCount: 4, extension: outage + 3*time.Second, expectedFinding: "moved to"},
		{name: "extension with a quorum", pausedCount: 3, extension: 3 * time.Second, expectedFinding: "moved to"},
		{name: "restart without a recovery order", pausedCount: 4, scenario: "group_crash", extension: time.Minute + outage, expectedFinding: "moved to"},
		{name: "outage of another group", firstNode: groupSize, pausedCount: 4, extension: outage, expectedFinding: "moved to"},
		{name: "outage before the request", pausedCount: 4, isOutageBeforeRequest: true, extension: outage, expectedFinding: "moved to"},
	} {
		for rule, op := range map[string]string{ruleDeletion: "schedule_deletion", ruleOwnerRecovery: "start_recovery"} {
			t.Run(rule+"/"+test.name, func(t *testing.T) {
				f := newFixture()
				if test.isOutageBeforeRequest {
					f.addOutage(test.firstNode, test.pausedCount, outage)
				}
				if rule == ruleDeletion {
					f.addLongDeletion(routeJSON, 0)
				} else {
					f.startRecovery(recoveryOwner)
				}
				key := f.events[len(f.events)-1].Keys[0]
				deadline := getDeadline(op, key)
				if test.scenario != "" {
					f.now += 2 * time.Minute
					f.addEvent(event{Op: "scenario", Label: test.scenario}).End += outage
				}
				if !test.isOutageBeforeRequest {
					f.addOutage(test.firstNode, test.pausedCount, outage)
				}
				cancelOp := "cancel_deletion"
				if rule == ruleDeletion {
					key.State, key.DeleteAtMs = "pending_deletion", (deadline + test.extension).Milliseconds()
				} else {
					cancelOp, key.PendingOwner, key.RecoverAtMs = "cancel_recovery", recoveredSet, (deadline + test.extension).Milliseconds()
				}
				f.now += test.readDelay
				f.addEvent(event{Op: "get_key", Route: routeSDK, KeyID: key.KeyID, Keys: []keyRecord{key}, IsConfirmed: true})
				if test.cancelOffset != 0 {
					f.now = deadline + test.cancelOffset
					f.addEvent(event{Op: cancelOp, Route: routeSDK, KeyID: key.KeyID, SigningOwner: firstOwner})
				}

				findings := checkHistory(f.events).findings
				if test.expectedFinding == "" {
					require.Empty(t, findings)
					return
				}
				require.Len(t, findings, 1)
				require.Equal(t, rule, findings[0].rule)
				require.Contains(t, findings[0].description, test.expectedFinding)
			})
		}
	}
}
