package blocks

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var levelNames = [...]string{levelPortable: "portable", levelAVX2: "AVX2", levelVAES: "VAES", levelAVX512: "AVX512"}

// runAtEachLevel runs test with every implementation that the build and the processor have.
func runAtEachLevel[T interface{ Run(string, func(T)) bool }](t T, test func(t T, random *rand.Rand)) {
	defer func() { activeLevel = detectLevel() }()
	for activeLevel = range detectLevel() + 1 {
		t.Run(levelNames[activeLevel], func(t T) { test(t, rand.New(rand.NewPCG(1, 2))) })
	}
}

// drawVectors favours words that cause carries.
func drawVectors(random *rand.Rand, count int) []Vector {
	vectors, choiceCount := make([]Vector, count), 1+random.IntN(8)
	for i := range count * wordCount {
		choices := [...]uint64{1<<64 - 1, random.Uint64(), 0, 1<<32 - 1, 1 << 32, random.Uint64(), random.Uint64(), random.Uint64()}
		putWord(&vectors[i/wordCount], i, choices[random.IntN(choiceCount)])
	}
	return vectors
}

func xorBlocks(a, b Block) Block {
	for i := range a {
		a[i] ^= b[i]
	}
	return a
}

func getBit(block *Block, index int) byte { return block[index/8] >> (index % 8) & 1 }

func TestPermutationMatchesTheLibrary(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for count := range 40 {
			var p Permutation
			key, tweak := *GetBlock(drawVectors(random, 1), 0), Tweak{random.Uint64(), random.Uint32(), random.Uint32()}
			p.SetKey(key)
			input, hashed := drawVectors(random, count), drawVectors(random, count)
			permuted := slices.Clone(input)
			p.Permute(permuted, permuted)
			p.Hash(hashed, input, tweak)
			for i := range count * LaneCount {
				var expected Block
				newCipher(key).Encrypt(expected[:], GetBlock(input, i)[:])
				require.Equal(t, expected, *GetBlock(permuted, i))
				var tweakBlock Vector
				putWord(&tweakBlock, 0, tweak.Sequence)
				putWord(&tweakBlock, 1, uint64(tweak.Purpose)<<32|uint64(tweak.FirstTree^uint32(i%LaneCount)))
				z := xorBlocks(*GetBlock(input, i), Block(tweakBlock[:]))
				newCipher(key).Encrypt(expected[:], z[:])
				require.Equal(t, xorBlocks(expected, z), *GetBlock(hashed, i))
			}
		}
	})
}

func TestSplitNodesMatchesItsDefinition(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for count := range 20 {
			parents, hashes, laneBits := drawVectors(random, count), drawVectors(random, count), byte(random.Uint32())
			lower, upper, sum := slices.Clone(parents), slices.Clone(hashes), drawVectors(random, 1)
			var mask Vector
			SetMask(&mask, laneBits)
			SplitNodes(lower, upper, &mask, &sum[0])
			for i := range count * LaneCount {
				children := []Block{xorBlocks(*GetBlock(parents, i), *GetBlock(hashes, i)), *GetBlock(hashes, i)}
				if laneBits>>(i%LaneCount)&1 == 1 {
					slices.Reverse(children)
				}
				require.Equal(t, children, []Block{*GetBlock(lower, i), *GetBlock(upper, i)})
				*GetBlock(sum, i%LaneCount) = xorBlocks(*GetBlock(sum, i%LaneCount), children[1])
			}
			require.Zero(t, sum[0])
		}
	})
}

func TestXorOperationsMatchTheirDefinitions(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for range 50 {
			leaves := (*[LeafCount]Vector)(drawVectors(random, LeafCount))
			var expected, actual [Depth + 4]Vector
			XorLeaves(leaves, &actual[Depth], (*[Depth]Vector)(actual[:]))
			Xor(&actual[Depth+1], &leaves[0], &leaves[1])
			actual[Depth+2], actual[Depth+3] = leaves[0], leaves[4]
			XorMasked(actual[Depth+2:], &leaves[1], leaves[2:])
			for i := range VectorSize {
				for x := range leaves {
					for bit := range Depth + 1 {
						expected[bit][i] ^= leaves[x][i] * byte((x|LeafCount)>>bit&1)
					}
				}
				expected[Depth+1][i], expected[Depth+2][i] = leaves[0][i]^leaves[1][i], leaves[0][i]^leaves[1][i]&leaves[2][i]
				expected[Depth+3][i] = leaves[4][i] ^ leaves[1][i]&leaves[3][i]
			}
			require.Equal(t, expected, actual)
		}
	})
}

// joinWord checks the bounds of one integer of sums, and returns it.
func joinWord(t *testing.T, sums *Sums, index int) *big.Int {
	lower, upper := big.NewInt(int64(sums.Lower[index])), big.NewInt(int64(sums.Upper[index]))
	require.LessOrEqual(t, max(lower.BitLen(), upper.BitLen()), 57)
	return lower.Add(lower, upper.Lsh(upper, 32))
}

func TestAddHashesMatchesHashAndAddLeaves(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for trial := range 100 {
			var p Permutation
			p.SetKey(*GetBlock(drawVectors(random, 1), 0))
			tweak, firstIndex := Tweak{random.Uint64(), random.Uint32(), random.Uint32()}, trial%2
			leaves, hashes, scratch := drawVectors(random, LeafCount), drawVectors(random, LeafCount), drawVectors(random, LeafCount)
			var masks [Depth]Vector
			for bit := range masks {
				SetMask(&masks[bit], byte(random.Uint32()))
			}
			var expected, actual [2]Sums
			p.Hash(hashes, leaves, tweak)
			AddLeaves((*Matrix)(hashes), &masks, &expected[0], &expected[1])
			p.AddHashes((*Matrix)(scratch), (*Matrix)(leaves), firstIndex, tweak, &masks, &actual[0], &actual[1])
			// Leaf 0 has the weight 0, so it affects only the totals.
			for kind := firstIndex; kind < len(expected); kind++ {
				for i := range wordCount {
					require.Zero(t, joinWord(t, &expected[kind], i).Cmp(joinWord(t, &actual[kind], i)))
				}
			}
		}
	})
}

func TestExpandNodesAndXorHashesMatchTheirSteps(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for trial := range 60 {
			var p Permutation
			p.SetKey(*GetBlock(drawVectors(random, 1), 0))
			tweak, count := Tweak{random.Uint64(), random.Uint32(), random.Uint32()}, 2<<(trial%3)
			var mask Vector
			SetMask(&mask, byte(random.Uint32()))
			// The results are the nodes, their sum, the bit sums and the total.
			expected, scratch := drawVectors(random, LeafCount+Depth+2), drawVectors(random, LeafCount)
			actual := slices.Clone(expected)
			p.ExpandNodes(scratch, actual[:count], actual[count:2*count], 0, tweak, &mask, &actual[LeafCount])
			p.XorHashes((*Matrix)(scratch), (*Matrix)(actual), tweak, &actual[LeafCount+Depth+1], (*[Depth]Vector)(actual[LeafCount+1:]))

			p.Permute(scratch, expected[:count])
			p.Hash(expected[count:], scratch[:count], tweak)
			SplitNodes(expected[:count], expected[count:], &mask, &expected[LeafCount])
			p.Hash(scratch, expected[:LeafCount], tweak)
			XorLeaves((*Matrix)(scratch), &expected[LeafCount+Depth+1], (*[Depth]Vector)(expected[LeafCount+1:]))
			require.Equal(t, expected, actual)
		}
	})
}

func TestSetMaskMatchesItsDefinition(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for laneBits := range 1 << LaneCount {
			mask := drawVectors(random, 1)[0]
			SetMask(&mask, byte(laneBits))
			for i := range mask {
				require.Equal(t, -byte(laneBits>>(i/BlockSize)&1), mask[i])
			}
		}
	})
}

// Each leaf is one of two words, which reaches the largest errors of the estimates.
func TestAddLeavesKeepsItsBoundsOnExtremeWords(t *testing.T) {
	words := []uint64{0, 1<<48 - 1, 1 << 48, 1<<49 - 1, 1<<64 - 1, 1<<64 - 1<<48, 1<<64 - 1<<49}
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for trial := range 20 * len(words) * len(words) {
			pair, digit := [2]uint64{words[trial%len(words)], words[trial/len(words)%len(words)]}, random.IntN(LeafCount)
			var leaves [LeafCount]Vector
			var masks [Depth]Vector
			for bit := range masks {
				SetMask(&masks[bit], -byte(digit>>bit&1))
			}
			var expected [2][wordCount]big.Int
			for x := range leaves {
				for i := range wordCount {
					word := new(big.Int).SetUint64(pair[min(random.IntN(2+i), 1)])
					putWord(&leaves[x], i, word.Uint64())
					expected[0][i].Add(&expected[0][i], word)
					expected[1][i].Add(&expected[1][i], word.Mul(word, big.NewInt(int64((x^digit)-digit))))
				}
			}
			var sums [2]Sums
			AddLeaves(&leaves, &masks, &sums[0], &sums[1])
			for i := range 2 * wordCount {
				require.Zero(t, joinWord(t, &sums[i%2], i/2).Cmp(&expected[i%2][i/2]))
			}
		}
	})
}

func TestAddLeavesMatchesBigIntegers(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for range 300 {
			leaves := (*[LeafCount]Vector)(drawVectors(random, LeafCount))
			var masks [Depth]Vector
			for bit := range masks {
				SetMask(&masks[bit], byte(random.Uint32()))
			}
			var sums [2]Sums
			AddLeaves(leaves, &masks, &sums[0], &sums[1])
			for i := range wordCount {
				digit := 0
				for bit := range masks {
					digit |= int(getWord(&masks[bit], i)&1) << bit
				}
				var expected [2]big.Int
				for x := range leaves {
					word := new(big.Int).SetUint64(getWord(&leaves[x], i))
					expected[0].Add(&expected[0], word)
					expected[1].Add(&expected[1], word.Mul(word, big.NewInt(int64((x^digit)-digit))))
				}
				for kind := range sums {
					require.Zero(t, joinWord(t, &sums[kind], i).Cmp(&expected[kind]))
				}
			}
		}
	})
}

func TestTransposeMatchesBitwiseCopy(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for range 20 {
			var expected Matrix
			actual := Matrix(drawVectors(random, len(expected)))
			for i := range MatrixOrder {
				for j := range MatrixOrder {
					GetBlock(expected[:], j)[i/8] |= getBit(GetBlock(actual[:], i), j) << (i % 8)
				}
			}
			Transpose(&actual)
			require.Equal(t, expected, actual)
		}
	})
}

// multiplyBitwise is algorithm 1 of NIST SP 800-38D.
func multiplyBitwise(x, y Block) (product Block) {
	for i := range 8 * BlockSize {
		if getBit(&x, i^7) == 1 {
			product = xorBlocks(product, y)
		}
		carry := y[BlockSize-1] & 1
		for j := BlockSize - 1; j > 0; j-- {
			y[j] = y[j]>>1 | y[j-1]<<7
		}
		y[0] = y[0]>>1 ^ carry*0xe1
	}
	return product
}

func TestHashColumnsMatchesThePolynomial(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, random *rand.Rand) {
		for trial := range 20 {
			count, key := trial%4, Block{byte(trial)}
			var point Block
			newCipher(key).Encrypt(point[:], point[:])
			var inputs [ColumnLength][]Vector
			for i := range inputs {
				inputs[i] = drawVectors(random, count)
			}
			output := drawVectors(random, count)
			HashColumns(output, &inputs, key)
			for j := range count * LaneCount {
				var sum Block
				for i := range inputs {
					sum = multiplyBitwise(xorBlocks(sum, *GetBlock(inputs[i], j)), point)
				}
				require.Equal(t, multiplyBitwise(sum, point), *GetBlock(output, j))
			}
		}
	})
}

// BenchmarkOperations times each operation on LeafCount vectors, which are 128 blocks.
func BenchmarkOperations(b *testing.B) {
	runAtEachLevel(b, func(b *testing.B, random *rand.Rand) {
		var p Permutation
		var sums [2]Sums
		p.SetKey(Block{})
		input, output := drawVectors(random, LeafCount), drawVectors(random, LeafCount)
		for name, operation := range map[string]func(){
			"SetKey":    func() { p.SetKey(Block{}) },
			"Hash":      func() { p.Hash(output, input, Tweak{}) },
			"XorLeaves": func() { XorLeaves((*Matrix)(input), &output[Depth], (*[Depth]Vector)(output)) },
			"AddLeaves": func() { AddLeaves((*Matrix)(input), (*[Depth]Vector)(output), &sums[0], &sums[1]) },
			"AddHashes": func() {
				p.AddHashes((*Matrix)(output), (*Matrix)(input), 0, Tweak{}, (*[Depth]Vector)(input), &sums[0], &sums[1])
			},
			"Transpose":   func() { Transpose((*Matrix)(input)) },
			"HashColumns": func() { HashColumns(output, &[...][]Vector{input, input, input, input, input}, Block{}) },
		} {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					operation()
				}
			})
		}
	})
}
