//go:build !(goexperiment.simd && amd64)

package curve

// hasQuadPath is false in this build, so nothing calls the functions that panic. The release build has GOEXPERIMENT=simd.
const hasQuadPath = false

func isFasterInLanes(int) bool { return false }

func multiplyBasesInLanes([]Point, []Scalar) { panic("curve: this build has no vector path") }

func (p *Point) multiplyInQuads(*Scalar, *Point) { panic("curve: this build has no vector path") }
