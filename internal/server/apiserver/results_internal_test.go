package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

type resultsBackend struct {
	Backend
	totals wire.Outcomes
}

func (b resultsBackend) GetSignResults() wire.Outcomes { return b.totals }

func (resultsBackend) GetStatus() member.Status { return member.Status{} }

func TestRecentResultsForgetRefusalsAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals := wire.Outcomes{Overloaded: 9}
		server := &Server{config: Config{Backend: resultsBackend{totals: totals}}}
		server.resultSamples.Store(&[]resultSample{{time: time.Now()}})
		getRecentResults := func() *dilmunv1.SignResults {
			response := &dilmunv1.GetStatusResponse{Counters: &dilmunv1.Counters{}}
			server.addSignResults(response, &member.Status{})
			return response.GetRecentSignResults()
		}
		go server.sampleResults(t.Context())
		time.Sleep(59 * time.Second)
		require.EqualValues(t, 9, getRecentResults().GetOverloaded())
		time.Sleep(2 * time.Second)
		require.Zero(t, getRecentResults().GetOverloaded())
	})
}
