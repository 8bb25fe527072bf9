package main

import (
	"crypto/ed25519"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/require"
)

// fixture builds a history of group 0, with one key per scheme. Each event follows the previous one.
type fixture struct {
	events []event
	now    time.Duration
	keys   []keyRecord
}

var (
	privateBytes = []byte("a fixed private key of 32 bytes.")
	firstOwner   = []byte("first owner")
	secondOwner  = []byte("second owner")
)

// addEvent returns a pointer that is valid until the next call.
func (f *fixture) addEvent(e event) *event {
	e.Start, e.End = f.now+time.Millisecond, f.now+2*time.Millisecond
	f.now = e.End
	f.events = append(f.events, e)
	return &f.events[len(f.events)-1]
}

func (f *fixture) addStatus(node int, state string) {
	f.addEvent(event{Op: "get_status", Route: routeJSON, Node: node, SeatStates: append(slices.Repeat([]string{"current"}, 6), state)})
}

// addSignature adds the 4 audit records and a valid signature in epoch 2.
func (f *fixture) addSignature(keyIndex int, credentialID string) *event {
	return f.addSignatureBy(keyIndex, credentialID, []int{0, 1, 2, 3})
}

func (f *fixture) addSignatureBy(keyIndex int, credentialID string, signers []int) *event {
	key := f.keys[keyIndex]
	e := event{Op: "sign", Route: routeSDK, Credential: credentialID, KeyID: key.KeyID, PublicKey: key.PublicKey, Epoch: 2,
		Signers: signers, SigningOwner: firstOwner, Message: []byte(hashMessage([]byte(f.now.String())))[:32]}
	privateKey, _ := btcec.PrivKeyFromBytes(privateBytes)
	switch key.Scheme {
	case "ed25519":
		e.Signature = ed25519.Sign(ed25519.NewKeyFromSeed(privateBytes), e.Message)
	case "bip340":
		signature, _ := schnorr.Sign(privateKey, e.Message)
		e.Signature = signature.Serialize()
	default:
		compact := ecdsa.SignCompact(privateKey, e.Message, true)
		e.Signature, e.RecoveryID = compact[1:], int(compact[0]-31)
	}
	for _, node := range e.Signers {
		f.addEvent(event{Op: "audit", Node: node, Credential: credentialID, KeyID: e.KeyID, Detail: hashMessage(e.Message), Epoch: 2, Observed: "signed"})
	}
	return f.addEvent(e)
}

// addRequest adds a request for the first key, and returns a pointer as addEvent does.
func (f *fixture) addRequest(op, code string) *event {
	e := event{Op: op, Route: routeSDK, KeyID: f.keys[0].KeyID, SigningOwner: firstOwner, Code: code, IsRetryable: documentedErrors[code].isRetryable}
	if code != "" && isChange(op) {
		if e.Outcome = outcomeRejected; e.IsRetryable {
			e.Outcome, e.Detail = outcomeUnknown, unknownOutcomeText
		}
	}
	if code == "" {
		e.Keys = []keyRecord{f.keys[0]}
	}
	if op == "schedule_deletion" {
		e.Delay = time.Second
		e.Keys[0].DeleteAtMs = (f.now + e.Delay).Milliseconds() + 1
	}
	return f.addEvent(e)
}

func (f *fixture) addCreation(requestID string, key keyRecord) *event {
	return f.addEvent(event{Op: "create_keys", Route: routeJSON, RequestID: requestID, Scheme: key.Scheme, Count: 1, NewOwner: firstOwner, Keys: []keyRecord{key}})
}

func (f *fixture) addLateSignature() *event {
	e := f.addSignature(0, "")
	e.End += 2100 * time.Millisecond
	return e
}

// addLongDeletion schedules a deletion whose delay starts at the given offset from the request's expiry.
func (f *fixture) addLongDeletion(route string, offset time.Duration) {
	e := f.addRequest("schedule_deletion", "")
	e.Route, e.Delay, e.ExpiresAtMs = route, minDeletionDelay, (e.Start + time.Minute).Milliseconds()
	e.Keys[0].DeleteAtMs = e.ExpiresAtMs + (offset + e.Delay).Milliseconds()
}

// addCredentialRefusal adds a JSON request that node 0 refuses after the given duration.
func (f *fixture) addCredentialRefusal(label, code string, duration time.Duration) {
	e := f.addRequest("sign", code)
	e.Route, e.Label, e.ExpectedCode, e.End = routeJSON, label, code, e.Start+duration
}

// addWaitBurst adds 2*maxWaitingCount concurrent requests, of which waitingCount wait and the rest get overloaded.
func (f *fixture) addWaitBurst(waitingCount int) {
	for range waitingCount {
		f.addCredentialRefusal(probeWaitLimit, "unauthenticated", topologyWait)
	}
	for range 2*maxWaitingCount - waitingCount {
		f.addCredentialRefusal(probeWaitLimit, "overloaded", time.Millisecond)
	}
}

// addAttempt adds a copy of one request over JSON that disables the first key.
func (f *fixture) addAttempt(code string, expiresAtMs int64) {
	e := f.addRequest("disable_key", code)
	e.Route, e.RequestID, e.ExpiresAtMs = routeJSON, "r", expiresAtMs
	if code == "conflict" {
		e.Label = probeRejectedCopy // the key's state need not explain the code
	}
}

func (f *fixture) addChangeRecord(op, requestID string, logIndex uint64) {
	f.addEvent(event{Op: "audit", Label: op, KeyID: f.keys[0].KeyID, RequestID: requestID, LogIndex: logIndex})
}

// addLabelRecords repeats the first creation with a label, and adds its audit records.
func (f *fixture) addLabelRecords(logIndexes ...uint64) {
	f.addCreation("0", f.keys[0]).KeyLabel = "l"
	for _, logIndex := range logIndexes {
		f.addChangeRecord("create_keys", "0", logIndex)
	}
}

// addLabelSearch gives the first creation a label, and adds a search for it that returns the key at resultIndex.
func (f *fixture) addLabelSearch(resultIndex int) {
	f.events[initialGroupCount*groupSize].KeyLabel = "l"
	f.addEvent(event{Op: "find_key", Route: routeSDK, Scheme: f.keys[0].Scheme, KeyLabel: "l", Keys: f.keys[resultIndex:][:1]})
}

func (f *fixture) addOrder(label, result string) {
	f.addEvent(event{Op: "order", Label: label, Count: 1, Observed: result})
}

// addOrderBesideOutage adds an order while 4 members of group are down.
func (f *fixture) addOrderBesideOutage(group int, label, result string) {
	for _, node := range listMembers(group)[:quorumSize] {
		f.addEvent(event{Op: "fault", Label: "kill", Node: node})
	}
	f.now += time.Second
	f.addOrder(label, result)
}

// issueSession returns a session of one second.
func (f *fixture) issueSession() *sessionRecord {
	f.now += time.Millisecond
	return &sessionRecord{IssueStart: f.now, IssueEnd: f.now, ExpiresAt: f.now + time.Second}
}

// addInterval adds an event of node 0 that the next events overlap.
func (f *fixture) addInterval(op string, duration time.Duration) {
	f.addEvent(event{Op: op}).End += duration
}

func newFixture() *fixture {
	f := &fixture{now: time.Hour}
	for node := range initialGroupCount * groupSize {
		f.addStatus(node, "current")
	}
	f.now += maxAbsence
	_, point := btcec.PrivKeyFromBytes(privateBytes)
	ed25519Key := []byte(ed25519.NewKeyFromSeed(privateBytes).Public().(ed25519.PublicKey))
	for index, root := range [][]byte{ed25519Key, point.SerializeCompressed(), point.SerializeCompressed()} {
		key := keyRecord{KeyID: encodeKeyID([]byte{1, byte(index + 1), 0, 0, 0, 0, 0, byte(index), 0, 0}, root),
			Scheme: schemes[index], PublicKey: root, Epoch: 2, State: "enabled", Owner: firstOwner}
		if key.Scheme == "bip340" {
			key.PublicKey = root[1:]
		}
		f.keys = append(f.keys, key)
		f.addCreation(strconv.Itoa(index), key)
		for _, phase := range finalPhases {
			f.addSignatureBy(index, "", phase.seats).Label = phase.label
		}
	}
	f.addRequest("refresh_key", "")
	return f
}

type plantedViolation struct {
	rule, name string
	plant      func(*fixture)
}

var plantedViolations = []plantedViolation{
	{ruleSignature, "Ed25519 bit", func(f *fixture) { f.addSignature(0, "").Signature[40] ^= 1 }},
	{ruleSignature, "BIP-340 bit", func(f *fixture) { f.addSignature(1, "").Signature[40] ^= 1 }},
	{ruleSignature, "ECDSA bit", func(f *fixture) { f.addSignature(2, "").Signature[40] ^= 1 }},
	{ruleSignature, "recovery ID", func(f *fixture) { f.addSignature(2, "").RecoveryID ^= 1 }},
	{ruleSignature, "ignored tweak", func(f *fixture) { f.addSignature(1, "").Taproot = true }},
	{ruleSignature, "ignored path", func(f *fixture) { f.addSignature(2, "").Path = []uint32{1} }},
	{ruleSignature, "high s", func(f *fixture) {
		e := f.addSignature(2, "")
		var s btcec.ModNScalar
		s.SetByteSlice(e.Signature[32:])
		s.Negate().PutBytesUnchecked(e.Signature[32:])
		e.RecoveryID ^= 1
	}},
	{ruleNonce, "repeated", func(f *fixture) { f.addEvent(*f.addSignature(0, "")) }},
	{ruleLatency, "late", func(f *fixture) { f.addLateSignature() }},
	{ruleLatency, "late refusal", func(f *fixture) {
		f.addCredentialRefusal(probeMismatchedSignature, "unauthenticated", latencyBound+time.Millisecond)
	}},
	{ruleEpoch, "old epoch", func(f *fixture) { f.addSignature(0, "").Epoch = 1; f.setAuditEpoch(1) }},
	{ruleEpoch, "refresh without effect", func(f *fixture) { f.addRequest("refresh_key", "") }},
	{ruleStored, "3 disks", func(f *fixture) { f.addEvent(event{Op: "inspect_disks", StoredCount: 3, ErasedCount: 3}) }},
	{ruleErased, "kept key", func(f *fixture) { f.addEvent(event{Op: "inspect_disks", StoredCount: 4, ErasedCount: 3}) }},
	{ruleShareChange, "same share", func(f *fixture) {
		f.addEvent(event{Op: "inspect_disks", StoredCount: 4, ErasedCount: 4, UnchangedCount: 1})
	}},
	{ruleExpiry, "early", func(f *fixture) { f.addStatus(0, "expired") }},
	{ruleKeyLoss, "no final signature", func(f *fixture) { f.events[len(f.events)-2].Label = "" }},
	{ruleSigners, "dead signer", func(f *fixture) {
		f.addEvent(event{Op: "fault", Label: "kill", Node: 3})
		f.now += time.Second
		f.addSignature(0, "")
	}},
	{ruleSigners, "duplicate", func(f *fixture) { f.addSignature(0, "").Signers[3] = 0 }},
	{ruleAvailability, "refused with 4", func(f *fixture) { f.killNodes(3); f.addRequest("sign", "no_quorum") }},
	{ruleRefreshAge, "overdue with 4", func(f *fixture) { f.killNodes(3); f.now += refreshInterval; f.addSignature(0, "") }},
	{ruleCreation, "repetition with other keys", func(f *fixture) { f.addCreation("0", f.keys[1]) }},
	{ruleCreation, "slot assigned twice", func(f *fixture) { f.addCreation("new", f.keys[0]) }},
	{ruleCreation, "changed public key", func(f *fixture) { f.addRequest("get_key", "").Keys[0].PublicKey = privateBytes }},
	{ruleKeyState, "disabled key signs", func(f *fixture) { f.addRequest("disable_key", ""); f.addSignature(0, "") }},
	{ruleKeyState, "enabled key refused", func(f *fixture) {
		f.addRequest("disable_key", "")
		f.addRequest("enable_key", "")
		f.addRequest("sign", "key_disabled")
	}},
	{ruleKeyState, "repetition takes effect", func(f *fixture) {
		f.addRequest("disable_key", "").RequestID = "r"
		f.addRequest("enable_key", "")
		f.addRequest("disable_key", "").RequestID = "r"
		f.addRequest("sign", "key_disabled")
	}},
	{ruleKeyState, "outdated confirmed read", func(f *fixture) { f.addRequest("disable_key", ""); f.addRequest("get_key", "").IsConfirmed = true }},
	{ruleKeyState, "unconfirmed state that was never set", func(f *fixture) { f.addRequest("get_key", "").Keys[0].State = "disabled" }},
	{ruleKeyState, "enabled while pending", func(f *fixture) { f.addRequest("schedule_deletion", ""); f.addRequest("enable_key", "") }},
	{ruleKeyState, "groundless conflict", func(f *fixture) { f.addRequest("disable_key", "conflict") }},
	{ruleOwner, "previous owner signs", func(f *fixture) { f.addRequest("set_owner", "").NewOwner = secondOwner; f.addSignature(0, "") }},
	{ruleOwner, "owner refused", func(f *fixture) { f.addRequest("sign", "permission_denied") }},
	{ruleOwner, "takeover", func(f *fixture) {
		e := f.addRequest("set_owner", "")
		e.SigningOwner, e.NewOwner = secondOwner, secondOwner
	}},
	{ruleDeletion, "early", func(f *fixture) { f.addRequest("schedule_deletion", ""); f.addRequest("sign", "key_deleted") }},
	{ruleDeletion, "undone without a lost log", func(f *fixture) { f.addUndoneDeletion(0) }},
	{ruleDeletion, "late cancellation", func(f *fixture) {
		f.addRequest("schedule_deletion", "")
		f.now += 2*time.Second + deletionGrace
		f.addRequest("cancel_deletion", "")
	}},
	{ruleDeletionTime, "before expires_at_ms", func(f *fixture) { f.addLongDeletion(routeJSON, -time.Millisecond) }},
	{ruleDeletionTime, "after expires_at_ms", func(f *fixture) { f.addLongDeletion(routeJSON, time.Millisecond) }},
	{ruleDeletionTime, "before the request", func(f *fixture) { f.addLongDeletion(routeSDK, -61*time.Second) }},
	{ruleDeletionTime, "late with the CLI", func(f *fixture) { f.addLongDeletion(routeCLI, maxDeletionLag) }},
	{ruleTopologyWait, "early unauthenticated", func(f *fixture) {
		f.addCredentialRefusal(probeMismatchedSignature, "unauthenticated", topologyWait-time.Millisecond)
	}},
	{ruleTopologyWait, "early missing role", func(f *fixture) {
		f.addCredentialRefusal(probeMissingRole, "permission_denied", topologyWait-time.Millisecond)
	}},
	{ruleTopologyWait, "limit exceeded", func(f *fixture) { f.addWaitBurst(maxWaitingCount + 1) }},
	{ruleTopologyWait, "overloaded below the limit", func(f *fixture) { f.addWaitBurst(maxWaitingCount - 1) }},
	{ruleRevocation, "revoked credential signs", func(f *fixture) {
		f.addEvent(event{Op: "revoke_credential", Credential: "c"})
		f.addSignature(0, "c")
	}},
	{ruleRevocation, "valid credential refused", func(f *fixture) { f.addRequest("sign", "unauthenticated") }},
	{ruleRefusal, "accepted", func(f *fixture) { f.addRequest("disable_key", "").ExpectedCode = "permission_denied" }},
	{ruleErrorCode, "wrong retryable", func(f *fixture) { f.addRequest("get_key", "overloaded").IsRetryable = false }},
	{ruleErrorCode, "wrong status", func(f *fixture) { f.addRequest("get_key", "overloaded").Status = "unavailable" }},
	{ruleErrorCode, "acknowledged key not found", func(f *fixture) { f.addRequest("sign", "key_not_found") }},
	{ruleRateLimit, "exceeded", func(f *fixture) {
		for range rateLimit + 1 {
			f.addSignature(0, "").Label = probeRateLimit
		}
	}},
	{ruleCreation, "label with another key", func(f *fixture) { f.addLabelSearch(1) }},
	{ruleCreation, "request ID of another credential", func(f *fixture) { f.addCreation("0", f.keys[0]).Credential = "c" }},
	{ruleFinalError, "copy succeeds", func(f *fixture) { f.addAttempt("conflict", 2); f.addAttempt("", 2) }},
	{ruleFinalError, "rejected after a success", func(f *fixture) { f.addAttempt("", 1); f.addAttempt("conflict", 2) }},
	{ruleFinalError, "applied without an answer", func(f *fixture) {
		f.addAttempt("unavailable", 1)
		f.addAttempt("conflict", 2)
		f.addChangeRecord("disable_key", "r", 5)
	}},
	{ruleKeyState, "rejected change takes effect", func(f *fixture) {
		f.addAttempt("unavailable", 1)
		f.addAttempt("conflict", 2)
		f.addRequest("sign", "key_disabled")
	}},
	{ruleOnce, "two log indexes", func(f *fixture) { f.addChangeRecord("disable_key", "r", 5); f.addChangeRecord("disable_key", "r", 6) }},
	{ruleOnce, "key created twice", func(f *fixture) { f.addChangeRecord("create_keys", "a", 5); f.addChangeRecord("create_keys", "b", 6) }},
	{ruleOnce, "key labelled twice", func(f *fixture) { f.addLabelRecords(5, 6, 7) }},
	{ruleOrder, "success with 3", func(f *fixture) { f.killNodes(4); f.now += time.Second; f.addOrder("credential add c", "success") }},
	{ruleOrder, "failure with 4", func(f *fixture) { f.killNodes(3); f.addOrder("credential add c", "failure") }},
	{ruleOrder, "configuration fails beside another group's outage", func(f *fixture) { f.addOrderBesideOutage(1, "credential add c", "failure") }},
	{ruleOrder, "revocation succeeds beside another group's outage", func(f *fixture) { f.addOrderBesideOutage(1, "credential revoke c", "success") }},
	{ruleOrder, "replacement fails beside the root's outage", func(f *fixture) { f.addOrderBesideOutage(0, "node replace 8", "failure") }},
	{ruleOrder, "replacement succeeds without its group", func(f *fixture) { f.addOrderBesideOutage(1, "node replace 8", "success") }},
	{ruleOrder, "configuration succeeds without the moved root", func(f *fixture) {
		f.addOrder("fleet move-root 1", "success")
		f.addOrderBesideOutage(1, "credential add c", "success")
	}},
	{ruleNamespace, "key of another namespace", func(f *fixture) { f.addCreation("0", f.keys[0]).Namespace = tenantNamespace }},
	{ruleImport, "another public key", func(f *fixture) { f.addCreation("0", f.keys[0]).Import = newImportRecord("ed25519") }},
	{ruleSession, "signs after its expiry", func(f *fixture) {
		session := f.issueSession()
		f.now += 2 * time.Second
		f.addSignature(0, "").Session = session
	}},
	{ruleSession, "signs after a revocation", func(f *fixture) {
		session := f.issueSession()
		f.addRequest("revoke_sessions", "")
		f.addSignature(0, "").Session = session
	}},
	{ruleSession, "signs after a recovery order", func(f *fixture) {
		session := f.issueSession()
		f.addOrder("fleet recover --group 0", "success")
		f.addSignature(0, "").Session = session
	}},
	{ruleSession, "refused although issued after the revocation", func(f *fixture) {
		f.addRequest("revoke_sessions", "")
		session := f.issueSession()
		f.addRequest("sign", "permission_denied").Session = session
	}},
	{ruleUnproven, "signs", func(f *fixture) { f.addInterval("unproven", time.Second); f.addSignature(0, "") }},
	{ruleUnproven, "current", func(f *fixture) { f.addInterval("unproven", time.Second); f.addStatus(0, "current") }},
	{ruleUnproven, "current after declare-intact", func(f *fixture) { f.addInterval("declared_intact", time.Second); f.addStatus(0, "current") }},
	{ruleExpiry, "signs", func(f *fixture) { f.addInterval("expired", time.Second); f.addSignature(0, "") }},
	{ruleExpiry, "current", func(f *fixture) { f.addInterval("expired", time.Second); f.addStatus(0, "current") }},
	{ruleQuorum, "change after declare-intact", func(f *fixture) { f.addDeclaration("declared_intact"); f.addRequest("disable_key", "") }},
	{ruleAvailability, "refused after declare-intact", func(f *fixture) {
		f.addEvent(event{Op: "fault", Label: "kill"})
		f.addDeclaration("signing_permitted")
		f.addRequest("sign", "no_quorum")
	}},
	{ruleKeyState, "disabled key signs without the falsely declared member", func(f *fixture) {
		f.addRequest("disable_key", "")
		f.addInterval("false_declaration", time.Second)
		f.addSignatureBy(0, "", []int{1, 2, 3, 4})
	}},
	{ruleKeyState, "signs during a hold", func(f *fixture) { f.addInterval("signing_held", time.Second); f.addSignature(0, "") }},
	{ruleKeyState, "refused after a hold", func(f *fixture) {
		f.addInterval("signing_may_be_held", time.Second)
		f.now += 2 * time.Second
		f.addRequest("sign", "key_disabled")
	}},
	{ruleAvailability, "refused beside another lost shard", func(f *fixture) { f.addLostShard(1); f.addRequest("sign", "no_quorum") }},
	{ruleOrder, "readmit fails with 3", func(f *fixture) {
		f.killNodes(4)
		f.addEvent(event{Op: "order", Label: "node readmit 3 4", Count: 1, Observed: "failure"})
	}},
	{ruleMemberKey, "kept for an interval", func(f *fixture) { f.addMemberKeys("first", "first") }},
	{ruleCreation, "new label with another key", func(f *fixture) { f.addCreation("0", f.keys[1]).KeyLabel = "l" }},
	{ruleOverload, "lasting", func(f *fixture) {
		f.addInterval("overload", time.Second)
		f.now += time.Second + overloadRecoveryTime + time.Millisecond
		f.addRequest("sign", "overloaded")
	}},
	{ruleOverload, "no_quorum with 7", func(f *fixture) { f.addInterval("overload", time.Second); f.addRequest("sign", "no_quorum") }},
	{ruleErrorCode, "no outcome", func(f *fixture) { f.addRequest("disable_key", "unavailable").Outcome = "" }},
	{ruleDeletion, "zero share of a live key", func(f *fixture) {
		f.addEvent(event{Op: "inspect_disks", KeyID: f.keys[0].KeyID, StoredCount: 4, ErasedCount: 4, ZeroSlots: []int{0}})
	}},
	{ruleDeletion, "never final", func(f *fixture) {
		pending := f.addRequest("schedule_deletion", "").Keys[0]
		pending.State = "pending_deletion"
		f.now += 2*time.Second + deletionGrace
		f.addEvent(event{Op: "get_key", Route: routeSDK, KeyID: pending.KeyID, Keys: []keyRecord{pending}, IsConfirmed: true})
	}},
	{ruleKeyLoss, "final signature of other seats", func(f *fixture) {
		f.events[len(f.events)-2].Label = ""
		f.addSignatureBy(2, "", finalPhases[0].seats).Label = finalPhases[1].label
	}},
	{ruleOperators, "node accepts one approval", func(f *fixture) { f.addEvent(event{Op: "push_topology", Label: "one approval"}) }},
	{ruleAvailability, "refused by the agent", func(f *fixture) { f.addRequest("sign", "no_quorum").Route = routeAgent }},
	{ruleAvailability, "refused beside 3 inferred outages", func(f *fixture) { f.addInferredOutages(3); f.addRequest("sign", "no_quorum") }},
	{ruleAvailability, "refused after the inferred outages", func(f *fixture) {
		f.addInferredOutages(4)
		f.addStatus(3, "current")
		f.now += settleTime
		f.addRequest("sign", "no_quorum")
	}},
	{ruleLatency, "late after an inferred outage", func(f *fixture) { f.addResumedNodeRequest(0) }},
	{ruleAudit, "missing record", func(f *fixture) { f.addSignature(0, "").Signers[3] = 4 }},
	{ruleAudit, "no request", func(f *fixture) { f.addEvent(event{Op: "audit", Observed: "signed"}) }},
}

// addDeclaration kills 3 members, and adds an interval of node 0 that has lasted for settleTime.
func (f *fixture) addDeclaration(op string) {
	f.killNodes(3)
	f.addInterval(op, 2*settleTime)
	f.now += settleTime
}

// addUndoneDeletion reports a deletion as final after the start of a lost branch of branchDuration. The key signs after a recovery order.
func (f *fixture) addUndoneDeletion(branchDuration time.Duration) {
	f.addRequest("schedule_deletion", "")
	f.now += 2 * time.Second
	f.addInterval("lost_branch", branchDuration)
	f.addRequest("sign", "key_deleted")
	f.addEvent(event{Op: "scenario", Label: "restore_keys"})
	f.addRequest("enable_key", "")
	f.addSignature(0, "")
}

// addLostShard makes the shard of the key at keyIndex lost for the next second.
func (f *fixture) addLostShard(keyIndex int) {
	f.addEvent(event{Op: "lost_shard", KeyID: f.keys[keyIndex].KeyID}).End += time.Second
}

// addMemberKeys adds observations of node 0's member key, one refresh interval apart.
func (f *fixture) addMemberKeys(hashes ...string) {
	for _, hash := range hashes {
		f.addEvent(event{Op: "member_key", Observed: hash})
		f.now += refreshInterval
	}
}

// killNodes kills the last count members.
func (f *fixture) killNodes(count int) {
	for index := range count {
		f.addEvent(event{Op: "fault", Label: "kill", Node: groupSize - 1 - index})
	}
}

// addInferredOutages makes the history one of a fleet, in which the last count members do not answer or reach no peer.
func (f *fixture) addInferredOutages(count int) {
	f.events = append(f.events, event{Op: "external"})
	for index := range count {
		e := f.addEvent(event{Op: "get_status", Route: routeJSON, Node: groupSize - 1 - index, Code: codeTransport, IsRetryable: true})
		if index%2 == 1 {
			e.Code, e.IsRetryable, e.SeatStates = "", false, slices.Repeat([]string{"unreachable"}, groupSize)
			e.SeatStates[e.Node] = "current"
		}
	}
}

// addResumedNodeRequest adds a late signature from a node whose first status answer after an outage takes statusDelay.
func (f *fixture) addResumedNodeRequest(statusDelay time.Duration) {
	f.addInferredOutages(1)
	f.addStatus(groupSize-1, "current")
	f.events[len(f.events)-1].End += statusDelay
	e := f.addLateSignature()
	e.Route, e.Node = routeJSON, groupSize-1
}

// setAuditEpoch changes the audit records of the last signature.
func (f *fixture) setAuditEpoch(epoch uint64) {
	for index := range quorumSize {
		f.events[len(f.events)-2-index].Epoch = epoch
	}
}

func TestCheckerCatchesPlantedViolations(t *testing.T) {
	violations := slices.Concat(plantedViolations, plantedOwnerViolations)
	// The scenarios record these rules as an expected and an observed value.
	for _, rule := range []string{ruleCatchUp, ruleExpiry, ruleRecovery, ruleBatch, ruleDrain, ruleReplace, rulePlacement, ruleOperators, ruleCA, ruleAgent, ruleProcess, ruleHarness} {
		violations = append(violations, plantedViolation{rule, "other outcome", func(f *fixture) {
			f.addEvent(event{Op: "expectation", Rule: rule, Expected: "success", Observed: "failure"})
		}})
	}
	for _, violation := range violations {
		t.Run(violation.rule+"/"+violation.name, func(t *testing.T) {
			f := newFixture()
			violation.plant(f)
			result := checkHistory(f.events)
			require.Equal(t, 1, result.printReport(io.Discard))
			for _, found := range result.findings {
				require.Equal(t, violation.rule, found.rule, found.description)
			}
		})
	}
}

func TestCheckerAcceptsAllowedHistories(t *testing.T) {
	for name, extend := range map[string]func(*fixture){
		"no fault":                       func(*fixture) {},
		"refusal with 3":                 func(f *fixture) { f.killNodes(4); f.addRequest("sign", "no_quorum") },
		"repeated creation":              func(f *fixture) { f.addCreation("0", f.keys[0]) },
		"concurrent disable":             func(f *fixture) { f.addRequest("disable_key", "").End += time.Second; f.addSignature(0, "") },
		"long deletion delay":            func(f *fixture) { f.addLongDeletion(routeJSON, 0) },
		"wait limit reached":             func(f *fixture) { f.addWaitBurst(maxWaitingCount) },
		"label search":                   func(f *fixture) { f.addLabelSearch(0) },
		"new label for a request ID":     func(f *fixture) { f.addLabelRecords(5, 6) },
		"replaced member key":            func(f *fixture) { f.addMemberKeys("first", "second") },
		"signature after declare-intact": func(f *fixture) { f.addDeclaration("declared_intact"); f.addSignature(0, "") },
		"disabled key signs after a false declare-intact": func(f *fixture) {
			f.addRequest("disable_key", "")
			f.addInterval("false_declaration", time.Second)
			f.addSignature(0, "")
		},
		"later expiry after a rejection": func(f *fixture) {
			f.addAttempt("conflict", 1)
			f.addAttempt("", 2)
			f.addChangeRecord("disable_key", "r", 5)
		},
		"refusal beside 4 inferred outages":           func(f *fixture) { f.addInferredOutages(4); f.addRequest("sign", "no_quorum") },
		"request during an inferred pause":            func(f *fixture) { f.addResumedNodeRequest(time.Second) },
		"order fails with 3":                          func(f *fixture) { f.killNodes(4); f.addOrder("credential add c", "failure") },
		"configuration beside another group's outage": func(f *fixture) { f.addOrderBesideOutage(1, "credential add c", "success") },
		"replacement beside the root's outage":        func(f *fixture) { f.addOrderBesideOutage(0, "node replace 8", "success") },
		"session until its revocation": func(f *fixture) {
			session := f.issueSession()
			f.addSignature(0, "").Session = session
			f.addRequest("revoke_sessions", "")
			f.addRequest("sign", "permission_denied").Session = session
		},
		"signer that is cut off": func(f *fixture) {
			f.addEvent(event{Op: "fault", Label: "cut_off"})
			f.now += time.Second
			f.addSignature(0, "")
		},
		"deletion on a lost branch": func(f *fixture) { f.addUndoneDeletion(time.Second) },
		"refusal during a hold": func(f *fixture) {
			f.addInterval("signing_may_be_held", time.Second)
			f.addRequest("sign", "key_disabled")
		},
		"refusal for a lost shard":   func(f *fixture) { f.addLostShard(0); f.addRequest("sign", "no_quorum") },
		"refusal during an overload": func(f *fixture) { f.addInterval("overload", time.Second); f.addRequest("sign", "overloaded") },
		"newer topology ends the wait": func(f *fixture) {
			f.addOrder("credential add c", "success")
			f.addCredentialRefusal(probeMissingRole, "permission_denied", time.Millisecond)
		},
		"failed change takes effect later": func(f *fixture) {
			f.addRequest("disable_key", "unavailable")
			f.addSignature(0, "")
			f.addRequest("sign", "key_disabled")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			extend(f)
			require.Empty(t, checkHistory(f.events).findings)
		})
	}
}

func TestStallMakesLateAnswerInconclusive(t *testing.T) {
	for stall, expectedExitCode := range map[time.Duration]int{50 * time.Millisecond: 1, 200 * time.Millisecond: 3} {
		f := newFixture()
		start := f.addLateSignature().Start
		f.events = append(f.events, event{Op: "stall", Start: start, End: start + stall})
		require.Equal(t, expectedExitCode, checkHistory(f.events).printReport(io.Discard))
	}
}
