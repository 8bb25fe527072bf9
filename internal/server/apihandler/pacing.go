package apihandler

import (
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// promptRefusalsPerCPU, per second, take about a tenth of that CPU with their clients.
const promptRefusalsPerCPU = 250

// A client with a pool answers a delayed refusal with a new connection, whose handshake costs as much as 10 refusals.
// So each new connection permits refusalsPerHandshake further prompt ones, and at most maxCreditCount are saved.
const refusalsPerHandshake, maxCreditCount = 128, 16384

// PaceRefusals delays the HTTP/1.1 refusals that exceed the rate of prompt ones by admission.RetryAfter. Each connection has
// a goroutine, so thousands of clients that retry at once would delay every signature beyond its timeout, and so never stop.
func PaceRefusals(next http.Handler) http.Handler {
	limit := promptRefusalsPerCPU * processors.GetMaxCount()
	promptRefusals := rate.NewLimiter(rate.Limit(limit), limit)
	var creditCount atomic.Int64
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor > 1 {
			next.ServeHTTP(writer, request)
			return
		}
		// The response stays in the connection's buffer until this handler returns.
		recorder := &statusRecorder{ResponseWriter: writer}
		if connlimit.GetConn(request.Context()).IsLimited() {
			creditCount.Store(min(max(creditCount.Load(), 0)+refusalsPerHandshake, maxCreditCount))
		}
		next.ServeHTTP(recorder, request)
		if isRefusal := recorder.status == http.StatusTooManyRequests || recorder.status == http.StatusServiceUnavailable; isRefusal && !promptRefusals.Allow() && creditCount.Add(-1) < 0 {
			_ = wait.Sleep(request.Context(), admission.RetryAfter) // An error means that the client has left.
		}
	})
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
