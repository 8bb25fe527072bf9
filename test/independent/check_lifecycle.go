package main

import (
	"bytes"
	"slices"
	"time"
)

const (
	minDeletionDelay = 5 * time.Minute
	// maxDeletionLag is the time after the delay within which docs/cli.md promises the deletion.
	maxDeletionLag = 3 * time.Minute
)

// lifecycleCodes are the refusals that depend on a key's state or owner.
var lifecycleCodes = []string{"key_disabled", "key_deleted", "permission_denied", "conflict"}

var stateAfterOperation = map[string]string{
	"create_keys": "enabled", "enable_key": "enabled", "disable_key": "disabled",
	"cancel_deletion": "disabled", "schedule_deletion": "pending_deletion",
}

// write is one change of a key, with all attempts that share its request ID. It takes effect between start and
// end. A write that was never acknowledged may take effect at any later time, or never.
type write struct {
	interval
	first    event
	deadline time.Duration // delete_at or recover_at from the acknowledgement, or 0
	// pendingOwner is set if the write starts a recovery.
	pendingOwner []byte
}

// register holds the writes to a key's state, its owner or its pending recovery.
type register []*write

// hasCandidate reports whether a write that satisfies the predicate can be the latest at some time during e.
// It ignores e's own write.
func (r register) hasCandidate(e event, predicate func(*write) bool) bool {
	return slices.ContainsFunc(r, func(w *write) bool {
		isOwnWrite := w.first.Start == e.Start && w.first.Op == e.Op
		return !isOwnWrite && w.start <= e.End && predicate(w) &&
			!slices.ContainsFunc(r, func(later *write) bool { return w.end < later.start && later.end < e.Start })
	})
}

type keyModel struct {
	state, owner, recovery register
	sessionEnds            register
	confirmedReads         []event
	byRequestID            map[string]*write
	deletedAt              time.Duration // the end of the first answer that reported the deletion as final
}

func (m *keyModel) addAttempt(e event) {
	w := m.byRequestID[e.RequestID]
	if w == nil {
		w = &write{interval: interval{e.Start, endOfTime}, first: e}
		if e.RequestID != "" {
			m.byRequestID[e.RequestID] = w
		}
		if e.Op == "start_recovery" {
			w.pendingOwner = m.getPendingOwner(e)
		}
		if slices.Contains(recoveryOperations, e.Op) {
			m.recovery = append(m.recovery, w)
		}
		if stateAfterOperation[e.Op] != "" {
			m.state = append(m.state, w)
		}
		if e.Op == "set_owner" || e.Op == "create_keys" {
			m.owner = append(m.owner, w)
		}
		if e.Op == "set_owner" || e.Op == "revoke_sessions" {
			m.sessionEnds = append(m.sessionEnds, w)
		}
	}
	if e.Code == "" && e.End < w.end {
		w.end = e.End
		if len(e.Keys) > 0 {
			w.deadline = getDeadline(e.Op, e.Keys[0])
		}
	}
}

func isKeyChange(op string) bool {
	return op != "create_keys" && (stateAfterOperation[op] != "" || op == "revoke_sessions" || slices.Contains(recoveryOperations, op))
}

func (c *checker) checkLifecycles() {
	models := map[string]*keyModel{}
	for _, e := range c.selectSuccesses("create_keys") {
		for _, key := range e.Keys {
			if models[key.KeyID] == nil {
				models[key.KeyID] = &keyModel{byRequestID: map[string]*write{}, deletedAt: endOfTime}
			}
			models[key.KeyID].addAttempt(e)
		}
	}
	requests := slices.DeleteFunc(slices.Clone(c.events), func(e event) bool {
		return e.Route == "" || e.ExpectedCode != "" || models[e.KeyID] == nil
	})
	rejections := c.listRejections()
	for _, e := range requests {
		model := models[e.KeyID]
		if isKeyChange(e.Op) && (e.Code == "" || e.IsRetryable && e.Outcome != outcomeRejected && !rejections.coversRequest(e)) {
			model.addAttempt(e)
		}
		isDeleted := e.Code == "key_deleted" || (len(e.Keys) == 1 && e.Keys[0].State == "deleted")
		// A recovery order undoes a deletion that became final only on a lost branch.
		if isDeleted && !c.lostBranches[getShardID(e.KeyID).group].overlapsRange(e.Start, e.End) {
			model.deletedAt = min(model.deletedAt, e.End)
		}
		if e.Op == "get_key" && e.IsConfirmed {
			model.confirmedReads = append(model.confirmedReads, e)
		}
	}
	for keyID, model := range models {
		for _, scenario := range c.abandonments[getShardID(keyID).group] {
			model.addAborts(scenario)
		}
		c.addCompletions(model)
		c.addRecoveryOrders(model, getShardID(keyID).group)
	}
	for _, e := range requests {
		// The copy of a rejected request gets the first one's code, whatever the key's present state.
		if c.mayMissChanges(e) {
			c.noteCounts["key state and owner not checked: Sign after a false declare-intact"]++
		} else if c.mayBeHeld(e) {
			c.noteCounts["allowed refusal: key_disabled before fleet resume-signing"]++
		} else if !e.IsRetryable && e.Session != nil {
			c.checkSessionAnswer(models[e.KeyID], e)
		} else if !e.IsRetryable && (e.Label != probeRejectedCopy || e.Code == "") {
			c.checkKeyAnswer(models[e.KeyID], e)
		}
	}
}

// checkDeletionTimes checks delete_at_ms in the answer to a first attempt. A repetition may return another record.
func (c *checker) checkDeletionTimes() {
	isSent := map[string]bool{}
	for _, e := range c.selectEvents("schedule_deletion") {
		isRepetition := e.RequestID != "" && isSent[e.RequestID]
		isSent[e.RequestID] = true
		if isRepetition || len(e.Keys) != 1 {
			continue
		}
		delayStart := time.Duration(e.Keys[0].DeleteAtMs)*time.Millisecond - e.Delay
		if e.Route == routeCLI {
			c.require(ruleDeletionTime, delayStart <= e.End+maxDeletionLag, e, "the delay starts %v after the answer, limit %v", delayStart-e.End, maxDeletionLag)
		}
		if e.Delay >= minDeletionDelay && e.Route == routeJSON {
			c.require(ruleDeletionTime, delayStart.Milliseconds() == e.ExpiresAtMs, e, "the delay starts at %d ms, expected expires_at_ms %d", delayStart.Milliseconds(), e.ExpiresAtMs)
		} else if e.Delay >= minDeletionDelay {
			c.require(ruleDeletionTime, delayStart >= e.Start, e, "the delay starts %v before the request", e.Start-delayStart)
		}
	}
}

// checkUnconfirmedRecord allows one member's record to be outdated, but requires an earlier write of its state and its owner.
func (c *checker) checkUnconfirmedRecord(m *keyModel, e event) {
	key := e.Keys[0]
	hasState := slices.ContainsFunc(m.state, func(w *write) bool {
		state := stateAfterOperation[w.first.Op]
		return w.start <= e.End && (state == key.State || state == "pending_deletion" && key.State == "deleted")
	})
	hasOwner := slices.ContainsFunc(m.owner, func(w *write) bool { return w.start <= e.End && bytes.Equal(w.first.NewOwner, key.Owner) })
	c.require(ruleKeyState, hasState, e, "the state %s was never set", key.State)
	c.require(ruleOwner, hasOwner, e, "the owner was never set")
}

// isTickDue reports whether the group must have logged a tick between dueTime and the start of e, with no delay suspended.
func (c *checker) isTickDue(e event, dueTime time.Duration) bool {
	group, since := getShardID(e.KeyID).group, e.Start-deletionGrace
	return since >= dueTime && c.canRefresh(group, since, e.Start) && !c.suspensions[group].overlapsRange(since, e.Start)
}

// checkZeroShares requires that a share is 0 only if the delay of a deletion of its key has passed, or in an import's slot without a key.
func (c *checker) checkZeroShares() {
	deletions := c.selectEvents("schedule_deletion")
	importedSlots := map[shardID][]int{}
	for _, e := range c.selectSuccesses("create_keys") {
		if e.Import != nil && len(e.Keys) == 1 {
			id := e.Keys[0].KeyID
			importedSlots[getShardID(id)] = append(importedSlots[getShardID(id)], getSlot(id))
		}
	}
	for _, e := range c.selectEvents("inspect_disks") {
		for _, slot := range slices.Compact(slices.Sorted(slices.Values(e.ZeroSlots))) {
			if slots, servesImports := importedSlots[getShardID(e.KeyID)]; servesImports && !slices.Contains(slots, slot) {
				continue
			}
			mayBeDeleted := slices.ContainsFunc(deletions, func(deletion event) bool {
				return deletion.Start+deletion.Delay <= e.End && deletion.Outcome != outcomeRejected &&
					getShardID(deletion.KeyID) == getShardID(e.KeyID) && getSlot(deletion.KeyID) == slot
			})
			c.require(ruleDeletion, mayBeDeleted, e, "the share in slot %d is 0, but its key is not deleted", slot)
		}
	}
}

// checkKeyAnswer requires a state and an owner that explain a definite answer.
func (c *checker) checkKeyAnswer(m *keyModel, e event) {
	mayBeIn := func(states ...string) bool {
		return m.state.hasCandidate(e, func(w *write) bool { return slices.Contains(states, stateAfterOperation[w.first.Op]) })
	}
	mayBeDeleted := func() bool {
		// delete_at_ms is rounded to milliseconds.
		return m.state.hasCandidate(e, func(w *write) bool { return w.first.Delay > 0 && w.start+w.first.Delay <= e.End+time.Millisecond })
	}
	isAuthorizedBy := func(w *write) bool {
		set := decodeOwner(w.first.NewOwner)
		if e.Op == "start_recovery" {
			return set.hasRecoveryOwner() && bytes.Equal(set.recoveryOwner, e.SigningOwner)
		}
		return len(set.owners) == 0 || set.hasOwner(e.SigningOwner)
	}
	mayHaveRecovery := func(isPending bool) bool {
		return m.recovery.hasCandidate(e, func(w *write) bool { return (w.pendingOwner != nil) == isPending })
	}
	needsOwner := e.Op == "sign" || e.Op == "revoke_sessions" || slices.Contains(recoveryOperations, e.Op)
	earlier := m.byRequestID[e.RequestID]
	isRepetition := isKeyChange(e.Op) && earlier != nil && earlier.start < e.Start

	switch {
	case isRepetition && earlier.end < e.Start && e.Code != "":
		c.require(ruleKeyState, false, e, "the repetition of an acknowledged request failed with %s", e.Code)
	case e.Code == "key_disabled":
		c.require(ruleKeyState, mayBeIn("disabled", "pending_deletion"), e, "an enabled key was refused as disabled")
	case e.Code == "key_deleted":
		c.require(ruleDeletion, mayBeDeleted(), e, "reported as deleted before any deletion delay had passed")
	case e.Code == "conflict" && e.Op == "cancel_recovery":
		c.require(ruleOwnerRecovery, mayBeIn("pending_deletion") || mayHaveRecovery(false), e, "a pending recovery could not be cancelled")
	case e.Code == "conflict":
		c.require(ruleKeyState, mayBeIn("pending_deletion") || (e.Op == "cancel_deletion" && mayBeIn("enabled", "disabled")), e, "the key's state allows this change")
	case e.Code == "permission_denied":
		c.require(ruleOwner, needsOwner && m.owner.hasCandidate(e, func(w *write) bool { return !isAuthorizedBy(w) }), e, "the current owner was refused")
	case e.Code != "":
		// checkErrors and checkCredentials check the other codes.
	case e.Op == "get_key" || isRepetition:
		if key := e.Keys; len(key) == 1 && !e.IsConfirmed {
			c.checkUnconfirmedRecord(m, e)
		} else if len(key) == 1 {
			c.require(ruleKeyState, mayBeIn(key[0].State) || (key[0].State == "deleted" && mayBeDeleted()), e, "the state %s is outdated or was never set", key[0].State)
			if key[0].State == "pending_deletion" {
				deleteAt := time.Duration(key[0].DeleteAtMs) * time.Millisecond
				c.require(ruleDeletion, !c.isTickDue(e, deleteAt), e, "still pending %v after delete_at", e.Start-deleteAt)
				c.checkDeadlineExtension(ruleDeletion, "schedule_deletion", m.state, e)
			}
			c.require(ruleOwner, m.owner.hasCandidate(e, func(w *write) bool { return bytes.Equal(w.first.NewOwner, key[0].Owner) }), e, "the owner is outdated or was never set")
			c.checkPendingRecovery(m, e)
		}
	case e.Op == "sign" || isKeyChange(e.Op):
		c.require(ruleDeletion, e.Start < m.deletedAt, e, "succeeded after the deletion was reported as final")
		if needsOwner {
			c.require(ruleOwner, m.owner.hasCandidate(e, isAuthorizedBy), e, "succeeded without the signature of the owner that the operation needs")
		}
		if e.Op == "start_recovery" && len(e.Keys) == 1 {
			c.checkRecoveryTime(e)
		} else if e.Op == "cancel_recovery" {
			c.require(ruleOwnerRecovery, mayHaveRecovery(true), e, "cancelled a recovery that was not pending")
			isCancellable := func(w *write) bool { return w.pendingOwner != nil && !c.isOverdue(m, w, e) }
			c.require(ruleOwnerRecovery, !mayHaveRecovery(true) || m.recovery.hasCandidate(e, isCancellable), e, "cancelled after the first tick that follows recover_at")
		}
		switch e.Op {
		case "sign":
			c.require(ruleKeyState, mayBeIn("enabled"), e, "signed after the key was disabled")
		case "cancel_deletion":
			isCancellable := func(w *write) bool { return !c.isOverdue(m, w, e) }
			c.require(ruleDeletion, m.state.hasCandidate(e, isCancellable), e, "cancelled after the first tick that follows delete_at")
		default:
			c.require(ruleKeyState, mayBeIn("enabled", "disabled"), e, "changed while a deletion was pending")
		}
	}
}
