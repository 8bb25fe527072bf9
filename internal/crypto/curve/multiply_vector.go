//go:build goexperiment.simd && amd64

package curve

import "github.com/dilmun-keyvault/dilmun/internal/crypto/field"

// A scalarPart has unsigned digits of laneDigitWidth bits, and each lane takes laneBitCount of its bits.
const (
	laneDigitWidth = 4
	laneBitCount   = 128 / field.LaneCount
)

// sumProductsInLanes is SumProducts. It requires hasVectorPath. All lanes read one point's
// table at a time, for different digits, so that most doublings are shared and run only once.
func (p *Point) sumProductsInLanes(scalars []Scalar, points []Point) {
	// multiples is indexed by coordinate and term, and holds the multiples 0 to 15.
	var multiples [len(vectorAddend{})][field.LaneCount]field.VectorTable
	var parts [field.LaneCount][2]scalarPart
	defer eraseValue(&parts)
	sum := getVectorPoint(Secp256k1)
	for term := range points {
		requireSecp256k1(scalars[term].id, points[term].id)
		parts[term] = splitScalar(&scalars[term])
		sum.entry[0].SetLane(term, &points[term].secp.x)
		sum.entry[1].SetLane(term, &points[term].secp.y)
		sum.entry[2].SetLane(term, &points[term].secp.z)
	}
	for index := range field.TableSize {
		if index > 0 {
			sum.addWeierstrass(false)
		}
		sum.x.Scatter(&multiples[0], index)
		sum.y.Scatter(&multiples[1], index)
		sum.z.Scatter(&multiples[2], index)
	}
	sum.release()

	sum = getVectorPoint(Secp256k1)
	defer sum.release()
	for offset := laneBitCount - laneDigitWidth; offset >= 0; offset -= laneDigitWidth {
		for term := range points {
			for i := range parts[term] {
				part := &parts[term][i]
				for lane := range sum.indexes {
					sum.indexes[lane], sum.signs[lane] = uint32(part.magnitude.GetBits(lane*laneBitCount+offset, laneDigitWidth)), uint32(part.isNegative)
				}
				for coordinate := range sum.entry {
					sum.entry[coordinate].Lookup(&multiples[coordinate][term], &sum.indexes)
				}
				if i == 1 {
					sum.f.Multiply(&sum.entry[0], &sum.entry[0], &betaVector)
				}
				sum.negateEntry()
				sum.addWeierstrass(false)
			}
		}
		for i := 0; i < laneDigitWidth && offset > 0; i++ {
			sum.entry = vectorAddend{sum.x, sum.y, sum.z}
			sum.addWeierstrass(false)
		}
	}
	var result [1]Point
	sum.combineLanes(Secp256k1, result[:], field.LaneCount, laneBitCount)
	*p = result[0]
}

var betaVector = func() (beta field.Vector) {
	for lane := 0; hasVectorPath && lane < field.LaneCount; lane++ {
		beta.SetLane(lane, &secpBeta)
	}
	return beta
}()
