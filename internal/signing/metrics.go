package signing

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// attemptReason says why an attempt was started.
type attemptReason uint8

const (
	reasonFirst attemptReason = iota
	reasonHedge
	reasonFailover
	reasonCount
)

// metrics holds the series of the signing path with their labels resolved.
type metrics struct {
	requests          *prometheus.CounterVec
	successes         [keyid.ECDSA + 1]prometheus.Counter
	durations         [keyid.ECDSA + 1]prometheus.Observer
	signerDurations   [keyid.ECDSA + 1]prometheus.Histogram
	activeRequests    prometheus.Gauge
	attempts          [reasonCount]prometheus.Counter
	replies           [statusCount]prometheus.Counter
	faults            [seat.Count]prometheus.Counter
	invalidSignatures prometheus.Counter
	invalidMessages   prometheus.Counter
	droppedMessages   prometheus.Counter
	nonceWaits        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "dilmun_signing_"
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help}, labels)
	}
	m := &metrics{
		requests: newCounters("requests", "Coordinated requests, by scheme and by outcome: signed or an error code.", "scheme", "outcome"),
		activeRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "active_requests", Help: "Requests that this member is coordinating.",
		}),
		invalidSignatures: newCounters("invalid_signatures", "Attempts whose signature failed verification and was discarded.").WithLabelValues(),
		invalidMessages:   newCounters("invalid_messages", "Malformed peer messages.").WithLabelValues(),
		droppedMessages:   newCounters("dropped_messages", "Peer messages that exceeded their sender's memory budget.").WithLabelValues(),
		nonceWaits:        newCounters("nonce_waits", "Attempts that needed a second round trip because a nonce pool was empty.").WithLabelValues(),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: prefix + "duration_seconds", Help: "Time from admission to a verified signature.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"scheme"})
	for _, scheme := range keyid.Schemes {
		m.successes[scheme] = m.requests.WithLabelValues(scheme.String(), OutcomeSigned)
		m.durations[scheme] = durations.WithLabelValues(scheme.String())
		m.signerDurations[scheme] = factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "signer_duration_seconds", Help: "Time from receiving a request as a signer to its partial signature.",
			ConstLabels: prometheus.Labels{"scheme": scheme.String()}, Buckets: prometheus.ExponentialBuckets(0.0000625, 2, 16),
		})
	}
	attempts := newCounters("attempts", "Attempts that this member started, by reason.", "reason")
	for reason, name := range [reasonCount]string{"first", "hedge", "failover"} {
		m.attempts[reason] = attempts.WithLabelValues(name)
	}
	replies := newCounters("replies", "Replies of this member as a signer, by status.", "status")
	for status, name := range statusNames {
		m.replies[status] = replies.WithLabelValues(name)
	}
	faults := newCounters("signer_faults", "Provably invalid signing data, by the seat that sent it.", "signer_seat")
	for index := range m.faults {
		m.faults[index] = faults.WithLabelValues(strconv.Itoa(index))
	}
	return m
}

func (m *metrics) countRequest(scheme keyid.Scheme, err error) {
	switch {
	case err == nil:
		m.successes[scheme].Inc()
	case scheme.IsValid():
		m.requests.WithLabelValues(scheme.String(), string(apierror.GetCode(err))).Inc()
	}
}

// GetSignerTotals returns the number of partial signatures that this member has
// made, for any coordinator, and the sum of their durations.
func (s *Service) GetSignerTotals() (count uint64, duration time.Duration) {
	for _, scheme := range keyid.Schemes {
		var metric dto.Metric
		_ = s.metrics.signerDurations[scheme].Write(&metric) // A histogram's Write returns nil.
		count += metric.GetHistogram().GetSampleCount()
		duration += time.Duration(metric.GetHistogram().GetSampleSum() * float64(time.Second))
	}
	return count, duration
}
