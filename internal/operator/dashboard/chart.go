package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// signingView is the last sample, and the charts of all samples.
type signingView struct {
	signingSample
	RateChart, RefusalChart, LatencyChart chart
}

// chart is an SVG path in a box of maxSampleCount by 100, whose top is Peak. It has a gap at each unknown sample.
type chart struct {
	Path string
	Peak float64
}

// newSigningView needs at least one sample.
func newSigningView(samples []signingSample) *signingView {
	refusalSamples := slices.Clone(samples)
	for index, sample := range samples {
		refusalSamples[index].IsKnown = sample.HasRefusalRate()
	}
	return &signingView{
		signingSample: samples[len(samples)-1],
		RateChart:     newChart(samples, func(sample signingSample) float64 { return sample.RatePerSecond }),
		RefusalChart:  newChart(refusalSamples, func(sample signingSample) float64 { return sample.RefusalsPerSecond }),
		LatencyChart:  newChart(samples, func(sample signingSample) float64 { return sample.LatencyMS }),
	}
}

func newChart(samples []signingSample, getValue func(signingSample) float64) chart {
	var result chart
	for _, sample := range samples {
		result.Peak = max(result.Peak, getValue(sample))
	}
	var path strings.Builder
	for index, sample := range samples {
		if !sample.IsKnown {
			continue
		}
		command := 'L'
		if index == 0 || !samples[index-1].IsKnown {
			command = 'M'
		}
		fmt.Fprintf(&path, "%c%d,%.1f", command, maxSampleCount-len(samples)+index+1, 100-100*getValue(sample)/cmp.Or(result.Peak, 1))
	}
	result.Path = path.String()
	return result
}
