package blocks

// level is an instruction set. Each includes the previous ones.
type level int

const (
	levelPortable level = iota
	// levelAVX2 has AES and carry-less multiplication on 128 bits, and logic on 256.
	levelAVX2
	// levelVAES has AES on 256 bits.
	levelVAES
	// levelAVX512 has these on 512 bits.
	levelAVX512
)

// activeLevel selects the implementation. Only tests change it.
var activeLevel = detectLevel()

// Xor sets output to a XOR b.
func Xor(output, a, b *Vector) {
	if activeLevel >= levelAVX2 {
		xorAVX2(output, a, b)
	} else {
		xorPortable(output, a, b)
	}
}

// XorMasked XORs operand AND mask into target.
func XorMasked(target, operand, mask *Vector) {
	if activeLevel >= levelAVX2 {
		xorMaskedAVX2(target, operand, mask)
	} else {
		xorMaskedPortable(target, operand, mask)
	}
}

// SplitNodes expands one level of correlated trees. It replaces a node s in
// lower and its hash h in upper by the children s XOR h and h, which are swapped
// in the lanes of mask. It sets sum to the XOR of the new upper.
func SplitNodes(lower, upper []Vector, mask, sum *Vector) {
	if activeLevel >= levelAVX2 {
		splitNodesAVX2(lower, upper, mask, sum)
	} else {
		splitNodesPortable(lower, upper, mask, sum)
	}
}

// XorLeaves sets total to the XOR of all leaves, and bitSums[b] to that of the
// leaves whose index has bit b set.
func XorLeaves(leaves *[LeafCount]Vector, total *Vector, bitSums *[Depth]Vector) {
	if activeLevel >= levelAVX2 {
		xorLeavesAVX2(leaves, total, bitSums)
	} else {
		xorLeavesPortable(leaves, total, bitSums)
	}
}

// AddLeaves adds the words of the leaves as integers. It sets totals to the sum
// of all leaves[x], and weighted to that of all (x XOR d) * leaves[x]. Bit b of d
// is set in the lanes of masks[b].
func AddLeaves(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	switch activeLevel {
	case levelAVX512:
		addLeavesAVX512(leaves, masks, totals, weighted)
	case levelAVX2, levelVAES:
		addLeavesAVX2(leaves, masks, totals, weighted)
	default:
		addLeavesPortable(leaves, masks, totals, weighted)
	}
}

// Transpose exchanges bit i of block j with bit j of block i.
func Transpose(matrix *Matrix) {
	if activeLevel >= levelAVX2 {
		transposeAVX2(matrix)
	} else {
		transposePortable(matrix)
	}
}
