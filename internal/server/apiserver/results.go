package apiserver

import (
	"context"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The recent signing results of the status cover 55 to 60 s.
const (
	resultSampleInterval = 5 * time.Second
	resultSampleCount    = 12
)

// resultSample holds the totals of the process at one time.
type resultSample struct {
	time                 time.Time
	outcomes             wire.Outcomes
	rateLimitDenialCount uint64
	// running holds the members that may have counted results.
	running seat.Set
}

func (s *Server) takeResultSample(status *member.Status) resultSample {
	return resultSample{
		time: time.Now(), outcomes: s.config.Backend.GetSignResults(), rateLimitDenialCount: s.rateLimitDenialCount.Load(),
		running: seat.Full.Filter(func(i seat.Index) bool {
			return !slices.Contains([]member.State{member.StateUnreachable, member.StateExpired, member.StateFenced}, status.Seats[i].State)
		}),
	}
}

// sampleResults renews resultSamples until ctx ends.
func (s *Server) sampleResults(ctx context.Context) {
	for wait.Sleep(ctx, resultSampleInterval) == nil {
		samples := append(slices.Clone(*s.resultSamples.Load()), s.takeResultSample(new(s.config.Backend.GetStatus())))
		s.resultSamples.Store(new(samples[max(len(samples)-resultSampleCount, 0):]))
	}
}

// addSignResults adds the totals, and the results since the oldest sample.
func (s *Server) addSignResults(response *dilmunv1.GetStatusResponse, status *member.Status) {
	// The samples are loaded first, so that none is later than present.
	samples := *s.resultSamples.Load()
	present := s.takeResultSample(status)
	response.RecentSignResults, response.RecentPeriodMs = present.encodeSince(&samples[0]), present.time.Sub(samples[0].time).Milliseconds()
	response.Counters.SignResults = present.encodeSince(&resultSample{})
	for _, sample := range samples {
		present.running |= sample.running
	}
	for i := range present.running.All() {
		if node := topology.GetNodeNumber(s.group, i); node != s.config.Node {
			response.RecentPeers = append(response.RecentPeers, uint32(node))
		}
	}
}

func (r *resultSample) encodeSince(baseline *resultSample) *dilmunv1.SignResults {
	return &dilmunv1.SignResults{
		Signed: r.outcomes.Signed - baseline.outcomes.Signed, Overloaded: r.outcomes.Overloaded - baseline.outcomes.Overloaded,
		NoQuorum: r.outcomes.NoQuorum - baseline.outcomes.NoQuorum, RateLimitDenials: r.rateLimitDenialCount - baseline.rateLimitDenialCount,
	}
}
