package coordinator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The coordinator takes the epoch and signer set of the lowest total cost.
const (
	// Costs below costPerLoad rotate among equal members.
	costPerLoad = 1 << 3
	maxLoad     = 1 << 8
	// costPerSuspicion applies to each member of a set that failed in this request.
	costPerSuspicion = 1 << 12
	costPenalized    = 1 << 14
	// costOlderEpoch applies to every epoch but the highest that was reported.
	costOlderEpoch = 1 << 15
	// costPerMiss applies to a member that delayed an attempt of this request.
	costPerMiss = 1 << 16
	// costExpectedDecline applies to a member that is known to be behind the epoch. In a protocol
	// with rounds it also applies to each signer that has reported another of the set as missing.
	costExpectedDecline = 1 << 17
	costFlagged         = 1 << 18
	costPerSetFailure   = 1 << 19
	// A member that has only just missed is preferred to one that has long been silent.
	costSilent      = 1 << 20
	costPerSilentMS = 1 << 10
)

var signerSets = seat.ListSets(seat.Threshold)

// candidate is what one request has learned about one member.
type candidate struct {
	// epoch is the member's own claim, if hasEpoch is set.
	epoch    uint64
	hasEpoch bool
	// excludedUntil delays the next attempt after a decline.
	excludedUntil  time.Time
	exclusionCount int
	retryCount     int
	cost           int
}

// selection is the choice for one attempt. It is empty if signers is zero.
type selection struct {
	epoch   uint64
	signers seat.Set
}

// selectSigners considers the coordinator's own epoch and each that a member has
// claimed, so a false claim costs an attempt but cannot block the request. Using
// an older epoch is safe: once a refresh is saved, no 4 members hold that epoch.
func (c *coordination) selectSigners(now time.Time) (best selection) {
	owner := c.owner
	rotation, freeLoad := owner.role.getRotation(c, now)
	costs, probed := owner.health.computeCosts(now, freeLoad, c.flow.queue.GetLoad().IsCongested())
	// A disconnected member is probed at every selection, which costs no I/O.
	// An attempt with it would only waste the other signers' nonces.
	disconnected := probed.Filter(func(peer seat.Index) bool { return !owner.sendMessage(peer, &wire.Message{Kind: wire.KindProbe}) })
	epochs := append(make([]uint64, 0, seat.Count+1), owner.role.readLocalEpoch(c))
	for index := range seat.Full.All() {
		member := &c.candidates[index]
		costs[index] += member.cost
		if !owner.ownSeat.Has(index) {
			costs[index] += 1 + int((uint64(index)+rotation)%seat.Count)
		} else if !member.hasEpoch {
			costs[index] += costExpectedDecline
		}
		if member.hasEpoch && !slices.Contains(epochs, member.epoch) {
			epochs = append(epochs, member.epoch)
		}
	}
	var bestCost int
	for _, epoch := range epochs {
		signers, cost := c.selectSetForEpoch(epoch, costs, c.overloaded|disconnected, now)
		if epoch < slices.Max(epochs) {
			cost += costOlderEpoch
		}
		if signers != 0 && (best.signers == 0 || cost < bestCost) {
			best, bestCost = selection{epoch, signers}, cost
		}
	}
	return best
}

func (c *coordination) selectSetForEpoch(epoch uint64, costs [seat.Count]int, unusable seat.Set, now time.Time) (best seat.Set, bestCost int) {
	for index := range seat.Full.All() {
		switch member := &c.candidates[index]; {
		case now.Before(member.excludedUntil), member.hasEpoch && member.epoch > epoch:
			unusable = unusable.With(index)
		case member.hasEpoch && member.epoch < epoch:
			costs[index] += costExpectedDecline
		}
	}
	var brokenLinks [seat.Count]seat.Set
	var proven seat.Set
	if c.hasRounds() {
		brokenLinks, proven = c.owner.health.getBrokenLinks(now), c.findProvenSet(now)
	}
	for _, signers := range signerSets {
		if signers&unusable != 0 {
			continue
		}
		if signers == proven && signers.Filter(func(index seat.Index) bool { return costs[index] >= costSilent }) == 0 {
			return signers, 0
		}
		cost := int(c.setFailureCounts[signers]) * costPerSetFailure
		for index := range signers.All() {
			cost += costs[index]
			if brokenLinks[index]&signers != 0 {
				cost += costExpectedDecline
			}
		}
		if best == 0 || cost < bestCost {
			best, bestCost = signers, cost
		}
	}
	return best, bestCost
}

// findProvenSet returns the signers of the coordinator's last signature, if their attempts for this request have
// ended and another set has stalled. In a partition no other set works, and each would take a hedge delay to fail.
func (c *coordination) findProvenSet(now time.Time) seat.Set {
	signers := seat.Set(c.owner.lastSigners.Load())
	var hasEnded, hasOtherStalled bool
	for _, a := range c.attempts {
		if a.signers == signers {
			hasEnded = a.isOver.Load()
		} else if a.hasMissed && !a.isOver.Load() {
			hasOtherStalled = true
		}
	}
	if !hasEnded || !hasOtherStalled || now.Sub(c.lastSetFailureTime) < retry.ComputeBackoff(int(c.setFailureCounts[signers])) {
		return 0
	}
	return signers
}
