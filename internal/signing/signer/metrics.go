package signer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// metrics holds the signer's series with their labels resolved.
type metrics struct {
	signerDurations [keyid.ECDSA + 1]prometheus.Histogram
	replies         [wire.StatusCount]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, m := promauto.With(registerer), &metrics{}
	for _, scheme := range keyid.Schemes {
		m.signerDurations[scheme] = factory.NewHistogram(prometheus.HistogramOpts{
			Name: "dilmun_signing_signer_duration_seconds", Help: "Time from receiving a request as a signer to its partial signature.",
			ConstLabels: prometheus.Labels{"scheme": scheme.String()}, Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 16),
		})
	}
	replies := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "dilmun_signing_replies_total", Help: "Replies of this member as a signer, by status.",
	}, []string{"status"})
	for status, name := range wire.StatusNames {
		m.replies[status] = replies.WithLabelValues(name)
	}
	return m
}

// GetSignerTotals returns the number of partial signatures that this member has
// made, for any coordinator, and the sum of their durations.
func (s *Signer) GetSignerTotals() (count uint64, duration time.Duration) {
	for _, scheme := range keyid.Schemes {
		var metric dto.Metric
		_ = s.metrics.signerDurations[scheme].Write(&metric) // A histogram's Write returns nil.
		count += metric.GetHistogram().GetSampleCount()
		duration += time.Duration(metric.GetHistogram().GetSampleSum() * float64(time.Second))
	}
	return count, duration
}
