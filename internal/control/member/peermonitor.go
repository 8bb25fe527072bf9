package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// minObservationTime exceeds the time in which a peer notices the removal of its files.
const minObservationTime = 2 * scrubStepInterval

// PeerMonitor follows the peers' heartbeats while a node has no open member. Its zero value is ready for use.
type PeerMonitor struct {
	peers [seat.Count]heartbeatSeries
}

// heartbeatSeries is an uninterrupted series of heartbeats of one process that holds every shard in its original files.
type heartbeatSeries struct {
	bootID          uint64
	firstAt, lastAt time.Duration
}

// ObserveMessage ignores every message but a heartbeat.
func (m *PeerMonitor) ObserveMessage(envelope Envelope, now time.Duration) {
	var message Message
	if codec.Unmarshal(envelope.Payload, &message) != nil || message.Format != WireFormat || message.Heartbeat == nil {
		return
	}
	heartbeat, series := message.Heartbeat, &m.peers[envelope.From]
	switch {
	case heartbeat.HasRewrittenFiles || len(heartbeat.Missing) > 0 || heartbeat.State != StateCurrent && heartbeat.State != StateCatchingUp:
		*series = heartbeatSeries{}
	// After a gap, heartbeats may have waited in a queue.
	case heartbeat.BootID != series.bootID || now-series.lastAt >= reachableTimeout:
		*series = heartbeatSeries{bootID: heartbeat.BootID, firstAt: now, lastAt: now}
	default:
		series.lastAt = now
	}
}

// HasOriginalQuorum reports whether 4 peers hold every shard in files that they have not written back.
// If only then a member continues on written-back files, at most 3 do: the fourth finds the other 3 silent or marked.
func (m *PeerMonitor) HasOriginalQuorum(now time.Duration) bool {
	return seat.Full.Filter(func(i seat.Index) bool {
		series := &m.peers[i]
		return now-series.lastAt < reachableTimeout && series.lastAt-series.firstAt >= minObservationTime
	}).GetSize() >= seat.Threshold
}
