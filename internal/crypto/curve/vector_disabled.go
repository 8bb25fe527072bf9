//go:build !(goexperiment.simd && amd64)

package curve

// isFasterInLanes is false in this build, so nothing calls the function that panics. The release build has GOEXPERIMENT=simd.
func isFasterInLanes(int) bool { return false }

func multiplyBasesInLanes([]Point, []Scalar) { panic("curve: this build has no vector path") }
