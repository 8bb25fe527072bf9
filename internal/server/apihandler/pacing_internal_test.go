package apihandler

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

func TestOnlyAFloodOfHTTP1RefusalsIsDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var status int
		handler := PaceRefusals(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
		measureDelay := func(httpVersion, nextStatus int) time.Duration {
			start, request := time.Now(), httptest.NewRequest(http.MethodPost, "/", nil)
			request.ProtoMajor, status = httpVersion, nextStatus
			handler.ServeHTTP(httptest.NewRecorder(), request)
			return time.Since(start)
		}
		for range promptRefusalsPerCPU * processors.GetMaxCount() {
			require.Zero(t, measureDelay(1, http.StatusServiceUnavailable))
		}
		require.Zero(t, measureDelay(1, http.StatusOK)+measureDelay(1, http.StatusBadRequest)+measureDelay(2, http.StatusTooManyRequests))
		require.Equal(t, admission.RetryAfter, measureDelay(1, http.StatusTooManyRequests))
		require.Zero(t, measureDelay(1, http.StatusTooManyRequests))
	})
}

// Each client repeats a refused request after one round trip, so 500 of them would send 50,000 per second.
func TestClientsThatRetryAtOnceCauseFewRefusalsPerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, roundTrip, durationS = 500, 10 * time.Millisecond, 2
		handler := PaceRefusals(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusTooManyRequests) }))
		var refusalCount atomic.Int64
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				request := &http.Request{ProtoMajor: 1}
				for start := time.Now(); time.Since(start) < durationS*time.Second; time.Sleep(roundTrip) {
					handler.ServeHTTP(httptest.NewRecorder(), request)
					refusalCount.Add(1)
				}
			})
		}
		clients.Wait()
		require.Less(t, int(refusalCount.Load())/durationS, 4*clientCount+500*processors.GetMaxCount())
	})
}

func TestRefusalsStayPromptWhileClientsOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := PaceRefusals(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusTooManyRequests) }))
		request, start := httptest.NewRequest(http.MethodPost, "/", nil), time.Now()
		handler.ServeHTTP(httptest.NewRecorder(), request.WithContext(connlimit.AttachConn(t.Context(), new(connlimit.Conn))))
		for range promptRefusalsPerCPU*processors.GetMaxCount() + refusalsPerHandshake - 1 {
			handler.ServeHTTP(httptest.NewRecorder(), request)
		}
		require.Zero(t, time.Since(start))
		handler.ServeHTTP(httptest.NewRecorder(), request)
		require.Equal(t, admission.RetryAfter, time.Since(start))
	})
}
