//go:build goexperiment.simd && amd64

package curve

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// The doublings of one multiplication on Ed25519 are sequential, so this path runs the 4 field
// products within a step in parallel. Each formula is a table of such steps. An index
// from 0 to 3 names an element of the first operand, and one from 4 to 7 of the second.

type sums = [field.QuadSize]field.Sum

func combineTerms(firstFactor, firstIndex, secondFactor, secondIndex int64) field.Sum {
	return field.Sum{{Factor: firstFactor, Index: firstIndex}, {Factor: secondFactor, Index: secondIndex}}
}
func scaleTerm(factor, index int64) field.Sum     { return combineTerms(factor, index, 0, 0) }
func selectTerm(index int64) field.Sum            { return scaleTerm(1, index) }
func addTerms(first, second int64) field.Sum      { return combineTerms(1, first, 1, second) }
func subtractTerms(first, second int64) field.Sum { return combineTerms(1, first, -1, second) }

// A point is (X, Y, Z, T), and an addend (Y - X, Y + X, 2Z, 2dT).
var (
	termX, termY, termZ, termT = selectTerm(0), selectTerm(1), selectTerm(2), selectTerm(3)
	termYMinusX, termYPlusX    = subtractTerms(1, 0), addTerms(1, 0)
	secondOperand              = sums{selectTerm(4), selectTerm(5), selectTerm(6), selectTerm(7)}

	// edPrepareAddend takes edAddendFactors as its second operand.
	edPrepareAddend = field.NewLayer(sums{termYMinusX, termYPlusX, termZ, termT}, secondOperand)
	edAddendFactors = coordinates{one, one, {2}, edTwiceD}
	// edStartDoubling gives (G, XX, ZZ, XY).
	edStartDoubling  = field.NewLayer(sums{termYMinusX, termX, termZ, termX}, sums{termYPlusX, termX, termZ, termY})
	edFinishDoubling = newEdwardsProducts(scaleTerm(2, 3), combineTerms(1, 0, -2, 2), selectTerm(0), combineTerms(-1, 0, -2, 1))
	// edStartAddition and edStartSubtraction give (A, B, D, C).
	edStartAddition    = edPrepareAddend
	edStartSubtraction = field.NewLayer(sums{termYMinusX, termYPlusX, termZ, termT}, sums{selectTerm(5), selectTerm(4), selectTerm(6), scaleTerm(-1, 7)})
	edFinishAddition   = newEdwardsProducts(subtractTerms(1, 0), subtractTerms(2, 3), addTerms(2, 3), addTerms(1, 0))
)

func newEdwardsProducts(e, f, g, h field.Sum) *field.Layer {
	return field.NewLayer(sums{e, g, f, e}, sums{f, h, g, h})
}

// quadPoint is a public point, and the memory for its multiplication.
type quadPoint struct {
	value, factors, step field.Quad
	multiples            [oddMultipleCount]field.Quad
	f                    field.QuadField
}

var quadPoints = sync.Pool{New: func() any { return new(quadPoint) }}

func (q *quadPoint) double() {
	q.f.Multiply(&q.value, edStartDoubling, &q.value, &q.value)
	q.f.Multiply(&q.value, edFinishDoubling, &q.value, &q.value)
}

func (q *quadPoint) add(start *field.Layer, addend *field.Quad) {
	q.f.Multiply(&q.value, start, &q.value, addend)
	q.f.Multiply(&q.value, edFinishAddition, &q.value, &q.value)
}

// multiplyInQuads is MultiplyVarTime on Ed25519. It requires hasQuadPath.
func (p *Point) multiplyInQuads(scalar *Scalar, a *Point) {
	var naf nafDigits
	naf.recode(&scalarPart{magnitude: scalar.toInteger()})
	base, q := a.getCoordinates(), quadPoints.Get().(*quadPoint)
	defer quadPoints.Put(q)
	q.f.SetConstants()
	q.factors.Load(&edAddendFactors)
	q.value.Load(&base)
	q.double()
	q.f.Multiply(&q.step, edPrepareAddend, &q.value, &q.factors)
	q.value.Load(&base)
	for i := range q.multiples {
		if i > 0 {
			q.add(edStartAddition, &q.step)
		}
		q.f.Multiply(&q.multiples[i], edPrepareAddend, &q.value, &q.factors)
	}

	q.value.Load(&coordinates{1: one, 2: one})
	for bit := naf.digitCount - 1; bit >= 0; bit-- {
		q.double()
		if digit := naf.digits[bit]; digit > 0 {
			q.add(edStartAddition, &q.multiples[digit/2])
		} else if digit < 0 {
			q.add(edStartSubtraction, &q.multiples[-digit/2])
		}
	}
	var result coordinates
	q.value.StoreVarTime(&result)
	p.setCoordinates(Ed25519, &result)
}
