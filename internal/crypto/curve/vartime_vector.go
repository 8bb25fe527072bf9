//go:build goexperiment.simd && amd64

package curve

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// The doublings of one multiplication are sequential, so this path runs the 4 field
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

// quadConstants is the second operand of the steps that need a constant.
var (
	quadConstants                       = coordinates{one, edTwiceD, secpBeta}
	termOne, termTwiceD, termBeta       = selectTerm(4), selectTerm(5), selectTerm(6)
	termX, termY, termZ, termT          = selectTerm(0), selectTerm(1), selectTerm(2), selectTerm(3)
	termYMinusX, termYPlusX, termSplitY = subtractTerms(1, 0), addTerms(1, 0), addTerms(1, 3)
)

// On Ed25519 a point is (X, Y, Z, T), and an addend (Y - X, Y + X, 2Z, 2dT).
var (
	edPrepare = field.NewLayer(sums{termYMinusX, termYPlusX, scaleTerm(2, 2), termT}, sums{termOne, termOne, termOne, termTwiceD})
	// edStartDoubling gives (G, XX, ZZ, XY).
	edStartDoubling  = field.NewLayer(sums{termYMinusX, termX, termZ, termX}, sums{termYPlusX, termX, termZ, termY})
	edFinishDoubling = newEdwardsProducts(scaleTerm(2, 3), combineTerms(1, 0, -2, 2), selectTerm(0), combineTerms(-1, 0, -2, 1))
	// edStartAddition gives (A, B, D, C), for an addend and for its negation.
	edStartAddition = [2]*field.Layer{
		field.NewLayer(sums{termYMinusX, termYPlusX, termZ, termT}, sums{selectTerm(4), selectTerm(5), selectTerm(6), selectTerm(7)}),
		field.NewLayer(sums{termYMinusX, termYPlusX, termZ, termT}, sums{selectTerm(5), selectTerm(4), selectTerm(6), scaleTerm(-1, 7)}),
	}
	edFinishAddition = newEdwardsProducts(subtractTerms(1, 0), subtractTerms(2, 3), addTerms(2, 3), addTerms(1, 0))
)

func newEdwardsProducts(e, f, g, h field.Sum) *field.Layer {
	return field.NewLayer(sums{e, g, f, e}, sums{f, h, g, h})
}

// On secp256k1 a point is (X, Y1, Z, Y2) with Y = Y1 + Y2, and an addend (X, Y, Z, 3b(X + Z)).
// The names of products are those of secpPoint.add.
var (
	secpPrepare          = field.NewMix(sums{termX, termSplitY, termZ, combineTerms(3*secpB, 0, 3*secpB, 2)})
	secpMultiplyByLambda = field.NewLayer(sums{termX, termSplitY, termZ}, sums{termBeta, termOne, termOne})
	// secpStartDoubling gives (XY, YY, W, YZ) with W = 3bZZ, and secpFinishDoubling
	// (2XY (YY - 3W), (YY - 3W)(YY + W), 8 YY YZ, 8 YY W).
	secpStartDoubling  = field.NewLayer(sums{termX, termSplitY, scaleTerm(3*secpB, 2), termSplitY}, sums{termSplitY, termSplitY, termZ, termZ})
	secpFinishDoubling = field.NewLayer(
		sums{scaleTerm(2, 0), combineTerms(1, 1, -3, 2), scaleTerm(8, 1), scaleTerm(8, 1)},
		sums{combineTerms(1, 1, -3, 2), addTerms(1, 2), selectTerm(3), selectTerm(2)})

	// secpDirectProducts gives (3xx, yy, 3b zz, 3b (xx + xz + zz)), and secpCrossProducts two
	// halves each of xy and yz. Both are for an addend and for its negation.
	secpDirectProducts = [2]*field.Layer{newDirectProducts(1), newDirectProducts(-1)}
	secpCrossProducts  = [2]*field.Layer{newCrossProducts(1), newCrossProducts(-1)}
	// secpCombineDirect gives (3xx, sum, difference, 3b (xx + xz)). The next two steps take that and the cross products.
	secpCombineDirect = field.NewMix(sums{selectTerm(0), addTerms(1, 2), subtractTerms(1, 2), subtractTerms(3, 2)})
	termXY, termYZ    = addTerms(4, 5), addTerms(6, 7)
	secpFirstTerms    = field.NewLayer(
		sums{termXY, selectTerm(1), termYZ, combineTerms(1, 3, -secpB, 0)},
		sums{selectTerm(2), selectTerm(2), selectTerm(1), selectTerm(0)})
	secpSecondTerms    = field.NewLayer(sums{termYZ, termXY}, sums{combineTerms(-1, 3, secpB, 0), selectTerm(0)})
	secpFinishAddition = field.NewMix(sums{addTerms(0, 4), selectTerm(1), addTerms(2, 5), selectTerm(3)})
)

func newDirectProducts(sign int64) *field.Layer {
	return field.NewLayer(sums{termX, termSplitY, termZ, addTerms(0, 2)}, sums{scaleTerm(3, 4), scaleTerm(sign, 5), scaleTerm(3*secpB, 6), selectTerm(7)})
}

func newCrossProducts(sign int64) *field.Layer {
	return field.NewLayer(sums{termX, termSplitY, termSplitY, termZ}, sums{scaleTerm(sign, 5), selectTerm(4), selectTerm(6), scaleTerm(sign, 5)})
}

// quadPoint is a public point, and the memory for its multiplication. It is on the heap, which aligns the vectors.
type quadPoint struct {
	value, direct, cross, constants, step field.Quad
	// multiples holds addends, by part of the scalar.
	multiples [2][oddMultipleCount]field.Quad
	f         field.QuadField
	id        ID
}

var quadPoints = sync.Pool{New: func() any { return new(quadPoint) }}

func (q *quadPoint) prepareAddend(addend, point *field.Quad) {
	if q.id == Ed25519 {
		q.f.Multiply(addend, edPrepare, point, &q.constants)
	} else {
		q.f.Combine(addend, secpPrepare, point, point)
	}
}

func (q *quadPoint) double() {
	start, finish := secpStartDoubling, secpFinishDoubling
	if q.id == Ed25519 {
		start, finish = edStartDoubling, edFinishDoubling
	}
	q.f.Multiply(&q.value, start, &q.value, &q.value)
	q.f.Multiply(&q.value, finish, &q.value, &q.value)
}

// add adds addend if signIndex is 0, and subtracts it if signIndex is 1.
func (q *quadPoint) add(addend *field.Quad, signIndex int) {
	f, value, direct, cross := &q.f, &q.value, &q.direct, &q.cross
	if q.id == Ed25519 {
		f.Multiply(value, edStartAddition[signIndex], value, addend)
		f.Multiply(value, edFinishAddition, value, value)
		return
	}
	f.Multiply(direct, secpDirectProducts[signIndex], value, addend)
	f.Multiply(cross, secpCrossProducts[signIndex], value, addend)
	f.Combine(direct, secpCombineDirect, direct, direct)
	f.Multiply(value, secpFirstTerms, direct, cross)
	f.Multiply(cross, secpSecondTerms, direct, cross)
	f.Combine(value, secpFinishAddition, value, cross)
}

// multiplyInQuads is MultiplyVarTime. It requires hasVectorPath.
func (p *Point) multiplyInQuads(scalar *Scalar, a *Point) {
	var digits [2]nafDigits
	parts, partCount := splitPublicScalar(scalar)
	for i := range partCount {
		digits[i].recode(&parts[i])
	}
	base, identity := a.getCoordinates(), new(Point).SetIdentity(a.id).getCoordinates()
	q := quadPoints.Get().(*quadPoint)
	defer quadPoints.Put(q)
	q.id = a.id
	q.f.SetField(a.id.getField())
	q.constants.Load(&quadConstants)
	q.value.Load(&base)
	q.double()
	q.prepareAddend(&q.step, &q.value)
	q.value.Load(&base)
	for i := range oddMultipleCount {
		if i > 0 {
			q.add(&q.step, 0)
		}
		q.prepareAddend(&q.multiples[0][i], &q.value)
		if partCount == 2 {
			q.f.Multiply(&q.direct, secpMultiplyByLambda, &q.value, &q.constants)
			q.prepareAddend(&q.multiples[1][i], &q.direct)
		}
	}

	q.value.Load(&identity)
	for bit := max(digits[0].digitCount, digits[1].digitCount) - 1; bit >= 0; bit-- {
		q.double()
		for i := range partCount {
			if digit := digits[i].digits[bit]; digit > 0 {
				q.add(&q.multiples[i][digit/2], 0)
			} else if digit < 0 {
				q.add(&q.multiples[i][-digit/2], 1)
			}
		}
	}
	var result coordinates
	if q.f.StoreVarTime(&result, &q.value); q.id == Secp256k1 {
		secpField.Add(&result[1], &result[1], &result[3])
	}
	p.setCoordinates(q.id, &result)
}
