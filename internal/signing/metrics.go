package signing

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const metricPrefix = "dilmun_signing_"

// resultMetrics counts the requests that this member has coordinated, and those that clients have reported to it.
type resultMetrics struct {
	requests *prometheus.CounterVec
	// successes and durations are indexed by scheme.
	successes                    [keyid.ECDSA + 1]prometheus.Counter
	durations                    [keyid.ECDSA + 1]prometheus.Observer
	signed, overloaded, noQuorum atomic.Uint64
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
		m.successes[scheme], m.durations[scheme] = m.requests.WithLabelValues(scheme.String(), signer.OutcomeSigned), histograms.WithLabelValues(scheme.String())
		m.addOutcomes(scheme, wire.Outcomes{})
	}
	return m
}

func (m *resultMetrics) recordResult(scheme keyid.Scheme, duration time.Duration, err error) {
	switch code := apierror.GetCode(err); {
	case err == nil:
		m.signed.Add(1)
		m.successes[scheme].Inc()
		m.durations[scheme].Observe(duration.Seconds())
	case code == apierror.Overloaded:
		m.addOutcomes(scheme, wire.Outcomes{Overloaded: 1})
	case code == apierror.NoQuorum:
		m.addOutcomes(scheme, wire.Outcomes{NoQuorum: 1})
	case scheme.IsValid():
		m.requests.WithLabelValues(scheme.String(), string(code)).Inc()
	}
}

func (m *resultMetrics) addOutcomes(scheme keyid.Scheme, outcomes wire.Outcomes) {
	m.signed.Add(outcomes.Signed)
	m.overloaded.Add(outcomes.Overloaded)
	m.noQuorum.Add(outcomes.NoQuorum)
	m.successes[scheme].Add(float64(outcomes.Signed))
	m.requests.WithLabelValues(scheme.String(), string(apierror.Overloaded)).Add(float64(outcomes.Overloaded))
	m.requests.WithLabelValues(scheme.String(), string(apierror.NoQuorum)).Add(float64(outcomes.NoQuorum))
}

// GetTotals returns the results of the requests that this member has coordinated or that clients have reported
// to it. Each request counts on one member, however many attempts it took.
func (s *Service) GetTotals() wire.Outcomes {
	return wire.Outcomes{Signed: s.results.signed.Load(), Overloaded: s.results.overloaded.Load(), NoQuorum: s.results.noQuorum.Load()}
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
