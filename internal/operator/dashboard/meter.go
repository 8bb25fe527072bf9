package dashboard

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxSampleCount bounds the history of the charts.
const maxSampleCount = 120

// signingSample describes the interval between two polls.
type signingSample struct {
	// IsKnown is false unless a node answered both polls.
	IsKnown bool
	// RatePerSecond is the rate of partial signatures, divided by seat.Threshold.
	RatePerSecond float64
	// LatencyMS is the mean time from a signer's request to its reply, or 0 if nothing was signed.
	LatencyMS float64
}

// signingMeter derives samples from the signers' counters. Coordinators'
// counters would miss the requests that clients coordinate.
type signingMeter struct {
	lastNodes []client.NodeStatus
	lastTime  time.Time
	samples   []signingSample
}

func (m *signingMeter) addStatus(fleet *client.FleetStatus, now time.Time) {
	var partialCount uint64
	var signTime time.Duration
	var hasBaseline bool
	for node := range min(len(m.lastNodes), len(fleet.Nodes)) {
		before, after := m.lastNodes[node], fleet.Nodes[node]
		if before.Err != nil || after.Err != nil {
			continue
		}
		if after.Counters.Signatures < before.Counters.Signatures || after.Counters.SignTime < before.Counters.SignTime {
			before.Counters = client.Counters{} // The node has restarted.
		}
		hasBaseline = true
		partialCount += after.Counters.Signatures - before.Counters.Signatures
		signTime += after.Counters.SignTime - before.Counters.SignTime
	}
	var sample signingSample
	if hasBaseline {
		sample = signingSample{
			IsKnown:       true,
			RatePerSecond: float64(partialCount) / seat.Threshold / now.Sub(m.lastTime).Seconds(),
			LatencyMS:     signTime.Seconds() * 1000 / float64(max(partialCount, 1)),
		}
	}
	m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], sample)
	m.lastNodes, m.lastTime = fleet.Nodes, now
}
