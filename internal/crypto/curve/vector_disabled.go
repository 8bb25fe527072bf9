//go:build !(goexperiment.simd && amd64)

package curve

// hasVectorPath is false in this build, so nothing calls the functions that panic. The release build has GOEXPERIMENT=simd.
const hasVectorPath = false

func (p *Point) sumProductsInLanes([]Scalar, []Point) { panic("curve: this build has no vector path") }

func multiplyBasesInLanes([]Point, []Scalar) { panic("curve: this build has no vector path") }

func (p *Point) multiplyInQuads(*Scalar, *Point) { panic("curve: this build has no vector path") }
