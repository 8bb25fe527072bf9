package timing_test

import (
	"crypto/rand"
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/testing/timing"
)

var subjectDuration = flag.Duration("timing-duration", 0, "Measure each operation on secrets for this long.")

// drawSecret uses 1 as the fixed secret, because nearly all of its digits are zero.
func drawSecret(c curve.ID, isFixed bool) *curve.Scalar {
	secret := new(curve.Scalar).SetRandom(c)
	if isFixed {
		secret.SetUint64(c, 1)
	}
	return secret
}

// onScalar returns the Subject for an operation on one secret scalar.
func onScalar(c curve.ID, operation func(secret *curve.Scalar)) timing.Subject {
	return func(isFixed bool) func() {
		secret := drawSecret(c, isFixed)
		return func() { operation(secret) }
	}
}

func listSubjects(t *testing.T) map[string]timing.Subject {
	subjects := map[string]timing.Subject{}
	var results [8]curve.Point
	var scalars [len(results)]curve.Scalar
	fillScalars := func(secret *curve.Scalar) []curve.Scalar {
		for i := range scalars {
			scalars[i] = *secret
		}
		return scalars[:]
	}
	for _, c := range curve.IDs {
		point := new(curve.Point).MultiplyBase(drawSecret(c, false))
		operations := map[string]func(secret *curve.Scalar){
			"MultiplyBase": func(secret *curve.Scalar) { results[0].MultiplyBase(secret) },
			"Multiply":     func(secret *curve.Scalar) { results[0].Multiply(secret, point) },
			"Invert":       func(secret *curve.Scalar) { scalars[0].Invert(secret) },
			"InvertElement": func(secret *curve.Scalar) {
				encoding := secret.Encode()
				element := field.Load(encoding[:], false)
				field.Secp256k1.Invert(&element, &element)
			},
			"MultiplyThreeBases": func(secret *curve.Scalar) { curve.MultiplyBases(results[:], fillScalars(secret)[:3]) },
			"MultiplyBases": func(secret *curve.Scalar) {
				curve.MultiplyBases(results[:], fillScalars(secret))
				curve.NormalizePoints(results[:])
			},
		}
		if c == curve.Secp256k1 {
			table, points := curve.NewFixedBase(point), []curve.Point{*point, *new(curve.Point).SetGenerator(c)}
			operations["MultiplyFixed"] = func(secret *curve.Scalar) { results[0].MultiplyFixed(secret, table) }
			operations["SumProducts"] = func(secret *curve.Scalar) {
				fillScalars(secret)[1].SetUint64(c, 1<<64-7)
				results[0].SumProducts(scalars[:], points, 1)
			}
			allPoints := slices.Repeat(points, len(scalars)/len(points))
			operations["SumAllProducts"] = func(secret *curve.Scalar) { results[0].SumProducts(fillScalars(secret), allPoints, 0) }
		}
		for name, operation := range operations {
			subjects[c.String()+"/"+name] = onScalar(c, operation)
		}
		subjects[c.String()+"/PartialSignature"] = newSigningSubject(t, point)
	}
	subjects["vole/Sums"], subjects["vole/Trees"], subjects["vole/Extension"] = prepareSums, prepareTrees, prepareExtension
	return subjects
}

// drawBytes returns zeros as the fixed secret.
func drawBytes(size int, isFixed bool) []byte {
	secret := make([]byte, size)
	if rand.Read(secret); isFixed {
		clear(secret)
	}
	return secret
}

// prepareSums covers the arithmetic on a VOLE's secret digits and values.
func prepareSums(isFixed bool) func() {
	digits, elements := drawBytes(32, isFixed), make([]modq.Element, 32)
	for i := range elements {
		elements[i] = modq.Load(drawBytes(modq.Size, isFixed))
	}
	var halves [2]blocks.Sums
	for i := range halves[0].Lower {
		halves[0].Lower[i], halves[1].Upper[i] = uint64(digits[i])<<48, uint64(int8(digits[i+1])>>1)<<32
	}
	var combiner modq.Combiner
	combiner.SetCoefficients(modq.Load(drawBytes(modq.Size, false)), modq.Load(drawBytes(modq.Size, false)), modq.Load(drawBytes(modq.Size, false)))
	group, encodings := (*[modq.GroupSize]modq.Element)(elements), make([]byte, len(elements)*modq.Size)
	return func() {
		modq.EncodeDifferences(encodings, modq.Size, digits, &halves)
		modq.MultiplySubtract(group, encodings, modq.Size, (*[modq.GroupSize]uint8)(digits), &halves)
		combiner.Combine(encodings, digits, elements, elements, elements)
		modq.SumMultiples(elements[:len(elements)/2], []int64{3, -5}, encodings)
		elements[1] = elements[2].Multiply(elements[3])
		elements[0] = modq.SumSmallProducts(elements, digits).MultiplyAdd(digits[0], elements[1]).Subtract(modq.SumProducts(elements, elements))
	}
}

// prepareTrees covers the steps that a VOLE's secret digits select by masks.
func prepareTrees(isFixed bool) func() {
	var permutation blocks.Permutation
	permutation.SetKey(blocks.Block{})
	var leaves, scratch [blocks.LeafCount]blocks.Vector
	var masks [blocks.Depth]blocks.Vector
	var totals, weighted blocks.Sums
	rand.Read(blocks.AsBytes(leaves[:]))
	digitBits := drawBytes(len(masks), isFixed)
	return func() {
		for level := range masks {
			blocks.SetMask(&masks[level], digitBits[level])
			blocks.XorMasked(leaves[level:level+1], &leaves[level+1], masks[level:])
		}
		permutation.ExpandNodes(scratch[:], leaves[:2], leaves[2:4], 1, blocks.Tweak{}, &masks[0], &leaves[4])
		permutation.AddHashes(&scratch, &leaves, 1, blocks.Tweak{}, &masks, &totals, &weighted)
	}
}

// prepareExtension covers the steps on an OT extension's secret seeds and columns.
func prepareExtension(isFixed bool) func() {
	var permutation blocks.Permutation
	permutation.SetKey(blocks.Block{})
	var seeds, scratch [blocks.LeafCount]blocks.Vector
	var columns blocks.Matrix
	copy(blocks.AsBytes(seeds[:]), drawBytes(len(seeds)*blocks.VectorSize, isFixed))
	inputs := [blocks.ColumnLength][]blocks.Vector(slices.Repeat([][]blocks.Vector{seeds[:]}, blocks.ColumnLength))
	return func() {
		permutation.XorHashes(&scratch, &seeds, blocks.Tweak{}, &columns[blocks.Depth], (*[blocks.Depth]blocks.Vector)(columns[:]))
		blocks.HashColumns(columns[:], &inputs, blocks.Block{})
		blocks.Xor(&columns[0], &columns[0], &seeds[0])
		blocks.Transpose(&columns)
	}
}

func newSigningSubject(t *testing.T, publicKey *curve.Point) timing.Subject {
	c := publicKey.GetCurve()
	key, err := frost.NewKey(c, publicKey.Encode())
	require.NoError(t, err)
	var commitment frost.Commitment
	require.NoError(t, commitment.Decode(c, frost.AppendCommitments(nil, new(frost.SecretNonce).Generate(c))))
	session, err := frost.NewSession(&key, 0b1111, &commitment, nil)
	require.NoError(t, err)
	return func(isFixed bool) func() {
		share, nonce := drawSecret(c, isFixed).Encode(), new(frost.SecretNonce).Generate(c)
		return func() {
			if _, err := session.Sign(0, &share, nonce); err != nil {
				t.Error(err)
			}
		}
	}
}

// This test needs minutes to be sensitive, and the processor can cause small differences of its own, so CI does not run it.
func TestOperationsOnSecretsTakeConstantTime(t *testing.T) {
	if *subjectDuration == 0 {
		t.Skip("set -timing-duration")
	}
	subjects := listSubjects(t)
	for _, name := range slices.Sorted(maps.Keys(subjects)) {
		t.Run(name, func(t *testing.T) {
			var test timing.Test
			for start := time.Now(); time.Since(start) < *subjectDuration; {
				test.MeasureBatch(subjects[name])
			}
			t.Logf("t = %.1f after %d samples", test.ComputeStatistic(), test.SampleCount)
			assert.Less(t, test.ComputeStatistic(), float64(timing.LeakThreshold))
		})
	}
}

// A busy machine only increases the samples that this test needs.
func TestPlantedLeaksAreFound(t *testing.T) {
	const maxSampleCount = 1_000_000
	var result curve.Point
	generator := new(curve.Point).SetGenerator(curve.Secp256k1)
	for name, operation := range map[string]func(secret *curve.Scalar){
		"variable-time multiplication": func(secret *curve.Scalar) { result.MultiplyVarTime(secret, generator) },
		"a 53rd addition for half of the secrets": func(secret *curve.Scalar) {
			if result.MultiplyBase(secret); secret.Encode()[curve.ScalarSize-1]%2 == 0 {
				result.Add(&result, generator)
			}
		},
	} {
		var test timing.Test
		for test.SampleCount == 0 || test.ComputeStatistic() < timing.LeakThreshold {
			require.Less(t, test.SampleCount, maxSampleCount, name)
			test.MeasureBatch(onScalar(curve.Secp256k1, operation))
		}
		t.Logf("%s: found after %d samples", name, test.SampleCount)
	}
}
