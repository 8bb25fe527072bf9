package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The rules. journal/independent-check.md maps each to the promise that it checks.
const (
	ruleSignature     = "P1 signature"
	ruleNonce         = "P1 nonce"
	ruleLatency       = "P1 latency"
	ruleEpoch         = "P2 epoch"
	ruleStored        = "P2 stored"
	ruleErased        = "P3 erased"
	ruleCatchUp       = "P4 catch-up"
	ruleExpiry        = "P4 expiry"
	ruleKeyLoss       = "P5 key loss"
	ruleRecovery      = "P5 recovery"
	ruleSigners       = "P6 signers"
	ruleAvailability  = "P6 availability"
	ruleRefreshAge    = "P7 age"
	ruleShareChange   = "P7 share change"
	ruleMemberKey     = "P7 member key"
	ruleQuorum        = "P8 quorum"
	ruleAgent         = "agent"
	ruleUnproven      = "P6 unproven"
	ruleCreation      = "P8 creation"
	ruleFinalError    = "P8 final error"
	ruleOnce          = "P8 applied once"
	ruleOrder         = "P8 order"
	ruleOverload      = "P9 overload"
	rulePlacement     = "placement"
	ruleKeyState      = "key state"
	ruleOwner         = "owner"
	ruleOwnerRecovery = "owner recovery"
	ruleSession       = "session key"
	ruleImport        = "import"
	ruleNamespace     = "namespace"
	ruleOperators     = "operators"
	ruleCA            = "CA replacement"
	ruleDeletion      = "deletion"
	ruleDeletionTime  = "deletion time"
	ruleTopologyWait  = "topology wait"
	ruleRevocation    = "revocation"
	ruleRefusal       = "invalid request"
	ruleErrorCode     = "error code"
	ruleRateLimit     = "rate limit"
	ruleBatch         = "batch"
	ruleAudit         = "audit log"
	ruleDrain         = "drain"
	ruleReplace       = "replace"
	ruleProcess       = "process"
	ruleHarness       = "harness"
)

const (
	latencyBound = 2 * time.Second
	// settleTime is how long a member must have been current before it is expected to sign.
	settleTime = 2 * time.Second
	// overloadRecoveryTime is the time after an overload in which docs/testing.md expects the refusals to end.
	overloadRecoveryTime = 2 * time.Second
	// deletionGrace is the documented period of the tick after which a deletion is final, plus one failover.
	deletionGrace = maxAbsence/40 + 5*time.Second
	// auditLossWindow is 4 times the documented write period of the audit log.
	auditLossWindow = time.Second
	// topologyWait is how long a node waits for a newer topology before it refuses a credential.
	topologyWait = 300 * time.Millisecond
	// maxWaitingCount is the number of requests that may be in that wait on one node.
	maxWaitingCount = 64
)

// documentedErrors is the table in docs/api.md.
var documentedErrors = map[string]struct {
	status      string
	isRetryable bool
}{
	"invalid_argument": {"invalid_argument", false}, "unauthenticated": {"unauthenticated", false},
	"request_expired": {"unauthenticated", false}, "permission_denied": {"permission_denied", false},
	"key_not_found": {"not_found", false}, "key_disabled": {"failed_precondition", false},
	"key_deleted": {"failed_precondition", false}, "conflict": {"already_exists", false},
	"redirected": {"failed_precondition", false}, "internal": {"internal", false},
	"no_capacity": {"resource_exhausted", true}, "overloaded": {"resource_exhausted", true},
	"rate_limited": {"resource_exhausted", true}, "no_quorum": {"unavailable", true}, "unavailable": {"unavailable", true},
}

type finding struct {
	rule, description string
	event             event
	// isInconclusive means that a stall of this process is long enough to explain the finding.
	isInconclusive bool
}

type checker struct {
	*timeline
	events      []event // in the order of their start
	keys        map[string]keyRecord
	findings    []finding
	checkCounts map[string]int
	// noteCounts counts the cases that a rule skipped, and behaviour that the docs allow but a reader should know.
	noteCounts map[string]int
}

func checkHistory(events []event) *checker {
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Start, b.Start) })
	c := &checker{timeline: buildTimeline(events), events: events, keys: map[string]keyRecord{}, checkCounts: map[string]int{}, noteCounts: map[string]int{}}
	for _, check := range []func(){c.checkCreations, c.checkSignatures, c.checkTiming, c.checkEpochs, c.checkObservations,
		c.checkErrors, c.checkLifecycles, c.checkDeletionTimes, c.checkCredentials, c.checkTopologyWaits, c.checkAuditLog, c.checkFinalSignatures,
		c.checkFinalErrors, c.checkAppliedChanges, c.checkOrders, c.checkPushedTopologies, c.checkUnprovenMembers, c.checkZeroShares,
		c.checkChangeQuorums, c.checkMemberKeys} {
		check()
	}
	return c
}

// require counts one check of a rule, and records a finding unless it holds.
func (c *checker) require(rule string, isSatisfied bool, e event, format string, arguments ...any) {
	c.checkCounts[rule]++
	if !isSatisfied {
		c.findings = append(c.findings, finding{rule: rule, event: e, description: fmt.Sprintf(format, arguments...)})
	}
}

// requireTimely is require for a rule that a stall of at least explainingStall during the event can break.
func (c *checker) requireTimely(rule string, isSatisfied bool, e event, explainingStall time.Duration, description string) {
	var stall time.Duration
	if !isSatisfied {
		stall = c.stalls.sumOverlap(e.Start, e.End)
	}
	c.require(rule, isSatisfied, e, "%s; own stalls %v", description, stall)
	if !isSatisfied {
		c.findings[len(c.findings)-1].isInconclusive = stall >= explainingStall
	}
}

func (c *checker) selectEvents(op string) (selected []event) {
	for _, e := range c.events {
		if e.Op == op {
			selected = append(selected, e)
		}
	}
	return selected
}

func (c *checker) selectSuccesses(op string) []event {
	return slices.DeleteFunc(c.selectEvents(op), func(e event) bool { return e.Code != "" || e.ExpectedCode != "" })
}

// listCreationNames returns what names the keys of a creation for good: its label, if it has one, and its request ID.
func listCreationNames(e event) []string {
	names := []string{fmt.Sprintln("request ID", e.Credential, e.RequestID)}
	if e.KeyLabel != "" {
		return append([]string{fmt.Sprintln("label", e.Namespace, e.Scheme, e.KeyLabel)}, names...)
	}
	return names
}

func (c *checker) checkCreations() {
	firstByName := map[string]event{}
	isTaken := map[string]bool{}
	for _, e := range c.selectSuccesses("create_keys") {
		c.require(ruleCreation, len(e.Keys) == e.Count, e, "%d keys for count %d", len(e.Keys), e.Count)
		for _, key := range e.Keys {
			c.require(ruleNamespace, key.Namespace == e.Namespace, e, "%s is in namespace %q, expected %q", key.KeyID, key.Namespace, e.Namespace)
			if e.Import != nil {
				c.require(ruleImport, bytes.Equal(key.PublicKey, e.Import.PublicKey), e, "%s has another public key than the imported one", key.KeyID)
			}
		}
		isRepetition := false
		for _, name := range listCreationNames(e) {
			first, isKnown := firstByName[name]
			if !isKnown {
				firstByName[name] = e
				continue
			}
			isEqual := slices.EqualFunc(first.Keys, e.Keys, func(a, b keyRecord) bool { return a.KeyID == b.KeyID })
			c.require(ruleCreation, isEqual, e, "the %s returned other keys", strings.TrimSpace(name))
			isRepetition = isRepetition || isEqual
		}
		if isRepetition {
			continue
		}
		for _, key := range e.Keys {
			slot := string(decodeKeyID(key.KeyID)[2:10])
			c.require(ruleCreation, !isTaken[slot] && !isTaken[string(key.PublicKey)], e, "slot or public key of %s was assigned before", key.KeyID)
			c.require(ruleCreation, findRootPublicKey(key) != nil, e, "%s is not bound to its public key", key.KeyID)
			c.require(ruleCreation, key.Scheme == e.Scheme && (e.IsPlaced || getShardID(key.KeyID).group == e.Group) && bytes.Equal(key.Owner, e.NewOwner),
				e, "%s has another scheme, group or owner than requested", key.KeyID)
			isTaken[slot], isTaken[string(key.PublicKey)], c.keys[key.KeyID] = true, true, key
		}
	}
	for _, e := range c.selectSuccesses("find_key") {
		created := firstByName[listCreationNames(e)[0]].Keys
		c.require(ruleCreation, len(e.Keys) == 1 && len(created) == 1 && e.Keys[0].KeyID == created[0].KeyID, e, "label %s names another key", e.KeyLabel)
	}
	for _, e := range c.events {
		for _, key := range e.Keys {
			original := c.keys[key.KeyID]
			isChainCodeEqual := key.ChainCode == nil || original.ChainCode == nil || bytes.Equal(key.ChainCode, original.ChainCode)
			c.require(ruleCreation, bytes.Equal(key.PublicKey, original.PublicKey) && isChainCodeEqual, e, "public key or chain code of %s changed", key.KeyID)
			if original.PublicKey != nil && original.ChainCode == nil { // only JSON answers have one
				original.ChainCode, original.HasOddY = key.ChainCode, key.HasOddY
				c.keys[key.KeyID] = original
			}
		}
	}
}

func (c *checker) checkSignatures() {
	isNonceUsed := map[string]bool{}
	for _, e := range c.selectSuccesses("sign") {
		err := verifySignature(c.keys[e.KeyID], e)
		c.require(ruleSignature, err == nil, e, "%v", err)
		nonce := string(e.Signature[:min(32, len(e.Signature))])
		c.require(ruleNonce, !isNonceUsed[nonce], e, "nonce %x repeats", nonce)
		isNonceUsed[nonce] = true

		areSignersValid := len(e.Signers) == quorumSize && len(slices.Compact(slices.Sorted(slices.Values(e.Signers)))) == quorumSize
		for _, node := range e.Signers {
			areSignersValid = areSignersValid && slices.Contains(listMembers(getShardID(e.KeyID).group), node) && !c.nodes[node].absent.coversRange(e.Start, e.End)
		}
		c.require(ruleKeyState, !c.signingHolds[getShardID(e.KeyID).group].coversRange(e.Start, e.End), e, "signed before fleet resume-signing")
		c.require(ruleSigners, areSignersValid, e, "signers %v are not 4 distinct running members", e.Signers)
	}
}

// checkTiming checks the 2 s bound, and that no request is refused while 4 members are current.
func (c *checker) checkTiming() {
	for _, e := range c.selectEvents("sign") {
		target := &c.nodes[e.Node]
		if e.Route == routeJSON && target.disturbed.overlapsRange(e.Start, e.End) {
			c.noteCounts["timing not checked: JSON request to a dead or paused node"]++
			continue
		}
		latency := e.End - e.Start
		c.requireTimely(ruleLatency, latency <= latencyBound, e, latency-latencyBound, "answer after "+latency.String())
		if e.ExpectedCode != "" || e.Label == probeRateLimit {
			continue
		}
		if e.Code == "overloaded" && c.overloads.overlapsRange(e.Start-overloadRecoveryTime, e.End) {
			c.noteCounts["allowed refusal: overloaded during an overload or within 2 s after it"]++
			continue
		}
		if e.IsRetryable && c.lostShards[getShardID(e.KeyID)].overlapsRange(e.Start, e.End) {
			c.noteCounts["allowed refusal: 4 members lack the shard"]++
			continue
		}
		rule := ruleAvailability
		if c.overloads.overlapsRange(e.Start-5*overloadRecoveryTime, e.End) {
			rule = ruleOverload
		}
		group := getShardID(e.KeyID).group
		currentCount := c.countCurrent(group, e.Start-settleTime, e.End)
		if currentCount >= quorumSize && (e.Route != routeJSON || target.current.coversRange(e.Start-settleTime, e.End)) {
			c.requireTimely(rule, !e.IsRetryable, e, latencyBound/4, fmt.Sprintf("refused with %d current members", currentCount))
			if currentCount == quorumSize && e.Code == "" {
				c.noteCounts["signatures with exactly 4 current members"]++
			}
		} else if e.IsRetryable && currentCount >= quorumSize {
			c.noteCounts["allowed refusal: the addressed node was not current for 2 s"]++
		} else if e.IsRetryable && c.countCurrent(group, e.Start, e.End) >= quorumSize {
			c.noteCounts["allowed refusal: 4 members were current, but for less than 2 s"]++
		} else if e.IsRetryable {
			c.noteCounts["allowed refusal: fewer than 4 current members"]++
		}
	}
}

func (c *checker) checkEpochs() {
	refreshes := map[shardID][]event{}
	for _, e := range c.selectSuccesses("refresh_key") {
		if c.require(ruleEpoch, len(e.Keys) == 1, e, "the refresh returned %d keys", len(e.Keys)); len(e.Keys) == 1 {
			e.Epoch = e.Keys[0].Epoch
			refreshes[getShardID(e.KeyID)] = append(refreshes[getShardID(e.KeyID)], e)
		}
	}
	getSavedEpoch := func(e event) (epoch uint64) {
		for _, refresh := range refreshes[getShardID(e.KeyID)] {
			if refresh.End < e.Start {
				epoch = max(epoch, refresh.Epoch)
			}
		}
		return epoch
	}
	for _, shardRefreshes := range refreshes {
		for _, e := range shardRefreshes {
			c.require(ruleEpoch, e.Epoch > getSavedEpoch(e), e, "refresh to epoch %d after epoch %d was saved", e.Epoch, getSavedEpoch(e))
		}
	}
	signatures := map[shardID]map[uint64][]event{}
	for _, e := range c.selectSuccesses("sign") {
		savedEpoch := getSavedEpoch(e)
		c.require(ruleEpoch, e.Epoch >= savedEpoch || c.mayMissChanges(e), e, "signed in epoch %d after epoch %d was saved", e.Epoch, savedEpoch)
		id := getShardID(e.KeyID)
		if signatures[id] == nil {
			signatures[id] = map[uint64][]event{}
		}
		signatures[id][e.Epoch] = append(signatures[id][e.Epoch], e)
	}
	for id, byEpoch := range signatures {
		for epoch, sameEpoch := range byEpoch {
			for _, e := range sameEpoch {
				if next := byEpoch[epoch+1]; len(next) > 0 && next[0].End < e.Start {
					c.noteCounts["signature in an older epoch than an earlier signature"]++
				}
				since := e.Start - refreshInterval
				if sameEpoch[0].End > since {
					c.checkCounts[ruleRefreshAge]++
				} else if c.canRefresh(id.group, since, e.Start) && !c.lostShards[id].overlapsRange(since, e.Start) {
					c.require(ruleRefreshAge, false, e, "epoch %d has signed for %v", epoch, e.Start-sameEpoch[0].End)
				} else {
					c.noteCounts["allowed overdue epoch: fewer than 4 members voted, or had the shard, during a part of the interval"]++
				}
			}
		}
	}
}

// checkMemberKeys requires that a member which votes for a whole refresh interval replaces its member key in it.
func (c *checker) checkMemberKeys() {
	var firstObservations [nodeCount]event
	for _, e := range c.selectEvents("member_key") {
		first, since := &firstObservations[e.Node], e.Start-refreshInterval
		if first.Observed != e.Observed {
			*first = e
			c.noteCounts["observed replacements of a member key"]++
		}
		isOverdue := first.End <= since && c.nodes[e.Node].voting.coversRange(since, e.End) && c.canRefresh(e.Node/groupSize, since, e.Start)
		c.require(ruleMemberKey, !isOverdue, e, "the member key has been in use for %v", e.Start-first.End)
	}
}

func (c *checker) checkObservations() {
	for _, e := range c.selectEvents("expectation") {
		c.require(e.Rule, e.Observed == e.Expected, e, "expected %q, observed %q", e.Expected, e.Observed)
	}
	for _, e := range c.selectEvents("inspect_disks") {
		changedCount := c.countMembers(getShardID(e.KeyID).group, func(node *nodeTimeline) bool { return node.diskChanges.overlapsRange(e.Start, e.End) })
		if changedCount > 0 {
			c.noteCounts["disk inspection during a wipe or rollback: those disks are not required"]++
		}
		c.require(ruleStored, e.StoredCount+changedCount >= quorumSize, e, "%d disks hold the acknowledged epoch %d", e.StoredCount, e.Epoch)
		c.require(ruleErased, e.ErasedCount >= min(e.StoredCount, quorumSize-changedCount), e, "%d disks have erased the epochs before %d", e.ErasedCount, e.Epoch)
		c.require(ruleShareChange, e.UnchangedCount == 0, e, "%d shares are equal to those of an earlier epoch", e.UnchangedCount)
	}
	for _, e := range c.selectSuccesses("get_status") {
		for seat, state := range e.SeatStates {
			if node := e.Node - e.Node%groupSize + seat; state == "expired" {
				// A readmitted member is current before every observer knows, so the last 5 s do not count.
				wasCurrent := c.nodes[node].current.overlapsRange(e.End-maxAbsence+settleTime, e.Start-5*time.Second)
				c.require(ruleExpiry, !wasCurrent, e, "node %d is expired, but was current within max_absence", node)
			}
		}
		if e.Observed != "" {
			c.noteCounts["status answers with the alerts: "+e.Observed]++
		}
	}
}

func (c *checker) checkErrors() {
	for _, e := range c.events {
		if e.Code == "key_not_found" && c.mayMissChanges(e) || c.mayBeHeld(e) {
			continue
		}
		if e.ExpectedCode != "" {
			c.require(ruleRefusal, e.Code == e.ExpectedCode || e.IsRetryable, e, "expected %s, received %q", e.ExpectedCode, e.Code)
			if e.IsRetryable {
				c.noteCounts["invalid request with a retryable error"]++
			}
		}
		if e.Code == "" || e.Code == codeTransport || e.Op == "push_topology" {
			continue
		}
		documented, isDocumented := documentedErrors[e.Code]
		c.require(ruleErrorCode, isDocumented && e.IsRetryable == (documented.isRetryable || e.Outcome == outcomeUnknown) && (e.Status == "" || e.Status == documented.status),
			e, "code %s with status %q and retryable %t is not documented", e.Code, e.Status, e.IsRetryable)
		c.require(ruleErrorCode, e.RetryableField == nil || *e.RetryableField == documented.isRetryable, e, "the field retryable contradicts code %s", e.Code)
		if isChange(e.Op) {
			saysUnknown := strings.Contains(e.Detail, unknownOutcomeText)
			c.require(ruleErrorCode, e.Outcome == outcomeRejected && !saysUnknown || e.Outcome == outcomeUnknown && saysUnknown, e, "outcome %q is missing or contradicts the message", e.Outcome)
		}
		// checkLifecycles and checkCredentials check the other codes.
		isCheckedElsewhere := e.Code == "unauthenticated" || (e.KeyID != "" && slices.Contains(lifecycleCodes, e.Code))
		if e.ExpectedCode == "" && !e.IsRetryable && !isCheckedElsewhere {
			c.require(ruleErrorCode, false, e, "a valid request failed with the final error %s", e.Code)
		}
	}
}

func (c *checker) checkCredentials() {
	revocations := map[string]event{}
	for _, e := range c.selectEvents("revoke_credential") {
		revocations[e.Credential] = e
	}
	var burst []event
	for _, e := range c.events {
		if e.Route == "" || e.ExpectedCode != "" {
			continue
		}
		revocation, isRevoked := revocations[e.Credential]
		if e.Code == "unauthenticated" {
			c.require(ruleRevocation, isRevoked && revocation.Start < e.End, e, "a valid credential was refused")
		}
		if isRevoked && revocation.End < e.Start {
			c.require(ruleRevocation, e.Code != "", e, "signed %v after the revocation", e.Start-revocation.End)
		}
		if e.Label == probeRateLimit && e.Code == "" {
			burst = append(burst, e)
			allowedCount := rateLimit * (1 + (e.End - burst[0].Start).Seconds())
			c.require(ruleRateLimit, float64(len(burst)) <= allowedCount, e, "%d requests accepted, limit %.1f", len(burst), allowedCount)
		}
	}
}

// checkTopologyWaits checks the duration of a node's credential refusals, and the limit maxWaitingCount.
func (c *checker) checkTopologyWaits() {
	var orders intervalSet // the commands that can change the topology, and so end a wait early
	var refusals, burst []event
	for _, e := range c.events {
		if e.Op == "order" || e.Op == "add_groups" {
			orders = append(orders, interval{e.Start, e.End})
		}
		if e.Route == routeJSON && (e.Code == "unauthenticated" || (e.Code == "permission_denied" && e.Label == probeMissingRole)) {
			refusals = append(refusals, e)
		}
		if e.Label == probeWaitLimit {
			burst = append(burst, e)
		}
	}
	for _, e := range refusals {
		if orders.overlapsRange(e.Start-settleTime, e.End) || !c.nodes[e.Node].current.coversRange(e.Start-settleTime, e.End) {
			c.noteCounts["topology wait not checked: the node may have received a newer topology"]++
			continue
		}
		c.require(ruleTopologyWait, e.End-e.Start >= topologyWait, e, "credential refused after %v, expected at least %v", e.End-e.Start, topologyWait)
	}
	// Waits that all start and end within 2*topologyWait overlap at the midpoint of that range.
	var refusedCount, concurrentCount int
	for _, e := range burst {
		if e.Code == "unauthenticated" {
			refusedCount++
			if e.End < burst[0].Start+2*topologyWait {
				concurrentCount++
			}
		}
	}
	if len(burst) > 0 {
		c.require(ruleTopologyWait, concurrentCount <= maxWaitingCount, burst[0], "%d requests waited concurrently, limit %d", concurrentCount, maxWaitingCount)
		c.require(ruleTopologyWait, refusedCount >= maxWaitingCount, burst[0], "%d requests waited, expected at least %d", refusedCount, maxWaitingCount)
	}
}

func (c *checker) checkAuditLog() {
	if c.isExternal {
		return
	}
	type requestKey struct{ credential, keyID, messageHash string }
	requests := map[requestKey]event{}
	for _, e := range c.selectEvents("sign") {
		requests[requestKey{e.Credential, e.KeyID, hashMessage(e.Message)}] = e
	}
	records := map[requestKey][]event{}
	for _, record := range c.selectEvents("audit") {
		if record.Observed == "signed" {
			key := requestKey{record.Credential, record.KeyID, record.Detail}
			records[key] = append(records[key], record)
			request, isSent := requests[key]
			c.require(ruleAudit, isSent && request.ExpectedCode == "", record, "a node signed without a valid request")
		}
	}
	for _, e := range c.selectSuccesses("sign") {
		for _, node := range e.Signers {
			isLogged := slices.ContainsFunc(records[requestKey{e.Credential, e.KeyID, hashMessage(e.Message)}], func(record event) bool {
				return record.Node == node && record.Epoch == e.Epoch && (e.RequestID == "" || record.RequestID == e.RequestID)
			})
			if !isLogged && node < nodeCount && c.nodes[node].crashes.overlapsRange(e.Start, e.End+auditLossWindow) {
				c.noteCounts["allowed audit loss: the signer was killed within 1 s"]++
				continue
			}
			c.require(ruleAudit, isLogged, e, "signer %d has no audit record", node)
		}
	}
}

// checkFinalSignatures accepts key_deleted, whose justification checkLifecycles checks.
func (c *checker) checkFinalSignatures() {
	signatures := c.selectEvents("sign")
	for _, phase := range finalPhases {
		isAnswered := map[string]bool{}
		for _, e := range signatures {
			if e.Label == phase.label && (e.Code == "" || e.Code == "key_deleted") && !slices.ContainsFunc(e.Signers, phase.excludesNode) {
				isAnswered[e.KeyID] = true
			}
		}
		for keyID := range c.keys {
			c.require(ruleKeyLoss, isAnswered[keyID], event{KeyID: keyID}, "no signature in the phase %q", phase.label)
		}
	}
}
