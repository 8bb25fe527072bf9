package softspoken

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

// An extension message is
//
//	sequence (8) | per block of a column, per tree: correction (16) | hash of the choice column (16) | digest of the column hashes (32)
//
// A column has one bit per OT, and one more block that masks its hash.
const (
	sequenceSize = 8
	proofSize    = blocks.BlockSize + 32
	// OTCount is the number of OTs of one extension.
	OTCount = (blocks.ColumnLength - 1) * blocks.MatrixOrder
	// MessageSize is the length of an extension message.
	MessageSize = sequenceSize + blocks.ColumnLength*groupCount*blocks.VectorSize + proofSize
	// MaxSequenceGap is the number of consecutive lost messages that a Sender tolerates.
	MaxSequenceGap = 256

	// choiceIndex is the index of the choice bits in an element of batch.columns.
	choiceIndex = len(blocks.Matrix{})
)

// batch is what both parties keep of one extension. The sender's row j is the
// receiver's row j XOR choice_j * delta.
type batch struct {
	// columns[i] holds block i of every column, and then block i of the receiver's
	// choice bits in every lane. Extend finally transposes the former into rows.
	columns [blocks.ColumnLength][choiceIndex + 1]blocks.Vector

	// Sequence numbers the extensions of a setup from 0.
	Sequence uint64
	// Transcript is the hash of the setup messages and of the extension message.
	Transcript [32]byte
	_          [blocks.Alignment - 40]byte
}

// ReceiverBatch is the receiver's result of one extension. Its owner must zero it after use.
type ReceiverBatch struct{ batch }

// SenderBatch is the sender's result of one extension. Its owner must zero it after use.
type SenderBatch struct {
	batch
	// Delta holds the sender's secret in every lane.
	Delta blocks.Vector
}

// GetRows returns the rows of the OTs from 8*index to 8*index + 7. They are
// correlated by delta, so a correlation-robust hash must mask whatever they yield.
func (b *batch) GetRows(index int) *blocks.Vector {
	return &b.columns[index/choiceIndex][index%choiceIndex]
}

// GetChoices returns the choice bits of the OTs from 8*index, least significant first.
func (b *ReceiverBatch) GetChoices(index int) byte {
	return b.columns[index/choiceIndex][choiceIndex][index%choiceIndex]
}

// getCorrections returns the corrections of one block of the columns, for one group of trees.
func getCorrections(message []byte, block, group int) *blocks.Vector {
	return (*blocks.Vector)(message[sequenceSize+(block*groupCount+group)*blocks.VectorSize:])
}

// Extend draws OTCount random choice bits, fills result, and appends the extension message to output.
func (r *Receiver) Extend(output []byte, result *ReceiverBatch) ([]byte, error) {
	if r.isErased {
		return nil, ErrErased
	}
	output = slices.Grow(output, MessageSize)[:len(output)+MessageSize]
	message := output[len(output)-MessageSize:]
	binary.BigEndian.PutUint64(message, r.sequence)
	choices := result.columns[0][0][:blocks.ColumnLength*blocks.BlockSize]
	rand.Read(choices)
	for block := range result.columns {
		blocks.Broadcast(&result.columns[block][choiceIndex], (*blocks.Block)(choices[block*blocks.BlockSize:]))
	}
	r.expandLeaves(&result.batch, r.sequence, func(block, group int, total *blocks.Vector) {
		blocks.Xor(getCorrections(message, block, group), total, &result.columns[block][choiceIndex])
	})

	proof := message[MessageSize-proofSize:]
	hashes := &r.scratch
	challenge := r.hashColumns(hashes[:], &result.batch, message)
	digest := digestColumnHashes((*blocks.Matrix)(hashes[:]))
	copy(proof, hashes[choiceIndex][:blocks.BlockSize])
	copy(proof[blocks.BlockSize:], digest[:])
	result.finishBatch(&challenge, proof)
	return output, nil
}

// Extend checks an extension message and fills result with the sender's side of
// its OTs. Messages must arrive in order, but may be lost. Any error erases s and result.
func (s *Sender) Extend(message []byte, result *SenderBatch) error {
	if s.isErased {
		return ErrErased
	}
	// The subtraction wraps around for a replayed sequence number.
	if len(message) != MessageSize || binary.BigEndian.Uint64(message)-s.sequence > MaxSequenceGap {
		s.Erase()
		return ErrMalformed
	}
	// Column i becomes the receiver's column i XOR delta_i * choices.
	s.expandLeaves(&result.batch, binary.BigEndian.Uint64(message), func(block, group int, _ *blocks.Vector) {
		first := group * treeDepth
		blocks.XorMasked(result.columns[block][first:first+treeDepth], getCorrections(message, block, group), s.deltaMasks[first:])
	})

	proof := message[MessageSize-proofSize:]
	hashes := (*blocks.Matrix)(s.scratch[:])
	var choiceHash blocks.Vector
	challenge := s.hashColumns(hashes[:], &result.batch, message)
	blocks.Broadcast(&choiceHash, (*blocks.Block)(proof))
	blocks.XorMasked(hashes[:], &choiceHash, s.deltaMasks[:])
	if digest := digestColumnHashes(hashes); subtle.ConstantTimeCompare(digest[:], proof[blocks.BlockSize:]) != 1 {
		s.Erase()
		*result = SenderBatch{}
		return ErrCheckFailed
	}
	blocks.Broadcast(&result.Delta, &s.delta)
	result.finishBatch(&challenge, proof)
	return nil
}

// GetSequence returns the lowest sequence number that Extend accepts.
func (s *Sender) GetSequence() uint64 { return s.sequence }

// expandLeaves is the small-field VOLE of one extension, which it consumes. Each
// leaf x yields a column r_x. A tree's column b is the XOR of the r_x for which bit
// b of x is set. useTotal then receives the XOR of all r_x, one block at a time.
func (p *party) expandLeaves(result *batch, sequence uint64, useTotal func(block, group int, total *blocks.Vector)) {
	result.Sequence, p.sequence = sequence, sequence+1
	key := oracle.Hash("extension/key", p.transcript[:], binary.BigEndian.AppendUint64(make([]byte, 0, sequenceSize), sequence))
	var permutation blocks.Permutation
	permutation.SetKey(blocks.Block(key[:]))
	outputs, total := (*[leafCount]blocks.Vector)(p.scratch[:]), &p.scratch[leafCount]
	for group := range p.seeds {
		for block := range result.columns {
			tweak := blocks.Tweak{Sequence: sequence, FirstTree: uint32(group * blocks.LaneCount), Purpose: uint32(block)}
			permutation.XorHashes(outputs, &p.seeds[group], tweak, total, (*[treeDepth]blocks.Vector)(result.columns[block][group*treeDepth:]))
			useTotal(block, group, total)
		}
	}
	clear(p.scratch[:])
}

// hashColumns returns the challenge of the consistency check, and fills hashes with
// the hashes of the first columns. The last block of a column masks its hash.
func (p *party) hashColumns(hashes []blocks.Vector, b *batch, message []byte) [32]byte {
	challenge := oracle.Hash("extension/challenge", p.transcript[:], message[:MessageSize-proofSize])
	var inputs [blocks.ColumnLength][]blocks.Vector
	for block := range inputs {
		inputs[block] = b.columns[block][:len(hashes)]
	}
	blocks.HashColumns(hashes, &inputs, blocks.Block(challenge[:]))
	return challenge
}

// digestColumnHashes erases hashes.
func digestColumnHashes(hashes *blocks.Matrix) [32]byte {
	defer clear(hashes[:])
	return oracle.Hash("extension/check", blocks.AsBytes(hashes[:]))
}

func (b *batch) finishBatch(challenge *[32]byte, proof []byte) {
	b.Transcript = oracle.Hash("extension/transcript", challenge[:], proof)
	for block := range blocks.ColumnLength - 1 {
		blocks.Transpose((*blocks.Matrix)(b.columns[block][:]))
	}
}
