package vole

import (
	"math/bits"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

// trees holds the correlated GGM trees (Half-Tree, ePrint 2022/1431) of one group
// of digits, one per lane. Level l decides bit l of a leaf's index, and the nodes
// of each level XOR to the sender's delta.
//
// The receiver stores node x at index x XOR d for its digit d, so that no address
// depends on d. Its index 0, the node that it lacks, holds a value that cancels.
//
// The permutation is not a field, because its pointer would misalign the vectors; see blocks.Alignment.
type trees struct {
	// digitMasks[l] is the mask of bit l of the receiver's digits. The sender's are zero.
	digitMasks      [blocks.Depth]blocks.Vector
	nodes, permuted [blocks.LeafCount]blocks.Vector
	// levelSum is the XOR of the upper half of the last level.
	levelSum         blocks.Vector
	totals, weighted [2]blocks.Sums
	sequence         uint64
	// firstIndex is 1 for the receiver, which need not hash the node that it lacks.
	firstIndex int
	_          [blocks.Alignment - 8 - bits.UintSize/8]byte
}

// setKey selects the hash of one VOLE. The salt keeps a corrupt receiver from choosing or predicting it.
func (t *trees) setKey(p *blocks.Permutation, transcript *[32]byte, sequence uint64, response []byte) {
	key := oracle.Hash("vole/key", transcript[:], response[:saltSize])
	p.SetKey(blocks.Block(key[:]))
	t.sequence = sequence
}

// getTweak differs for each VOLE of a setup, digit and purpose. Two hashes of one
// node under one tweak would reveal delta. The purposes are the levels from 1, and
// then the blocks of a leaf's row.
func (t *trees) getTweak(group, purpose int) blocks.Tweak {
	return blocks.Tweak{Sequence: t.sequence, FirstTree: uint32(group * blocks.LaneCount), Purpose: uint32(purpose)}
}

// getOTIndex returns the argument of GetRows and GetChoices for one level of a group.
func getOTIndex(group, level int) int { return group*blocks.Depth + level }

func getTreeMessage(response []byte, group, level int) *blocks.Vector {
	return (*blocks.Vector)(getGroup(response, group)[(level-1)*blocks.VectorSize:])
}

// permuteLeaves is the part of the leaves' hash that all tweaks share.
func (t *trees) permuteLeaves(p *blocks.Permutation) { p.Permute(t.permuted[:], t.nodes[:]) }

// expandLevel replaces the 2^level nodes by their children, and sets levelSum.
func (t *trees) expandLevel(p *blocks.Permutation, group, level int) {
	lower, upper := t.nodes[:1<<level], t.nodes[1<<level:2<<level]
	p.ExpandNodes(t.permuted[:], lower, upper, t.firstIndex, t.getTweak(group, level), &t.digitMasks[level], &t.levelSum)
}

// sumLeaves expands each leaf x to element i of its row r_x. It sets totals to the sum of all r_x, and
// weighted to that of all (x - d)*r_x. The caller has permuted the leaves.
func (t *trees) sumLeaves(p *blocks.Permutation, group, i int) {
	for half := range 2 {
		p.AddHashes(&t.nodes, &t.permuted, t.firstIndex, t.getTweak(group, blocks.Depth+2*i+half), &t.digitMasks, &t.totals[half], &t.weighted[half])
	}
}
