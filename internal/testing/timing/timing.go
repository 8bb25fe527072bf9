// Package timing tests whether the duration of an operation depends on a secret, by the method of dudect
// (Reparaz, Balasch and Verbauwhede, ePrint 2016/1123): it times a fixed secret and random ones in random
// order, and compares the two classes with Welch's t-test. It can show a leak, but not that there is none.
package timing

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// LeakThreshold is the statistic above which the classes differ beyond doubt.
const LeakThreshold = 10

const batchSize = 256

// cropQuantiles drop the slowest samples, in which preemptions would hide a small difference.
var cropQuantiles = [...]float64{0.1, 0.3, 0.5, 0.7, 0.9, 0.99}

// Subject returns an operation on the fixed secret or on a random one. Only the operation is timed.
type Subject func(isFixed bool) (operation func())

// moments accumulates the samples of one class.
type moments struct{ count, sum, squareSum float64 }

func (m *moments) addSample(sample float64) {
	m.count, m.sum, m.squareSum = m.count+1, m.sum+sample, m.squareSum+sample*sample
}

// computeMean returns the mean and its variance.
func (m *moments) computeMean() (mean, variance float64) {
	mean = m.sum / m.count
	return mean, (m.squareSum/m.count - mean*mean) / (m.count - 1)
}

// Test accumulates the measurements of one Subject. Its zero value has none.
type Test struct {
	SampleCount int
	// classes is indexed by crop quantile, and then by class.
	classes [len(cropQuantiles)][2]moments
}

// MeasureBatch adds a batch of samples. They count relative to the batch's own
// quantiles, so that a change in the machine's load between batches adds no variance.
func (t *Test) MeasureBatch(subject Subject) {
	var classes [batchSize]int
	var operations [batchSize]func()
	for i := range operations {
		classes[i] = rand.N(2)
		operations[i] = subject(classes[i] == 0)
	}
	var durations [batchSize]time.Duration
	for i, operation := range operations {
		start := time.Now()
		operation()
		durations[i] = time.Since(start)
	}
	sorted := slices.Sorted(slices.Values(durations[:]))
	for crop, quantile := range cropQuantiles {
		limit := sorted[int(quantile*batchSize)]
		for i, duration := range durations {
			// Limiting a sample, unlike dropping it, also counts a class that is more often above the limit.
			t.classes[crop][classes[i]].addSample(float64(min(duration-limit, 0)))
		}
	}
	t.SampleCount += batchSize
}

// ComputeStatistic returns the largest magnitude of Welch's t over the crop quantiles.
func (t *Test) ComputeStatistic() (largest float64) {
	for crop := range t.classes {
		fixedMean, fixedVariance := t.classes[crop][0].computeMean()
		randomMean, randomVariance := t.classes[crop][1].computeMean()
		if variance := fixedVariance + randomVariance; variance > 0 {
			largest = max(largest, math.Abs(fixedMean-randomMean)/math.Sqrt(variance))
		}
	}
	return largest
}
