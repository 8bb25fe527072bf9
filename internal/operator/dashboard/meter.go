package dashboard

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxSampleCount bounds the history of the charts.
const maxSampleCount = 120

// signingSample describes the interval between two polls.
type signingSample struct {
	// IsKnown is false unless a node that reports its signing results answered both polls.
	IsKnown bool
	// HasUnreachableGroup means that no node of some group answered, so that its refusals are unknown.
	HasUnreachableGroup bool
	// RatePerSecond counts the requests that got a signature, and RefusalsPerSecond those that got overloaded or no_quorum.
	RatePerSecond, RefusalsPerSecond float64
	// LatencyMS is the mean time from a signer's request to its reply, or 0 if nothing was signed.
	LatencyMS float64
}

// HasRefusalRate reports whether RefusalsPerSecond covers every group.
func (s signingSample) HasRefusalRate() bool { return s.IsKnown && !s.HasUnreachableGroup }

// signingMeter derives samples from the nodes' counters.
type signingMeter struct {
	lastNodes []client.NodeStatus
	lastTime  time.Time
	samples   []signingSample
}

func countRefusals(counters client.Counters) uint64 {
	return counters.SignResults.Overloaded + counters.SignResults.NoQuorum
}

func hasRestarted(before, after client.Counters) bool {
	return after.Signatures < before.Signatures || after.SignTime < before.SignTime ||
		after.SignResults.Signed < before.SignResults.Signed || countRefusals(after) < countRefusals(before)
}

func (m *signingMeter) addStatus(fleet *client.FleetStatus, now time.Time) {
	var partialCount, signedCount, refusedCount uint64
	var signTime time.Duration
	var hasBaseline bool
	for node := range min(len(m.lastNodes), len(fleet.Nodes)) {
		before, after := m.lastNodes[node], fleet.Nodes[node]
		if before.Err != nil || after.Err != nil || after.WireVersion == "" {
			continue
		}
		if hasRestarted(before.Counters, after.Counters) {
			before.Counters = client.Counters{}
		}
		hasBaseline = true
		partialCount += after.Counters.Signatures - before.Counters.Signatures
		signedCount += after.Counters.SignResults.Signed - before.Counters.SignResults.Signed
		refusedCount += countRefusals(after.Counters) - countRefusals(before.Counters)
		signTime += after.Counters.SignTime - before.Counters.SignTime
	}
	var sample signingSample
	if hasBaseline {
		sample = signingSample{
			IsKnown:           true,
			RatePerSecond:     float64(signedCount) / now.Sub(m.lastTime).Seconds(),
			RefusalsPerSecond: float64(refusedCount) / now.Sub(m.lastTime).Seconds(),
			LatencyMS:         signTime.Seconds() * 1000 / float64(max(partialCount, 1)),
		}
	}
	for members := range slices.Chunk(fleet.Nodes, seat.Count) {
		if !slices.ContainsFunc(members, func(node client.NodeStatus) bool { return node.Err == nil }) {
			sample.HasUnreachableGroup = sample.IsKnown
		}
	}
	m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], sample)
	m.lastNodes, m.lastTime = fleet.Nodes, now
}
