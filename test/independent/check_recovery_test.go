package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	recoveryOwner = []byte("recovery owner")
	nextOwner     = []byte("next owner")
	firstSet      = ownerSet{[][]byte{firstOwner, secondOwner}, recoveryOwner, minDeletionDelay}.encodeValue()
	recoveredSet  = ownerSet{[][]byte{nextOwner}, recoveryOwner, minDeletionDelay}.encodeValue()
)

// addOwnerRequest adds a request for the second key, and returns a pointer as addEvent does.
func (f *fixture) addOwnerRequest(op string, signingOwner, newOwner []byte, code string) *event {
	e := f.addRequest(op, code)
	e.KeyID, e.SigningOwner, e.NewOwner = f.keys[1].KeyID, signingOwner, newOwner
	if code == "" {
		e.Keys[0] = f.keys[1]
	}
	return e
}

// startRecovery gives the second key firstSet, and starts its recovery with a request that expires in 1 s.
func (f *fixture) startRecovery(signingOwner []byte) *event {
	f.addOwnerRequest("set_owner", firstOwner, firstSet, "")
	e := f.addOwnerRequest("start_recovery", signingOwner, nextOwner, "")
	e.Route, e.ExpiresAtMs = routeJSON, (e.Start + time.Second).Milliseconds()
	f.keys[1].Owner, f.keys[1].RecoverAtMs = firstSet, e.ExpiresAtMs+minDeletionDelay.Milliseconds()
	e.Keys[0] = f.keys[1]
	return e
}

// signAs signs with the second key, in an epoch that P7 allows at any time.
func (f *fixture) signAs(signingOwner []byte) {
	e := f.addSignature(1, "")
	e.SigningOwner, e.Epoch = signingOwner, uint64(f.now)
	f.setAuditEpoch(e.Epoch)
}

func (f *fixture) readOwners(owner, pendingOwner []byte) {
	e := f.addOwnerRequest("get_key", nil, nil, "")
	e.IsConfirmed, e.Keys[0].Owner, e.Keys[0].PendingOwner = true, owner, pendingOwner
}

func (f *fixture) passRecoveryDelay() { f.now += time.Second + minDeletionDelay }

// afterRecoveryStart returns a function that starts a valid recovery, and then calls extend.
func afterRecoveryStart(extend func(*fixture)) func(*fixture) {
	return func(f *fixture) {
		f.startRecovery(recoveryOwner)
		extend(f)
	}
}

var plantedOwnerViolations = []plantedViolation{
	{ruleOwner, "second owner refused", afterRecoveryStart(func(f *fixture) { f.addOwnerRequest("sign", secondOwner, nil, "permission_denied") })},
	{ruleOwner, "second owner cannot cancel", afterRecoveryStart(func(f *fixture) {
		f.addOwnerRequest("cancel_recovery", secondOwner, nil, "permission_denied")
	})},
	{ruleOwner, "recovery owner signs", afterRecoveryStart(func(f *fixture) { f.signAs(recoveryOwner) })},
	{ruleOwner, "recovery owner sets the owner", afterRecoveryStart(func(f *fixture) { f.addOwnerRequest("set_owner", recoveryOwner, nextOwner, "") })},
	{ruleOwner, "recovery owner deletes", afterRecoveryStart(func(f *fixture) { f.addOwnerRequest("schedule_deletion", recoveryOwner, nil, "") })},
	{ruleOwner, "recovery owner cancels", afterRecoveryStart(func(f *fixture) { f.addOwnerRequest("cancel_recovery", recoveryOwner, nil, "") })},
	{ruleOwner, "recovery owner refused", afterRecoveryStart(func(f *fixture) {
		f.addOwnerRequest("start_recovery", recoveryOwner, nextOwner, "permission_denied")
	})},
	{ruleOwner, "owner starts a recovery", func(f *fixture) { f.startRecovery(firstOwner) }},
	{ruleOwner, "next owner signs early", afterRecoveryStart(func(f *fixture) { f.now += minDeletionDelay; f.signAs(nextOwner) })},
	{ruleOwner, "cancelled recovery completes", afterRecoveryStart(func(f *fixture) {
		f.addOwnerRequest("cancel_recovery", secondOwner, nil, "")
		f.passRecoveryDelay()
		f.signAs(nextOwner)
	})},
	{ruleOwner, "recovery completes after set_owner", afterRecoveryStart(func(f *fixture) {
		f.addOwnerRequest("set_owner", secondOwner, firstSet, "")
		f.passRecoveryDelay()
		f.readOwners(recoveredSet, nil)
	})},
	{ruleOwner, "former owner signs after a recovery", afterRecoveryStart(func(f *fixture) {
		f.passRecoveryDelay()
		f.readOwners(recoveredSet, nil)
		f.signAs(firstOwner)
	})},
	{ruleOwnerRecovery, "not shown", afterRecoveryStart(func(f *fixture) { f.readOwners(firstSet, nil) })},
	{ruleOwnerRecovery, "dropped after the delay", afterRecoveryStart(func(f *fixture) { f.passRecoveryDelay(); f.readOwners(firstSet, nil) })},
	{ruleOwnerRecovery, "pending after the cancellation", afterRecoveryStart(func(f *fixture) {
		f.addOwnerRequest("cancel_recovery", firstOwner, nil, "")
		f.readOwners(firstSet, recoveredSet)
	})},
	{ruleOwnerRecovery, "never completes", afterRecoveryStart(func(f *fixture) {
		f.passRecoveryDelay()
		f.now += deletionGrace
		f.readOwners(firstSet, recoveredSet)
	})},
	{ruleOwnerRecovery, "groundless conflict", afterRecoveryStart(func(f *fixture) { f.addOwnerRequest("cancel_recovery", firstOwner, nil, "conflict") })},
	{ruleOwnerRecovery, "cancellation without a recovery", func(f *fixture) { f.addOwnerRequest("cancel_recovery", firstOwner, nil, "") }},
	{ruleOwnerRecovery, "short delay", func(f *fixture) { f.startRecovery(recoveryOwner).Keys[0].RecoverAtMs-- }},
}

func TestCheckerAcceptsACompletedRecovery(t *testing.T) {
	f := newFixture()
	f.startRecovery(recoveryOwner)
	f.readOwners(firstSet, recoveredSet)
	f.signAs(secondOwner)
	f.addOwnerRequest("sign", recoveryOwner, nil, "permission_denied")
	f.addOwnerRequest("sign", nextOwner, nil, "permission_denied")
	f.passRecoveryDelay()
	f.signAs(nextOwner)
	f.readOwners(recoveredSet, nil)
	f.addOwnerRequest("sign", firstOwner, nil, "permission_denied")
	result := checkHistory(f.events)
	require.Empty(t, result.findings)
	require.Equal(t, 1, result.noteCounts["completed recoveries"])
}

func TestCheckerRequiresThatALostLogEndsARecovery(t *testing.T) {
	for _, pendingOwner := range [][]byte{nil, recoveredSet} {
		f := newFixture()
		f.startRecovery(recoveryOwner)
		f.addEvent(event{Op: "scenario", Label: "reboot_and_replace"})
		f.readOwners(firstSet, pendingOwner)
		require.Equal(t, pendingOwner == nil, len(checkHistory(f.events).findings) == 0)
	}
}
