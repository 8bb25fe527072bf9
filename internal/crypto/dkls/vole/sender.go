package vole

import (
	"crypto/rand"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

// PendingSender is a VOLE whose sender waits for the Seed. Only one copy of it may be used.
type PendingSender struct {
	// secrets is nil after Erase.
	secrets *senderSecrets
}

type senderSecrets struct {
	inputs   [Length]modq.Element
	weighted [Length][digitCount]modq.Element
}

// senderWorkspace is the scratch memory of Respond.
type senderWorkspace struct {
	trees
	batch    softspoken.SenderBatch
	random   [rowSize + saltSize]byte
	inputs   row
	weighted digitValues
	mu       checkValues
}

var (
	senderSecretPool zeroedPool[senderSecrets]
	senderWorkspaces zeroedPool[senderWorkspace]
)

// Respond checks a request, and appends the response to output. An error erases setup.
func Respond(output []byte, setup *softspoken.Sender, request []byte) (PendingSender, []byte, error) {
	w := senderWorkspaces.acquireValue()
	defer senderWorkspaces.releaseValue(w)
	if err := setup.Extend(request, &w.batch); err != nil {
		return PendingSender{}, nil, err
	}
	output = slices.Grow(output, ResponseSize)[:len(output)+ResponseSize]
	response := output[len(output)-ResponseSize:]
	w.writeCorrections(response)
	w.writeProof(response)
	return w.savePending(), output, nil
}

// writeCorrections draws the inputs and writes the response before its proof.
func (w *senderWorkspace) writeCorrections(response []byte) {
	rand.Read(w.random[:])
	for i := range w.inputs {
		// The product reduces an input that is not below q.
		w.inputs[i] = modq.Load(w.random[i*modq.Size:]).MultiplyAdd(1, modq.Element{})
	}
	copy(response, w.random[rowSize:])
	w.setKey(&w.batch.Transcript, w.batch.Sequence, response)
	for group := range groupCount {
		w.nodes[1] = *w.batch.GetRows(getOTIndex(group, 0))
		blocks.Xor(&w.nodes[0], &w.nodes[1], &w.batch.Delta)
		for level := 1; level < blocks.Depth; level++ {
			w.expandLevel(group, level)
			blocks.Xor(getTreeMessage(response, group, level), &w.levelSum, w.batch.GetRows(getOTIndex(group, level)))
		}
		w.permuteNodes(len(w.nodes))
		for i := range w.inputs {
			w.sumLeaves(group, i)
			for lane := range blocks.LaneCount {
				digit, total, sum := group*blocks.LaneCount+lane, getLaneSum(&w.totals, lane), getLaneSum(&w.trees.weighted, lane)
				w.inputs[i].MultiplySubtract(1, &total).Store(getCorrection(response, digit, i))
				w.weighted[i][digit] = modq.PropagateCarries(sum.Low0, sum.Low1, sum.Low2, sum.Low3, sum.High0, sum.High1, sum.High2, sum.High3)
			}
		}
	}
}

func (w *senderWorkspace) writeProof(response []byte) {
	challenge, combiner := deriveChallenge(&w.batch.Transcript, response)
	combiner.Combine(&w.inputs[0], &w.inputs[1], &w.inputs[2]).Store(response[proofOffset:])
	for digit := range digitCount {
		combineRow(&combiner, &w.weighted, digit).Store(w.mu[digit*modq.Size:])
	}
	digest := w.mu.computeDigest(&challenge)
	copy(response[proofOffset+modq.Size:], digest[:])
}

func (w *senderWorkspace) savePending() PendingSender {
	secrets := senderSecretPool.acquireValue()
	copy(secrets.inputs[:], w.inputs[:])
	copy(secrets.weighted[:], w.weighted[:])
	return PendingSender{secrets: secrets}
}

// Finish returns the sender's output for the receiver's seed, which may be any
// value. It erases p, because the inputs are one-time pads.
func (p *PendingSender) Finish(seed *Seed) (*Half, error) {
	if p.secrets == nil {
		return nil, softspoken.ErrErased
	}
	defer p.Erase()
	g := gadgets.Get().(*gadget)
	defer gadgets.Put(g)
	g.expandSeed(seed)
	result := &Half{Key: *seed}
	for i := range Length {
		p.secrets.inputs[i].CopyToScalar(&result.Factors[i])
		modq.SumProducts(g.elements[:], p.secrets.weighted[i][:]).CopyToScalar(&result.Shares[i])
	}
	return result, nil
}

// Erase zeroes the secrets of p. Finish then returns softspoken.ErrErased.
func (p *PendingSender) Erase() {
	if p.secrets != nil {
		senderSecretPool.releaseValue(p.secrets)
		p.secrets = nil
	}
}
