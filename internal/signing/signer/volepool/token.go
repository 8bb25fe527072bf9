package volepool

import (
	"crypto/subtle"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// maxTokenCount bounds the VOLEs with one peer that tokens name, for all coordinators together. Beyond it
// the oldest is erased. None returns to its batch, because its token could still spend the sender's half.
const maxTokenCount = 512

func computeTag(half *vole.Half) [16]byte {
	tag := oracle.Hash("token", half.Key[:])
	return [16]byte(tag[:])
}

// redeemTokenLocked reports whether the lease has taken the VOLE of b that a token names. An invalid token has no effect.
func (p *Pool) redeemTokenLocked(lease *Lease, b *batch, token *wire.VOLEToken) bool {
	if b == nil || !lease.mayUse(b) {
		return false
	}
	tag := computeTag(&b.halves[token.ID.Index-b.firstIndex])
	isAuthentic := subtle.ConstantTimeCompare(tag[:], token.Tag[:]) == 1
	if isAuthentic {
		p.addVOLELocked(lease, b, token.ID.Index)
	}
	return isAuthentic
}

// IssueTokens sets the tokens of offer to one unused VOLE for each peer of an open lease, where there is one.
func (p *Pool) IssueTokens(lease *Lease, offer *wire.ECDSAOffer) {
	p.updateState(func() {
		tokens := offer.Tokens[:]
		for peer := range lease.Peers.All() {
			if b, halves := p.selectBatchLocked(peer, lease), &p.links[peer].received; b != nil {
				single := halves.takeVOLE(b, b.firstIndex)
				halves.addSingle(single, maxTokenCount)
				tokens[0].Sender, tokens[0].Token = peer, wire.VOLEToken{ID: single.getFirstID(), Tag: computeTag(&single.halves[0])}
				tokens = tokens[1:]
			}
		}
	})
}
