//go:build goexperiment.simd && amd64

package curve

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// The windows of a scalar part fill fullVectorCount vectors, and topWindowCount lanes of another, which topPartCount parts share.
const (
	fullVectorCount = windowCount / lanes.Count
	topWindowCount  = windowCount % lanes.Count
	topPartCount    = lanes.Count / topWindowCount
)

// productWorkspace is zero between two sums, except for the public multiples and tables.
type productWorkspace struct {
	// multiples has one term per lane, and tables the same points by term.
	multiples [windowSize]lanes.Point
	tables    [MaxProductCount]lanes.Table
	scratch   lanes.Scratch
	secrets   struct {
		// windowSums has, for each window in turn, the sum of all terms' entries.
		windowSums [fullVectorCount + 1]lanes.Point
		entry      lanes.Point
		digits     lanes.Digits
		parts      [MaxProductCount][2]scalarPart
		hasSum     [fullVectorCount + 1]bool
	}
}

var productWorkspaces = sync.Pool{New: func() any { return new(productWorkspace) }}

// sumProductsInLanes is SumProducts with one window per lane, so that all terms share one chain of doublings, on a packed point.
func (p *Point) sumProductsInLanes(scalars []Scalar, points []Point, publicCount int) {
	w := productWorkspaces.Get().(*productWorkspace)
	s, formulas, scratch := &w.secrets, laneCurves[Secp256k1], &w.scratch
	var partCounts [MaxProductCount]int
	for term := range points {
		if requireSecp256k1(scalars[term].id, points[term].id); term < len(points)-publicCount {
			s.parts[term], partCounts[term] = splitScalar(&scalars[term]), 2
		} else {
			s.parts[term], partCounts[term] = splitPublicScalar(&scalars[term])
		}
	}
	w.buildTables(points)
	// The second parts come first, so that the endomorphism applies to their sums.
	for part := 1; part >= 0; part-- {
		for term, partCount := range partCounts {
			for vector := 0; vector < fullVectorCount && part < partCount; vector++ {
				w.addEntries(vector, part, term, 1)
			}
			if term%topPartCount == 0 && term < len(points) {
				w.addEntries(fullVectorCount, part, term, topPartCount)
			}
		}
		for vector := 0; vector < len(s.windowSums) && part == 1; vector++ {
			formulas.MultiplyByLambda(&s.windowSums[vector], scratch)
		}
	}
	addLanes(formulas, &s.windowSums[fullVectorCount], &s.entry, topWindowCount, scratch)

	sum, addends := &s.entry[0], (*lanes.Addends)(s.entry[1:])
	formulas.PackLane(sum, &s.windowSums[fullVectorCount], topWindowCount-1)
	for window := windowCount - 2; window >= 0; window-- {
		formulas.PackLane(&addends[0], &s.windowSums[window/lanes.Count], window%lanes.Count)
		formulas.PrepareAddends(addends, &addends[0], scratch)
		for range windowWidth {
			formulas.DoublePacked(sum, sum, scratch)
		}
		formulas.AddPacked(sum, sum, &addends[0], scratch)
	}
	p.setFromPacked(Secp256k1, sum)
	formulas.EraseScratch(scratch)
	eraseValue(s)
	productWorkspaces.Put(w)
}

// buildTables gives the remaining terms the multiples of the identity.
func (w *productWorkspace) buildTables(points []Point) {
	first, formulas, scratch := &w.multiples[0], laneCurves[Secp256k1], &w.scratch
	*first = lanes.Point{}
	setIdentities(Secp256k1, first)
	for lane := range points {
		for i, coordinate := range [...]*field.Element{&points[lane].secp.x, &points[lane].secp.y, &points[lane].secp.z} {
			formulas.SetLane(&first[i], lane, coordinate)
		}
	}
	for i := 1; i < len(w.multiples); i++ {
		if i%2 == 1 {
			formulas.Double(&w.multiples[i], &w.multiples[i/2], scratch)
		} else {
			formulas.Add(&w.multiples[i], &w.multiples[i-1], first, scratch)
		}
	}
	formulas.SplitLanes(&w.tables, &w.multiples)
}

// addEntries adds to one vector of windowSums the entries for one part of termCount terms, which each take an equal run of lanes.
func (w *productWorkspace) addEntries(vector, part, firstTerm, termCount int) {
	s, formulas, scratch, lane := &w.secrets, laneCurves[Secp256k1], &w.scratch, 0
	for term := firstTerm; term < firstTerm+termCount; term++ {
		for window := range lanes.Count / termCount {
			magnitude, isNegative := s.parts[term][part].getDigit((vector*lanes.Count + window) * windowWidth)
			s.digits.Indexes[lane], s.digits.Signs[lane] = int64(magnitude)-1, int64(isNegative)
			lane++
		}
	}
	sum, tables := &s.windowSums[vector], w.tables[firstTerm:][:termCount]
	if s.hasSum[vector] {
		formulas.Lookup(s.entry[:len(lanes.Table{})], tables, &s.digits)
		formulas.Add(sum, sum, &s.entry, scratch)
	} else {
		formulas.Lookup(sum[:len(lanes.Table{})], tables, &s.digits)
	}
	s.hasSum[vector] = true
}
