package dashboard

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

// maxSampleCount bounds the history of the charts.
const maxSampleCount = 120

// signingSample describes the interval between two polls.
type signingSample struct {
	// IsKnown is false unless every node that may have counted requests answered both polls from one process.
	IsKnown bool
	// HasUncountedRefusals means that some group has no quorum or is rate limited, so that RefusalsPerSecond is too low.
	HasUncountedRefusals bool
	// RatePerSecond counts the requests that got a signature, and RefusalsPerSecond those that got overloaded or no_quorum.
	RatePerSecond, RefusalsPerSecond float64
	// LatencyMS is the mean time from a signer's request to its reply, or 0 if nothing was signed.
	LatencyMS float64
}

// HasRefusalRate reports whether RefusalsPerSecond covers every refusal.
func (s signingSample) HasRefusalRate() bool { return s.IsKnown && !s.HasUncountedRefusals }

// signingMeter derives samples from the nodes' counters.
type signingMeter struct {
	// lastNodes is nil unless the last poll had the counters of every running node.
	lastNodes []client.NodeStatus
	lastTime  time.Time
	samples   []signingSample
}

func countRefusals(counters client.Counters) uint64 {
	return counters.SignResults.Overloaded + counters.SignResults.NoQuorum
}

func hasRestarted(before, after client.Counters) bool {
	return after.CPUTime < before.CPUTime || after.Signatures < before.Signatures || after.SignTime < before.SignTime ||
		after.SignResults.Signed < before.SignResults.Signed || countRefusals(after) < countRefusals(before)
}

// hasAllCounters reports whether each node has answered, or is down by its peers' account.
func hasAllCounters(report *fleetstatus.Report) bool {
	return !slices.ContainsFunc(report.Groups, func(group fleetstatus.Group) bool { return group.ReachableCount == 0 }) &&
		!slices.ContainsFunc(report.Nodes, func(node fleetstatus.Node) bool { return node.IsHidden })
}

// computeSample returns an unknown sample if a node has stopped or started. A client reports all its requests to one member, so no share of the nodes gives an estimate.
func computeSample(lastNodes, nodes []client.NodeStatus, interval time.Duration) signingSample {
	if len(nodes) == 0 || len(nodes) != len(lastNodes) {
		return signingSample{}
	}
	var partialCount, signedCount, refusedCount uint64
	var signTime time.Duration
	for node := range nodes {
		before, after := lastNodes[node].Counters, nodes[node].Counters
		if (lastNodes[node].Err == nil) != (nodes[node].Err == nil) || hasRestarted(before, after) {
			return signingSample{}
		}
		partialCount += after.Signatures - before.Signatures
		signedCount += after.SignResults.Signed - before.SignResults.Signed
		refusedCount += countRefusals(after) - countRefusals(before)
		signTime += after.SignTime - before.SignTime
	}
	return signingSample{
		IsKnown:           true,
		RatePerSecond:     float64(signedCount) / interval.Seconds(),
		RefusalsPerSecond: float64(refusedCount) / interval.Seconds(),
		LatencyMS:         signTime.Seconds() * 1000 / float64(max(partialCount, 1)),
	}
}

func (m *signingMeter) addStatus(fleet *client.FleetStatus, now time.Time) {
	report, nodes := fleetstatus.NewReport(fleet), fleet.Nodes
	if !hasAllCounters(report) {
		nodes = nil
	}
	sample := computeSample(m.lastNodes, nodes, now.Sub(m.lastTime))
	sample.HasUncountedRefusals = slices.ContainsFunc(report.Groups, func(group fleetstatus.Group) bool { return !group.CountsAllRefusals() })
	m.samples = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], sample)
	m.lastNodes, m.lastTime = nodes, now
}
