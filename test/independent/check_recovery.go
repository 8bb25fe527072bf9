package main

import (
	"bytes"
	"slices"
	"time"
)

// recoveryOperations start a recovery, or leave the key without a pending one.
var recoveryOperations = []string{"create_keys", "start_recovery", "cancel_recovery", "set_owner", "schedule_deletion"}

// findOwnerSet returns the latest set that a request gave the key, among those whose recovery owner signed e.
func (m *keyModel) findOwnerSet(e event) ownerSet {
	for _, w := range slices.Backward(m.owner) {
		if set := decodeOwner(w.first.NewOwner); set.hasRecoveryOwner() && bytes.Equal(set.recoveryOwner, e.SigningOwner) {
			return set
		}
	}
	return ownerSet{}
}

// getPendingOwner returns the value that the recovery which e starts gives the key.
func (m *keyModel) getPendingOwner(e event) []byte {
	set := m.findOwnerSet(e)
	set.owners = decodeOwner(e.NewOwner).owners
	return set.encodeValue()
}

// addCompletions adds a write of the owner for each recovery that may still be pending when its delay ends.
// The first confirmed read of the new owner acknowledges that write.
func (c *checker) addCompletions(m *keyModel) {
	for _, start := range slices.Clone(m.recovery) {
		if start.pendingOwner == nil {
			continue
		}
		earliest := max(start.start, time.Duration(start.first.ExpiresAtMs)*time.Millisecond) + decodeOwner(start.pendingOwner).recoveryDelay
		if !m.recovery.hasCandidate(event{Start: earliest, End: earliest}, func(w *write) bool { return w == start }) {
			continue
		}
		completion := &write{interval: interval{earliest, endOfTime}, first: event{Op: "complete_recovery", NewOwner: start.pendingOwner}}
		for _, read := range m.confirmedReads {
			if read.End >= earliest && bytes.Equal(read.Keys[0].Owner, start.pendingOwner) {
				completion.end = min(completion.end, read.End)
			}
		}
		if completion.end != endOfTime {
			c.noteCounts["completed recoveries"]++
		}
		m.owner, m.recovery = append(m.owner, completion), append(m.recovery, completion)
	}
}

// checkPendingRecovery checks the pending owner in a confirmed record.
func (c *checker) checkPendingRecovery(m *keyModel, e event) {
	key := e.Keys[0]
	c.require(ruleOwnerRecovery, m.recovery.hasCandidate(e, func(w *write) bool {
		return bytes.Equal(w.pendingOwner, key.PendingOwner) && (w.first.Op != "complete_recovery" || bytes.Equal(w.first.NewOwner, key.Owner))
	}), e, "the pending owner %x is outdated or was never set", key.PendingOwner)
	if recoverAt := time.Duration(key.RecoverAtMs) * time.Millisecond; len(key.PendingOwner) > 0 {
		c.require(ruleOwnerRecovery, !c.isTickDue(e, recoverAt), e, "still pending %v after recover_at", e.Start-recoverAt)
		c.checkDeadlineExtension(ruleOwnerRecovery, "start_recovery", m.recovery, e)
	}
}

// checkRecoveryTime checks recover_at_ms in the answer to the first attempt of start_recovery.
func (c *checker) checkRecoveryTime(e event) {
	key := e.Keys[0]
	delayStart := time.Duration(key.RecoverAtMs)*time.Millisecond - decodeOwner(key.Owner).recoveryDelay
	c.require(ruleOwnerRecovery, delayStart >= e.Start && (e.Route != routeJSON || delayStart.Milliseconds() == e.ExpiresAtMs),
		e, "the delay starts at %d ms, and expires_at_ms is %d", delayStart.Milliseconds(), e.ExpiresAtMs)
}
