package curve_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"
	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// BenchmarkPoint reports the median time of each operation, and of the libraries' equivalents. They
// take turns, so that a change in the machine's load affects all of them.
func BenchmarkPoint(b *testing.B) {
	for _, c := range curve.IDs {
		b.Run(c.String(), func(b *testing.B) {
			// Each iteration has another scalar, so that the branch predictor cannot learn the digits.
			scalar, factor := new(curve.Scalar).SetRandom(c), new(curve.Scalar).SetRandom(c)
			point := new(curve.Point).MultiplyBase(factor)
			var results [16]curve.Point
			scalars := slices.Repeat([]curve.Scalar{*factor}, len(results))
			operations := listLibraryOperations(scalar)
			operations["MultiplyBase"] = func() { results[0].MultiplyBase(scalar) }
			operations["MultiplyBases3"] = func() { curve.MultiplyBases(results[:], scalars[:3]) }
			operations["MultiplyBases16"] = func() { curve.MultiplyBases(results[:], scalars) }
			operations["Multiply"] = func() { results[0].Multiply(scalar, point) }
			operations["MultiplyVarTime"] = func() { results[0].MultiplyVarTime(scalar, point) }
			if points := slices.Repeat([]curve.Point{*point}, curve.MaxProductCount); c == curve.Secp256k1 {
				// These are the terms of ECDSA's check 7.
				terms := slices.Clone(scalars[:len(points)])
				_ = terms[6].Decode(c, slices.Concat(make([]byte, 16), scalar.AsSecp256k1().Bytes()[:16])) // It is below the order.
				terms[7] = terms[6]
				operations["SumProducts"] = func() { results[0].SumProducts(terms, points, curve.MaxPublicProductCount) }
			}
			durations := map[string][]time.Duration{}
			for b.Loop() {
				scalar.Multiply(scalar, factor)
				for name, operation := range operations {
					start := time.Now()
					operation()
					durations[name] = append(durations[name], time.Since(start))
				}
			}
			for name, samples := range durations {
				slices.Sort(samples)
				b.ReportMetric(samples[len(samples)/2].Seconds()*1e6, "µs/"+name)
			}
		})
	}
}

func listLibraryOperations(scalar *curve.Scalar) map[string]func() {
	if scalar.GetCurve() == curve.Ed25519 {
		point := edwards25519.NewGeneratorPoint()
		return map[string]func(){
			"LibraryMultiplyVarTime": func() { point.VarTimeDoubleScalarBaseMult(convertToEd25519(scalar), point, edwards25519.NewScalar()) },
		}
	}
	point, value := secp256k1.NewGeneratorPoint(), scalar.AsSecp256k1()
	var decredScalar decred.ModNScalar
	var decredPoint, decredResult decred.JacobianPoint
	decred.ScalarBaseMultNonConst(decredScalar.SetInt(3), &decredPoint)
	return map[string]func(){
		"LibraryMultiplyBase":    func() { point.ScalarBaseMult(value) },
		"LibraryMultiply":        func() { point.ScalarMult(value, point) },
		"LibraryMultiplyVarTime": func() { point.DoubleScalarMultBasepointVartime(secp256k1.NewScalar(), value, point) },
		"DecredMultiplyVarTime": func() {
			decredScalar.SetByteSlice(value.Bytes())
			decred.ScalarMultNonConst(&decredScalar, &decredPoint, &decredResult)
		},
	}
}

func BenchmarkMultiplyEach(b *testing.B) {
	for _, c := range curve.IDs {
		var scalars [curve.BatchSize]curve.Scalar
		var points [curve.BatchSize]curve.Point
		for i := range points {
			points[i].MultiplyBase(scalars[i].SetRandom(c))
		}
		for _, count := range []int{1, 3, 4, curve.BatchSize} {
			b.Run(fmt.Sprint(c, "/", count), func(b *testing.B) {
				for b.Loop() {
					curve.MultiplyEachVarTime(points[:count], scalars[:])
				}
			})
		}
	}
}
