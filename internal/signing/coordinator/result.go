package coordinator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// findDenial returns a denial whose code 4 members have given. Fewer may all be
// lagging: a change of a key is acknowledged by 4.
func (c *coordination) findDenial() *apierror.Error {
	for _, denial := range c.denials {
		agreeing := seat.Full.Filter(func(i seat.Index) bool {
			return denial != nil && c.denials[i] != nil && c.denials[i].Code == denial.Code
		})
		if agreeing.GetSize() < seat.Threshold {
			continue
		}
		// The coordinator's own text cannot come from a corrupt peer.
		for self := range (agreeing & c.owner.ownSeat).All() {
			return c.denials[self]
		}
		return denial
	}
	return nil
}

func (c *coordination) completeAttempt(a *attempt) {
	owner, now := c.owner, c.owner.config.Scheduler.Now()
	a.endAttempt()
	if !a.resolveEpoch() {
		c.advanceRequest()
		return
	}
	key, isValid := a.resolveKey()
	if isValid {
		result, faultySigners := c.protocol.combineOutputs(a, &key)
		if result != nil {
			result.Epoch, result.Signers = a.epoch, a.signers
			c.recordSuccess(a, now)
			c.finishRequest(result, nil)
			return
		}
		owner.FlagSigners(faultySigners, "malformed output")
		c.excludeMembers(faultySigners, now)
		if faultySigners == 0 && len(c.invalidAttempts) < seat.Threshold {
			c.invalidAttempts = append(c.invalidAttempts, a)
		}
	}
	owner.Counters.InvalidSignatures.Add(1)
	c.recordSetFailure(a, now)
	c.advanceRequest()
}

// recordSuccess keeps what later requests can learn from the valid attempt.
func (c *coordination) recordSuccess(valid *attempt, now time.Time) {
	owner := c.owner
	owner.latencies[c.request.KeyID.Scheme].addSample(now.Sub(valid.startTime))
	if !valid.hasMissed {
		owner.health.recordTimelyOutputs(valid.signers)
	}
	if valid.epoch > c.signedEpoch && (!c.local.HasShare || c.local.ShareEpoch < valid.epoch) {
		owner.mutex.Lock()
		owner.signedEpochs[c.request.KeyID.Shard] = valid.epoch
		owner.mutex.Unlock()
	}
	if len(c.attempts) == 1 {
		return
	}
	owner.health.penalizePeers((seat.Full &^ valid.signers).Filter(func(index seat.Index) bool {
		member := &c.candidates[index]
		return c.denials[index] != nil || owner.role.selectPenalizedSuspects(c).Has(index) || member.hasEpoch && member.epoch > valid.epoch
	}), now)
	// One of the 4 signers that agreed on the key's record is honest.
	if record := valid.keyRecords[valid.getFirstSigner()]; c.local.PublicKey == nil {
		for _, a := range c.attempts {
			owner.FlagSigners(a.signers.Filter(func(signer seat.Index) bool {
				return len(a.outputs[signer]) > 0 && !bytes.Equal(a.keyRecords[signer], record)
			}), "false key record")
		}
	}
	for _, invalid := range c.invalidAttempts {
		if invalid.epoch == valid.epoch {
			owner.FlagSigners(c.protocol.identifyFaultySigners(invalid, valid), "invalid partial signature")
		}
	}
}

func (c *coordination) finishRequest(result *Result, err error) {
	owner, scheme := c.owner, c.request.KeyID.Scheme
	c.isFinished, c.hasSucceeded = true, err == nil
	if c.timer != nil {
		c.timer.Stop()
	}
	c.discardAttempts(len(c.attempts))
	now, windowSize := owner.config.Scheduler.Now(), owner.getWindowSize(scheme)
	owner.mutex.Lock()
	delete(owner.requests, c.id)
	started := owner.queues[scheme].removeRequest(c, windowSize, now)
	owner.mutex.Unlock()
	owner.config.OnResult(scheme, now.Sub(c.startTime), err)
	c.done(result, err)
	for _, next := range started {
		next.runTask(next.advanceRequest)
	}
}

func (c *coordination) buildOverloadError() error {
	code := apierror.Overloaded
	if c.overloaded.GetSize() < c.owner.limits.minOverloadedCount {
		code = apierror.Unavailable
	}
	return apierror.New(code, "the signing queues of seats %v in group %d are full; retry with backoff",
		c.overloaded, c.request.KeyID.Group)
}

func (c *coordination) buildTimeoutError() error {
	c.owner.mutex.Lock()
	isOverloaded := c.owner.queues[c.request.KeyID.Scheme].isOverloaded(c.owner.config.Scheduler.Now())
	c.owner.mutex.Unlock()
	if isOverloaded {
		return apierror.New(apierror.Overloaded, "group %d is saturated, and did not sign within %v; retry with backoff", c.request.KeyID.Group, c.owner.limits.requestTimeout)
	}
	if c.overloaded != 0 {
		return c.buildOverloadError()
	}
	detail := ""
	for index, denial := range c.denials {
		if denial != nil {
			detail = fmt.Sprintf(", and seat %d reported %s", index, denial.Code)
		}
	}
	if c.responsive != 0 || detail != "" {
		detail = fmt.Sprintf(" (seats %v replied%s)", c.responsive, detail)
	}
	return apierror.New(apierror.NoQuorum,
		"no %d members of group %d gave a valid signature within %v%s; retry, and check `dilmun status`",
		seat.Threshold, c.request.KeyID.Group, c.owner.limits.requestTimeout, detail)
}
