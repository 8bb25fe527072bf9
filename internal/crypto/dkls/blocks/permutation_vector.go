//go:build goexperiment.simd && amd64

package blocks

import "simd/archsimd"

const roundCount = 10

// roundKeys holds each round key 4 times.
type roundKeys [roundCount + 1][16]uint32

// laneIndexes holds the blocks (0, lane).
var laneIndexes = [wordCount]uint64{0, 0, 0, 1, 0, 2, 0, 3, 0, 4, 0, 5, 0, 6, 0, 7}

func loadBlock(v *Vector, lane uint) archsimd.Uint8x16 {
	return archsimd.LoadUint8x16((*Block)(v[lane%LaneCount*BlockSize:]))
}

func storeBlock(v *Vector, lane uint, value archsimd.Uint8x16) {
	value.Store((*Block)(v[lane%LaneCount*BlockSize:]))
}

// expandKeyAVX2 is the key expansion of FIPS 197, section 5.2.
func (k *roundKeys) expandKeyAVX2(key *Block) {
	var zero archsimd.Uint8x16
	words := archsimd.LoadUint8x16(key)
	for round, constant := range [roundCount + 1]uint32{1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		for offset := 0; offset < len(k[round]); offset += 4 {
			words.AsUint32x4().StoreSlice(k[round][offset:])
		}
		substituted := words.AsUint32x4().AESRoundKeyGenAssist(0).PermuteScalars(3, 3, 3, 3).Xor(archsimd.BroadcastUint32x4(constant))
		words = words.Xor(words.ConcatShiftBytesRight(12, zero))
		words = words.Xor(words.ConcatShiftBytesRight(8, zero)).Xor(substituted.AsUint8x16())
	}
}

// encryptAVX2 is Permute if hashMask is zero, and Hash if it is all ones.
func (p *Permutation) encryptAVX2(output, input []Vector, tweak Tweak, hashMask uint64) {
	mask := archsimd.BroadcastUint64x2(hashMask).AsUint8x16()
	base := archsimd.BroadcastUint64x2(tweak.Sequence).SetElem(1, tweak.getHighWord()).AsUint8x16()
	var tweaks Vector
	for lane := range uint(LaneCount) {
		storeBlock(&tweaks, lane, archsimd.LoadUint64x2Slice(laneIndexes[2*lane:]).AsUint8x16().And(mask).Xor(base))
	}
	for i := range input {
		source, target := &input[i], &output[i]
		load := func(lane uint) archsimd.Uint8x16 { return loadBlock(source, lane).Xor(loadBlock(&tweaks, lane)) }
		first := archsimd.LoadUint32x4Slice(p.roundKeys[0][:]).AsUint8x16()
		a, b, c, d := load(0).Xor(first), load(1).Xor(first), load(2).Xor(first), load(3).Xor(first)
		e, f, g, h := load(4).Xor(first), load(5).Xor(first), load(6).Xor(first), load(7).Xor(first)
		for round := 1; round < roundCount; round++ {
			key := archsimd.LoadUint32x4Slice(p.roundKeys[round][:])
			a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
			e, f, g, h = e.AESEncryptOneRound(key), f.AESEncryptOneRound(key), g.AESEncryptOneRound(key), h.AESEncryptOneRound(key)
		}
		last := archsimd.LoadUint32x4Slice(p.roundKeys[roundCount][:])
		store := func(lane uint, state archsimd.Uint8x16) {
			storeBlock(target, lane, state.AESEncryptLastRound(last).Xor(load(lane).And(mask)))
		}
		store(0, a)
		store(1, b)
		store(2, c)
		store(3, d)
		store(4, e)
		store(5, f)
		store(6, g)
		store(7, h)
	}
}
