package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestPeerMonitorNeedsRecentHeartbeatsOfFourCompletePeers(t *testing.T) {
	current := Heartbeat{BootID: 1, State: StateCurrent}
	for name, test := range map[string]struct {
		last            Heartbeat
		gap, queryDelay time.Duration
		isExpected      bool
	}{
		"current":          {last: current, isExpected: true},
		"silent":           {last: current, queryDelay: reachableTimeout},
		"queued in a stop": {last: current, gap: time.Minute},
		"written back":     {last: Heartbeat{BootID: 1, State: StateCurrent, HasRewrittenFiles: true}},
		"missing shard":    {last: Heartbeat{BootID: 1, State: StateCatchingUp, Missing: []uint32{0}}},
		"rejoining":        {last: Heartbeat{BootID: 1, State: StateRejoining}},
		"restarted":        {last: Heartbeat{BootID: 2, State: StateCurrent}},
	} {
		t.Run(name, func(t *testing.T) {
			var monitor PeerMonitor
			var now time.Duration
			observeHeartbeats := func(delay time.Duration, fourth Heartbeat) {
				now += delay
				for from, heartbeat := range []Heartbeat{current, current, current, fourth} {
					monitor.ObserveMessage(Envelope{From: seat.Index(from), Payload: codec.Marshal(&Message{Format: WireFormat, Heartbeat: &heartbeat})}, now)
				}
			}
			for now <= minObservationTime {
				require.False(t, monitor.HasOriginalQuorum(now))
				observeHeartbeats(heartbeatInterval, current)
			}
			observeHeartbeats(test.gap, test.last)
			require.Equal(t, test.isExpected, monitor.HasOriginalQuorum(now+test.queryDelay))
		})
	}
}
