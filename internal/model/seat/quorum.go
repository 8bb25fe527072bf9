package seat

import (
	"cmp"
	"slices"
)

// SelectQuorumLowest returns the fourth lowest of the members' values, the highest if there are fewer, or zero if there is none.
// Where low is good, 3 members can then neither improve the result, nor worsen that of 4 others. It sorts values.
func SelectQuorumLowest[Value cmp.Ordered](values []Value) (selected Value) {
	if slices.Sort(values); len(values) > 0 {
		selected = values[min(Threshold, len(values))-1]
	}
	return selected
}

// SelectQuorumHighest is SelectQuorumLowest for values of which high is good.
func SelectQuorumHighest[Value cmp.Ordered](values []Value) (selected Value) {
	if slices.Sort(values); len(values) > 0 {
		selected = values[max(len(values)-Threshold, 0)]
	}
	return selected
}
