package vole

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

// This file follows ../README.md literally, with the library's AES and big integers.

var order, _ = new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)

func decodeInteger(encoding []byte) *big.Int {
	reversed := slices.Clone(encoding)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func appendElement(output []byte, value *big.Int) []byte {
	encoding := new(big.Int).Mod(value, order).FillBytes(make([]byte, 32))
	slices.Reverse(encoding)
	return append(output, encoding...)
}

func xorBlocks(a, b [16]byte) [16]byte {
	subtle.XORBytes(a[:], a[:], b[:])
	return a
}

func encryptBlock(permutation cipher.Block, x [16]byte) [16]byte {
	permutation.Encrypt(x[:], x[:])
	return x
}

// referenceSender is the sender of one VOLE.
type referenceSender struct {
	batch  softspoken.SenderBatch
	inputs [3]*big.Int
	v      [104][3]*big.Int
	// alterLevel may change the nodes of a level before they are used.
	alterLevel func(digit, level int, nodes [][16]byte)
}

func (s *referenceSender) hashNode(permutation cipher.Block, x [16]byte, digit, purpose int) [16]byte {
	var tweak [16]byte
	binary.LittleEndian.PutUint64(tweak[0:], s.batch.Sequence)
	binary.LittleEndian.PutUint32(tweak[8:], uint32(digit))
	binary.LittleEndian.PutUint32(tweak[12:], uint32(purpose))
	z := xorBlocks(encryptBlock(permutation, x), tweak)
	return xorBlocks(encryptBlock(permutation, z), z)
}

// buildTree returns the leaves of a digit, and appends to the message of each level.
func (s *referenceSender) buildTree(permutation cipher.Block, digit int, messages *[4][]byte) [][16]byte {
	getRow := func(level int) [16]byte { return [16]byte(s.batch.GetRows(digit/8*4 + level)[digit%8*16:]) }
	nodes := [][16]byte{xorBlocks(getRow(0), [16]byte(s.batch.Delta[:])), getRow(0)}
	for level := 1; level < 4; level++ {
		for x, node := range slices.Clone(nodes) {
			hash := s.hashNode(permutation, node, digit, level)
			nodes = append(nodes, hash)
			nodes[x] = xorBlocks(node, hash)
		}
		s.alterLevel(digit, level, nodes)
		sum := getRow(level)
		for _, node := range nodes[1<<level:] {
			sum = xorBlocks(sum, node)
		}
		messages[level] = append(messages[level], sum[:]...)
	}
	return nodes
}

func (s *referenceSender) buildResponse(t *testing.T, salt []byte) []byte {
	key := oracle.Hash("vole/key", s.batch.Transcript[:], salt)
	permutation, err := aes.NewCipher(key[:16])
	require.NoError(t, err)
	response := slices.Clone(salt)
	var messages [4][]byte
	var corrections []byte
	for digit := range s.v {
		leaves := s.buildTree(permutation, digit, &messages)
		for i, input := range s.inputs {
			u, v := new(big.Int), new(big.Int)
			for x, leaf := range leaves {
				low, high := s.hashNode(permutation, leaf, digit, 4+2*i), s.hashNode(permutation, leaf, digit, 5+2*i)
				r := decodeInteger(append(low[:], high[:]...))
				u.Add(u, r)
				v.Add(v, r.Mul(r, big.NewInt(int64(x))))
			}
			corrections, s.v[digit][i] = appendElement(corrections, u.Sub(input, u)), v
		}
		if digit%8 == 7 {
			response, messages, corrections = slices.Concat(response, messages[1], messages[2], messages[3], corrections), [4][]byte{}, nil
		}
	}
	f := oracle.HashBulk("vole/challenge", &s.batch.Transcript, response)
	theta0, theta1 := oracle.Hash("vole/theta", f[:], []byte{0}), oracle.Hash("vole/theta", f[:], []byte{1})
	appendCombination := func(output []byte, x [3]*big.Int) []byte {
		sum := new(big.Int).Mul(decodeInteger(theta0[:]), x[0])
		return appendElement(output, sum.Add(sum, x[2]).Add(sum, new(big.Int).Mul(decodeInteger(theta1[:]), x[1])))
	}
	var values []byte
	for _, v := range s.v {
		values = appendCombination(values, v)
	}
	mu := oracle.Hash("vole/mu", f[:], values)
	return append(appendCombination(response, s.inputs), mu[:]...)
}

// sumWithGadget returns the inner product of the seed's gadget vector and the values.
func sumWithGadget(t *testing.T, seed *Seed, getValue func(digit int) *big.Int) *secp256k1.Scalar {
	permutation, err := aes.NewCipher(seed[:16])
	require.NoError(t, err)
	sum := new(big.Int)
	for digit := range 104 {
		low := encryptBlock(permutation, xorBlocks([16]byte(seed[16:]), [16]byte{byte(2 * digit)}))
		high := encryptBlock(permutation, xorBlocks([16]byte(seed[16:]), [16]byte{byte(2*digit + 1)}))
		sum.Add(sum, new(big.Int).Mul(decodeInteger(append(low[:], high[:]...)), getValue(digit)))
	}
	return convertToScalar(sum)
}

func convertToScalar(value *big.Int) *secp256k1.Scalar {
	scalar, _ := secp256k1.NewScalar().SetBytes((*[32]byte)(new(big.Int).Mod(value, order).FillBytes(make([]byte, 32))))
	return scalar
}

func (s *referenceSender) computeOutput(t *testing.T, seed *Seed) *Half {
	output := &Half{Key: *seed}
	for i := range Length {
		output.Factors[i].Set(convertToScalar(s.inputs[i]))
		output.Shares[i].Set(sumWithGadget(t, seed, func(digit int) *big.Int { return s.v[digit][i] }))
	}
	return output
}

// readDigit returns a digit of a receiver that has not finished.
func readDigit(pending *PendingReceiver, digit int) (value int) {
	for level := range 4 {
		value |= int(pending.batch.GetChoices(digit/8*4+level)>>(digit%8)&1) << level
	}
	return value
}

func TestBothPartiesMatchTheReference(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 3)
	sender, receiver := createSetup(t)
	for range 10 {
		pending, request, err := Start(nil, receiver)
		require.NoError(t, err)
		reference, setupCopy := referenceSender{alterLevel: func(int, int, [][16]byte) {}}, *sender
		require.NoError(t, setupCopy.Extend(request, &reference.batch))
		var w senderWorkspace
		require.NoError(t, sender.Extend(request, &w.batch))
		response := make([]byte, ResponseSize)
		w.writeCorrections(response)
		w.writeProof(response)
		for i := range reference.inputs {
			reference.inputs[i] = decodeInteger(w.random[32*i:][:32])
		}
		require.Equal(t, reference.buildResponse(t, response[:16]), response)

		var digits [104]int64
		for digit := range digits {
			digits[digit] = int64(readDigit(&pending, digit))
		}
		received, err := pending.Finish(response)
		require.NoError(t, err)
		sent, err := new(w.savePending()).Finish(&received.Key)
		require.NoError(t, err)
		require.Equal(t, *reference.computeOutput(t, &received.Key), sent)
		factor := sumWithGadget(t, &received.Key, func(digit int) *big.Int { return big.NewInt(digits[digit]) })
		require.Equal(t, factor.Bytes(), received.Factors[0].Bytes())
		require.True(t, areProductShares(sent, received))
	}
}
