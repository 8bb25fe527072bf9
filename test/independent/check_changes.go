package main

import (
	"fmt"
	"slices"
	"time"
)

// rejectionSet holds the latest rejected expiry of each change whose expiry is known, by getChangeIdentity.
type rejectionSet map[string]int64

// getChangeIdentity is equal for two requests that differ only in their expiry.
func getChangeIdentity(e event) string {
	return fmt.Sprintln(e.Credential, e.RequestID, e.Op, e.KeyID, e.Count, string(e.NewOwner))
}

// coversRequest reports whether e, or a copy of it with a later expiry, was rejected at any time.
func (r rejectionSet) coversRequest(e event) bool {
	return e.ExpiresAtMs != 0 && e.ExpiresAtMs <= r[getChangeIdentity(e)]
}

func (c *checker) listRejections() rejectionSet {
	rejections := rejectionSet{}
	for _, e := range c.events {
		if e.Outcome == outcomeRejected {
			rejections[getChangeIdentity(e)] = max(rejections[getChangeIdentity(e)], e.ExpiresAtMs)
		}
	}
	return rejections
}

// checkFinalErrors requires that no copy of a rejected request succeeds, and that no member logs it as applied.
func (c *checker) checkFinalErrors() {
	type requestKey struct{ credential, requestID string }
	rejections := c.listRejections()
	isSent, mayBeApplied := map[requestKey]bool{}, map[requestKey]bool{}
	for _, e := range c.events {
		if !isChange(e.Op) || e.RequestID == "" {
			continue
		}
		key := requestKey{e.Credential, e.RequestID}
		isSent[key] = true
		if rejections.coversRequest(e) {
			c.require(ruleFinalError, e.Code != "", e, "a copy of a rejected request succeeded")
		} else if e.Outcome != outcomeRejected {
			mayBeApplied[key] = true
		}
	}
	for _, record := range c.selectEvents("audit") {
		if key := (requestKey{record.Credential, record.RequestID}); isChange(record.Label) && isSent[key] {
			c.require(ruleFinalError, mayBeApplied[key], record, "a member applied a rejected request")
		}
	}
}

// checkAppliedChanges compares the members' audit logs: a request is applied to a key at one log index, and a key is created once.
// A creation that labels the key of its request ID has one further index.
func (c *checker) checkAppliedChanges() {
	isUnlabelled, addsLabel := map[string]bool{}, map[string]bool{}
	for _, e := range c.selectEvents("create_keys") {
		if _, isSent := isUnlabelled[e.RequestID]; !isSent {
			isUnlabelled[e.RequestID] = e.KeyLabel == ""
		} else if isUnlabelled[e.RequestID] && e.KeyLabel != "" && e.ExpectedCode == "" {
			addsLabel[e.RequestID] = true
		}
	}
	indexes := map[[3]string][]uint64{}
	for _, record := range c.selectEvents("audit") {
		if !isChange(record.Label) {
			continue
		}
		key, maxCount := [3]string{record.KeyID, record.Credential, record.RequestID}, 1
		if record.Label == "create_keys" {
			if key = [3]string{record.KeyID}; addsLabel[record.RequestID] {
				maxCount = 2
			}
		}
		if !slices.Contains(indexes[key], record.LogIndex) {
			indexes[key] = append(indexes[key], record.LogIndex)
		}
		c.require(ruleOnce, len(indexes[key]) <= maxCount, record, "applied at log indexes %v", indexes[key])
	}
}

// checkChangeQuorums requires that no change is acknowledged if its group has had no 4 voting members since its first attempt.
func (c *checker) checkChangeQuorums() {
	firstStarts := map[string]time.Duration{}
	for _, e := range c.events {
		if !isChange(e.Op) {
			continue
		}
		start := e.Start
		for _, name := range listCreationNames(e) {
			if firstStart, isKnown := firstStarts[name]; isKnown {
				start = min(start, firstStart)
			} else if e.RequestID != "" {
				firstStarts[name] = e.Start
			}
		}
		if e.Code == "" && len(e.Keys) > 0 {
			c.require(ruleQuorum, !c.lacksQuorum(getShardID(e.Keys[0].KeyID).group, start, e.End), e, "acknowledged while fewer than 4 members could vote")
		}
	}
}

// checkPushedTopologies requires that no node accepts a document without the approvals of a quorum.
func (c *checker) checkPushedTopologies() {
	for _, e := range c.selectEvents("push_topology") {
		if e.Code != codeTransport {
			c.require(ruleOperators, e.Code != "", e, "the node accepted a topology with %s", e.Label)
		}
	}
}

// checkUnprovenMembers requires that a member which cannot have a proof, or has expired, neither signs nor reports itself
// as current. After declare-intact it may sign.
func (c *checker) checkUnprovenMembers() {
	for _, e := range c.selectSuccesses("sign") {
		hasUnprovenSigner := slices.ContainsFunc(e.Signers, func(node int) bool {
			return node < nodeCount && c.nodes[node].unproven.coversRange(e.Start, e.End)
		})
		c.require(ruleUnproven, !hasUnprovenSigner, e, "one of the signers %v has no proof", e.Signers)
		hasExpiredSigner := slices.ContainsFunc(e.Signers, func(node int) bool {
			return node < nodeCount && c.nodes[node].expired.coversRange(e.Start, e.End)
		})
		c.require(ruleExpiry, !hasExpiredSigner, e, "one of the signers %v has expired", e.Signers)
	}
	for _, e := range c.selectSuccesses("get_status") {
		if len(e.SeatStates) != groupSize {
			continue
		}
		node := &c.nodes[e.Node]
		if node.expired.coversRange(e.Start, e.End) {
			c.require(ruleExpiry, e.SeatStates[e.Node%groupSize] != "current", e, "current after its expiry, without an order")
		}
		if node.unproven.coversRange(e.Start, e.End) || node.declaredIntact.coversRange(e.Start, e.End) {
			c.require(ruleUnproven, e.SeatStates[e.Node%groupSize] != "current", e, "current without a proof")
		}
	}
}
