package assisted

import (
	"crypto/cipher"
	"crypto/rand"
	"iter"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// triples holds, for each triple of helpers, the x of the two helpers outside it. They are the roots of its polynomial.
var triples = [...][2]int{{1, 2}, {1, 3}, {1, 4}, {1, 5}, {2, 3}, {2, 4}, {2, 5}, {3, 4}, {3, 5}, {4, 5}}

// lagrangeWeights interpolate a polynomial of degree 4 at 0. The index is x.
var lagrangeWeights = [...]int{1: 5, -10, 10, -5, 1}

const helperTripleCount = 6

type tripleSeeds [len(triples)][keySize]byte

// The purposes of a PRF stream.
const (
	purposeSenderFactor = iota
	purposeReceiverFactor
	purposeMask
	purposePair
)

// pairSize is the part of the pair seed's stream that one VOLE takes: alpha_0, alpha_1, beta and k.
const pairSize = (vole.Length+1)*modq.Size + keySize

// getX returns the evaluation point of a helper, and 0 for an endpoint.
func (p *Party) getX(member seat.Index) int {
	if helpers := p.batch.getHelpers(); helpers.Has(member) {
		return helpers.GetPosition(member) + 1
	}
	return 0
}

// listTriples yields the index of each triple whose seeds a member has, and the value of its polynomial there.
func (p *Party) listTriples(member seat.Index) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		x := p.getX(member)
		for triple, roots := range triples {
			if value := (x - roots[0]) * (x - roots[1]); value != 0 && !yield(triple, value) {
				return
			}
		}
	}
}

// fillStream sets stream to the PRF of seed.
func (p *Party) fillStream(stream []byte, purpose byte, seed []byte) {
	clear(stream)
	cipher.NewCTR(newCipher(oracle.Hash("helper/prf", p.context[:], []byte{purpose}, seed)), zeroNonce[:]).XORKeyStream(stream, stream)
}

// addElements adds weight times the encoded elements to sums. The weight is public.
func addElements(sums []modq.Element, weight int, encodings []byte) {
	for i := range sums {
		if element := modq.Load(encodings[i*modq.Size:]); weight > 0 {
			sums[i] = element.MultiplyAdd(uint8(weight), sums[i])
		} else {
			sums[i] = sums[i].Subtract(element.MultiplyAdd(uint8(-weight), modq.Element{}))
		}
	}
}

// evaluateFactors returns scale times a'(x) or chi'(x) of each VOLE, at this member's x. The caller must zero the result.
func (p *Party) evaluateFactors(endpoint seat.Index, scale int) []modq.Element {
	purpose, count := byte(purposeReceiverFactor), p.batch.Count
	if endpoint == p.batch.Sender {
		purpose, count = purposeSenderFactor, vole.Length*count
	}
	factors, stream := make([]modq.Element, count), make([]byte, count*modq.Size)
	defer clear(stream)
	for triple, value := range p.listTriples(p.self) {
		p.fillStream(stream, purpose, p.getSeeds(endpoint)[triple][:])
		addElements(factors, scale*value, stream)
	}
	return factors
}

func multiplyElements(a, b modq.Element) modq.Element {
	return modq.SumProducts([]modq.Element{a}, []modq.Element{b})
}

// buildReply is a helper's last step.
func (p *Party) buildReply() Message {
	a, chi := p.evaluateFactors(p.batch.Sender, 1), p.evaluateFactors(p.batch.Receiver, lagrangeWeights[p.getX(p.self)])
	defer clear(a)
	defer clear(chi)
	for i := range a {
		a[i] = multiplyElements(a[i], chi[i/vole.Length])
	}
	reply := make([]byte, len(a)*modq.Size, len(a)*modq.Size+tagSize)
	p.fillStream(reply, purposeMask, p.channelKeys[p.batch.Sender][:])
	addElements(a, -1, reply)
	for i := range a {
		a[i].Store(reply[i*modq.Size:])
	}
	return p.sealMessage(p.batch.Receiver, KindReply, reply)
}

func (p *Party) acceptReply(from seat.Index, body []byte) error {
	reply, err := p.openMessage(from, KindReply, body, len(p.replySums)*modq.Size)
	if err == nil {
		addElements(p.replySums, 1, reply)
		clear(reply)
	}
	return err
}

// expandPairSeed returns the halves. It sets the key of each, and leaves the rest to setHalf.
func (p *Party) expandPairSeed(seed []byte, setHalf func(half *vole.Half, index int, alpha *[vole.Length]modq.Element, beta modq.Element)) []vole.Half {
	halves, stream := make([]vole.Half, p.batch.Count), make([]byte, p.batch.Count*pairSize)
	defer clear(stream)
	p.fillStream(stream, purposePair, seed)
	var alpha [vole.Length]modq.Element
	defer clear(alpha[:])
	for index := range halves {
		values := stream[index*pairSize:]
		for i := range alpha {
			alpha[i] = modq.Load(values[i*modq.Size:])
		}
		halves[index].Key = [keySize]byte(values[pairSize-keySize:])
		setHalf(&halves[index], index, &alpha, modq.Load(values[vole.Length*modq.Size:]))
	}
	return halves
}

// finishReceiver draws the pair seed only now, when the replies have fixed the sender's input.
func (p *Party) finishReceiver() ([]Message, []vole.Half, error) {
	seed, chi := make([]byte, keySize, keySize+tagSize), p.evaluateFactors(p.self, 1)
	defer clear(chi)
	rand.Read(seed)
	halves := p.expandPairSeed(seed, func(half *vole.Half, index int, alpha *[vole.Length]modq.Element, beta modq.Element) {
		factor := beta.MultiplyAdd(1, chi[index])
		factor.CopyToScalar(&half.Factors[0])
		for i := range alpha {
			multiplyElements(alpha[i], factor).Add(p.replySums[index*vole.Length+i]).CopyToScalar(&half.Shares[i])
		}
	})
	return []Message{p.sealMessage(p.batch.Sender, KindPairSeed, seed)}, halves, nil
}

func (p *Party) finishSender(body []byte) ([]vole.Half, error) {
	seed, err := p.openMessage(p.batch.Receiver, KindPairSeed, body, keySize)
	if err != nil {
		return nil, err
	}
	a := p.evaluateFactors(p.self, 1)
	masks, stream := make([]modq.Element, len(a)), make([]byte, len(a)*modq.Size)
	defer clear(seed)
	defer clear(a)
	defer clear(masks)
	defer clear(stream)
	for helper := range p.batch.getHelpers().All() {
		p.fillStream(stream, purposeMask, p.channelKeys[helper][:])
		addElements(masks, 1, stream)
	}
	return p.expandPairSeed(seed, func(half *vole.Half, index int, alpha *[vole.Length]modq.Element, beta modq.Element) {
		for i := range alpha {
			factor := a[index*vole.Length+i]
			alpha[i].MultiplyAdd(1, factor).CopyToScalar(&half.Factors[i])
			multiplyElements(factor, beta).Add(masks[index*vole.Length+i]).CopyToScalar(&half.Shares[i])
		}
	}), nil
}
