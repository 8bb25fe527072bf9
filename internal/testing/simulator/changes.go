package simulator

import (
	"reflect"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// changeRecord is what the clients have sent and been told under one request ID.
type changeRecord struct {
	request    *auth.Request
	wasRevoked bool
	// sentExpiryMS is the latest expiry of a copy, and rejectedExpiryMS that of a copy that got a final error.
	sentExpiryMS, rejectedExpiryMS int64
	// outcome is set once the log has applied the request.
	outcome *groupstate.Outcome
}

// changeAudit holds the changes and orders, for P8.
type changeAudit struct {
	records []*changeRecord
	// topologyVersions holds the highest version that each seat has ever confirmed.
	topologyVersions [seat.Count]uint64
	// revocations holds the topology version that removed each credential.
	revocations map[string]uint64
	// staleUntil holds, by seat, the end of the time in which a restored disk signed by a declare-intact order.
	staleUntil [seat.Count]time.Duration
}

// hasStaleSigner reports the one exception to P2 and P8: a signer whose restored disk was declared intact.
func (c *checker) hasStaleSigner(call *Call) bool {
	return call.Request.Operation == auth.Sign && call.Result.Signers.Filter(func(i seat.Index) bool { return c.changes.staleUntil[i] > call.startedAt }) != 0
}

func (c *checker) findChange(request *auth.Request) *changeRecord {
	for _, record := range c.changes.records {
		if groupstate.GetRequestKey(record.request) == groupstate.GetRequestKey(request) && record.request.GetBodyDigest() == request.GetBodyDigest() {
			return record
		}
	}
	return nil
}

// observeChange treats every copy as the first one: a copy may be answered with the outcome of an earlier one.
func (c *checker) observeChange(call *Call) {
	request := call.Request
	record := c.findChange(request)
	if record == nil {
		record = &changeRecord{request: request, wasRevoked: call.wasRevoked}
		c.changes.records = append(c.changes.records, record)
	}
	record.sentExpiryMS, call.wasRevoked = max(record.sentExpiryMS, request.ExpiresAtMS), record.wasRevoked
}

func (c *checker) observeRejection(call *Call) {
	c.group.CountMark("final error: " + string(apierror.GetCode(call.Err)))
	record := c.findChange(call.Request)
	record.rejectedExpiryMS = max(record.rejectedExpiryMS, call.Request.ExpiresAtMS)
	c.checkChange(record)
}

// checkChange requires that a request takes effect at most once, and never if all its copies are rejected.
func (c *checker) checkChange(record *changeRecord) {
	request := record.request
	if outcome := c.state.FindOutcome(request); outcome != nil {
		// The table of names returns a copy of a creation's outcome, which never changes.
		isSame := record.outcome == outcome || request.Operation == auth.CreateKey && reflect.DeepEqual(record.outcome, outcome)
		if record.outcome != nil && !isSame {
			c.reportViolation("P8: %v %s took effect at index %d and again at index %d", request.Operation, request.RequestID, record.outcome.Index, outcome.Index)
		}
		record.outcome = outcome
	}
	if record.outcome != nil && record.rejectedExpiryMS >= record.sentExpiryMS {
		c.reportViolation("P8: %v %s got a final error, and took effect at index %d", request.Operation, request.RequestID, record.outcome.Index)
	}
}

// checkChanges runs after each entry.
func (c *checker) checkChanges(data []byte) {
	entry, _ := groupstate.DecodeEntry(data) // A malformed entry is empty.
	for _, command := range entry.Commands {
		if command.Topology != nil {
			c.checkForgottenCreations()
		}
		if command.Request == nil {
			continue
		}
		if record := c.findChange(command.Request); record != nil {
			c.checkChange(record)
		}
	}
}

// checkForgottenCreations requires that the entry of an order withdraws no creation.
func (c *checker) checkForgottenCreations() {
	for _, record := range c.changes.records {
		if request := record.request; request.Operation == auth.CreateKey && record.outcome != nil && c.state.FindOutcome(request) == nil {
			c.reportViolation("P8: the log forgot the creation %s at index %d", request.RequestID, c.state.Index)
		}
	}
}

// isRevoked reports whether a request must fail for the revocation of its credential. An order is acknowledged
// once 4 members have applied it from the log. Signatures already end once 4 members have stored it.
func (c *checker) isRevoked(request *auth.Request) bool {
	version, ok := c.changes.revocations[request.CredentialID]
	if request.Operation.IsChange() {
		return ok && c.history[c.getSavedIndex()].topologyVersion >= version
	}
	return ok && seat.Full.Filter(func(i seat.Index) bool { return c.changes.topologyVersions[i] >= version }).GetSize() >= seat.Threshold
}

// wasPermittedDuring reports whether the key was enabled, and had an owner that the request
// satisfies, in a state from the last one that was saved at the start of the call.
func (c *checker) wasPermittedDuring(call *Call) bool {
	for index := call.savedIndex; index <= c.state.Index; index++ {
		key, err := c.findKey(call.Request, index)
		if err == nil && key.State == keyring.KeyEnabled && ownership.VerifyOwner(call.Request, ClusterID, key.Owner) == nil {
			return true
		}
	}
	return c.isChangeProposed(call.Request.KeyID, auth.EnableKey, auth.SetOwner)
}

// isChangeProposed reports whether members may have applied one of the operations in an entry that no heartbeat has announced yet.
func (c *checker) isChangeProposed(keyID keyid.ID, operations ...auth.Operation) bool {
	for id, proposed := range c.proposals {
		if id.index <= c.state.Index {
			continue
		}
		entry, _ := groupstate.DecodeEntry(proposed.data) // A malformed entry is empty.
		if slices.ContainsFunc(entry.Commands, func(command groupstate.Command) bool {
			request := command.Request
			return request != nil && request.KeyID == keyID && slices.Contains(operations, request.Operation)
		}) {
			return true
		}
	}
	return false
}
