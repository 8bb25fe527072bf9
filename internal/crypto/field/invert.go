package field

import "math/bits"

// Inversion uses the divsteps of Bernstein and Yang (ePrint 2019/266), with delta starting at 1/2. Then 590 steps
// suffice for 256 bits; see "The safegcd implementation in libsecp256k1 explained", whose symbols these are.
const (
	batchCount, runsPerBatch, stepsPerRun = 10, 4, 15

	signedLimbWidth = 62
	signedLimbMask  = 1<<signedLimbWidth - 1
)

// signedInteger has limbs of signedLimbWidth bits, least significant first. Only the last may be negative.
type signedInteger [5]int64

// transition is the matrix of one batch, times 2^62. The absolute values in a row add up to at most 2^62.
type transition struct{ u, v, q, r int64 }

// Modulus is an odd prime below 2^256.
type Modulus struct {
	limbs signedInteger
	// inverse is that of the prime modulo 2^64.
	inverse uint64
}

var ed25519Modulus, secp256k1Modulus = NewModulus(Ed25519.GetPrime()), NewModulus(Secp256k1.GetPrime())

// NewModulus prepares an odd prime for Invert.
func NewModulus(prime Element) *Modulus {
	m := &Modulus{limbs: toSignedInteger(&prime), inverse: prime[0]}
	for range 5 { // Each step of Newton's method doubles the 3 correct bits.
		m.inverse *= 2 - m.inverse*prime[0]
	}
	return m
}

// Invert sets z = 1 / x, or 0 if x is 0.
func (f Field) Invert(z, x *Element) {
	if f.Reduce(z, x); f == Ed25519 {
		ed25519Modulus.Invert(z, z)
	} else {
		secp256k1Modulus.Invert(z, z)
	}
}

// Invert sets z to the reduced inverse of x, or 0 if x is 0. x must be below m.
func (m *Modulus) Invert(z, x *Element) {
	// d * x = f and e * x = g modulo m. Both d and e stay between -2m and m.
	d, e, f, g, zeta := signedInteger{}, signedInteger{1}, m.limbs, toSignedInteger(x), int64(-1)
	for range batchCount {
		var t transition
		zeta, t = runBatch(zeta, f[0], g[0])
		d, e = m.combineModulo(t.u, &d, t.v, &e), m.combineModulo(t.q, &d, t.r, &e)
		f, g = combineExactly(t.u, &f, t.v, &g), combineExactly(t.q, &f, t.r, &g)
	}
	// Now g is 0, and f is 1 or -1 unless x is 0.
	m.addIfNegative(&d, f[4]>>63)
	m.addIfNegative(&d, 0)
	for i := range z {
		z[i] = uint64(d[i])>>(2*i) | uint64(d[i+1])<<(signedLimbWidth-2*i)
	}
}

func toSignedInteger(x *Element) (result signedInteger) {
	for i := range result {
		result[i] = int64(x.GetBits(i*signedLimbWidth, signedLimbWidth))
	}
	return result
}

// runBatch runs one batch on the low bits of f and g. zeta is -(delta + 1/2).
func runBatch(zeta, f, g int64) (int64, transition) {
	const scale = 1 << (signedLimbWidth - runsPerBatch*stepsPerRun)
	t := transition{u: scale, r: scale}
	for range runsPerBatch {
		// A word holds the low bits of f or g, and above them its row of the matrix. A step on the words acts on all three.
		const lowMask, fieldWidth = 1<<stepsPerRun - 1, 21
		packedF, packedG := f&lowMask+1<<(fieldWidth+stepsPerRun), g&lowMask+1<<(2*fieldWidth+stepsPerRun)
		for range stepsPerRun / 3 {
			zeta, packedF, packedG = runDivstep(runDivstep(runDivstep(zeta, packedF, packedG)))
		}
		unpackRow := func(word int64) (first, second int64) {
			word = (word + 1<<(fieldWidth-1)) >> fieldWidth
			second = (word + 1<<(fieldWidth-1)) >> fieldWidth
			return word - second<<fieldWidth, second
		}
		u, v := unpackRow(packedF)
		q, r := unpackRow(packedG)
		f, g = (u*f+v*g)>>stepsPerRun, (q*f+r*g)>>stepsPerRun
		t = transition{u*t.u + v*t.q, u*t.v + v*t.r, q*t.u + r*t.q, q*t.v + r*t.r}
	}
	return zeta, t
}

func runDivstep(zeta, f, g int64) (nextZeta, nextF, nextG int64) {
	isNegative, isOdd := zeta>>63, -(g & 1)
	g += ((f ^ isNegative) - isNegative) & isOdd
	isSwap := isNegative & isOdd
	return (zeta ^ isSwap) - 1, f + g&isSwap, g >> 1
}

// accumulator is a signed integer of 128 bits.
type accumulator struct{ high, low uint64 }

func (a accumulator) addProduct(x, y int64) accumulator {
	high, low := bits.Mul64(uint64(x), uint64(y))
	low, carry := bits.Add64(a.low, low, 0)
	high, _ = bits.Add64(a.high, high-uint64(x>>63&y+y>>63&x), carry)
	return accumulator{high, low}
}

func (a accumulator) dropLimb() accumulator {
	return accumulator{uint64(int64(a.high) >> signedLimbWidth), a.high<<(64-signedLimbWidth) | a.low>>signedLimbWidth}
}

// combineExactly returns (u*f + v*g) / 2^62, which must be an integer.
func combineExactly(u int64, f *signedInteger, v int64, g *signedInteger) (result signedInteger) {
	sum := accumulator{}.addProduct(u, f[0]).addProduct(v, g[0]).dropLimb()
	for i := 1; i < len(result); i++ {
		sum = sum.addProduct(u, f[i]).addProduct(v, g[i])
		result[i-1], sum = int64(sum.low&signedLimbMask), sum.dropLimb()
	}
	result[4] = int64(sum.low)
	return result
}

// combineModulo returns (u*d + v*e) / 2^62 modulo m.
func (m *Modulus) combineModulo(u int64, d *signedInteger, v int64, e *signedInteger) (result signedInteger) {
	// multiple adds m to a negative d or e, and then makes the sum divisible.
	multiple := u&(d[4]>>63) + v&(e[4]>>63)
	sum := accumulator{}.addProduct(u, d[0]).addProduct(v, e[0])
	multiple -= int64((m.inverse*sum.low + uint64(multiple)) & signedLimbMask)
	sum = sum.addProduct(multiple, m.limbs[0]).dropLimb()
	for i := 1; i < len(result); i++ {
		sum = sum.addProduct(u, d[i]).addProduct(v, e[i]).addProduct(multiple, m.limbs[i])
		result[i-1], sum = int64(sum.low&signedLimbMask), sum.dropLimb()
	}
	result[4] = int64(sum.low)
	return result
}

// addIfNegative adds m to a negative d, and then negates d if negationMask is all ones.
func (m *Modulus) addIfNegative(d *signedInteger, negationMask int64) {
	isNegative, carry := d[4]>>63, int64(0)
	for i := range d {
		sum := ((d[i] + m.limbs[i]&isNegative) ^ negationMask) - negationMask + carry
		d[i], carry = sum&signedLimbMask, sum>>signedLimbWidth
	}
	d[4] |= carry << signedLimbWidth
}
