package exchange

import (
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// SetContribution replaces, after RoundDeal, p's contribution to seed number.
func (p *Participant) SetContribution(number int, contribution sharing.Seed) {
	p.attempts[0].seeds[number] = contribution
}

// SealDeal encrypts p's contributions to recipient.
func (p *Participant) SealDeal(recipient seat.Index) ([]byte, error) {
	return p.attempts[0].sealSeedsTo(purposeDeal, recipient)
}

// ComputeDealDigest exports computeDealDigest.
var ComputeDealDigest = computeDealDigest
