package volepool

import (
	"crypto/subtle"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// maxTokenCount bounds the VOLEs with one peer that tokens name, for all coordinators together. Beyond it
// the oldest is erased. None returns to its batch, because its token could still spend the sender's half.
const maxTokenCount = 4096

// spareOTRate bounds the OT, and the part of the reserve, that clients cause without signing. It is what a member's share of the burst uses, and serves 1,000 clients in 10 s.
const spareOTRate, spareOTBurst = 256, 32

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
	p.updateState(func() { p.issueTokensLocked(lease.Peers, p.getTokenGenerationLocked(), offer) })
}

// IssueSpareTokens is IssueTokens outside a session. It issues all tokens or none, and only from
// the upper half of the stock, so it makes no session wait. Without the helpers it issues spareOTRate per second.
func (p *Pool) IssueSpareTokens(peers seat.Set, offer *wire.ECDSAOffer) (isIssued bool) {
	p.updateState(func() {
		if p.requiredGeneration == 0 || peers.Filter(p.needsOTLocked) != 0 && !p.spareLimiter.AllowN(p.getTime(), 1) {
			return
		}
		isIssued = true
		for peer := range peers.All() {
			link, keptCount := &p.links[peer], minBatchSize/2
			if demand := link.demand.addEvents(1, p.getTime(), demandPeriod); p.needsOTLocked(peer) {
				keptCount = (minDepth + demand) / 2
			}
			isIssued = isIssued && link.received.countVOLEs(p.requiredGeneration) > keptCount
		}
		if isIssued {
			p.issueTokensLocked(peers, p.requiredGeneration, offer)
		}
		for peer := range peers.All() {
			p.refillStockLocked(peer, p.requiredGeneration)
		}
	})
	return isIssued
}

func (p *Pool) issueTokensLocked(peers seat.Set, minGeneration uint64, offer *wire.ECDSAOffer) {
	tokens := offer.Tokens[:]
	for peer := range peers.All() {
		if b, halves := p.selectBatchLocked(peer, minGeneration), &p.links[peer].received; b != nil {
			single := halves.takeVOLE(b, b.firstIndex)
			halves.singles.addSingle(single, maxTokenCount)
			tokens[0].Sender, tokens[0].Token = peer, wire.VOLEToken{ID: single.getFirstID(), Tag: computeTag(&single.halves[0])}
			tokens = tokens[1:]
		}
	}
}
