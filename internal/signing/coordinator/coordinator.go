// Package coordinator runs attempts for a sign request until one gives a valid
// signature. An attempt pins an epoch and 4 signers. A coordinator holds no secret
// and is not trusted, so a client (NewForClient) and a member (NewForMember) run the same code.
//
// The package does no I/O and never blocks. Messages may be lost, repeated and reordered.
package coordinator

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// RequestTimeout is the default, and leaves a refusal time to reach the client within 2 s.
	RequestTimeout    = 1650 * time.Millisecond
	initialHedgeDelay = 50 * time.Millisecond
)

// Config connects a Coordinator to the members of one group. It needs Send, and on a member OnResult.
type Config struct {
	// Send passes a message to a signer and must not block. It returns false
	// if that member is not connected or its queue is full.
	Send func(to seat.Index, m *wire.Message) bool
	// Scheduler defaults to the system clock.
	Scheduler scheduler.Scheduler
	Logger    *slog.Logger
	// OnResult receives the outcome of every request that a member coordinates.
	OnResult func(scheme keyid.Scheme, duration time.Duration, err error)
	// Budget pays for extra attempts. It defaults to a new one.
	Budget *retry.Budget
	// HasFallback lets a request for which no 4 members respond end early with Unavailable, at the cost
	// of a hedge, because the caller can ask a member that may reach them.
	HasFallback bool
}

// Result is a signature that the coordinator has verified.
type Result struct {
	Signature []byte
	// RecoveryID is set for ECDSA only.
	RecoveryID byte
	Epoch      uint64
	Signers    seat.Set
	// PublicKey verifies Signature. It includes derivation and tweak, and has
	// 32 bytes, or 33 for ECDSA.
	PublicKey []byte
}

// Counters are the totals since a Coordinator was created.
type Counters struct {
	Attempts [retry.ReasonCount]atomic.Uint64
	// Faults counts provably invalid data by sender.
	Faults                                         [seat.Count]atomic.Uint64
	InvalidSignatures, InvalidMessages, NonceWaits atomic.Uint64
}

// protocol is the coordinator's part of one scheme. Calls for one attempt are
// serialized; all others are concurrent. No method may block, or hold a mutex while it sends.
type protocol interface {
	// prepareAttempt calls a.sendStarts, now or from a later a.runTask. Until
	// then a.awaited names the signers that delay it.
	prepareAttempt(a *attempt)
	// combineOutputs returns the verified signature with its RecoveryID and
	// PublicKey, or nil and the signers, if any, that are provably at fault.
	combineOutputs(a *attempt, key *wire.DerivedKey) (result *Result, faultySigners seat.Set)
	// identifyFaultySigners compares an attempt that combineOutputs refused with a
	// later one, of the same request and epoch, that it accepted.
	identifyFaultySigners(invalid, valid *attempt) seat.Set
	// receiveOffer handles the untrusted payload of a wire.KindOffer, or the trailer of a reply.
	receiveOffer(from seat.Index, payload []byte) (isValid bool)
}

// Coordinator obtains signatures from one group. It is safe for concurrent use, and needs no goroutine.
type Coordinator struct {
	Counters Counters

	config Config
	role   role
	limits limits
	// ownSeat is empty on a client.
	ownSeat seat.Set
	health  healthTracker
	// protocols and hedgers are indexed by scheme.
	protocols [keyid.ECDSA + 1]protocol
	hedgers   [keyid.ECDSA + 1]retry.Hedger
	// lastID numbers requests and attempts. It starts at random, so that a reply
	// to an earlier boot matches no attempt.
	lastID atomic.Uint64
	// lastSigners is the seat.Set of the last signature that had rounds.
	lastSigners atomic.Uint32

	// mutex is never held while a message is sent or a task runs.
	mutex    sync.Mutex
	isClosed bool
	requests map[uint64]*coordination
	// flows grows only with the credentials that the operator has signed.
	flows    map[flowID]*flow
	attempts map[uint64]*attempt
	// signedEpochs holds, for shards on which this coordinator lags or has no
	// share, the last epoch that gave a valid signature.
	signedEpochs map[uint32]uint64
}

func newCoordinator(config Config, role role, limits limits, ownSeat seat.Set) *Coordinator {
	config.Budget = cmp.Or(config.Budget, new(retry.Budget))
	config.Scheduler = cmp.Or[scheduler.Scheduler](config.Scheduler, scheduler.System{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Coordinator{
		config: config, role: role, limits: limits, ownSeat: ownSeat,
		requests: map[uint64]*coordination{}, attempts: map[uint64]*attempt{}, signedEpochs: map[uint32]uint64{}, flows: map[flowID]*flow{},
	}
	s.protocols = [...]protocol{
		keyid.Ed25519: newFrostProtocol(s, keyid.Ed25519),
		keyid.BIP340:  newFrostProtocol(s, keyid.BIP340),
		keyid.ECDSA:   &ecdsaProtocol{},
	}
	for _, scheme := range keyid.Schemes {
		s.hedgers[scheme] = retry.Hedger{Budget: config.Budget, InitialDelay: initialHedgeDelay, MinDelay: limits.minHedgeDelay}
	}
	s.lastID.Store(wire.GenerateID() >> 1)
	return s
}

// StartSign is Sign with RequestTimeout and a callback. It calls done exactly once, possibly
// before it returns; done must not block. After cancel the error is Unavailable.
func (s *Coordinator) StartSign(request *auth.Request, done func(*Result, error)) (cancel func()) {
	return s.startRequest(request, RequestTimeout, done, nil)
}

// startRequest passes the last step to runOnCaller, unless that is nil.
func (s *Coordinator) startRequest(request *auth.Request, timeout time.Duration, done func(*Result, error), runOnCaller func(task func())) (cancel func()) {
	now := s.config.Scheduler.Now()
	c := &coordination{owner: s, id: s.lastID.Add(1), request: request, done: done, runOnCaller: runOnCaller, startTime: now, deadline: now.Add(timeout)}
	c.runTask(func() {
		if err := s.addRequest(c); err != nil {
			c.finishRequest(nil, err)
			return
		}
		c.protocol, c.hedger, c.flow = s.protocols[request.KeyID.Scheme], &s.hedgers[request.KeyID.Scheme], s.getFlow(request)
		c.entry = admission.Entry{Key: request.KeyID, OnDecision: c.handleDecision}
		c.flow.queue.AddEntry(&c.entry)
		c.runTask(func() {
			if !c.isAdmitted {
				c.advanceRequest()
			}
		})
	})
	return c.cancelRequest
}

func (s *Coordinator) addRequest(c *coordination) error {
	if err := cmp.Or(c.request.Validate(), c.request.CheckExpiry(c.startTime)); err != nil {
		return err
	}
	if c.request.Operation != auth.Sign {
		return apierror.New(apierror.InvalidArgument, "the operation is %v, expected %v", c.request.Operation, auth.Sign)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return apierror.New(apierror.Unavailable, "the coordinator is closed; use another member of the group")
	}
	s.requests[c.id], c.signedEpoch = c, s.signedEpochs[c.request.KeyID.Shard]
	return nil
}

// CheckCapacity returns the refusal of a request whose queue is full. It lets a server refuse
// before it verifies the credential's signature, so request may be forged.
func (s *Coordinator) CheckCapacity(request *auth.Request) error {
	s.mutex.Lock()
	f := s.flows[flowID{request.CredentialID, request.KeyID.Scheme}]
	s.mutex.Unlock()
	if f == nil || !f.queue.IsFull(request.KeyID) {
		return nil
	}
	err := (&coordination{owner: s, request: request, hedger: &s.hedgers[request.KeyID.Scheme]}).buildRefusal()
	s.config.OnResult(request.KeyID.Scheme, 0, err)
	return err
}

// Receive handles an untrusted payload from a member, and takes ownership of it. It does not block.
func (s *Coordinator) Receive(from seat.Index, payload []byte) {
	var m wire.Message
	if !m.Decode(payload) || !m.Kind.IsForCoordinator() {
		s.Counters.InvalidMessages.Add(1)
		return
	}
	s.HandleMessage(from, &m)
}

// HandleMessage is Receive for a decoded message. One that is for a signer only
// shows that its sender is alive. The last reply for StartSign costs one
// signature verification on the caller's goroutine.
func (s *Coordinator) HandleMessage(from seat.Index, m *wire.Message) {
	s.health.recordMessage(from)
	switch m.Kind {
	case wire.KindReply:
		s.health.recordClock(from, m.TimeUS, s.config.Scheduler.Now())
		if len(m.Trailer) > 0 {
			s.receiveOffer(from, m.Scheme, m.Trailer)
		}
		s.receiveReply(from, m)
	case wire.KindOffer:
		s.receiveOffer(from, m.Scheme, m.Payload)
	case wire.KindStallReport:
		s.health.recordBrokenLinks(from, seat.Set(m.Payload[0]), s.config.Scheduler.Now())
	}
}

func (s *Coordinator) receiveOffer(from seat.Index, scheme keyid.Scheme, payload []byte) {
	if !s.protocols[scheme].receiveOffer(from, payload) {
		s.Counters.InvalidMessages.Add(1)
	}
}

// sendMessage reports whether the message was queued. The caller must hold no mutex.
func (s *Coordinator) sendMessage(to seat.Index, m *wire.Message) bool {
	isSent := s.config.Send(to, m)
	if !isSent {
		s.RecordSendFailure(to)
	}
	return isSent
}

// RecordSendFailure avoids a member until it sends a message.
func (s *Coordinator) RecordSendFailure(to seat.Index) {
	s.health.recordSendFailure(to, s.config.Scheduler.Now())
}

// Usage is what a Coordinator holds for its requests. It is zero when none is in progress.
type Usage struct{ RequestCount, AttemptCount, PendingReplyCount int }

// GetUsage returns the current Usage.
func (s *Coordinator) GetUsage() (usage Usage) {
	s.health.updatePeers(seat.Full, func(p *peerHealth) { usage.PendingReplyCount += p.load })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage.RequestCount, usage.AttemptCount = len(s.requests), len(s.attempts)
	return usage
}

// Close fails the running requests and all later ones.
func (s *Coordinator) Close() {
	s.mutex.Lock()
	s.isClosed = true
	requests := maps.Clone(s.requests)
	s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		requests[id].cancelRequest()
	}
}
