// Package blocks holds the inner loops of the OT extension and of the VOLE.
// They work on vectors of 128-bit blocks, with one tree per lane.
//
// Each operation has a portable implementation, which defines it. A build with GOEXPERIMENT=simd on amd64 has
// vector versions of Permutation, and with AVX-512 of AddLeaves and HashColumns. No branch or address depends on the data.
package blocks

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
	"unsafe"
)

const (
	// BlockSize is the length of a Block.
	BlockSize = 16
	// LaneCount is the number of blocks in a Vector.
	LaneCount = 8
	// VectorSize is the length of a Vector.
	VectorSize = LaneCount * BlockSize
	// Depth is the number of levels of a tree below its root.
	Depth = 4
	// LeafCount is the number of leaves of a tree.
	LeafCount = 1 << Depth
	// MatrixOrder is the number of blocks in a Matrix.
	MatrixOrder = 8 * BlockSize

	wordCount = VectorSize / 8
)

// Block is two little-endian 64-bit words. Bit i is bit i%8 of byte i/8.
type Block = [BlockSize]byte

// Vector is LaneCount blocks. A mask is a Vector whose blocks are zero or all ones.
type Vector = [VectorSize]byte

// Matrix is a square of bits, one block per row.
type Matrix = [MatrixOrder / LaneCount]Vector

// GetBlock returns the block of vectors that has the index.
func GetBlock(vectors []Vector, index int) *Block {
	return (*Block)(vectors[index/LaneCount][index%LaneCount*BlockSize:])
}

// AsBytes returns the memory of vectors, which is not empty.
func AsBytes(vectors []Vector) []byte { return unsafe.Slice(&vectors[0][0], len(vectors)*VectorSize) }

func getWord(v *Vector, index int) uint64 { return binary.LittleEndian.Uint64(v[index%wordCount*8:]) }

func putWord(v *Vector, index int, word uint64) {
	binary.LittleEndian.PutUint64(v[index%wordCount*8:], word)
}

// Broadcast sets every block of v to block.
func Broadcast(v *Vector, block *Block) {
	for offset := 0; offset < VectorSize; offset += BlockSize {
		*(*Block)(v[offset:]) = *block
	}
}

// SetMask sets block i of mask to all ones if bit i of laneBits is set, and to zero otherwise.
func SetMask(mask *Vector, laneBits byte) {
	for lane := range LaneCount {
		word := -uint64(laneBits >> lane & 1)
		putWord(mask, 2*lane, word)
		putWord(mask, 2*lane+1, word)
	}
}

// Xor sets output to a XOR b.
func Xor(output, a, b *Vector) { subtle.XORBytes(output[:], a[:], b[:]) }

// XorMasked XORs operand AND mask into target.
func XorMasked(target, operand, mask *Vector) {
	for i := range wordCount {
		putWord(target, i, getWord(target, i)^getWord(operand, i)&getWord(mask, i))
	}
}

// SplitNodes expands one level of correlated trees. It replaces a node s in
// lower and its hash h in upper by the children s XOR h and h, which are swapped
// in the lanes of mask. It sets sum to the XOR of the new upper.
func SplitNodes(lower, upper []Vector, mask, sum *Vector) {
	clear(sum[:])
	for i := range lower {
		XorMasked(&upper[i], &lower[i], mask)
		Xor(&lower[i], &lower[i], &upper[i])
		Xor(sum, sum, &upper[i])
	}
}

// XorLeaves sets total to the XOR of all leaves, and bitSums[b] to that of the
// leaves whose index has bit b set.
func XorLeaves(leaves *[LeafCount]Vector, total *Vector, bitSums *[Depth]Vector) {
	for i := range wordCount {
		var sums [Depth]uint64
		var groups [4]uint64
		for group := range groups {
			four := (*[4]Vector)(leaves[4*group:])
			a, b, c, d := getWord(&four[0], i), getWord(&four[1], i), getWord(&four[2], i), getWord(&four[3], i)
			sums[0], sums[1], groups[group] = sums[0]^b^d, sums[1]^c^d, a^b^c^d
		}
		sums[2], sums[3] = groups[1]^groups[3], groups[2]^groups[3]
		for bit, sum := range sums {
			putWord(&bitSums[bit], i, sum)
		}
		putWord(total, i, groups[0]^groups[1]^sums[3])
	}
}

// Sums holds one integer Low[i] + High[i]*2^64 per word i of a Vector.
type Sums struct{ Low, High [wordCount]uint64 }

// wide is a 128-bit integer.
type wide struct{ low, high uint64 }

func (a wide) add(b wide) wide {
	low, carry := bits.Add64(a.low, b.low, 0)
	high, _ := bits.Add64(a.high, b.high, carry)
	return wide{low, high}
}

// complement returns total - a if mask is all ones, and a if mask is zero.
func (a wide) complement(total wide, mask uint64) wide {
	low, carry := bits.Add64(a.low^mask, total.low&mask, mask&1)
	high, _ := bits.Add64(a.high^mask, total.high&mask, carry)
	return wide{low, high}
}

// AddLeaves adds the words of the leaves as integers. It sets totals to the sum
// of all leaves[x], and weighted to that of all (x XOR d) * leaves[x]. Bit b of d
// is set in the lanes of masks[b].
func AddLeaves(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	if activeLevel == levelAVX512 {
		addLeavesAVX512(leaves, masks, totals, weighted)
		return
	}
	for i := range wordCount {
		var bit0, bit1 wide
		var groups [4]wide
		for group := range groups {
			four := (*[4]Vector)(leaves[4*group:])
			b, d := wide{low: getWord(&four[1], i)}, wide{low: getWord(&four[3], i)}
			upper := d.add(wide{low: getWord(&four[2], i)})
			bit0, bit1, groups[group] = bit0.add(b).add(d), bit1.add(upper), upper.add(b).add(wide{low: getWord(&four[0], i)})
		}
		bit2, bit3 := groups[1].add(groups[3]), groups[2].add(groups[3])
		total := bit3.add(groups[0]).add(groups[1])
		sum := bit3.complement(total, getWord(&masks[3], i))
		sum = sum.add(sum).add(bit2.complement(total, getWord(&masks[2], i)))
		sum = sum.add(sum).add(bit1.complement(total, getWord(&masks[1], i)))
		sum = sum.add(sum).add(bit0.complement(total, getWord(&masks[0], i)))
		totals.Low[i], totals.High[i], weighted.Low[i], weighted.High[i] = total.low, total.high, sum.low, sum.high
	}
}

// lowerHalves[s] has the bits of a word whose index has bit s clear.
var lowerHalves = [...]uint64{
	0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f, 0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff,
}

// Transpose exchanges bit i of block j with bit j of block i. It exchanges the off-diagonal quadrants of the squares of each size.
func Transpose(matrix *Matrix) {
	const halfOrder = MatrixOrder / 2
	var words [2 * MatrixOrder]uint64
	for i := range halfOrder {
		upper, lower := &matrix[i/LaneCount], &matrix[(i+halfOrder)/LaneCount]
		words[2*i], words[2*i+1] = getWord(upper, 2*i), getWord(lower, 2*i)
		words[2*(i+halfOrder)], words[2*(i+halfOrder)+1] = getWord(upper, 2*i+1), getWord(lower, 2*i+1)
	}
	for stage, mask := range lowerHalves {
		width := uint(1) << stage % 64
		for i := uint(0); i < uint(len(words)); i = (i + 2*width + 1) &^ (2 * width) {
			upper, lower := &words[i], &words[(i+2*width)%uint(len(words))]
			difference := (*upper>>width ^ *lower) & mask
			*upper ^= difference << width
			*lower ^= difference
		}
	}
	for i, word := range words[:] {
		putWord(&matrix[i/wordCount], i, word)
	}
	clear(words[:])
}
