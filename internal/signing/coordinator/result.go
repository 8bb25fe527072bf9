package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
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
	c.hedger.RecordSuccess(now.Sub(valid.startTime), valid.isExtra)
	if c.hasRounds() {
		owner.health.clearBrokenLinks(valid.signers)
		owner.lastSigners.Store(uint32(valid.signers))
	}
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
		return c.denials[index] != nil || c.suspects.Has(index) || member.hasEpoch && member.epoch > valid.epoch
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
	owner := c.owner
	c.isFinished = true
	if c.timer != nil {
		c.timer.Stop()
	}
	c.discardAttempts(len(c.attempts))
	owner.mutex.Lock()
	delete(owner.requests, c.id)
	owner.mutex.Unlock()
	owner.config.OnResult(c.request.KeyID.Scheme, owner.config.Scheduler.Now().Sub(c.startTime), err)
	c.done(result, err)
	if c.flow != nil {
		c.flow.queue.RemoveEntry(&c.entry, apierror.GetCode(err) == apierror.Overloaded || apierror.GetCode(err) == apierror.NoQuorum)
	}
}

// buildRefusal explains why a request got no signature in time. The group is overloaded unless each set
// of 4 has failed, or has a member that is disconnected, silent to probes, refused by a signer, or has declined for another reason.
func (c *coordination) buildRefusal() error {
	owner, group, now := c.owner, c.request.KeyID.Group, c.owner.config.Scheduler.Now()
	declined := (seat.Full &^ c.overloaded).Filter(func(index seat.Index) bool { return c.candidates[index].exclusionCount > 0 })
	missing := declined | c.suspects | owner.health.getSilentPeers(now, RequestTimeout/2)
	if slices.ContainsFunc(signerSets, func(signers seat.Set) bool { return signers&missing == 0 && c.setFailureCounts[signers] == 0 }) {
		return apierror.NewOverloaded(admission.RetryAfter, "group %d cannot sign all %v requests of credential %q in time", group, c.request.KeyID.Scheme, c.request.CredentialID)
	}
	detail := ""
	for index, denial := range c.denials {
		if denial != nil {
			detail = fmt.Sprintf(", and seat %d reported %s", index, denial.Code)
		}
	}
	return apierror.New(apierror.NoQuorum, "no %d members of group %d gave a valid signature in time (seats %v are silent or declined%s); retry, and check `dilmun status`",
		seat.Threshold, group, missing, detail)
}
