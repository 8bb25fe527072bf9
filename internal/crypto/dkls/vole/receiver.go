package vole

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

// PendingReceiver is a VOLE whose receiver waits for the response. Only one copy of it may be used.
type PendingReceiver struct {
	// batch is nil after Erase.
	batch *softspoken.ReceiverBatch
}

var (
	receiverBatches    zeroedPool[softspoken.ReceiverBatch]
	receiverWorkspaces zeroedPool[workspace]
)

// Start appends the request of a new VOLE to output.
func Start(output []byte, setup *softspoken.Receiver) (PendingReceiver, []byte, error) {
	batch := receiverBatches.acquireValue()
	output, err := setup.Extend(output, batch)
	if err != nil {
		return PendingReceiver{}, nil, err
	}
	return PendingReceiver{batch: batch}, output, nil
}

// Finish checks the response, then draws the gadget's seed, and returns the
// receiver's output. It erases p whatever the result, because a check may reveal digits.
func (p *PendingReceiver) Finish(response []byte) (Half, error) {
	if p.batch == nil {
		return Half{}, softspoken.ErrErased
	}
	defer p.Erase()
	if !isWellFormed(response) {
		return Half{}, ErrMalformed
	}
	w := receiverWorkspaces.acquireValue()
	defer receiverWorkspaces.releaseValue(w)
	w.firstIndex = 1
	var permutation blocks.Permutation
	w.setKey(&permutation, &p.batch.Transcript, p.batch.Sequence, response)
	for group := range groupCount {
		w.rebuildTrees(&permutation, p.batch, response, group)
		w.applyCorrections(&permutation, response, group)
	}
	if !w.isConsistent(&p.batch.Transcript, response) {
		return Half{}, ErrCheckFailed
	}

	// With a seed that the sender can compute from its response, it could select the factor.
	result := Half{}
	rand.Read(result.Key[:])
	g := gadgets.Get().(*gadget)
	defer gadgets.Put(g)
	g.expandSeed(&result.Key)
	modq.SumSmallProducts(g.elements[:], w.digits[:]).CopyToScalar(&result.Factors[0])
	for i := range Length {
		modq.SumProducts(g.elements[:], w.values[i][:]).CopyToScalar(&result.Shares[i])
	}
	return result, nil
}

func isWellFormed(response []byte) bool {
	if len(response) != ResponseSize {
		return false
	}
	for group := range groupCount {
		for corrections := getGroup(response, group)[treeMessageSize:]; len(corrections) > 0; corrections = corrections[modq.Size:] {
			if !modq.Load(corrections).IsCanonical() {
				return false
			}
		}
	}
	return modq.Load(response[proofOffset:]).IsCanonical()
}

// spreadBits returns a word whose byte i is bit i of bits.
func spreadBits(bits byte) uint64 {
	const ones = 0x0101010101010101
	return (uint64(bits)*ones&0x8040201008040201 + 0x7f*ones) >> 7 & ones
}

// rebuildTrees sets the digits of a group, and every leaf but the one that each digit names.
func (w *workspace) rebuildTrees(p *blocks.Permutation, batch *softspoken.ReceiverBatch, response []byte, group int) {
	var digits uint64
	for level := range blocks.Depth {
		choices := batch.GetChoices(getOTIndex(group, level))
		blocks.SetMask(&w.digitMasks[level], choices)
		digits |= spreadBits(choices) << level
	}
	binary.LittleEndian.PutUint64(w.digits[group*blocks.LaneCount:], digits)
	w.nodes[1] = *batch.GetRows(getOTIndex(group, 0))
	for level := 1; level < blocks.Depth; level++ {
		// The message XOR the row is the sum of the upper half, which fixes the sibling of index 0.
		w.expandLevel(p, group, level)
		sibling := &w.nodes[1<<level]
		blocks.Xor(sibling, sibling, &w.levelSum)
		blocks.Xor(sibling, sibling, getTreeMessage(response, group, level))
		blocks.Xor(sibling, sibling, batch.GetRows(getOTIndex(group, level)))
	}
}

// applyCorrections sets values to d*(sum of r_x + correction) - sum of x*r_x, in which r_d cancels.
func (w *workspace) applyCorrections(p *blocks.Permutation, response []byte, group int) {
	w.permuteLeaves(p)
	for i := range w.values {
		w.sumLeaves(p, group, i)
		w.setValues(group, i, getCorrection(response, group*blocks.LaneCount, i), rowSize)
	}
}

// isConsistent is check 3.
func (w *workspace) isConsistent(transcript *[32]byte, response []byte) bool {
	challenge, thetas := deriveChallenge(transcript, response)
	digest := w.computeMu(&challenge, &thetas, modq.Load(response[proofOffset:]))
	return subtle.ConstantTimeCompare(digest[:], response[proofOffset+modq.Size:]) == 1
}

// Erase zeroes the secrets of p. Finish then returns softspoken.ErrErased.
func (p *PendingReceiver) Erase() {
	if p.batch != nil {
		receiverBatches.releaseValue(p.batch)
		p.batch = nil
	}
}
