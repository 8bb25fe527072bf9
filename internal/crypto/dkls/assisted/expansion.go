package assisted

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"iter"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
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

func (p *Party) newStream(purpose byte, seed []byte) cipher.Stream {
	return cipher.NewCTR(newCipher(oracle.Hash("helper/prf", p.context[:], []byte{purpose}, seed)), zeroNonce[:])
}

// chunkLength VOLEs are expanded at a time, so that a batch needs little memory besides its result.
const chunkLength = 16

// chunk is the scratch memory of one step, which must zero it.
type chunk struct {
	a, masks [vole.Length * chunkLength]modq.Element
	chi      [chunkLength]modq.Element
	bytes    [len(triples) * vole.Length * chunkLength * modq.Size]byte
}

// listChunks yields the index of each chunk's first VOLE, and its length. It zeroes the elements of c before each, and all of c in the end.
func (p *Party) listChunks(c *chunk) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for first := 0; first < p.batch.Count && yield(first, min(chunkLength, p.batch.Count-first)); first += chunkLength {
			clear(c.a[:])
			clear(c.masks[:])
			clear(c.chi[:])
			processors.YieldToForeground()
		}
		*c = chunk{}
	}
}

// combination is a sum of PRF streams with public weights.
type combination struct {
	streams []cipher.Stream
	weights []int64
}

func (s *combination) addStream(stream cipher.Stream, weight int) {
	s.streams, s.weights = append(s.streams, stream), append(s.weights, int64(weight))
}

// addElements adds the next elements of s to sums.
func (c *chunk) addElements(sums []modq.Element, s *combination) {
	size := len(sums) * modq.Size
	for i, stream := range s.streams {
		stream.XORKeyStream(c.bytes[i*size:], zeroBytes[:size])
	}
	modq.SumMultiples(sums, s.weights, c.bytes[:])
}

var zeroBytes [chunkLength * pairSize]byte

// combineFactors gives sign times a'(x) or chi'(x) of each VOLE, at this member's x.
func (p *Party) combineFactors(endpoint seat.Index, sign int) *combination {
	purpose, factors := byte(purposeReceiverFactor), &combination{}
	if endpoint == p.batch.Sender {
		purpose = purposeSenderFactor
	}
	for triple, value := range p.listTriples(p.self) {
		factors.addStream(p.newStream(purpose, p.getSeeds(endpoint)[triple][:]), sign*value)
	}
	return factors
}

// combineMasks gives weight times the sum of the masks of the channels with peers.
func (p *Party) combineMasks(peers seat.Set, weight int) *combination {
	masks := &combination{}
	for peer := range peers.All() {
		masks.addStream(p.newStream(purposeMask, p.channelKeys[peer][:]), weight)
	}
	return masks
}

// buildReply is a helper's last step.
func (p *Party) buildReply() Message {
	weight := lagrangeWeights[p.getX(p.self)]
	sign := cmp.Compare(weight, 0)
	a, chi, masks := p.combineFactors(p.batch.Sender, 1), p.combineFactors(p.batch.Receiver, sign), p.combineMasks(seat.NewSet(p.batch.Sender), -1)
	size, c := vole.Length*p.batch.Count*modq.Size, new(chunk)
	reply := bufferpool.Get(size + tagSize)[:size]
	for first, length := range p.listChunks(c) {
		products := c.a[:vole.Length*length]
		c.addElements(products, a)
		c.addElements(c.chi[:length], chi)
		for index := range length {
			factor := c.chi[index].MultiplyAdd(uint8(sign*weight), modq.Element{})
			for i := vole.Length * index; i < vole.Length*(index+1); i++ {
				products[i] = products[i].Multiply(factor)
			}
		}
		c.addElements(products, masks)
		for i := range products {
			products[i].Store(reply[(vole.Length*first+i)*modq.Size:])
		}
	}
	return p.sealMessage(p.batch.Receiver, KindReply, reply)
}

func (p *Party) acceptReply(from seat.Index, body []byte) error {
	reply, err := p.openMessage(from, KindReply, body, len(p.replySums)*modq.Size)
	if err == nil {
		modq.SumMultiples(p.replySums, []int64{1}, reply)
		clear(reply)
	}
	return err
}

// expandPairSeed puts the part of a chunk's VOLEs in c.bytes, and sets their keys.
func (c *chunk) expandPairSeed(pairStream cipher.Stream, halves []vole.Half) {
	pairStream.XORKeyStream(c.bytes[:], zeroBytes[:len(halves)*pairSize])
	for index := range halves {
		halves[index].Key = [keySize]byte(c.bytes[(index+1)*pairSize-keySize:])
	}
}

func (c *chunk) getAlpha(index, i int) modq.Element {
	return modq.Load(c.bytes[index*pairSize+i*modq.Size:])
}

func (c *chunk) getBeta(index int) modq.Element { return c.getAlpha(index, vole.Length) }

// finishReceiver draws the pair seed only now, when the replies have fixed the sender's input.
func (p *Party) finishReceiver() ([]Message, []vole.Half, error) {
	seed := make([]byte, keySize, keySize+tagSize)
	rand.Read(seed)
	chi, pairStream, halves, c := p.combineFactors(p.self, 1), p.newStream(purposePair, seed), make([]vole.Half, p.batch.Count), new(chunk)
	for first, length := range p.listChunks(c) {
		c.addElements(c.chi[:length], chi)
		c.expandPairSeed(pairStream, halves[first:][:length])
		for index := range length {
			half, factor := &halves[first+index], c.getBeta(index).MultiplyAdd(1, c.chi[index])
			factor.CopyToScalar(&half.Factors[0])
			for i := range vole.Length {
				c.getAlpha(index, i).Multiply(factor).Add(p.replySums[(first+index)*vole.Length+i]).CopyToScalar(&half.Shares[i])
			}
		}
	}
	return []Message{p.sealMessage(p.batch.Sender, KindPairSeed, seed)}, halves, nil
}

func (p *Party) finishSender(body []byte) ([]vole.Half, error) {
	seed, err := p.openMessage(p.batch.Receiver, KindPairSeed, body, keySize)
	if err != nil {
		return nil, err
	}
	defer clear(seed)
	a, masks, pairStream := p.combineFactors(p.self, 1), p.combineMasks(p.batch.getHelpers(), 1), p.newStream(purposePair, seed)
	halves, c := make([]vole.Half, p.batch.Count), new(chunk)
	for first, length := range p.listChunks(c) {
		c.addElements(c.a[:vole.Length*length], a)
		c.addElements(c.masks[:vole.Length*length], masks)
		c.expandPairSeed(pairStream, halves[first:][:length])
		for index := range length {
			for i := range vole.Length {
				half, factor := &halves[first+index], c.a[index*vole.Length+i]
				c.getAlpha(index, i).MultiplyAdd(1, factor).CopyToScalar(&half.Factors[i])
				factor.Multiply(c.getBeta(index)).Add(c.masks[index*vole.Length+i]).CopyToScalar(&half.Shares[i])
			}
		}
	}
	return halves, nil
}
