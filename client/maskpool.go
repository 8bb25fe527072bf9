package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
)

const (
	// A reservation is repeated for reservationLifetime, which ends before its signature expires.
	reservationLifetime = time.Minute
	// maskLifetime counts from the first signature of a reservation. The group keeps that for auth.MaxLifetime after the signature's expiry.
	maskLifetime = auth.MaxLifetime - time.Minute
	// Once the stale shards of a pool exceed its successful reservations by maxWastedCount, it makes one reservation per wasteInterval.
	// A corrupt member can report each shard as stale, and a group has only so many.
	maxWastedCount = 32
	wasteInterval  = time.Minute
)

// maskPool reserves the slots of one group and curve for all imports of a client. It has one reservation in flight, for the keys
// that wait, and keeps the masks of those that have left for later ones. Each mask is in the pool or has one holder.
// One that expires in the pool needs no erasure, because no tweak relates it to a key.
type maskPool struct {
	queue  *importQueue
	scheme Scheme

	mutex sync.Mutex
	masks []reservedMask
	// waiters and bulkWaiters hold a chan maskResult for each key, and are empty unless masks is.
	// They take turns.
	waiters, bulkWaiters list.List
	wasBulk              bool
	// cancelAttempt is nil unless fillPool runs.
	cancelAttempt context.CancelFunc

	// Only fillPool uses the other fields. pending is the reservation that has failed last, or nil.
	pending       *reservation
	wastedCount   int
	lastWasteTime time.Time
}

// reservedMask points to the only copy of its secret.
type reservedMask struct {
	*importshare.Mask
	group     uint16
	expiresAt time.Time
}

type maskResult struct {
	mask reservedMask
	err  error
}

// takeMask returns a mask that no tweak has used, or the error of the next failed attempt.
func (p *maskPool) takeMask(ctx context.Context, isBulk bool) (reservedMask, error) {
	results := make(chan maskResult, 1)
	p.mutex.Lock()
	element := p.getWaiters(isBulk).PushBack(results)
	if p.distributeMasks(); p.countWaiters() > 0 && p.cancelAttempt == nil {
		p.cancelAttempt = func() {}
		go p.fillPool()
	}
	p.mutex.Unlock()
	select {
	case result := <-results:
		return result.mask, result.err
	case <-ctx.Done():
	}
	p.mutex.Lock()
	if p.getWaiters(isBulk).Remove(element); p.countWaiters() == 0 && p.cancelAttempt != nil {
		p.cancelAttempt()
	}
	p.mutex.Unlock()
	if len(results) > 0 {
		if result := <-results; result.err == nil {
			p.returnMask(result.mask)
		}
	}
	return reservedMask{}, ctx.Err()
}

// returnMask takes a mask whose tweak has not left the process. Two public tweaks of one mask would show the difference of their keys.
func (p *maskPool) returnMask(mask reservedMask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.masks = append(p.masks, mask)
	p.distributeMasks()
}

func (p *maskPool) distributeMasks() {
	for now := time.Now(); len(p.masks) > 0 && p.countWaiters() > 0; p.masks = p.masks[1:] {
		if now.Before(p.masks[0].expiresAt) {
			p.answerWaiter(maskResult{mask: p.masks[0]})
		}
	}
}

func (p *maskPool) getWaiters(isBulk bool) *list.List {
	if isBulk {
		return &p.bulkWaiters
	}
	return &p.waiters
}

func (p *maskPool) countWaiters() int { return p.waiters.Len() + p.bulkWaiters.Len() }

func (p *maskPool) answerWaiter(result maskResult) {
	if p.getWaiters(!p.wasBulk).Len() > 0 {
		p.wasBulk = !p.wasBulk
	}
	waiters := p.getWaiters(p.wasBulk)
	waiters.Remove(waiters.Front()).(chan maskResult) <- result
}

// fillPool runs until no key waits.
func (p *maskPool) fillPool() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.countWaiters() > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		p.cancelAttempt = cancel
		p.mutex.Unlock()
		masks, signedAt, err := p.reserveMasks(ctx)
		p.mutex.Lock()
		for i := range masks {
			p.masks = append(p.masks, reservedMask{&masks[i], p.queue.group, signedAt.Add(maskLifetime)})
		}
		p.distributeMasks()
		for err != nil && ctx.Err() == nil && p.countWaiters() > 0 {
			p.answerWaiter(maskResult{err: err})
		}
		cancel()
	}
	p.cancelAttempt = nil
}

// reserveMasks makes one attempt. The group may have applied a failed reservation, so the next attempt repeats it.
func (p *maskPool) reserveMasks(ctx context.Context) (_ []importshare.Mask, signedAt time.Time, _ error) {
	for minShard := uint32(0); ; {
		if p.wastedCount >= maxWastedCount && time.Since(p.lastWasteTime) < wasteInterval {
			return nil, signedAt, apierror.New(apierror.NoCapacity, "members of group %d have reported the shards of %d reservations as older than their last start, so it now gets one per %v",
				p.queue.group, p.wastedCount, wasteInterval)
		}
		p.queue.waitForTokens(reservationTokenCount)
		if p.pending == nil || time.Since(p.pending.createdAt) > reservationLifetime {
			p.mutex.Lock()
			count := min(max(p.countWaiters(), 1), auth.MaxCreateCount)
			p.mutex.Unlock()
			p.pending = newReservation(p.queue.client, p.queue.group, p.scheme, count, minShard)
		}
		attempted := p.pending
		masks, err := attempted.fetchMasks(ctx)
		if stale, isStale := errors.AsType[staleShardError](err); isStale {
			p.pending, p.wastedCount, p.lastWasteTime, minShard = nil, min(p.wastedCount+1, maxWastedCount), time.Now(), stale.shard+1
			continue
		}
		if err == nil {
			p.pending, p.wastedCount = nil, max(p.wastedCount-1, 0)
		}
		return masks, attempted.createdAt, err
	}
}
