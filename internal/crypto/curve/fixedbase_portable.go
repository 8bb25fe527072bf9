//go:build !(goexperiment.simd && amd64)

package curve

// multiplyBasePair reports that this build has no vector path. The release build has one, through GOEXPERIMENT=simd.
func multiplyBasePair(*[2]Point, *[2]Scalar) bool { return false }
