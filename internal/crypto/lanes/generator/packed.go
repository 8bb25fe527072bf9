package main

import "slices"

// This file has the operations on a packed point, which has one coordinate per lane. A formula's independent products then take one multiplication.

// term is a multiple of one lane, and sum a linear combination of lanes.
type (
	term struct{ factor, lane int64 }
	sum  []term
)

// permute gives lane i the value of lane sources[i]. The last of sources serves the remaining lanes.
func (p *program) permute(a element, sources ...int64) element {
	var positions []int64
	for _, source := range sources {
		positions = append(positions, p.getPosition(source))
	}
	indexes := p.emit(unbounded, "%s.ToBits()", p.loadIntegers(positions...))
	return p.mapLimbs(func(i int) *value { return p.emit(a[i].bound, "%s.Permute(%s)", a[i], indexes) })
}

// combineLanes gives lane i the value of sums[i]. The remaining lanes have no meaning.
func (p *program) combineLanes(a element, sums ...sum) element {
	var multiples []multiple
	for index := range len(slices.MaxFunc(sums, func(a, b sum) int { return len(a) - len(b) })) {
		factors, sources := make([]int64, len(sums)), make([]int64, len(sums))
		for lane, terms := range sums {
			if index < len(terms) {
				factors[lane], sources[lane] = terms[index].factor, terms[index].lane
			}
		}
		summand := multiple{a: a}
		if !slices.Equal(sources, []int64{0, 1, 2, 3, 4, 5, 6, 7}[:len(sources)]) {
			summand.a = p.permute(a, sources...)
		}
		if slices.Min(factors) != 1 || slices.Max(factors) != 1 {
			summand.factor = p.loadIntegers(factors...)
		}
		multiples = append(multiples, summand)
	}
	return p.sumMultiples(multiples)
}

// multiplyLanes gives lane i the product of the two lanes in pairs[i].
func (p *program) multiplyLanes(a element, pairs ...[2]int64) element {
	// One carry before the permutations serves both factors.
	if !p.fitsColumns(product{a, a}) {
		a = p.carry(a)
	}
	var left, right []int64
	for _, pair := range pairs {
		left, right = append(left, pair[0]), append(right, pair[1])
	}
	return p.sumFirstLanes(len(pairs), product{p.permute(a, left...), p.permute(a, right...)})
}
