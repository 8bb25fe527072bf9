// Package softspoken is the maliciously secure OT extension SoftSpokenOT (Roy,
// ePrint 2022/192) for the repetition code, with a Fiat-Shamir challenge.
//
// A setup is directed. StartSetup, AcceptSetup and PendingSender.Finish create
// it from one batch of base OTs; Receiver.Extend and Sender.Extend then derive
// any number of correlated OTs. Whether a check fails can depend on the sender's
// secret delta, so the first failure erases the Sender. No type here is safe for
// concurrent use.
package softspoken

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/baseot"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

const (
	// treeDepth is the paper's k; journal/ecdsa.md has the figures for others.
	treeDepth = blocks.Depth
	leafCount = blocks.LeafCount
	// columnCount is the bit length of delta.
	columnCount = baseot.Count
	treeCount   = columnCount / treeDepth
	// A group has one tree per lane.
	groupCount = treeCount / blocks.LaneCount
	nodeSize   = 32

	// A setup response is
	//
	//	base OT response | per tree: (per level: 2 masked sums) | XOR of the leaf tags | hash of all leaf tags
	treeMessageSize = (2*treeDepth + 1) * nodeSize
	treesSize       = treeCount*treeMessageSize + nodeSize
	// SetupResponseSize is the length of the message that AcceptSetup returns.
	SetupResponseSize = baseot.ResponseSize + treesSize
)

// The errors of a setup or an extension.
var (
	ErrMalformed   = errors.New("OT extension message has a wrong length or sequence number")
	ErrCheckFailed = errors.New("OT consistency check failed")
	ErrErased      = errors.New("OT setup has been erased")
)

type node = [nodeSize]byte

// party is the state that both roles keep.
type party struct {
	// seeds holds one seed per leaf.
	seeds [groupCount][leafCount]blocks.Vector
	// scratch holds no secret between extensions.
	scratch [leafCount + 1]blocks.Vector
	// transcript is the hash of the context, of both setup messages and of the leaf
	// tags. A sender can compute it only after it has fixed delta by opening each tree.
	transcript [32]byte
	// sequence is the number of the next extension.
	sequence uint64
	isErased bool
}

// Receiver is the party that knows every leaf and chooses one row per OT.
type Receiver struct{ party }

// Sender is the party that knows both rows of every OT. In each tree it lacks
// the leaf whose index is that tree's part of delta. It stores leaf x at index
// x XOR delta, so that no memory access depends on delta; index 0 is zero.
type Sender struct {
	// deltaMasks has one block per bit of delta.
	deltaMasks blocks.Matrix
	party
	// Bit b of the part of the tree in lane i of group g is bit 32g + 8b + i of delta.
	delta blocks.Block
}

// PendingSender is a Sender that waits for the setup response.
type PendingSender struct {
	context [32]byte
	request []byte
	// base is nil after Erase.
	base *baseot.Receiver
}

// StartSetup returns the first setup message. The context must be unique and
// name both parties in their roles.
func StartSetup(context [32]byte) (*PendingSender, []byte) {
	base, request := baseot.NewReceiver(context)
	return &PendingSender{context: context, request: request, base: base}, request
}

// AcceptSetup builds one GGM tree per treeDepth base OTs and returns the second
// setup message, which lets the sender compute all leaves but one of each.
func AcceptSetup(context [32]byte, request []byte) (*Receiver, []byte, error) {
	pads, response, err := baseot.Respond(context, request)
	if err != nil {
		return nil, nil, err
	}
	defer clear(pads[:])
	r := new(Receiver)
	var nodes [leafCount]node
	defer clear(nodes[:])
	tags := make([]byte, 0, treeCount*leafCount*nodeSize)
	defer clear(tags[:cap(tags)])
	for tree := range treeCount {
		processors.YieldToForeground()
		rand.Read(nodes[0][:])
		for level := range treeDepth {
			sums := expandLevel(&context, &nodes, level, 0, 0)
			for side := range sums {
				xorNode(&sums[side], &pads[tree*treeDepth+level][side])
				response = append(response, sums[side][:]...)
			}
		}
		var tagSum node
		for leaf := range nodes {
			tag := r.expandLeaf(&context, tree, leaf, &nodes[leaf])
			xorNode(&tagSum, &tag)
			tags = append(tags, tag[:]...)
		}
		response = append(response, tagSum[:]...)
	}
	proof := oracle.Hash("tree/proof", context[:], tags)
	response = append(response, proof[:]...)
	r.transcript = oracle.Hash("setup", context[:], request, response, tags)
	return r, response, nil
}

// Finish rebuilds the punctured trees and checks that they are consistent. It
// erases p whatever the result.
func (p *PendingSender) Finish(response []byte) (*Sender, error) {
	if p.base == nil {
		return nil, ErrErased
	}
	defer p.Erase()
	if len(response) != SetupResponseSize {
		return nil, ErrMalformed
	}
	pads, err := p.base.Finish(response[:baseot.ResponseSize])
	if err != nil {
		return nil, err
	}
	defer clear(pads[:])
	s := new(Sender)
	tags := make([]byte, 0, treeCount*leafCount*nodeSize)
	defer clear(tags[:cap(tags)])
	for tree := range treeCount {
		processors.YieldToForeground()
		message := response[baseot.ResponseSize+tree*treeMessageSize:][:treeMessageSize]
		tags = p.rebuildTree(s, tree, message, p.base.Choices[tree*treeDepth:], pads[tree*treeDepth:], tags)
	}
	proof := oracle.Hash("tree/proof", p.context[:], tags)
	if subtle.ConstantTimeCompare(proof[:], response[len(response)-nodeSize:]) != 1 {
		s.Erase()
		return nil, ErrCheckFailed
	}
	s.transcript = oracle.Hash("setup", p.context[:], p.request, response, tags)
	return s, nil
}

// rebuildTree sets one tree's seeds and bits of delta in s, and appends its
// leaf tags to tags in the receiver's order.
func (p *PendingSender) rebuildTree(s *Sender, tree int, message, choices []byte, pads []baseot.Pad, tags []byte) []byte {
	var nodes, leafTags [leafCount]node
	defer clear(nodes[:])
	defer clear(leafTags[:])
	punctured := 0
	for level := range treeDepth {
		// The base OT opens the side that the path to the punctured leaf does not take.
		choice := choices[level]
		punctured = punctured<<1 | int(choice^1)
		sums := expandLevel(&p.context, &nodes, level, 1, choice^1)
		maskedSums := message[level*2*nodeSize:]
		nodes[1] = node(maskedSums)
		subtle.ConstantTimeCopy(int(choice), nodes[1][:], maskedSums[nodeSize:2*nodeSize])
		xorNode(&nodes[1], &pads[level])
		xorNode(&nodes[1], &sums[1])
	}
	for bit := range treeDepth {
		index := tree/blocks.LaneCount*treeDepth + bit
		s.delta[index] |= byte(punctured>>bit&1) << (tree % blocks.LaneCount)
		blocks.SetMask(&s.deltaMasks[index], s.delta[index])
	}

	leafTags[0] = node(message[treeMessageSize-nodeSize:])
	for leaf := 1; leaf < leafCount; leaf++ {
		leafTags[leaf] = s.expandLeaf(&p.context, tree, leaf, &nodes[leaf])
		xorNode(&leafTags[0], &leafTags[leaf])
	}
	for bit := range treeDepth {
		previous := leafTags
		for leaf := range leafTags {
			subtle.ConstantTimeCopy(punctured>>bit&1, leafTags[leaf][:], previous[leaf^1<<bit][:])
		}
	}
	for leaf := range leafTags {
		tags = append(tags, leafTags[leaf][:]...)
	}
	return tags
}

// expandLevel replaces the nodes of a level, from index first, by their
// children, which are swapped if flip is 1. It returns the XOR of the new nodes
// at even indexes and that of the new nodes at odd indexes.
func expandLevel(context *[32]byte, nodes *[leafCount]node, level, first int, flip byte) (sums [2]node) {
	for index := 1<<level - 1; index >= first; index-- {
		parent := nodes[index]
		for side := range byte(2) {
			child := &nodes[2*index+int(side)]
			*child = oracle.Hash("tree/node", context[:], parent[:], []byte{side ^ flip})
			xorNode(&sums[side], child)
		}
	}
	return sums
}

// expandLeaf stores the seed of a leaf at the index, and returns its tag.
func (p *party) expandLeaf(context *[32]byte, tree, index int, leaf *node) (tag node) {
	seed := oracle.Hash("tree/seed", context[:], leaf[:])
	defer clear(seed[:])
	copy(blocks.GetBlock(p.seeds[tree/blocks.LaneCount][index:], tree%blocks.LaneCount)[:], seed[:])
	return oracle.Hash("tree/tag", context[:], leaf[:])
}

// DerivePairKey returns a secret that both parties share. It is exactly as old as the setup's other secrets.
func (p *party) DerivePairKey() [32]byte { return oracle.Hash("pair-key", p.transcript[:]) }

func xorNode(target, operand *node) { subtle.XORBytes(target[:], target[:], operand[:]) }

// Erase zeroes the secrets of p. Finish then returns ErrErased.
func (p *PendingSender) Erase() {
	if p.base != nil {
		p.base.Erase()
	}
	p.base = nil
}

// Erase zeroes the seeds. Extend then returns ErrErased.
func (p *party) Erase() { *p = party{isErased: true} }

// Erase zeroes delta and the seeds. Extend then returns ErrErased.
func (s *Sender) Erase() { *s = Sender{party: party{isErased: true}} }
