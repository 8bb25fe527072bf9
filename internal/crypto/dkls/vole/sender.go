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
	values [Length][digitCount]modq.Element
	inputs [Length]modq.Element
}

// senderWorkspace is the scratch memory of Respond.
type senderWorkspace struct {
	batch softspoken.SenderBatch
	workspace
	random [rowSize + saltSize]byte
	inputs row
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
	var p blocks.Permutation
	w.setKey(&p, &w.batch.Transcript, w.batch.Sequence, response)
	for group := range groupCount {
		w.nodes[1] = *w.batch.GetRows(getOTIndex(group, 0))
		blocks.Xor(&w.nodes[0], &w.nodes[1], &w.batch.Delta)
		for level := 1; level < blocks.Depth; level++ {
			w.expandLevel(&p, group, level)
			blocks.Xor(getTreeMessage(response, group, level), &w.levelSum, w.batch.GetRows(getOTIndex(group, level)))
		}
		w.permuteLeaves(&p)
		for i := range w.inputs {
			w.sumLeaves(&p, group, i)
			input := w.random[i*modq.Size:]
			modq.EncodeDifferences(getCorrection(response, group*blocks.LaneCount, i), rowSize, input, &w.totals)
			// The digits are zero, so any element can replace the corrections.
			w.setValues(group, i, input, 0)
		}
	}
}

func (w *senderWorkspace) writeProof(response []byte) {
	challenge, thetas := deriveChallenge(&w.batch.Transcript, response)
	eta := thetas[0].Multiply(w.inputs[0]).Add(thetas[1].Multiply(w.inputs[1])).Add(w.inputs[2])
	eta.Store(response[proofOffset:])
	digest := w.computeMu(&challenge, &thetas, eta)
	copy(response[proofOffset+modq.Size:], digest[:])
}

func (w *senderWorkspace) savePending() PendingSender {
	secrets := senderSecretPool.acquireValue()
	copy(secrets.inputs[:], w.inputs[:])
	copy(secrets.values[:], w.values[:])
	return PendingSender{secrets: secrets}
}

// Finish returns the sender's output for the receiver's seed, which may be any
// value. It erases p, because the inputs are one-time pads.
func (p *PendingSender) Finish(seed *Seed) (Half, error) {
	if p.secrets == nil {
		return Half{}, softspoken.ErrErased
	}
	defer p.Erase()
	g := gadgets.Get().(*gadget)
	defer gadgets.Put(g)
	g.expandSeed(seed)
	result := Half{Key: *seed}
	for i := range Length {
		p.secrets.inputs[i].CopyToScalar(&result.Factors[i])
		modq.Element{}.Subtract(modq.SumProducts(g.elements[:], p.secrets.values[i][:])).CopyToScalar(&result.Shares[i])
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
