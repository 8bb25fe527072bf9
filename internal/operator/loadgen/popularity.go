package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"
)

// keyPicker draws key indexes with a fixed popularity.
type keyPicker struct {
	// indexes holds key indexes from the most to the least popular.
	indexes []int
	// cumulative holds the running sum of their weights.
	cumulative []float64
}

// newKeyPicker weights rank r by r^-exponent, so that exponent 0 is uniform.
// No key gets more than maxShare of the draws; the excess goes to the others
// in proportion. If the keys are too few for that, all get the same share.
func newKeyPicker(indexes []int, exponent, maxShare float64) *keyPicker {
	weights := make([]float64, len(indexes))
	uncappedSum := 0.0
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -exponent)
		uncappedSum += weights[rank]
	}
	// Ranks below cappedCount get maxShare each.
	cappedCount := 0
	for cappedCount < len(weights) && weights[cappedCount]/uncappedSum*(1-float64(cappedCount)*maxShare) > maxShare {
		uncappedSum -= weights[cappedCount]
		cappedCount++
	}
	sum := 0.0
	for rank, weight := range weights {
		if rank < cappedCount {
			sum += maxShare
		} else {
			sum += weight / uncappedSum * (1 - float64(cappedCount)*maxShare)
		}
		weights[rank] = sum
	}
	return &keyPicker{indexes: indexes, cumulative: weights}
}

func (p *keyPicker) pickIndex(random *rand.Rand) int {
	return p.indexes[pickWeighted(p.cumulative, random)]
}

// pickWeighted draws an index from the running sums of positive weights.
func pickWeighted(cumulative []float64, random *rand.Rand) int {
	index, _ := slices.BinarySearch(cumulative, random.Float64()*cumulative[len(cumulative)-1])
	return index
}
