package apihandler

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
)

// Metrics counts requests. It is safe for concurrent use.
type Metrics struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
}

// NewMetrics registers metrics whose names start with prefix. registerer may be nil.
func NewMetrics(registerer prometheus.Registerer, prefix string) *Metrics {
	factory := promauto.With(registerer)
	return &Metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "_requests_total",
			Help: "API requests by operation and by error code, which is ok for a success and canceled if the client left.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    prefix + "_request_duration_seconds",
			Help:    "Duration of successful API requests.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
	}
}

// RecordRequest takes the result of a request that arrived at start.
func (m *Metrics) RecordRequest(ctx context.Context, operation string, start time.Time, err error) {
	code := "canceled"
	if err == nil {
		code = "ok"
		m.durations.WithLabelValues(operation).Observe(time.Since(start).Seconds())
	} else if ctx.Err() == nil {
		code = string(apiwire.DecodeError(err).Code)
	}
	m.requests.WithLabelValues(operation, code).Inc()
}
