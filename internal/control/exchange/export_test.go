package exchange

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// CloneWithContribution returns a copy of p, after RoundDeal, with another contribution to seed number.
func (p *Participant) CloneWithContribution(number int, contribution sharing.Seed) *Participant {
	clone := *p
	clone.seeds = slices.Clone(p.seeds)
	clone.seeds[number] = contribution
	return &clone
}

// SealDeal encrypts p's contributions to recipient.
func (p *Participant) SealDeal(recipient seat.Index) ([]byte, error) {
	return p.sealSeedsTo(purposeDeal, recipient)
}

// ComputeDealDigest exports computeDealDigest.
var ComputeDealDigest = computeDealDigest
