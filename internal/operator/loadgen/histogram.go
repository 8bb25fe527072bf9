package loadgen

import (
	"maps"
	"math"
	"math/bits"
	"slices"
)

const (
	// significantBits is the precision of a bucket, which overstates a latency by less than 0.8%.
	significantBits = 8
	// InfiniteMS represents an infinite latency. JSON has no infinity, and the
	// largest finite number fails every comparison with a limit, which null may pass.
	InfiniteMS = math.MaxFloat64
)

// Histogram counts the outcomes of requests. It is sparse, so that one per
// second and class is cheap, and its JSON form loses nothing.
type Histogram struct {
	// Buckets counts answers by their latency in microseconds, rounded up to significantBits.
	Buckets map[int64]int64 `json:"buckets,omitempty"`
	MaxUS   int64           `json:"max_us,omitempty"`
	// Refusals counts failed requests by error code.
	Refusals map[string]int64 `json:"refusals,omitempty"`
}

func addCount[K comparable](counts *map[K]int64, key K, count int64) {
	if *counts == nil {
		*counts = map[K]int64{}
	}
	(*counts)[key] += count
}

func sumCounts[K comparable](counts map[K]int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func (h *Histogram) addLatency(latencyUS int64) {
	latencyUS = max(latencyUS, 0)
	mask := int64(1)<<max(bits.Len64(uint64(latencyUS))-significantBits, 0) - 1
	addCount(&h.Buckets, (latencyUS+mask)&^mask, 1)
	h.MaxUS = max(h.MaxUS, latencyUS)
}

func (h *Histogram) addRefusal(code string) { addCount(&h.Refusals, code, 1) }

func (h *Histogram) addHistogram(other *Histogram) {
	for bucket, count := range other.Buckets {
		addCount(&h.Buckets, bucket, count)
	}
	for code, count := range other.Refusals {
		addCount(&h.Refusals, code, count)
	}
	h.MaxUS = max(h.MaxUS, other.MaxUS)
}

// Latency summarizes a Histogram. Each refusal counts as InfiniteMS.
type Latency struct {
	// Count and RatePerS cover the answered requests.
	Count        int64   `json:"count"`
	RefusedCount int64   `json:"refused_count"`
	RatePerS     float64 `json:"rate_per_s"`
	P50MS        float64 `json:"p50_ms"`
	P99MS        float64 `json:"p99_ms"`
	P999MS       float64 `json:"p999_ms"`
	MaxMS        float64 `json:"max_ms"`
}

func (h *Histogram) summarizeLatency(durationS float64) Latency {
	latency := Latency{Count: sumCounts(h.Buckets), RefusedCount: sumCounts(h.Refusals)}
	if latency.Count+latency.RefusedCount == 0 {
		return latency
	}
	buckets := slices.Sorted(maps.Keys(h.Buckets))
	// getQuantile uses the nearest rank.
	getQuantile := func(perMille int64) float64 {
		rank := ((latency.Count+latency.RefusedCount)*perMille + 999) / 1000
		for _, bucket := range buckets {
			if rank -= h.Buckets[bucket]; rank <= 0 {
				return float64(min(bucket, h.MaxUS)) / 1000
			}
		}
		return InfiniteMS
	}
	latency.RatePerS = divideOrZero(float64(latency.Count), durationS)
	latency.P50MS, latency.P99MS, latency.P999MS, latency.MaxMS = getQuantile(500), getQuantile(990), getQuantile(999), getQuantile(1000)
	return latency
}

// divideOrZero returns the quotient to 4 decimals, or 0 for a divisor of 0.
func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1e4) / 1e4
}
