//go:build race

package scenario

// faultStride is the distance between tested fault positions. The simulator has
// one goroutine, so the race detector finds nothing in the positions between.
const faultStride = 16
