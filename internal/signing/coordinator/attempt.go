package coordinator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// protocol is the coordinator's part of one scheme. No method may block.
type protocol interface {
	// prepareLocked takes what the attempt needs from the pools, and sets a.awaited to the signers that delay it.
	prepareLocked(a *attempt, action policy.Prepare)
	// buildPayloads returns each signer's payload of the start, or the signers whose offers are invalid.
	buildPayloads(a *attempt) (payloads [seat.Count][]byte, faultySigners seat.Set)
	// combineOutputs returns the verified signature with its RecoveryID and
	// PublicKey, or nil and the signers, if any, that are provably at fault.
	combineOutputs(a *attempt, key *wire.DerivedKey) (result *Result, faultySigners seat.Set)
	// identifyFaultySigners compares an attempt that combineOutputs refused with a
	// later one, of the same request and epoch, that it accepted.
	identifyFaultySigners(invalid, valid *attempt) seat.Set
	// receiveOfferLocked handles the untrusted payload of a wire.KindOffer, or the trailer of a reply.
	receiveOfferLocked(from seat.Index, payload []byte) (isValid bool)
}

// attempt holds the data of one run of a protocol. Coordinator.mutex guards each field until it has its last value.
type attempt struct {
	call    *call
	id      uint64
	request *auth.Request
	signers seat.Set
	local   LocalKey
	// state belongs to the protocol.
	state any
	// awaited holds the signers whose offers are missing, and replied those whose final reply has arrived.
	awaited, replied seat.Set
	hasWaited        bool
	// outputs and keyRecords are indexed by seat.
	outputs, keyRecords [seat.Count][]byte
	epoch               uint64
	result              *Result
	// isInvalid means that the outputs were well formed, and gave no valid signature.
	isInvalid bool
}

// peerClock is a member's clock in its last reply, and the time of that reply's arrival.
type peerClock struct {
	peerUS int64
	time   time.Time
}

// convertTime returns a time on the peer's clock, or 0 if that is unknown, so deadlines need no synchronized
// clocks. The result is early by the delay of the last reply, which the next reply will need too.
func (c peerClock) convertTime(localTime time.Time) (peerUS int64) {
	if c.peerUS == 0 {
		return 0
	}
	return c.peerUS + localTime.Sub(c.time).Microseconds()
}

func (s *Coordinator) getActiveGeneration() uint64 {
	if s.local == nil {
		return 0
	}
	return s.local.GetActiveGeneration()
}

func (s *Coordinator) prepareAttemptLocked(action policy.Prepare) {
	c := s.calls[action.RequestID]
	a := &attempt{call: c, id: action.AttemptID, request: c.request, signers: action.Signers}
	if s.local != nil {
		a.local = s.local.DescribeKey(c.request)
	}
	c.attempts, s.attempts[a.id] = append(c.attempts, a), a
	s.Counters.Attempts[action.Reason].Add(1)
	s.protocols[c.request.KeyID.Scheme].prepareLocked(a, action)
	a.hasWaited = a.awaited != 0
	s.reportPreparationLocked(a)
}

func (s *Coordinator) reportPreparationLocked(a *attempt) {
	s.handleEventLocked(policy.Prepared{AttemptID: a.id, Awaited: a.awaited, Epoch: max(a.local.Epoch, s.signedEpochs[a.request.KeyID.Shard])})
}

func (s *Coordinator) startAttemptLocked(action policy.Start) {
	a, clocks := s.attempts[action.AttemptID], s.clocks
	sendStarts := func() {
		payloads, faultySigners := s.protocols[a.request.KeyID.Scheme].buildPayloads(a)
		if faultySigners != 0 {
			s.flagSigners(faultySigners, "invalid nonce commitment", a.id)
			return
		}
		for signer := range a.signers.All() {
			if !s.sendMessage(signer, &wire.Message{
				Kind: wire.KindStart, Scheme: a.request.KeyID.Scheme, AttemptID: a.id, Epoch: action.Epoch, AllowsLaterEpoch: action.AllowsLaterEpoch,
				Signers: a.signers, NeedsKey: a.local.PublicKey == nil, Request: a.request, Payload: payloads[signer],
				Demand: action.Demand, HasShed: action.HasShed, DeadlineUS: clocks[signer].convertTime(action.Deadline),
			}, a.id) {
				return
			}
		}
	}
	if !a.hasWaited {
		s.addTaskLocked(sendStarts)
		return
	}
	// One offer can complete many attempts, whose commitments a network reader would decode one after another.
	s.addTaskLocked(func() { a.call.runStep(sendStarts) })
}

// recordOutput keeps a signer's first final reply, which is the one that the policy counts. a may be nil.
func (a *attempt) recordOutput(from seat.Index, reply *wire.Message) {
	if a == nil || a.awaited != 0 || !(a.signers &^ a.replied).Has(from) || reply.Scheme != a.request.KeyID.Scheme || reply.Status < wire.StatusSigned {
		return
	}
	if a.replied = a.replied.With(from); reply.Status == wire.StatusSigned {
		a.outputs[from], a.keyRecords[from] = reply.Payload, reply.KeyRecord
	}
}
