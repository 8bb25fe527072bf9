package signing

import (
	"cmp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const metricPrefix = "dilmun_signing_"

// resultMetrics counts the requests that this member has coordinated, and those that clients have reported to it.
type resultMetrics struct {
	requests *prometheus.CounterVec
	// durations is indexed by scheme.
	durations [keyid.ECDSA + 1]prometheus.Observer
}

func newResultMetrics(registerer prometheus.Registerer) *resultMetrics {
	m := &resultMetrics{requests: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "requests_total", Help: "Requests that this member coordinated or a client reported, by scheme and by outcome: signed or an error code.",
	}, []string{"scheme", "outcome"})}
	histograms := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "duration_seconds", Help: "Time from admission to a verified signature.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"scheme"})
	for _, scheme := range keyid.Schemes {
		m.durations[scheme] = histograms.WithLabelValues(scheme.String())
		m.addOutcomes(scheme, wire.Outcomes{})
	}
	return m
}

func (m *resultMetrics) recordResult(scheme keyid.Scheme, duration time.Duration, err error) {
	if err == nil {
		m.durations[scheme].Observe(duration.Seconds())
	}
	if scheme.IsValid() {
		m.requests.WithLabelValues(scheme.String(), cmp.Or(string(apierror.GetCode(err)), signer.OutcomeSigned)).Inc()
	}
}

// mapOutcomes returns the fields of outcomes by their label.
func mapOutcomes(outcomes *wire.Outcomes) map[string]*uint64 {
	return map[string]*uint64{signer.OutcomeSigned: &outcomes.Signed, string(apierror.Overloaded): &outcomes.Overloaded, string(apierror.NoQuorum): &outcomes.NoQuorum}
}

func (m *resultMetrics) addOutcomes(scheme keyid.Scheme, outcomes wire.Outcomes) {
	for label, count := range mapOutcomes(&outcomes) {
		m.requests.WithLabelValues(scheme.String(), label).Add(float64(*count))
	}
}

// GetTotals returns the results of the requests that this member has coordinated or that clients have reported
// to it. Each request counts on one member, however many attempts it took.
func (s *Service) GetTotals() (totals wire.Outcomes) {
	for label, total := range mapOutcomes(&totals) {
		for _, scheme := range keyid.Schemes {
			var metric dto.Metric
			_ = s.results.requests.WithLabelValues(scheme.String(), label).Write(&metric) // A counter's Write returns nil.
			*total += uint64(metric.GetCounter().GetValue())
		}
	}
	return totals
}

// registerCounters exports the totals that the roles keep.
func (s *Service) registerCounters(registerer prometheus.Registerer) {
	factory, counters := promauto.With(registerer), &s.Coordinator.Counters
	addCounter := func(name, help string, labels prometheus.Labels, terms ...*atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help, ConstLabels: labels}, func() (sum float64) {
			for _, term := range terms {
				sum += float64(term.Load())
			}
			return sum
		})
	}
	addCounter("invalid_signatures", "Attempts whose signature failed verification and was discarded.", nil, &counters.InvalidSignatures)
	addCounter("invalid_messages", "Malformed peer messages.", nil, &counters.InvalidMessages, &s.Signer.InvalidMessages)
	addCounter("dropped_messages", "Peer messages that exceeded their sender's memory budget.", nil, &s.Signer.DroppedMessages)
	addCounter("nonce_waits", "Attempts that needed a second round trip because a nonce pool was empty.", nil, &counters.NonceWaits)
	for reason, name := range [retry.ReasonCount]string{"first", "hedge", "failover"} {
		addCounter("attempts", "Attempts that this member started, by reason.", prometheus.Labels{"reason": name}, &counters.Attempts[reason])
	}
	for index := range counters.Faults {
		addCounter("signer_faults", "Provably invalid signing data, by the seat that sent it.", prometheus.Labels{"signer_seat": strconv.Itoa(index)}, &counters.Faults[index])
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "active_requests", Help: "Requests that this member is coordinating."},
		func() float64 { return float64(s.Coordinator.GetUsage().RequestCount) })
}
