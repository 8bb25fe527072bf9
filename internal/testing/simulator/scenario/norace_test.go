//go:build !race

package scenario

// faultStride is the distance between tested fault positions.
const faultStride = 1
