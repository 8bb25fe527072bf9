//go:build goexperiment.simd && amd64

package curve

import "testing"

// RunWithoutLanes calls operation on the portable path. It skips the test if that is the only one.
func RunWithoutLanes(t testing.TB, operation func()) {
	if !hasLanes {
		t.Skip("this CPU lacks AVX-512")
	}
	hasLanes = false
	defer func() { hasLanes = true }()
	operation()
}
