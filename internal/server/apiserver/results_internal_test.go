package apiserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

type resultsBackend struct {
	Backend
	totals wire.Outcomes
}

func (b resultsBackend) GetSignResults() wire.Outcomes { return b.totals }

func TestRecentResultsForgetRefusalsAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		totals := wire.Outcomes{Overloaded: 9}
		server := &Server{config: Config{Backend: resultsBackend{totals: totals}}}
		go server.sampleResults(t.Context())
		time.Sleep(59 * time.Second)
		require.EqualValues(t, 9, encodeResultsSince(server.oldestResults.Load(), totals).GetOverloaded())
		time.Sleep(2 * time.Second)
		require.Zero(t, encodeResultsSince(server.oldestResults.Load(), totals).GetOverloaded())
	})
}
