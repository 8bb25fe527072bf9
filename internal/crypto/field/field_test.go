package field_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

var primes = map[field.Field]*big.Int{
	field.Ed25519:   new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19)),
	field.Secp256k1: new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(1<<32+977)),
}

func toInteger(x field.Element) *big.Int { return new(big.Int).SetBytes(x.AppendBytes(nil, true)) }

func toElement(value *big.Int) field.Element {
	return field.Load(value.FillBytes(make([]byte, field.Size)), true)
}

// drawElement prefers limbs that cause carries, which uniform limbs would not.
func drawElement(random *rand.Rand, f field.Field) (x field.Element) {
	for i := range x {
		limbs := [...]uint64{0, 1, 1 << 63, math.MaxInt64, math.MaxUint64, math.MaxUint64, uint64(f), -uint64(f), f.GetPrime()[i], random.Uint64()}
		x[i] = limbs[random.IntN(len(limbs))]
	}
	x[0] += random.Uint64N(3) - 1
	return x
}

// checkArithmetic runs each operation with a result that aliases an operand.
func checkArithmetic(t *testing.T, f field.Field, x, y field.Element) {
	a, b, prime := toInteger(x), toInteger(y), primes[f]
	check := func(name string, expected *big.Int, run func(z *field.Element)) {
		z := x
		run(&z)
		if f.Reduce(&z, &z); z != toElement(expected.Mod(expected, prime)) {
			t.Fatalf("%s of %x and %x modulo %x is %x, expected %x", name, a, b, prime, toInteger(z), expected)
		}
	}
	check("Reduce", new(big.Int).Set(a), func(*field.Element) {})
	check("Add", new(big.Int).Add(a, b), func(z *field.Element) { f.Add(z, z, &y) })
	check("Subtract", new(big.Int).Sub(b, a), func(z *field.Element) { f.Subtract(z, &y, z) })
	check("Negate", new(big.Int).Neg(a), func(z *field.Element) { f.Negate(z, z) })
	check("Multiply", new(big.Int).Mul(a, b), func(z *field.Element) { f.Multiply(z, z, &y) })
	check("Multiply", new(big.Int).Mul(a, b), func(z *field.Element) { f.Multiply(z, &y, z) })
	check("Square", new(big.Int).Mul(a, a), func(z *field.Element) { f.Square(z, z) })
	check("MultiplySmall", new(big.Int).Mul(a, big.NewInt(int64(uint16(y[0])))), func(z *field.Element) { f.MultiplySmall(z, z, uint16(y[0])) })
	require.Equal(t, a.Mod(a, prime).Cmp(b.Mod(b, prime)) == 0, f.IsEqual(&x, &y))
}

func checkPowers(t *testing.T, f field.Field, x, exponent field.Element) {
	expected, z := new(big.Int), x
	expected.ModInverse(toInteger(x), primes[f]) // Leaves 0 if x is 0.
	f.Invert(&z, &z)
	f.Reduce(&z, &z)
	require.Equal(t, toElement(expected), z, "inverse of %x", toInteger(x))
	if z = x; exponent != (field.Element{}) {
		f.Power(&z, &z, &exponent)
		f.Reduce(&z, &z)
		require.Equal(t, toElement(expected.Exp(toInteger(x), toInteger(exponent), primes[f])), z)
	}
}

func TestArithmeticMatchesBigIntegers(t *testing.T) {
	for f, prime := range primes {
		require.Equal(t, toElement(prime), f.GetPrime())
		random := rand.New(rand.NewPCG(1, uint64(f)))
		for range 30_000 {
			checkArithmetic(t, f, drawElement(random, f), drawElement(random, f))
		}
		for range 1000 {
			checkPowers(t, f, drawElement(random, f), drawElement(random, f))
		}
		for _, x := range []field.Element{{}, {1}, f.GetPrime()} {
			checkArithmetic(t, f, x, field.Element{})
			checkPowers(t, f, x, field.Element{1})
		}
	}
}

func TestInverseModuloOtherPrimes(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for _, digits := range []string{"3", "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", "fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"} {
		prime, _ := new(big.Int).SetString(digits, 16)
		modulus := field.NewModulus(toElement(prime))
		for range 10_000 {
			x, expected := toInteger(drawElement(random, field.Secp256k1)), new(big.Int)
			z := toElement(x.Mod(x, prime))
			expected.ModInverse(x, prime)
			modulus.Invert(&z, &z)
			require.Equal(t, toElement(expected), z, "inverse of %x modulo %x", x, prime)
		}
	}
}

func BenchmarkInvert(b *testing.B) {
	for x := (field.Element{2}); b.Loop(); {
		field.Secp256k1.Invert(&x, &x)
	}
}

// The last reduction of a product overflows only if the result is below f^2,
// which neither uniform nor biased operands reach.
func TestProductsWithSmallResults(t *testing.T) {
	for f, prime := range primes {
		random := rand.New(rand.NewPCG(2, uint64(f)))
		for range 3000 {
			x := toInteger(field.Element{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()})
			result := toInteger(field.Element{drawElement(random, f)[0] + random.Uint64N(2)*uint64(f), random.Uint64N(2)})
			y := new(big.Int).ModInverse(x, prime)
			checkArithmetic(t, f, toElement(x), toElement(y.Mod(y.Mul(y, result), prime)))
		}
	}
}

func TestLookupReturnsEachEntry(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	var table field.Table
	var entries [field.TableSize]field.Element
	for i := range entries {
		entries[i] = field.Element{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}
		table.Set(i, &entries[i])
	}
	for index, expected := range entries {
		var secret, public field.Element
		table.Lookup(&secret, uint64(index))
		table.LookupVarTime(&public, uint64(index))
		require.Equal(t, expected, secret)
		require.Equal(t, expected, public)
	}
}

func FuzzArithmetic(f *testing.F) {
	f.Add([]byte{}, []byte{1})
	f.Add(primes[field.Ed25519].Bytes(), primes[field.Secp256k1].Bytes())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		x, y := field.Load(append(first, make([]byte, field.Size)...), true), field.Load(append(second, make([]byte, field.Size)...), false)
		for f := range primes {
			checkArithmetic(t, f, x, y)
			checkPowers(t, f, x, y)
		}
	})
}
