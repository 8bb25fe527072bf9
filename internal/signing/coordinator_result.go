package signing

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
		if self := c.service.config.Seat; agreeing.Has(self) {
			return c.denials[self]
		}
		return denial
	}
	return nil
}

func (c *coordination) completeAttempt(a *attempt) {
	service, now := c.service, c.service.scheduler.Now()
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
		service.flagSigners(faultySigners, "malformed output")
		c.excludeMembers(faultySigners, now)
		if faultySigners == 0 && len(c.invalidAttempts) < seat.Threshold {
			c.invalidAttempts = append(c.invalidAttempts, a)
		}
	}
	service.metrics.invalidSignatures.Inc()
	c.recordSetFailure(a, now)
	c.advanceRequest()
}

// recordSuccess keeps what later requests can learn from the valid attempt.
func (c *coordination) recordSuccess(valid *attempt, now time.Time) {
	service := c.service
	service.latencies[c.request.KeyID.Scheme].addSample(now.Sub(valid.startTime))
	if !valid.hasMissed {
		service.health.recordTimelyOutputs(valid.signers)
	}
	if valid.epoch > c.signedEpoch && !c.hasOwnShare(valid.epoch) {
		service.mutex.Lock()
		service.signedEpochs[c.request.KeyID.Shard] = valid.epoch
		service.mutex.Unlock()
	}
	if len(c.attempts) == 1 {
		return
	}
	service.health.penalizePeers((seat.Full &^ valid.signers).Filter(func(index seat.Index) bool {
		member := &c.candidates[index]
		return c.denials[index] != nil || service.isClient() && c.suspects.Has(index) || member.hasEpoch && member.epoch > valid.epoch
	}), now)
	// One of the 4 signers that agreed on the key's record is honest.
	if record := valid.keyRecords[valid.getFirstSigner()]; c.key.PublicKey == nil {
		for _, a := range c.attempts {
			service.flagSigners(a.signers.Filter(func(signer seat.Index) bool {
				return len(a.outputs[signer]) > 0 && !bytes.Equal(a.keyRecords[signer], record)
			}), "false key record")
		}
	}
	for _, invalid := range c.invalidAttempts {
		if invalid.epoch == valid.epoch {
			service.flagSigners(c.protocol.identifyFaultySigners(invalid, valid), "invalid partial signature")
		}
	}
}

// hasOwnShare reports whether the coordinator holds a share of epoch or a later one.
func (c *coordination) hasOwnShare(epoch uint64) bool {
	self := c.service.config.Seat
	return self.IsValid() && c.candidates[self].hasEpoch && c.candidates[self].epoch >= epoch
}

func (c *coordination) finishRequest(result *Result, err error) {
	service, scheme := c.service, c.request.KeyID.Scheme
	c.isFinished, c.hasSucceeded = true, err == nil
	if c.timer != nil {
		c.timer.Stop()
	}
	c.discardAttempts(len(c.attempts))
	now, windowSize := service.scheduler.Now(), service.getWindowSize(scheme)
	service.mutex.Lock()
	delete(service.requests, c.id)
	started := service.queues[scheme].removeRequest(c, windowSize, now)
	service.mutex.Unlock()
	service.metrics.activeRequests.Dec()
	service.metrics.countRequest(scheme, err)
	if err == nil {
		service.metrics.durations[scheme].Observe(now.Sub(c.startTime).Seconds())
	}
	c.done(result, err)
	for _, next := range started {
		next.runTask(next.advanceRequest)
	}
}

func (c *coordination) buildOverloadError() error {
	code := apierror.Overloaded
	if c.service.isClient() && c.overloaded.GetSize() < seat.Threshold {
		// Fewer than 4 may all be corrupt, and a member may reach signers that the client cannot.
		code = apierror.Unavailable
	}
	return apierror.New(code, "the signing queues of seats %v in group %d are full; retry with backoff",
		formatSeats(c.overloaded), c.request.KeyID.Group)
}

func (c *coordination) buildTimeoutError() error {
	c.service.mutex.Lock()
	isOverloaded := c.service.queues[c.request.KeyID.Scheme].isOverloaded(c.service.scheduler.Now())
	c.service.mutex.Unlock()
	if isOverloaded {
		return apierror.New(apierror.Overloaded, "group %d is saturated, and did not sign within %v; retry with backoff", c.request.KeyID.Group, c.timeout)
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
		detail = fmt.Sprintf(" (seats %v replied%s)", formatSeats(c.responsive), detail)
	}
	return apierror.New(apierror.NoQuorum,
		"no %d members of group %d gave a valid signature within %v%s; retry, and check `dilmun status`",
		seat.Threshold, c.request.KeyID.Group, c.timeout, detail)
}

func formatSeats(seats seat.Set) string {
	var indexes []int
	for index := range seats.All() {
		indexes = append(indexes, int(index))
	}
	return fmt.Sprint(indexes)
}
