package coordinator

import (
	"bytes"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// An attempt is late only after queueTimePerLoad for each earlier one that all its
// signers have yet to answer. Otherwise a batch would hedge its own tail.
const queueTimePerLoad = 250 * time.Microsecond

// attempt is the coordinator's side of one run of a protocol, with one epoch
// and one signer set. Its fields belong to the tasks of its coordination.
type attempt struct {
	parent  *coordination
	id      uint64
	request *auth.Request
	selection
	// allowsLaterEpoch makes epoch a lower bound until resolveEpoch.
	allowsLaterEpoch bool
	// outputs and outputEpochs are indexed by seat.
	outputs      [seat.Count][]byte
	outputEpochs [seat.Count]uint64
	// state belongs to the protocol.
	state any
	// awaited holds the signers that delay sendStarts.
	awaited seat.Set

	// startTime is that of sendStarts, and until then that of creation.
	startTime time.Time
	// missTime is when the coordinator found the attempt late.
	missTime time.Time
	// queueTime is the expected wait behind this coordinator's earlier attempts.
	queueTime time.Duration
	// demand is what the starts reported.
	demand uint16
	// pending holds the signers without a final reply.
	pending, queued, accepted seat.Set
	// isExtra means that an earlier attempt was still running at the start of this one.
	isExtra    bool
	keyRecords [seat.Count][]byte
	isStarted  bool
	hasMissed  bool
	// isOver is set once the attempt cannot give a signature. Any goroutine may read it.
	isOver atomic.Bool
	// seenReplies lets each signer queue one reply of each interim status and one
	// final reply. It is guarded by Coordinator.mutex.
	seenReplies [wire.StatusSigned + 1]seat.Set
}

// isQueued reports whether the attempt waits for admission on all its signers.
func (a *attempt) isQueued() bool { return a.queued == a.signers && a.accepted == 0 }

// isSplit reports whether some signers seem cut off from the others: one still waits for admission although a round of
// another would start it, or two have reported each other as missing. One report alone is common among slow signers.
func (a *attempt) isSplit(brokenLinks [seat.Count]seat.Set) bool {
	return a.accepted != 0 && a.queued&^a.accepted != 0 || a.accepted.Filter(func(signer seat.Index) bool {
		return (brokenLinks[signer] & a.accepted).Filter(func(peer seat.Index) bool { return brokenLinks[peer].Has(signer) }) != 0
	}) != 0
}

// getAge returns the time since the signers should have begun the attempt.
func (a *attempt) getAge(now time.Time) time.Duration { return now.Sub(a.startTime) - a.queueTime }

// getTimeUntilLate returns the time until the attempt may need a hedge. A StatusAccepted needs no round, so one that is
// missing while others have arrived is late at half of the hedge delay, but not before a whole attempt's mean latency.
func (a *attempt) getTimeUntilLate(now time.Time, timing retry.Timing) time.Duration {
	age, earlyDelay := a.getAge(now), max(timing.HedgeDelay/2, timing.MeanLatency, a.parent.hedger.MinDelay)
	if a.parent.hasRounds() && a.queued == 0 && a.accepted != a.signers && (a.accepted != 0 || age < earlyDelay) {
		return min(earlyDelay, timing.HedgeDelay) - age
	}
	return timing.HedgeDelay - age
}

// runTask runs task in turn with the request's other tasks, unless the attempt
// is over by then. It may be called from any goroutine.
func (a *attempt) runTask(task func()) {
	a.parent.runTask(func() {
		if !a.isOver.Load() {
			task()
		}
	})
}

// sendStarts starts the signers' sessions. buildPayload returns the protocol's
// payload for a signer; it may be nil if there is none.
func (a *attempt) sendStarts(buildPayload func(signer seat.Index) []byte) {
	owner := a.parent.owner
	a.isStarted, a.awaited, a.startTime, a.demand = true, 0, owner.config.Scheduler.Now(), uint16(min(a.parent.flow.queue.GetLoad().Demand, math.MaxUint16))
	start := wire.Message{
		Kind: wire.KindStart, Scheme: a.request.KeyID.Scheme, AttemptID: a.id, Epoch: a.epoch,
		Signers: a.signers, NeedsKey: a.parent.local.PublicKey == nil, AllowsLaterEpoch: a.allowsLaterEpoch, Request: a.request,
		Demand: a.demand,
	}
	deadline := a.parent.getStartDeadline(a.parent.hedger.GetTiming())
	for signer := range a.signers.All() {
		start.DeadlineUS = owner.health.convertTime(signer, deadline)
		if buildPayload != nil {
			start.Payload = buildPayload(signer)
		}
		if !owner.sendMessage(signer, &start) {
			a.excludeSigners(seat.NewSet(signer))
			return
		}
	}
}

// excludeSigners ends the attempt because of signers that are unreachable or
// sent invalid data, and fails over.
func (a *attempt) excludeSigners(signers seat.Set) {
	c := a.parent
	c.excludeMembers(signers, c.owner.config.Scheduler.Now())
	a.endAttempt()
	c.runTask(c.advanceRequest)
}

// getBlockers returns the signers that may be the cause of a delay. Rounds stall
// every signer, so isCertain is false once all have accepted.
func (a *attempt) getBlockers() (blockers seat.Set, isCertain bool) {
	switch unanswered := a.pending &^ a.accepted; {
	case !a.isStarted:
		return a.awaited, true
	case unanswered&^a.queued != 0:
		return unanswered &^ a.queued, true
	case unanswered != 0:
		return unanswered, true
	}
	return a.pending, false
}

// endAttempt releases the signers. Their later declines are still counted.
func (a *attempt) endAttempt() {
	if a.isOver.Swap(true) {
		return
	}
	owner := a.parent.owner
	owner.health.addLoad(a.pending, -1)
	for signer := range (a.pending & (a.queued | a.accepted)).All() {
		owner.sendMessage(signer, &wire.Message{Kind: wire.KindCancel, Scheme: a.request.KeyID.Scheme, AttemptID: a.id})
	}
}

func (a *attempt) getFirstSigner() seat.Index {
	return seat.Index(bits.TrailingZeros8(uint8(a.signers)))
}

// resolveEpoch sets epoch to that of all 4 outputs. If they differ, it records
// each as its sender's claim and returns false, so the outputs are never combined.
func (a *attempt) resolveEpoch() bool {
	epoch := a.outputEpochs[a.getFirstSigner()]
	if a.signers.Filter(func(signer seat.Index) bool { return a.outputEpochs[signer] != epoch }) == 0 {
		a.epoch = epoch
		return true
	}
	for signer := range a.signers.All() {
		member := &a.parent.candidates[signer]
		member.epoch, member.hasEpoch = a.outputEpochs[signer], true
	}
	return false
}

// resolveKey returns the request's key. A coordinator without the record takes
// it from the signers: the key ID binds the public key, and one of 4 signers
// that agree on the chain code is honest.
func (a *attempt) resolveKey() (key wire.DerivedKey, isValid bool) {
	var chainCode [32]byte
	publicKey := a.parent.local.PublicKey
	if publicKey == nil {
		var record []byte
		for signer := range a.signers.All() {
			if record != nil && !bytes.Equal(record, a.keyRecords[signer]) || len(a.keyRecords[signer]) <= len(chainCode) {
				return wire.DerivedKey{}, false
			}
			record = a.keyRecords[signer]
		}
		chainCode, publicKey = [32]byte(record), record[len(chainCode):]
		if !a.request.KeyID.MatchesPublicKey(publicKey) {
			return wire.DerivedKey{}, false
		}
	} else if len(a.request.Path) > 0 {
		chainCode = a.parent.local.ChainCode
	}
	key, err := wire.DeriveKey(publicKey, chainCode, a.request.Path)
	return key, err == nil
}

func (s *Coordinator) receiveReply(from seat.Index, m *wire.Message) {
	class := min(m.Status, wire.StatusSigned)
	s.mutex.Lock()
	a := s.attempts[m.AttemptID]
	isExpected := a != nil && a.signers.Has(from) && a.request.KeyID.Scheme == m.Scheme && !a.seenReplies[class].Has(from)
	if isExpected {
		a.seenReplies[class] = a.seenReplies[class].With(from)
	}
	isLast := isExpected && a.seenReplies[wire.StatusSigned] == a.signers
	s.mutex.Unlock()
	if m.Status < wire.StatusSigned && (a == nil || a.isOver.Load()) {
		s.sendMessage(from, &wire.Message{Kind: wire.KindCancel, Scheme: m.Scheme, AttemptID: m.AttemptID})
	} else if isExpected {
		c, reply := a.parent, *m
		handleReply := func() {
			if !c.isFinished {
				c.handleReply(a, from, &reply)
			}
		}
		if isLast && c.runOnCaller != nil {
			c.serializer.DelegateTask(c.runOnCaller, handleReply)
		} else {
			c.serializer.RunTask(handleReply)
		}
	}
}
