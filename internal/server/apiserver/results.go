package apiserver

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The recent signing results of the status cover 55 to 60 s.
const (
	resultSampleInterval = 5 * time.Second
	resultSampleCount    = 12
)

// sampleResults keeps oldestResults at the totals of resultSampleCount samples ago, until ctx ends.
func (s *Server) sampleResults(ctx context.Context) {
	for samples := make([]*wire.Outcomes, resultSampleCount); wait.Sleep(ctx, resultSampleInterval) == nil; {
		samples = append(samples[1:], new(s.config.Backend.GetSignResults()))
		s.oldestResults.Store(samples[0])
	}
}

// encodeResultsSince counts from the start of the process if baseline is nil.
func encodeResultsSince(baseline *wire.Outcomes, totals wire.Outcomes) *dilmunv1.SignResults {
	baseline = cmp.Or(baseline, &wire.Outcomes{})
	return &dilmunv1.SignResults{
		Signed: totals.Signed - baseline.Signed, Overloaded: totals.Overloaded - baseline.Overloaded, NoQuorum: totals.NoQuorum - baseline.NoQuorum,
	}
}
