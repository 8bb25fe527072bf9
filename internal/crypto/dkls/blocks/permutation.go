package blocks

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
)

// level is an instruction set. Each includes the previous ones.
type level int

const (
	levelPortable level = iota
	// levelAVX2 has logic and integers on 256 bits. It has AES and carry-less products on 128 bits, and levelVAES on 256.
	levelAVX2
	levelVAES
	// levelAVX512 has AES and integers on 512 bits.
	levelAVX512
)

// activeLevel selects the implementation. Only tests change it.
var activeLevel = detectLevel()

// Permutation is AES-128 under a public key, which the protocol models as a random permutation P.
type Permutation struct {
	// block serves levelPortable, and roundKeys the other levels.
	block     cipher.Block
	roundKeys roundKeys
}

// Tweak is the block of its three little-endian fields, with the lane XORed into FirstTree.
type Tweak struct {
	Sequence uint64
	// FirstTree is a multiple of LaneCount.
	FirstTree, Purpose uint32
}

func (t Tweak) getHighWord() uint64 { return uint64(t.Purpose)<<32 | uint64(t.FirstTree) }

// SetKey must precede the other methods.
func (p *Permutation) SetKey(key Block) {
	if activeLevel >= levelAVX2 {
		p.roundKeys.expandKeyAVX2(&key)
	} else {
		p.block = newCipher(key)
	}
}

func newCipher(key Block) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key length is constant.
	}
	return block
}

// Permute sets each block of output to P of that block of input, which may be the same slice.
func (p *Permutation) Permute(output, input []Vector) {
	if activeLevel >= levelAVX2 {
		p.encryptVectors(output[:len(input)], input, Tweak{}, false)
	} else {
		for i := range input {
			p.encryptPortable(&output[i], &input[i])
		}
	}
}

// Hash sets each block of output to P(z) XOR z, where z is that block of input
// XOR tweak. The slices must not overlap. Permute followed by Hash is, up to the
// public tweak, the tweakable circular correlation-robust hash of Guo, Katz, Wang
// and Yu (ePrint 2019/074, section 7.4).
func (p *Permutation) Hash(output, input []Vector, tweak Tweak) {
	if output = output[:len(input)]; activeLevel >= levelAVX2 {
		p.encryptVectors(output, input, tweak, true)
	} else {
		p.hashPortable(output, input, tweak)
	}
}

// ExpandNodes is Permute and Hash of an even number of nodes in lower, followed by SplitNodes. It overwrites scratch.
// The hashes of the nodes before firstIndex may be replaced by any values.
func (p *Permutation) ExpandNodes(scratch, lower, upper []Vector, firstIndex int, tweak Tweak, mask, sum *Vector) {
	if activeLevel == levelVAES {
		p.expandNodesVAES(lower, upper, tweak, mask, sum)
		return
	}
	p.Permute(scratch[firstIndex:], lower[firstIndex:])
	p.Hash(upper[firstIndex:], scratch[firstIndex:len(lower)], tweak)
	SplitNodes(lower, upper, mask, sum)
}

// XorHashes is Hash of the leaves, followed by XorLeaves. It overwrites scratch.
func (p *Permutation) XorHashes(scratch, leaves *[LeafCount]Vector, tweak Tweak, total *Vector, bitSums *[Depth]Vector) {
	if activeLevel == levelVAES {
		p.xorHashesVAES(leaves, tweak, total, bitSums)
		return
	}
	p.Hash(scratch[:], leaves[:], tweak)
	XorLeaves(scratch, total, bitSums)
}

// AddHashes is Hash of the leaves, followed by AddLeaves. It overwrites scratch. The hashes of the leaves before
// firstIndex may be replaced by any values.
func (p *Permutation) AddHashes(scratch, leaves *[LeafCount]Vector, firstIndex int, tweak Tweak, masks *[Depth]Vector, totals, weighted *Sums) {
	if activeLevel == levelVAES {
		p.addHashesVAES(scratch, leaves, tweak, masks, totals, weighted)
		return
	}
	p.Hash(scratch[firstIndex:], leaves[firstIndex:], tweak)
	AddLeaves(scratch, masks, totals, weighted)
}

// hashPortable has one loop per step, so that the processor overlaps independent AES calls.
func (p *Permutation) hashPortable(output, input []Vector, tweak Tweak) {
	var tweaks Vector
	for lane := range LaneCount {
		putWord(&tweaks, 2*lane, tweak.Sequence)
		putWord(&tweaks, 2*lane+1, tweak.getHighWord()^uint64(lane))
	}
	var buffer [LeafCount]Vector
	for len(input) > 0 {
		tweaked := buffer[:min(len(input), len(buffer))]
		for i := range tweaked {
			subtle.XORBytes(tweaked[i][:], input[i][:], tweaks[:])
		}
		copy(output, tweaked)
		for i := range tweaked {
			p.encryptPortable(&output[i], &output[i])
		}
		subtle.XORBytes(AsBytes(output), AsBytes(output), AsBytes(tweaked))
		output, input = output[len(tweaked):], input[len(tweaked):]
	}
	clear(buffer[:])
}

// encryptPortable is AES-ECB, for which the library has no pipelined call.
func (p *Permutation) encryptPortable(output, input *Vector) {
	for offset := 0; offset < VectorSize; offset += BlockSize {
		p.block.Encrypt(output[offset:], input[offset:])
	}
}
