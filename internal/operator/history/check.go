package history

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// DefaultMaxLatency is the MaxLatency of NewOptions.
const DefaultMaxLatency = 2 * time.Second

// Options are the time limits of CheckRecords.
type Options struct {
	// MaxLatency bounds the time to any answer to a sign request, a refusal included.
	MaxLatency time.Duration
	// ReturnGrace is the time from a start, resume or heal until the node must serve.
	ReturnGrace time.Duration
	// RepairGrace replaces ReturnGrace for a node whose disk was wiped or restored.
	RepairGrace time.Duration
}

// NewOptions returns the limits that the service promises.
func NewOptions() Options {
	return Options{MaxLatency: DefaultMaxLatency, ReturnGrace: 2 * time.Second, RepairGrace: time.Minute}
}

const (
	// maxReportedViolations bounds Report.Violations per rule.
	maxReportedViolations = 10
	// controlQuorum is the number of members with which a key creation or a
	// refresh must succeed. With only 4, one of them restarted, both wait.
	controlQuorum = seat.Threshold + 1
	// nonceSize is the size of R or r, with which a signature of any scheme starts.
	nonceSize = 32
)

// entry is a record with its position and its parsed key ID.
type entry struct {
	*Record
	line int
	id   keyid.ID
}

// getSlotID identifies the key's storage, whatever its scheme and public key.
func (e *entry) getSlotID() keyid.ID {
	return keyid.ID{Group: e.id.Group, Shard: e.id.Shard, Slot: e.id.Slot}
}

type checker struct {
	options      Options
	trace        *Trace
	availability availability
	report       Report
	// signatures holds the well-formed successful sign requests.
	signatures []*entry
	// epochs holds those and the saved refreshes, by group and shard.
	epochs map[keyid.ID][]*entry
	// firstUses holds the first entry of each slot.
	firstUses map[keyid.ID]*entry
	nonces    map[[nonceSize]byte]int
}

// CheckRecords reads a history and reports the rules that it breaks. trace is the
// trace that produced the history. If it is nil, every node counts as available.
// The error reports an unreadable history, not a violation.
func CheckRecords(history io.Reader, trace *Trace, options Options) (*Report, error) {
	c := &checker{
		options:   options,
		trace:     trace,
		report:    Report{ViolationCounts: map[Rule]int{}, Violations: []Violation{}},
		epochs:    map[keyid.ID][]*entry{},
		firstUses: map[keyid.ID]*entry{},
		nonces:    map[[nonceSize]byte]int{},
	}
	if trace != nil {
		c.availability = newAvailability(trace, options)
	}
	err := ReadLines(history, func(line int, record *Record) error {
		c.checkEntry(&entry{Record: record, line: line})
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.checkCompleteness()
	c.checkSignatures()
	for _, entries := range c.epochs {
		c.checkEpochs(entries)
	}
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Line, b.Line) })
	return &c.report, nil
}

func (c *checker) addViolation(rule Rule, line int, format string, args ...any) {
	c.report.ViolationCount++
	if c.report.ViolationCounts[rule]++; c.report.ViolationCounts[rule] <= maxReportedViolations {
		c.report.Violations = append(c.report.Violations, Violation{rule, line, fmt.Sprintf(format, args...)})
	}
}

func (c *checker) checkEntry(e *entry) {
	c.report.RequestCount++
	if err := parseEntry(e); err != nil {
		c.addViolation(RuleFormat, e.line, "%v", err)
		return
	}
	latency := time.Duration(e.DoneUS-e.GetStartUS()) * time.Microsecond
	if e.Operation == OperationSign && latency > c.options.MaxLatency {
		c.addViolation(RuleLatency, e.line, "the answer took %v, expected at most %v", latency, c.options.MaxLatency)
	}
	if e.Error != "" {
		c.report.RefusedCount++
		c.checkRefusal(e)
		return
	}
	c.checkKeyIdentity(e)
	if e.Operation == OperationCreateKey {
		// The epoch of a new key may be that of one member, and so bounds nothing.
		return
	}
	shard := keyid.ID{Group: e.id.Group, Shard: e.id.Shard}
	c.epochs[shard] = append(c.epochs[shard], e)
	if e.Operation == OperationSign {
		c.report.SignCount++
		c.signatures = append(c.signatures, e)
		c.checkSigners(e)
		c.checkNonce(e)
	}
}

// parseEntry sets e.id and checks that the fields which the other rules read are present.
func parseEntry(e *entry) (err error) {
	switch {
	case e.Operation != OperationSign && e.Operation != OperationCreateKey && e.Operation != OperationRefreshKey:
		return fmt.Errorf("op is %q, expected sign, create_key or refresh_key", e.Operation)
	case e.DoneUS < e.GetStartUS():
		return fmt.Errorf("done_us is %d, expected at least %d", e.DoneUS, e.GetStartUS())
	case e.Error != "" && e.KeyID == "":
		return nil
	}
	if e.id, err = keyid.Parse(e.KeyID); err != nil {
		return err
	}
	switch {
	case e.id.Scheme != e.Scheme:
		return fmt.Errorf("scheme is %s, but key_id has scheme %s", e.Scheme, e.id.Scheme)
	case e.Error == "" && e.Epoch == nil && e.Operation != OperationCreateKey:
		return fmt.Errorf("the %s record has neither error nor epoch", e.Operation)
	case e.Error == "" && e.RecoveryID == nil && e.Operation == OperationSign && e.Scheme == keyid.ECDSA:
		return fmt.Errorf("the %s signature has no recovery_id", e.Scheme)
	}
	return nil
}

func (c *checker) checkRefusal(e *entry) {
	window := interval{e.GetStartUS(), e.DoneUS}
	code := apierror.Code(e.Error)
	switch {
	case e.Operation == OperationCreateKey:
		// Any group may take the key. Spare slots run out while a member is absent.
		memberCount := seat.Count
		if c.trace != nil {
			for group := range c.trace.Header.NodeCount / seat.Count {
				memberCount = min(memberCount, c.availability.countMembers(uint16(group), window))
			}
		}
		if memberCount >= controlQuorum && code != apierror.NoCapacity {
			c.addViolation(RuleRefusal, e.line, "create_key failed with %s while each group had at least %d members: %s", code, memberCount, e.ErrorMessage)
		}
	case e.id.IsZero():
		// The creation of the key failed, and has its own record.
	case code == apierror.KeyNotFound || code == apierror.KeyDeleted:
		c.addViolation(RuleDurability, e.line, "acknowledged key %s is reported as %s", e.KeyID, code)
	default:
		quorum := seat.Threshold
		if e.Operation == OperationRefreshKey {
			quorum = controlQuorum
		}
		if memberCount := c.availability.countMembers(e.id.Group, window); memberCount >= quorum {
			c.addViolation(RuleRefusal, e.line, "%s at %d us failed with %s while group %d had %d members: %s",
				e.Operation, e.AtUS, code, e.id.Group, memberCount, e.ErrorMessage)
		}
	}
}

// checkKeyIdentity relies on the history's order: a creation precedes the requests for its key.
func (c *checker) checkKeyIdentity(e *entry) {
	first, isKnown := c.firstUses[e.getSlotID()]
	switch {
	case !isKnown:
		c.firstUses[e.getSlotID()] = e
	case e.Operation == OperationCreateKey || e.id != first.id:
		c.addViolation(RuleDurability, e.line, "key %s has the slot of key %s on line %d", e.KeyID, first.KeyID, first.line)
	case !bytes.Equal(e.PublicKey, first.PublicKey):
		c.addViolation(RuleSignature, e.line, "key %s has public key %x, but %x on line %d", e.KeyID, e.PublicKey, first.PublicKey, first.line)
	}
}

func (c *checker) checkSigners(e *entry) {
	var signers seat.Set
	for _, node := range e.Signers {
		if group, index := topology.LocateNode(node); node >= 0 && group == e.id.Group {
			signers = signers.With(index)
		}
	}
	if len(e.Signers) != seat.Threshold || signers.GetSize() != seat.Threshold {
		c.addViolation(RuleSigners, e.line, "signers is %v, expected %d distinct nodes of group %d", e.Signers, seat.Threshold, e.id.Group)
	}
}

func (c *checker) checkNonce(e *entry) {
	if len(e.Signature) != SignatureSize {
		return
	}
	nonce := [nonceSize]byte(e.Signature)
	if line, isUsed := c.nonces[nonce]; isUsed {
		c.addViolation(RuleNonce, e.line, "the signature has the same nonce %x as line %d", nonce, line)
		return
	}
	c.nonces[nonce] = e.line
}

func (c *checker) checkCompleteness() {
	if c.trace == nil {
		return
	}
	expectedCount := 0
	for _, event := range c.trace.Events {
		if event.Operation != OperationFault {
			expectedCount++
		}
	}
	if c.report.RequestCount != expectedCount {
		c.addViolation(RuleCompleteness, 0, "the history has %d records, but the trace has %d requests", c.report.RequestCount, expectedCount)
	}
}

func (c *checker) checkSignatures() {
	errs := make([]error, len(c.signatures))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for i := worker; i < len(errs); i += workerCount {
				e := c.signatures[i]
				errs[i] = VerifySignature(e.Scheme, e.PublicKey, e.Message, e.Signature, *cmp.Or(e.RecoveryID, new(byte)))
			}
		})
	}
	workers.Wait()
	for i, err := range errs {
		if err != nil {
			c.addViolation(RuleSignature, c.signatures[i].line, "key %s: %v", c.signatures[i].KeyID, err)
		}
	}
}

// checkEpochs sweeps the entries of one shard in order of start time, and
// tracks the highest epoch among those that had completed by then.
func (c *checker) checkEpochs(entries []*entry) {
	completed := slices.SortedFunc(slices.Values(entries), func(a, b *entry) int { return cmp.Compare(a.DoneUS, b.DoneUS) })
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.GetStartUS(), b.GetStartUS()) })
	var highest *entry
	for _, e := range entries {
		for ; len(completed) > 0 && completed[0].DoneUS < e.GetStartUS(); completed = completed[1:] {
			if highest == nil || *completed[0].Epoch > *highest.Epoch {
				highest = completed[0]
			}
		}
		if highest == nil {
			continue
		}
		minEpoch := *highest.Epoch
		if e.Operation == OperationRefreshKey {
			minEpoch++
		}
		if *e.Epoch < minEpoch {
			c.addViolation(RuleEpoch, e.line, "%s has epoch %d, expected at least %d after the %s on line %d",
				e.Operation, *e.Epoch, minEpoch, highest.Operation, highest.line)
		}
	}
}
