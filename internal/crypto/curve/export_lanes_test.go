//go:build goexperiment.simd && amd64

package curve

import "github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"

// RunWithLanes calls operation with the first of sets, or on the portable path if there is none.
func RunWithLanes(sets []lanes.InstructionSet, operation func()) {
	selectLanes(sets)
	defer selectLanes(lanes.ListInstructionSets())
	operation()
}
