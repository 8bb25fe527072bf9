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

func loadHalf(v *Vector, index uint) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64((*[64]byte)(v[index%2*64:]))
}

func storeHalf(v *Vector, index uint, value archsimd.Uint8x64) {
	value.Store((*[64]byte)(v[index%2*64:]))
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
	base := archsimd.BroadcastUint64x2(tweak.Low).SetElem(1, tweak.High).AsUint8x16()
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

// encryptAVX512 is encryptAVX2 on two vectors at a time. An odd last vector is computed twice.
func (p *Permutation) encryptAVX512(output, input []Vector, tweak Tweak, hashMask uint64) {
	mask := archsimd.BroadcastUint64x8(hashMask).AsUint8x64()
	base := archsimd.BroadcastUint64x8(tweak.Low).InterleaveLoGrouped(archsimd.BroadcastUint64x8(tweak.High)).AsUint8x64()
	tweak0 := archsimd.LoadUint64x8Slice(laneIndexes[:8]).AsUint8x64().And(mask).Xor(base)
	tweak1 := archsimd.LoadUint64x8Slice(laneIndexes[8:]).AsUint8x64().And(mask).Xor(base)
	first, last := archsimd.LoadUint32x16(&p.roundKeys[0]).AsUint8x64(), archsimd.LoadUint32x16(&p.roundKeys[roundCount])
	for i := 0; i < len(input); i += 2 {
		j := min(i+1, len(input)-1)
		za, zb := loadHalf(&input[i], 0).Xor(tweak0), loadHalf(&input[i], 1).Xor(tweak1)
		zc, zd := loadHalf(&input[j], 0).Xor(tweak0), loadHalf(&input[j], 1).Xor(tweak1)
		a, b, c, d := za.Xor(first), zb.Xor(first), zc.Xor(first), zd.Xor(first)
		for round := 1; round < roundCount; round++ {
			key := archsimd.LoadUint32x16(&p.roundKeys[round])
			a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
		}
		storeHalf(&output[i], 0, a.AESEncryptLastRound(last).Xor(za.And(mask)))
		storeHalf(&output[i], 1, b.AESEncryptLastRound(last).Xor(zb.And(mask)))
		storeHalf(&output[j], 0, c.AESEncryptLastRound(last).Xor(zc.And(mask)))
		storeHalf(&output[j], 1, d.AESEncryptLastRound(last).Xor(zd.And(mask)))
	}
	archsimd.ClearAVXUpperBits()
}
