//go:build goexperiment.simd && amd64

package field_test

import (
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// TestVectorsMatchElements applies random operations to two vectors and to their
// lanes, and checks the bounds of the limbs.
func TestVectorsMatchElements(t *testing.T) {
	if !archsimd.X86.AVX512() {
		t.Skip("the CPU lacks AVX-512")
	}
	for f := range primes {
		random := rand.New(rand.NewPCG(4, uint64(f)))
		var v field.VectorField
		v.SetField(f)
		var vectors [2]field.Vector
		var expected [2][field.LaneCount]field.Element
		for step := range 20_000 {
			target, operation, factor := step%2, random.IntN(6), field.MaxVectorFactor-random.Uint32N(2)
			z, y := &vectors[target], &vectors[1-target]
			var table field.Table
			var vectorTable field.VectorTable
			var indexes, masks [field.LaneCount]uint32
			for i := range field.TableSize {
				entry := drawElement(random, f)
				table.Set(i, &entry)
				vectorTable.Set(i, &entry)
			}
			for lane := range field.LaneCount {
				indexes[lane], masks[lane] = random.Uint32N(field.TableSize), -random.Uint32N(2)
				z, y := &expected[target][lane], &expected[1-target][lane]
				[]func(){
					func() { table.LookupVarTime(z, uint64(indexes[lane])) }, func() { field.Assign(z, y, -uint64(masks[lane]&1)) },
					func() { f.Add(z, z, y) }, func() { f.Subtract(z, z, y) },
					func() { f.Multiply(z, z, y) }, func() { f.MultiplySmall(z, z, uint16(factor)) },
				}[operation]()
			}
			[]func(){
				func() { z.Lookup(&vectorTable, &indexes) }, func() { z.Select(y, z, &masks) },
				func() { v.Add(z, z, y) }, func() { v.Subtract(z, z, y) },
				func() { v.Multiply(z, z, y) }, func() { v.MultiplySmall(z, z, factor) },
			}[operation]()

			var actual [field.LaneCount]field.Element
			v.Store(&actual, z)
			for lane := range actual {
				require.True(t, f.IsEqual(&actual[lane], &expected[target][lane]), "step %d, operation %d", step, operation)
			}
			requireBoundedLimbs(t, z)
		}
	}
}

func TestVectorsAcceptTheLargestLimbs(t *testing.T) {
	if !archsimd.X86.AVX512() {
		t.Skip("the CPU lacks AVX-512")
	}
	for f := range primes {
		var v field.VectorField
		v.SetField(f)
		var largest, zero field.Vector
		for i := range largest {
			largest[i] = archsimd.BroadcastUint32x8(limbBound - 1)
		}
		var operand, actual [field.LaneCount]field.Element
		v.Store(&operand, &largest)
		x := &operand[0]
		check := func(name string, inLanes func(z *field.Vector), inElement func(z *field.Element)) {
			var result field.Vector
			var expected field.Element
			inLanes(&result)
			inElement(&expected)
			requireBoundedLimbs(t, &result)
			v.Store(&actual, &result)
			for lane := range actual {
				require.True(t, f.IsEqual(&actual[lane], &expected), name)
			}
		}
		check("Multiply", func(z *field.Vector) { v.Multiply(z, &largest, &largest) }, func(z *field.Element) { f.Square(z, x) })
		check("Add", func(z *field.Vector) { v.Add(z, &largest, &largest) }, func(z *field.Element) { f.Add(z, x, x) })
		check("minuend", func(z *field.Vector) { v.Subtract(z, &largest, &zero) }, func(z *field.Element) { *z = *x })
		check("subtrahend", func(z *field.Vector) { v.Subtract(z, &zero, &largest) }, func(z *field.Element) { f.Negate(z, x) })
		check("MultiplySmall", func(z *field.Vector) { v.MultiplySmall(z, &largest, field.MaxVectorFactor) },
			func(z *field.Element) { f.MultiplySmall(z, x, field.MaxVectorFactor) })
	}
}

const limbBound = 1<<29 + 1<<25

func requireBoundedLimbs(t *testing.T, x *field.Vector) {
	t.Helper()
	for i := range x {
		var limbs [field.LaneCount]uint32
		x[i].StoreArray(&limbs)
		if largest := slices.Max(limbs[:]); largest >= limbBound {
			t.Fatalf("limb %d is %d, expected less than %d", i, largest, limbBound)
		}
	}
}
