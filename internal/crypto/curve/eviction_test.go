package curve_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// BenchmarkNonceAfterEviction reports the median time of the base multiplications
// for 8 nonces after other data has replaced the L2 cache, or all caches.
func BenchmarkNonceAfterEviction(b *testing.B) {
	for _, c := range curve.IDs {
		for _, eviction := range []struct {
			name string
			size int
		}{{"None", 0}, {"L2", 4 << 20}, {"L3", 96 << 20}} {
			b.Run(c.String()+"/"+eviction.name, func(b *testing.B) {
				buffer := make([]byte, eviction.size)
				var points [16]curve.Point
				var durations []time.Duration
				for b.Loop() {
					scalars := slices.Repeat([]curve.Scalar{*new(curve.Scalar).SetRandom(c)}, len(points))
					for i := 0; i < len(buffer); i += 64 {
						buffer[i]++
					}
					start := time.Now()
					curve.MultiplyBases(points[:], scalars)
					durations = append(durations, time.Since(start))
				}
				slices.Sort(durations)
				b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
			})
		}
	}
}
