package processors

import "runtime/metrics"

// CountRunnable returns the number of goroutines that wait for a processor.
func CountRunnable() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
