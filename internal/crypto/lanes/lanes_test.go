//go:build goexperiment.simd && amd64

package lanes

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// runWithEachSet runs test with each instruction set of this CPU.
func runWithEachSet(t *testing.T, test func(*testing.T, InstructionSet)) {
	for _, set := range ListInstructionSets() {
		t.Run(set.Name, func(t *testing.T) { test(t, set) })
	}
}

func convertToInteger(x field.Element) *big.Int {
	return new(big.Int).SetBytes(x.AppendBytes(nil, true))
}

// drawPoint returns coordinates that are on no curve. Most limbs are at the ends of their range, with one sign or with both.
func (f reference) drawPoint(random *rand.Rand) *Point {
	p, radix, maxLimb := new(Point), f.getMaxLimb()/33*32, f.getMaxLimb()
	edges := [][]int64{{maxLimb}, {-maxLimb}, {maxLimb, -maxLimb}, {maxLimb, maxLimb - 1, radix - 1, radix, 0, 1, -1, -maxLimb, 1 - maxLimb}, nil}
	for i := range p {
		for lane := range Count {
			choices := edges[random.IntN(len(edges))]
			for j := range f.curve.limbCount {
				limb := random.Int64N(2*maxLimb+1) - maxLimb
				if choices != nil {
					limb = choices[random.IntN(len(choices))]
				}
				f.curve.setLimb(&p[i], j, lane, limb)
			}
		}
	}
	return p
}

// reference computes the formulas with package field.
type reference struct {
	t *testing.T
	field.Field
	curve    *Curve
	isPacked bool
}

func (f reference) getMaxLimb() int64 {
	if f.curve.isNarrow && !f.isPacked {
		return 33 << f.curve.limbWidth / 64
	}
	return 33 << f.curve.limbWidth / 32
}

// read also checks the bound of the limbs, and GetLane.
func (f reference) read(e *Element, lane int) field.Element {
	expected, maxLimb := new(big.Int), f.getMaxLimb()
	for i := f.curve.limbCount - 1; i >= 0; i-- {
		if limb := f.curve.getLimb(e, i, lane); limb > maxLimb || limb < -maxLimb {
			f.t.Fatalf("limb %d is %d, expected a magnitude of at most %d", i, limb, maxLimb)
		}
		expected.Lsh(expected, uint(f.curve.limbWidth)).Add(expected, big.NewInt(f.curve.getLimb(e, i, lane)))
	}
	x := f.curve.GetLane(e, lane)
	if f.Reduce(&x, &x); convertToInteger(x).Cmp(expected.Mod(expected, convertToInteger(f.GetPrime()))) != 0 {
		f.t.Fatalf("GetLane returned %x, expected %x", x, expected)
	}
	return x
}

type coordinates = [len(Point{})]field.Element

func (f reference) readLane(p *Point, lane, coordinateCount int) (result coordinates) {
	for i := range coordinateCount {
		result[i] = f.read(&p[i], lane)
	}
	return result
}

func (f reference) readPacked(e *Element, coordinateCount int) (result coordinates) {
	for i := range coordinateCount {
		result[i] = f.read(e, i)
	}
	return result
}

// combine returns a*b + factor*c*d, reduced.
func (f reference) combine(a, b field.Element, factor int64, c, d field.Element) field.Element {
	f.Multiply(&a, &a, &b)
	f.Multiply(&c, &c, &d)
	if f.Multiply(&c, &c, &field.Element{uint64(max(factor, -factor))}); factor < 0 {
		f.Negate(&c, &c)
	}
	f.Add(&a, &a, &c)
	f.Reduce(&a, &a)
	return a
}

var one = field.Element{1}

func (f reference) multiply(a, b field.Element) field.Element { return f.combine(a, b, 0, one, one) }

func (f reference) negate(a field.Element) field.Element {
	return f.combine(field.Element{}, one, -1, a, one)
}

func parseElement(digits string) field.Element {
	x, _ := new(big.Int).SetString(digits, 16)
	return field.Load(x.FillBytes(make([]byte, field.Size)), true)
}

var (
	twiceD = parseElement("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159")
	beta   = parseElement("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")
)

func (f reference) addWeierstrass(p, q coordinates) coordinates {
	xy, yz, xz := f.combine(p[0], q[1], 1, q[0], p[1]), f.combine(p[1], q[2], 1, q[1], p[2]), f.combine(p[0], q[2], 1, q[0], p[2])
	xx, plus, minus := f.multiply(p[0], q[0]), f.combine(p[1], q[1], 21, p[2], q[2]), f.combine(p[1], q[1], -21, p[2], q[2])
	return coordinates{f.combine(xy, minus, -21, yz, xz), f.combine(plus, minus, 63, xx, xz), f.combine(yz, plus, 3, xx, xy)}
}

func (f reference) doubleWeierstrass(p coordinates) coordinates {
	x, y, z, yy := p[0], p[1], p[2], f.multiply(p[1], p[1])
	plus, minus := f.combine(y, y, 21, z, z), f.combine(y, y, -63, z, z)
	return coordinates{f.multiply(f.combine(x, y, 1, x, y), minus), f.combine(plus, minus, 168, yy, f.multiply(z, z)), f.combine(field.Element{}, one, 8, yy, f.multiply(y, z))}
}

func (f reference) finishEdwards(e, minus, plus, h field.Element) coordinates {
	return coordinates{f.multiply(e, minus), f.multiply(plus, h), f.multiply(minus, plus), f.multiply(e, h)}
}

// addEdwards takes 2dT as the last coordinate of q.
func (f reference) addEdwards(p, q coordinates) coordinates {
	double := func(a field.Element) field.Element { return f.multiply(a, field.Element{2}) }
	return f.finishEdwards(double(f.combine(p[0], q[1], 1, p[1], q[0])), f.combine(double(p[2]), q[2], -1, p[3], q[3]),
		f.combine(double(p[2]), q[2], 1, p[3], q[3]), double(f.combine(p[1], q[1], 1, p[0], q[0])))
}

func (f reference) doubleEdwards(p coordinates) coordinates {
	x, y, z := p[0], p[1], p[2]
	g := f.combine(y, y, -1, x, x)
	return f.finishEdwards(f.combine(x, y, 1, x, y), f.combine(g, one, -2, z, z), g, f.negate(f.combine(y, y, 1, x, x)))
}

func TestSecp256k1FormulasHoldAtTheLimbBounds(t *testing.T) {
	runWithEachSet(t, checkSecp256k1Formulas)
}

func checkSecp256k1Formulas(t *testing.T, set InstructionSet) {
	scratch := new(Scratch)
	random, f, c := rand.New(rand.NewPCG(1, 1)), reference{t, field.Secp256k1, set.Secp256k1, false}, set.Secp256k1
	for range 1000 {
		p, q := f.drawPoint(random), f.drawPoint(random)
		sum, affineSum, double, image := *p, *p, *p, *p
		c.Add(&sum, &sum, q, scratch)
		halfSum := *p
		c.AddHalf(&halfSum, &halfSum, q, scratch)
		c.AddAffine(&affineSum, &affineSum, q, scratch)
		c.Double(&double, &double, scratch)
		c.MultiplyByLambda(&image, scratch)
		for lane := range Count {
			a, b := f.readLane(p, lane, 3), f.readLane(q, lane, 3)
			require.Equal(t, f.addWeierstrass(a, b), f.readLane(&sum, lane, 3))
			require.True(t, f.readLane(&halfSum, lane, 3) == f.readLane(&sum, lane, 3) || lane >= Count/2)
			require.Equal(t, f.addWeierstrass(a, coordinates{b[0], b[1], one}), f.readLane(&affineSum, lane, 3))
			require.Equal(t, f.doubleWeierstrass(a), f.readLane(&double, lane, 3))
			require.Equal(t, coordinates{f.multiply(a[0], beta), a[1], a[2]}, f.readLane(&image, lane, 3))
		}

		f := reference{t, f.Field, c, true}
		p, q = f.drawPoint(random), f.drawPoint(random)
		a, b := f.readPacked(&p[0], 3), f.readPacked(&q[0], 3)
		var result Element
		var addends Addends
		c.DoublePacked(&result, &p[0], scratch)
		require.Equal(t, f.doubleWeierstrass(a), f.readPacked(&result, 3))
		for _, prepare := range []func(*Addends, *Element, *Scratch){c.PrepareAddends, c.PrepareLambdaAddends} {
			prepare(&addends, &q[0], scratch)
			for sign := range addends {
				c.AddPacked(&result, &p[0], &addends[sign], scratch)
				require.Equal(t, f.addWeierstrass(a, b), f.readPacked(&result, 3))
				b[1] = f.negate(b[1])
			}
			b[0] = f.multiply(b[0], beta)
		}
	}
}

func TestEd25519FormulasHoldAtTheLimbBounds(t *testing.T) { runWithEachSet(t, checkEd25519Formulas) }

func checkEd25519Formulas(t *testing.T, set InstructionSet) {
	scratch := new(Scratch)
	random, f, c := rand.New(rand.NewPCG(2, 2)), reference{t, field.Ed25519, set.Ed25519, false}, set.Ed25519
	for range 1000 {
		p, q := f.drawPoint(random), f.drawPoint(random)
		sum, affineSum, double := *p, *p, *p
		c.Double(&double, &double, scratch)
		c.Add(&sum, &sum, q, scratch)
		halfSum := *p
		c.AddHalf(&halfSum, &halfSum, q, scratch)
		c.AddAffine(&affineSum, &affineSum, q, scratch)
		for lane := range Count {
			a, b := f.readLane(p, lane, 4), f.readLane(q, lane, 4)
			require.Equal(t, f.addEdwards(a, coordinates{b[0], b[1], b[2], f.multiply(b[3], twiceD)}), f.readLane(&sum, lane, 4))
			require.True(t, f.readLane(&halfSum, lane, 4) == f.readLane(&sum, lane, 4) || lane >= Count/2)
			require.Equal(t, f.addEdwards(a, coordinates{b[0], b[1], one, b[2]}), f.readLane(&affineSum, lane, 4))
			require.Equal(t, f.doubleEdwards(a), f.readLane(&double, lane, 4))
		}

		f := reference{t, f.Field, c, true}
		p, q = f.drawPoint(random), f.drawPoint(random)
		a, b := f.readPacked(&p[0], 4), f.readPacked(&q[0], 4)
		var result Element
		var addends Addends
		c.DoublePacked(&result, &p[0], scratch)
		require.Equal(t, f.doubleEdwards(a), f.readPacked(&result, 4))
		c.PrepareAddends(&addends, &q[0], scratch)
		b[3] = f.multiply(b[3], twiceD)
		for sign := range addends {
			c.AddPacked(&result, &p[0], &addends[sign], scratch)
			require.Equal(t, f.addEdwards(a, b), f.readPacked(&result, 4))
			b[0], b[3] = f.negate(b[0]), f.negate(b[3])
		}
	}
}
