//go:build goexperiment.simd && amd64

package curve

import (
	"math/bits"
	"sync"

	edfield "filippo.io/edwards25519/field"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// Only tests change these, with selectLanes.
var (
	// hasLanes selects the multiplications in this file.
	hasLanes   bool
	laneCurves [Secp256k1 + 1]*lanes.Curve
	laneCombs  [Secp256k1 + 1]func() *laneComb
	// Fewer than minEachLaneCount products are faster one after another.
	minEachLaneCount int
)

func init() { selectLanes(lanes.ListInstructionSets()) }

// selectLanes selects the first of sets, or the portable path if there is none.
func selectLanes(sets []lanes.InstructionSet) {
	if hasLanes = len(sets) > 0; hasLanes {
		laneCurves[Ed25519], laneCurves[Secp256k1], minEachLaneCount = sets[0].Ed25519, sets[0].Secp256k1, sets[0].PackedProductCost
	}
	for _, c := range IDs {
		laneCombs[c] = sync.OnceValue(func() *laneComb { return buildLaneComb(c) })
	}
}

// paddedBlockCount is the next multiple of lanes.Count.
const paddedBlockCount = (combAdditionCount + lanes.Count - 1) / lanes.Count * lanes.Count

// laneComb is the comb of the generator. Its spacing is 1, so it needs no doubling.
// The padding repeats the first block, whose first entry is added and subtracted equally often.
type laneComb [paddedBlockCount]lanes.Table

// This does not compile if the padding is odd.
const _ uint = -(combAdditionCount % 2)

// laneWorkspace is zero between two multiplications, except for the public values in addends and scratch.
type laneWorkspace struct {
	secrets struct {
		sum, entry lanes.Point
		digits     [combAdditionCount]lanes.Digits
	}
	addends [2][oddMultipleCount]lanes.Addends
	scratch lanes.Scratch
}

var (
	laneWorkspaces = sync.Pool{New: func() any { return new(laneWorkspace) }}
	// edTwiceD is 2d, for -x^2 + y^2 = 1 + d x^2 y^2.
	edTwiceD = parseElement("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159")
)

// coordinates are X, Y, Z and, on Ed25519, T.
type coordinates = [len(lanes.Point{})]field.Element

func (p *Point) getCoordinates() (result coordinates) {
	if p.id == Secp256k1 {
		return coordinates{p.secp.x, p.secp.y, p.secp.z}
	}
	x, y, z, t := p.ed.ExtendedCoordinates()
	for i, coordinate := range [...]*edfield.Element{x, y, z, t} {
		result[i] = field.Load(coordinate.Bytes(), false)
	}
	return result
}

func (p *Point) setCoordinates(c ID, values *coordinates) {
	if !selectCurve(&p.id, c, c) {
		p.secp = secpPoint{values[0], values[1], values[2]}
		return
	}
	var converted [len(values)]edfield.Element
	var encoding [field.Size]byte
	for i := range values {
		field.Ed25519.Reduce(&values[i], &values[i])
		_, _ = converted[i].SetBytes(values[i].AppendBytes(encoding[:0], false)) // Fails only on another length.
	}
	if _, err := p.ed.SetExtendedCoordinates(&converted[0], &converted[1], &converted[2], &converted[3]); err != nil {
		panic("curve: the result of a vector path is not on the curve")
	}
}

func (p *Point) setFromLane(c ID, source *lanes.Point, lane int) {
	var values coordinates
	for i := range laneCurves[c].CoordinateCount {
		values[i] = laneCurves[c].GetLane(&source[i], lane)
	}
	p.setCoordinates(c, &values)
}

// setIdentities changes the zeros in p to the identity of c.
func setIdentities(c ID, p *lanes.Point) {
	for lane := range lanes.Count {
		if laneCurves[c].SetOne(&p[1], lane); c == Ed25519 {
			laneCurves[c].SetOne(&p[2], lane)
		}
	}
}

// addLanes adds up the lanes of sum that are equal modulo resultCount, which divides lanes.Count. The first lanes get the results.
func addLanes(formulas *lanes.Curve, sum, rotated *lanes.Point, resultCount int, scratch *lanes.Scratch) {
	for distance := lanes.Count / 2; distance >= resultCount; distance /= 2 {
		formulas.RotateLanes(rotated, sum, distance)
		formulas.AddHalf(sum, sum, rotated, scratch)
	}
}

func (w *laneWorkspace) release() {
	eraseValue(&w.secrets)
	laneWorkspaces.Put(w)
}

func buildLaneComb(c ID) *laneComb {
	comb := new(laneComb)
	for i, entry := range computeCombEntries(*new(Point).SetGenerator(c), 1) {
		addend := entry.getCoordinates()
		if c == Ed25519 {
			field.Ed25519.Multiply(&addend[2], &addend[3], &edTwiceD)
		}
		for j := range laneCurves[c].CoordinateCount - 1 {
			laneCurves[c].SetEntry(&comb[i/combEntryCount], i%combEntryCount, j, &addend[j])
		}
	}
	for block := combAdditionCount; block < len(comb); block++ {
		comb[block] = comb[0]
	}
	return comb
}

// multiplyBasesInLanes is MultiplyBases for 1 to lanes.Count scalars. If there are fewer, each spreads its blocks over several lanes.
func multiplyBasesInLanes(points []Point, scalars []Scalar) {
	c, w := scalars[0].id, laneWorkspaces.Get().(*laneWorkspace)
	runLength := 1 << bits.Len(uint(len(scalars)-1))
	blocksPerStep := lanes.Count / runLength
	stepCount := (combAdditionCount + blocksPerStep - 1) / blocksPerStep
	for i := range scalars {
		isEd25519(c, scalars[i].id)
		var digits combDigits
		digits.recode(&scalars[i])
		block := 0
		for step := range stepCount {
			for lane := i; lane < lanes.Count; lane, block = lane+runLength, block+1 {
				index, isNegative := uint64(0), -uint64(block%2)
				if block < combAdditionCount {
					index, isNegative = digits.getAdjacentEntry(block)
				}
				w.secrets.digits[step].Indexes[lane], w.secrets.digits[step].Signs[lane] = int64(index), int64(isNegative)
			}
		}
		eraseValue(&digits)
	}
	formulas, comb, sum, entry, scratch := laneCurves[c], laneCombs[c](), &w.secrets.sum, &w.secrets.entry, &w.scratch
	firstStep := 0
	if c == Ed25519 {
		setIdentities(c, sum)
	} else {
		// An affine addend of secp256k1 is a point with z = 1.
		formulas.Lookup(sum[:2], comb[:blocksPerStep], &w.secrets.digits[0])
		for lane := range lanes.Count {
			formulas.SetOne(&sum[2], lane)
		}
		firstStep = 1
	}
	for step := firstStep; step < stepCount; step++ {
		formulas.Lookup(entry[:formulas.CoordinateCount-1], comb[step*blocksPerStep:][:blocksPerStep], &w.secrets.digits[step])
		formulas.AddAffine(sum, sum, entry, scratch)
	}
	addLanes(formulas, sum, entry, runLength, scratch)
	lanes.Finish()
	formulas.EraseScratch(scratch)
	for i := range scalars {
		points[i].setFromLane(c, sum, i)
	}
	w.release()
}

// getAdjacentEntry is getEntry for a spacing of 1.
func (d *combDigits) getAdjacentEntry(block int) (index, isNegative uint64) {
	firstBit := uint(block * combToothCount)
	return splitTeeth((d[firstBit/64]>>(firstBit%64) | d[firstBit/64+1]<<1<<(63-firstBit%64)) % (1 << combToothCount))
}

// multiplyPacked is MultiplyVarTime on packed points.
func (p *Point) multiplyPacked(scalar *Scalar, a *Point) {
	c, w := scalar.id, laneWorkspaces.Get().(*laneWorkspace)
	parts, partCount := splitPublicScalar(scalar)
	var forms [len(parts)]nonAdjacentForm
	for i := range partCount {
		forms[i].recode(&parts[i])
	}
	formulas, scratch := laneCurves[c], &w.scratch
	sum, multiple, step := &w.secrets.sum[0], &w.secrets.entry[0], (*lanes.Addends)(w.secrets.entry[1:])
	for i, coordinate := range a.getCoordinates() {
		formulas.SetLane(multiple, i, &coordinate)
	}
	if formulas.SetOne(sum, 1); c == Ed25519 {
		formulas.SetOne(sum, 2)
	}
	formulas.DoublePacked(&step[0], multiple, scratch)
	formulas.PrepareAddends(step, &step[0], scratch)
	for i := range oddMultipleCount {
		if i > 0 {
			formulas.AddPacked(multiple, multiple, &step[0], scratch)
		}
		if formulas.PrepareAddends(&w.addends[0][i], multiple, scratch); partCount == 2 {
			formulas.PrepareLambdaAddends(&w.addends[1][i], multiple, scratch)
		}
	}
	for bit := max(forms[0].digitCount, forms[1].digitCount) - 1; bit >= 0; bit-- {
		formulas.DoublePacked(sum, sum, scratch)
		for i := range partCount {
			if digit := forms[i].digits[bit]; digit > 0 {
				formulas.AddPacked(sum, sum, &w.addends[i][digit/2][0], scratch)
			} else if digit < 0 {
				formulas.AddPacked(sum, sum, &w.addends[i][-digit/2][1], scratch)
			}
		}
	}
	p.setFromPacked(c, sum)
	w.release()
}

// setFromPacked returns to scalar code.
func (p *Point) setFromPacked(c ID, source *lanes.Element) {
	lanes.Finish()
	var values coordinates
	for i := range laneCurves[c].CoordinateCount {
		values[i] = laneCurves[c].GetLane(source, i)
	}
	p.setCoordinates(c, &values)
}
