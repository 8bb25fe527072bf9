package apiserver

import (
	"context"
	"sync"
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

// resultWindow holds the last samples of the signing totals, oldest first. It is safe for concurrent use.
type resultWindow struct {
	mutex   sync.Mutex
	samples [resultSampleCount]wire.Outcomes
}

func (w *resultWindow) addSample(totals wire.Outcomes) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples[copy(w.samples[:], w.samples[1:])] = totals
}

func (w *resultWindow) getOldest() wire.Outcomes {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.samples[0]
}

func (s *Server) sampleResults(ctx context.Context) {
	for s.config.GetSignResults != nil && wait.Sleep(ctx, resultSampleInterval) == nil {
		s.results.addSample(s.config.GetSignResults())
	}
}

func encodeResultsSince(baseline, totals wire.Outcomes) *dilmunv1.SignResults {
	return &dilmunv1.SignResults{
		Signed: totals.Signed - baseline.Signed, Overloaded: totals.Overloaded - baseline.Overloaded, NoQuorum: totals.NoQuorum - baseline.NoQuorum,
	}
}
