package signing

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
)

const metricPrefix = "dilmun_signing_"

// newResultObserver returns the coordinator's OnResult.
func newResultObserver(registerer prometheus.Registerer) func(keyid.Scheme, time.Duration, error) {
	requests := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "requests_total", Help: "Coordinated requests, by scheme and by outcome: signed or an error code.",
	}, []string{"scheme", "outcome"})
	histograms := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "duration_seconds", Help: "Time from admission to a verified signature.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"scheme"})
	var successes [keyid.ECDSA + 1]prometheus.Counter
	var durations [keyid.ECDSA + 1]prometheus.Observer
	for _, scheme := range keyid.Schemes {
		successes[scheme], durations[scheme] = requests.WithLabelValues(scheme.String(), signer.OutcomeSigned), histograms.WithLabelValues(scheme.String())
	}
	return func(scheme keyid.Scheme, duration time.Duration, err error) {
		if err == nil {
			successes[scheme].Inc()
			durations[scheme].Observe(duration.Seconds())
		} else if scheme.IsValid() {
			requests.WithLabelValues(scheme.String(), string(apierror.GetCode(err))).Inc()
		}
	}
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
	for reason, name := range [coordinator.ReasonCount]string{"first", "hedge", "failover"} {
		addCounter("attempts", "Attempts that this member started, by reason.", prometheus.Labels{"reason": name}, &counters.Attempts[reason])
	}
	for index := range counters.Faults {
		addCounter("signer_faults", "Provably invalid signing data, by the seat that sent it.", prometheus.Labels{"signer_seat": strconv.Itoa(index)}, &counters.Faults[index])
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "active_requests", Help: "Requests that this member is coordinating."},
		func() float64 { return float64(s.Coordinator.GetUsage().RequestCount) })
}
