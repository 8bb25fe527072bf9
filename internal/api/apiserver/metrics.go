package apiserver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
)

// The values of the label "code" other than the API's error codes.
const (
	outcomeOK       = "ok"
	outcomeCanceled = "canceled"
)

type metrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "dilmun_api_requests_total",
			Help: "API requests by operation and by error code, which is ok for a success and canceled if the client left.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "dilmun_api_request_duration_seconds",
			Help:    "Duration of successful API requests.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
	}
}

func (m *metrics) recordRequest(operation auth.Operation, outcome string, duration time.Duration) {
	m.requests.WithLabelValues(operation.String(), outcome).Inc()
	if outcome == outcomeOK {
		m.durations.WithLabelValues(operation.String()).Observe(duration.Seconds())
	}
}
