//go:build goexperiment.simd && amd64

package curve

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// eachWorkspace holds only public values.
type eachWorkspace struct {
	sum, entry lanes.Point
	multiples  [windowSize + 1]lanes.Point
	scratch    lanes.Scratch
}

var eachWorkspaces = sync.Pool{New: func() any { return new(eachWorkspace) }}

// multiplyEachInLanes is MultiplyEachVarTime with one product per lane. The lanes share their additions, so the windows are fixed.
func multiplyEachInLanes(points []Point, scalars []Scalar) {
	c, w := scalars[0].id, eachWorkspaces.Get().(*eachWorkspace)
	defer eachWorkspaces.Put(w)
	formulas, table, partCount, bitCount := laneCurves[c], &w.multiples, 2, windowCount*windowWidth
	if c == Ed25519 {
		partCount, bitCount = 1, 255
	}
	table[0] = lanes.Point{}
	setIdentities(c, &table[0])
	w.sum, w.entry, table[1] = table[0], table[0], table[0]
	var parts [lanes.Count][2]scalarPart
	for lane := range points {
		isEd25519(c, scalars[lane].id)
		isEd25519(c, points[lane].id)
		parts[lane], _ = splitPublicScalar(&scalars[lane])
		for i, coordinate := range points[lane].getCoordinates() {
			formulas.SetLane(&table[1][i], lane, &coordinate)
		}
	}
	for i := 2; i < len(table); i += 2 {
		if formulas.Double(&table[i], &table[i/2], &w.scratch); i < windowSize {
			formulas.Add(&table[i+1], &table[i], &table[1], &w.scratch)
		}
	}
	for firstBit := bitCount - windowWidth; firstBit >= 0; firstBit -= windowWidth {
		for part := range partCount {
			for lane := range points {
				magnitude, isNegative := parts[lane][part].getDigit(firstBit)
				formulas.CopyLane(&w.entry, &table[magnitude], lane, int64(isNegative))
			}
			if part == 1 {
				formulas.MultiplyByLambda(&w.entry, &w.scratch)
			}
			formulas.Add(&w.sum, &w.sum, &w.entry, &w.scratch)
		}
		for i := 0; i < windowWidth && firstBit > 0; i++ {
			formulas.Double(&w.sum, &w.sum, &w.scratch)
		}
	}
	lanes.Finish()
	for lane := range points {
		points[lane].setFromLane(c, &w.sum, lane)
	}
}
