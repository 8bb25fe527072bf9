// Package vole is the random vector oblivious linear evaluation of DKLs23
// (ePrint 2023/765, Protocol 5.2), with digits instead of choice bits and with a
// gadget vector that the receiver draws after its check.
//
//	receiver                          sender
//	Start                  request->  Respond
//	PendingReceiver.Finish <-response
//	                       Seed->     PendingSender.Finish
//
// The two outputs are random, serve one signature, and satisfy for each i
//
//	sender.Shares[i] + receiver.Shares[i] = sender.Factors[i] * receiver.Factors[0]
//
// They depend on no key and no message. ../README.md defines every symbol, and
// has the security argument.
package vole

import (
	"encoding/binary"
	"errors"
	"sync"
	"unsafe"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

// A response is
//
//	salt (16) | per group of 8 digits: (per level but the first: 8 masked sums) | per digit: correction (3 elements)
//	          | eta (1 element) | digest of mu (32)
//
// with little-endian elements. The third element of a correction serves the check.
const (
	// Length is the number of products: one for the nonce and one for the key.
	Length = 2
	// digitCount digits of blocks.Depth bits are log q + 2*80 choice bits.
	digitCount = 104
	groupCount = digitCount / blocks.LaneCount

	rowLength       = Length + 1
	rowSize         = rowLength * modq.Size
	saltSize        = blocks.BlockSize
	treeMessageSize = (blocks.Depth - 1) * blocks.VectorSize
	groupSize       = treeMessageSize + blocks.LaneCount*rowSize
	proofOffset     = saltSize + groupCount*groupSize

	// RequestSize is the length of the message that Start appends.
	RequestSize = softspoken.MessageSize
	// ResponseSize is the length of the message that Respond appends.
	ResponseSize = proofOffset + modq.Size + 32
)

// This does not compile if the gadget is too long for package modq.
const _ uint = modq.MaxProductCount - digitCount

// The errors of PendingReceiver.Finish.
var (
	ErrMalformed   = errors.New("VOLE response has a wrong length or a non-canonical element")
	ErrCheckFailed = errors.New("VOLE consistency check failed")
)

// Seed selects the gadget vector. The sender must not be able to predict it
// before the receiver has checked the response; afterwards it is no secret.
type Seed = [32]byte

// Half is one party's part of a VOLE. The receiver has only Factors[0].
type Half struct {
	Factors, Shares [Length]secp256k1.Scalar
	// Key is equal in both halves, and was unknown to the sender until its factors were fixed.
	// This package sets it to the Seed, which the caller must hash with a secret of the pair.
	Key [32]byte
}

// Erase zeroes h.
func (h *Half) Erase() { *h = Half{} }

// row is one element per product, and the check element.
type row = [rowLength]modq.Element

// digitValues holds element i of the row of digit j at [i][j].
type digitValues = [rowLength][digitCount]modq.Element

// zeroedPool recycles large values, which are zero while pooled.
type zeroedPool[T any] struct{ pool sync.Pool }

func (p *zeroedPool[T]) acquireValue() *T {
	if value, ok := p.pool.Get().(*T); ok {
		return value
	}
	return new(T)
}

func (p *zeroedPool[T]) releaseValue(value *T) {
	clear(unsafe.Slice(value, 1))
	p.pool.Put(value)
}

func getGroup(response []byte, group int) []byte {
	return response[saltSize+group*groupSize:][:groupSize]
}

func getCorrection(response []byte, digit, i int) []byte {
	return getGroup(response, digit/blocks.LaneCount)[treeMessageSize+digit%blocks.LaneCount*rowSize+i*modq.Size:]
}

// deriveChallenge returns the digest of the OT transcript and of the response
// before its proof, and the coefficients of L(x) = theta_0*x_0 + theta_1*x_1 + x_2 that it selects.
func deriveChallenge(transcript *[32]byte, response []byte) (challenge [32]byte, thetas [Length]modq.Element) {
	challenge = oracle.HashBulk("vole/challenge", transcript, response[:proofOffset])
	for i := range thetas {
		theta := oracle.Hash("vole/theta", challenge[:], []byte{byte(i)})
		thetas[i] = modq.Load(theta[:])
	}
	return challenge, thetas
}

// workspace is the scratch memory that both parties need. The sender computes as a receiver whose digits are zero.
type workspace struct {
	trees
	// values holds d*a - v for each digit d, if the sender is honest.
	values   digitValues
	mu       [digitCount * modq.Size]byte
	combiner modq.Combiner
	digits   [digitCount]uint8
}

// setValues sets element i of a group's values to d*correction - weighted, after sumLeaves. The corrections are stride bytes apart.
func (w *workspace) setValues(group, i int, corrections []byte, stride uint32) {
	first := group * blocks.LaneCount
	modq.MultiplySubtract((*[blocks.LaneCount]modq.Element)(w.values[i][first:]), corrections, stride, (*[blocks.LaneCount]uint8)(w.digits[first:]), &w.weighted)
}

// computeMu returns the digest of d*eta - L(d*a - v), which is L(v), for all digits d.
func (w *workspace) computeMu(challenge *[32]byte, thetas *[Length]modq.Element, eta modq.Element) [32]byte {
	w.combiner.SetCoefficients(eta, thetas[0], thetas[1])
	w.combiner.Combine(w.mu[:], w.digits[:], w.values[0][:], w.values[1][:], w.values[2][:])
	return oracle.Hash("vole/mu", challenge[:], w.mu[:])
}

// gadget is the public vector that combines the digits.
type gadget struct {
	encodings [digitCount * modq.Size / blocks.VectorSize]blocks.Vector
	elements  [digitCount]modq.Element
}

var gadgets = sync.Pool{New: func() any { return new(gadget) }}

// expandSeed encrypts, under the first half of seed, its second half XOR each block index.
func (g *gadget) expandSeed(seed *Seed) {
	low, high := binary.LittleEndian.Uint64(seed[16:]), binary.LittleEndian.Uint64(seed[24:])
	encodings := blocks.AsBytes(g.encodings[:])
	for i := range len(encodings) / blocks.BlockSize {
		block := (*blocks.Block)(encodings[i*blocks.BlockSize:])
		binary.LittleEndian.PutUint64(block[:], low^uint64(i))
		binary.LittleEndian.PutUint64(block[8:], high)
	}
	var permutation blocks.Permutation
	permutation.SetKey(blocks.Block(seed[:]))
	permutation.Permute(g.encodings[:], g.encodings[:])
	for j := range g.elements {
		g.elements[j] = modq.Load(encodings[j*modq.Size:])
	}
}
