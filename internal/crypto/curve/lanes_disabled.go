//go:build !(goexperiment.simd && amd64)

package curve

// hasLanes is false in this build, so nothing calls the functions that panic. The release build has GOEXPERIMENT=simd.
const hasLanes = false

const minEachLaneCount = 0

const noLanes = "curve: this build has no vector path"

func multiplyBasesInLanes([]Point, []Scalar) { panic(noLanes) }

func multiplyEachInLanes([]Point, []Scalar) { panic(noLanes) }

func (*Point) sumProductsInLanes([]Scalar, []Point, int) { panic(noLanes) }

func (*Point) multiplyPacked(*Scalar, *Point) { panic(noLanes) }
