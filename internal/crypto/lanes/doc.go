// Package lanes has the point formulas of Ed25519 and secp256k1 on vectors of 8 lanes. Package curve builds its multiplications from them.
// All but Count need GOEXPERIMENT=simd, and a CPU with AVX-512 or AVX2: see ListInstructionSets.
//
// A Point holds 8 points, and a formula acts on all of them. A packed point is an Element with one coordinate in
// each of its first lanes, and a formula then computes its independent products at once.
//
// Every function is constant time, and its result may alias an operand. The formulas spill
// secrets to the stack, so a caller with secrets runs under erase.CallFrequent.
package lanes

//go:generate go run ./generator

// Count is the number of lanes.
const Count = 8
