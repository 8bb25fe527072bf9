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

// addAborts adds the writes by which a scenario that loses a log ends the key's deletion and recovery.
func (m *keyModel) addAborts(scenario interval) {
	m.state = m.appendAborts(m.state, scenario, "schedule_deletion", "cancel_deletion", func(key keyRecord) bool { return key.State == "disabled" })
	m.recovery = m.appendAborts(m.recovery, scenario, "start_recovery", "cancel_recovery", func(key keyRecord) bool { return len(key.PendingOwner) == 0 })
}

// appendAborts adds a write of abortOp for each write of startOp that may be the latest during the scenario. The first confirmed read that shows
// an abort acknowledges it. So does the end of the scenario, if the delay was certainly pending throughout.
func (m *keyModel) appendAborts(writes register, scenario interval, startOp, abortOp string, isAborted func(keyRecord) bool) register {
	result := writes
	for _, pending := range writes {
		if pending.first.Op != startOp || !writes.hasCandidate(event{Start: scenario.start, End: scenario.end}, func(w *write) bool { return w == pending }) {
			continue
		}
		abort := &write{interval: interval{max(scenario.start, pending.start), endOfTime}, first: event{Op: abortOp}}
		if pending.end < scenario.start && pending.deadline > scenario.end &&
			!writes.hasCandidate(event{Start: scenario.start, End: scenario.end}, func(w *write) bool { return w != pending }) {
			abort.end = scenario.end
		}
		for _, read := range m.confirmedReads {
			if read.Start > pending.end && read.End >= abort.start && isAborted(read.Keys[0]) {
				abort.end = min(abort.end, read.End)
			}
		}
		result = append(result, abort)
	}
	return result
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
