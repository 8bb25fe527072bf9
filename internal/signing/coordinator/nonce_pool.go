package coordinator

import (
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// maxPoolSize is well below wire.NonceWindow, so that a pooled nonce is not evicted while in use.
	maxPoolSize = 256
	// minClientPoolSize applies while a client's requests overlap. It may send all of a group's requests, so its bursts exceed a member's.
	minClientPoolSize = 6
)

// nonceOffer is a signer's commitment, not yet decoded, with the name of its secret nonce.
type nonceOffer struct {
	bootID, id uint64
	commitment [frost.CommitmentSize]byte
}

type servedWaiter struct {
	waiter *attempt
	offer  nonceOffer
}

// noncePool holds one signer's commitments on a coordinator. No safety property
// depends on it: a wrong choice makes the signer decline with wire.StatusRetry.
//
// Each output brings one commitment back and each shortage adds some, so the
// pool grows to the number of concurrent attempts.
type noncePool struct {
	isRunning func(attemptID uint64) bool
	// spareCount offers should remain after takeOffer. It follows the last attempt, so an unused pool costs its signer no further nonce.
	spareCount int

	// On a client, bootID names the connection, and grows with each one to the same boot.
	bootID uint64
	lastID uint64
	// active and prepared hold the offers of the signer's generations, oldest first.
	activeGeneration, preparedGeneration uint64
	active, prepared                     []nonceOffer
	// preparedAt is the coordinator's own active generation when prepared arrived.
	preparedAt uint64
	waiters    []*attempt
	// The first waiter's request covers coveredCount further ones. The others request their own, because a denial brings no commitment back.
	coveredCount int
}

// takeOffer removes an offer from the pool or else queues the attempt, and
// returns the number of commitments that the caller must request.
//
// If the signer prepared a generation before this member started
// switchGeneration, it is probably about to apply the same refresh, and will
// then accept only the prepared generation.
func (p *noncePool) takeOffer(a *attempt, switchGeneration uint64) (offer nonceOffer, isFound bool, requestCount byte) {
	queue := &p.active
	if len(p.prepared) > 0 && p.preparedAt < switchGeneration {
		queue = &p.prepared
	}
	for len(*queue) > 0 && !isFound {
		offer = (*queue)[0]
		*queue = slices.Delete(*queue, 0, 1)
		isFound = p.lastID-offer.id < wire.NonceWindow-maxPoolSize
	}
	if !isFound {
		for len(p.waiters) > 0 && !p.isRunning(p.waiters[0].id) {
			p.waiters[0], p.waiters = nil, p.waiters[1:]
		}
		// The first waiter's request also serves the next ones, because each message costs a busy signer a read.
		switch p.waiters = append(p.waiters, a); {
		case len(p.waiters) == 1:
			requestCount, p.coveredCount = byte(max(p.spareCount, wire.SpareOfferCount)+1), p.spareCount-1
		case p.coveredCount > 0:
			p.coveredCount--
		default:
			requestCount = 1
		}
		return nonceOffer{}, false, requestCount
	}
	if len(p.active) < p.spareCount {
		requestCount = wire.SpareOfferCount
	}
	return offer, true, requestCount
}

// addBatch returns the waiting attempts that it could serve.
func (p *noncePool) addBatch(batch *wire.NonceBatch, localGeneration uint64) (served []servedWaiter) {
	if batch.BootID != p.bootID {
		// A replaced connection may still deliver offers.
		if p.bootID-batch.BootID <= math.MaxUint32 {
			return nil
		}
		p.bootID, p.lastID, p.activeGeneration, p.preparedGeneration = batch.BootID, 0, 0, 0
		p.active, p.prepared = nil, nil
	}
	if batch.ActiveGeneration > p.activeGeneration {
		p.activeGeneration, p.active = batch.ActiveGeneration, nil
		if p.preparedGeneration == p.activeGeneration {
			p.active = p.prepared
		}
		if p.preparedGeneration <= p.activeGeneration {
			p.prepared = nil
		}
	}
	if batch.Generation > max(p.activeGeneration, p.preparedGeneration) {
		p.preparedGeneration, p.prepared, p.preparedAt = batch.Generation, nil, localGeneration
	}
	switch {
	case batch.Generation == p.activeGeneration:
		p.appendOffers(&p.active, batch)
	case batch.Generation > p.activeGeneration && batch.Generation == p.preparedGeneration:
		p.appendOffers(&p.prepared, batch)
	}
	for len(p.waiters) > 0 && len(p.active) > 0 {
		if waiter := p.waiters[0]; p.isRunning(waiter.id) {
			served = append(served, servedWaiter{waiter, p.active[0]})
			p.active = p.active[1:]
		}
		p.waiters[0], p.waiters = nil, p.waiters[1:]
	}
	return served
}

func (p *noncePool) appendOffers(queue *[]nonceOffer, batch *wire.NonceBatch) {
	for index := range len(batch.Commitments) / frost.CommitmentSize {
		offer := nonceOffer{bootID: batch.BootID, id: batch.FirstID + uint64(index)}
		copy(offer.commitment[:], batch.Commitments[index*frost.CommitmentSize:])
		p.lastID = max(p.lastID, offer.id)
		*queue = append(*queue, offer)
	}
	*queue = (*queue)[max(0, len(*queue)-maxPoolSize):]
}
