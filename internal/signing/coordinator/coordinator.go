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
	"github.com/dilmun-keyvault/dilmun/internal/network/retrybudget"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Config connects a Coordinator to the members of one group. Only Send is required.
type Config struct {
	// Send passes a message to a signer and must not block. It returns false
	// if that member is not connected or its queue is full.
	Send func(to seat.Index, m *wire.Message) bool
	// Scheduler defaults to the system clock.
	Scheduler scheduler.Scheduler
	Logger    *slog.Logger
	// OnResult receives the outcome of every request.
	OnResult func(scheme keyid.Scheme, duration time.Duration, err error)
	// MaxRequestCount bounds the requests in progress. The default depends on the role.
	MaxRequestCount int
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

// Reason says why an attempt was started.
type Reason uint8

// The reasons for an attempt.
const (
	ReasonFirst Reason = iota
	ReasonHedge
	ReasonFailover
	ReasonCount
)

// Counters are the totals since a Coordinator was created.
type Counters struct {
	Attempts [ReasonCount]atomic.Uint64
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
	receiveOfferRefusal(from seat.Index)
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
	hedges  retrybudget.Budget
	// protocols, latencies and queues are indexed by scheme.
	protocols [keyid.ECDSA + 1]protocol
	latencies [keyid.ECDSA + 1]latencyEstimator
	isClosed  atomic.Bool
	// lastID numbers requests and attempts. It starts at random, so that a reply
	// to an earlier boot matches no attempt.
	lastID atomic.Uint64

	// mutex is never held while a message is sent or a task runs.
	mutex    sync.Mutex
	requests map[uint64]*coordination
	queues   [keyid.ECDSA + 1]requestQueue
	attempts map[uint64]*attempt
	// signedEpochs holds, for shards on which this coordinator lags or has no
	// share, the last epoch that gave a valid signature.
	signedEpochs map[uint32]uint64
}

func newCoordinator(config Config, role role, limits limits, ownSeat seat.Set) *Coordinator {
	config.MaxRequestCount = cmp.Or(config.MaxRequestCount, limits.maxRequestCount)
	config.Scheduler = cmp.Or[scheduler.Scheduler](config.Scheduler, scheduler.System{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.OnResult == nil {
		config.OnResult = func(keyid.Scheme, time.Duration, error) {}
	}
	s := &Coordinator{
		config: config, role: role, limits: limits, ownSeat: ownSeat,
		requests: map[uint64]*coordination{}, attempts: map[uint64]*attempt{}, signedEpochs: map[uint32]uint64{},
	}
	s.protocols = [...]protocol{
		keyid.Ed25519: newFrostProtocol(s, keyid.Ed25519),
		keyid.BIP340:  newFrostProtocol(s, keyid.BIP340),
		keyid.ECDSA:   ecdsaProtocol{},
	}
	s.lastID.Store(wire.GenerateID() >> 1)
	return s
}

// StartSign is StartCall with a callback. It calls done exactly once, possibly
// before it returns; done must not block. After cancel the error is Unavailable.
func (s *Coordinator) StartSign(request *auth.Request, done func(*Result, error)) (cancel func()) {
	return s.startRequest(request, done, nil)
}

// startRequest passes the last step to runOnCaller, unless that is nil.
func (s *Coordinator) startRequest(request *auth.Request, done func(*Result, error), runOnCaller func(task func())) (cancel func()) {
	c, err := s.admitRequest(request, done, runOnCaller)
	if err != nil {
		s.config.OnResult(request.KeyID.Scheme, 0, err)
		done(nil, err)
		return func() {}
	}
	c.runTask(c.advanceRequest)
	return c.cancelRequest
}

func (s *Coordinator) admitRequest(request *auth.Request, done func(*Result, error), runOnCaller func(task func())) (*coordination, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	scheme, now := request.KeyID.Scheme, s.config.Scheduler.Now()
	if request.Operation != auth.Sign {
		return nil, apierror.New(apierror.InvalidArgument, "the operation is %v, expected %v", request.Operation, auth.Sign)
	}
	if err := request.CheckExpiry(now); err != nil {
		return nil, err
	}
	windowSize := s.getWindowSize(scheme)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return nil, apierror.New(apierror.Unavailable, "the coordinator is closed; use another member of the group")
	}
	c := &coordination{
		owner: s, id: s.lastID.Add(1), request: request, done: done, runOnCaller: runOnCaller, startTime: now,
		protocol: s.protocols[scheme], signedEpoch: s.signedEpochs[request.KeyID.Shard],
	}
	if len(s.requests) >= s.config.MaxRequestCount || !s.queues[scheme].addRequest(c, windowSize) {
		return nil, apierror.New(apierror.Overloaded, "the coordinator has %d requests in progress for group %d, its current limit; retry with backoff",
			len(s.requests), request.KeyID.Group)
	}
	s.requests[c.id] = c
	s.hedges.RecordRequest()
	return c, nil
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
		if len(m.Trailer) > 0 {
			s.receiveOffer(from, m.Scheme, m.Trailer)
		}
		s.receiveReply(from, m)
	case wire.KindOffer:
		s.receiveOffer(from, m.Scheme, m.Payload)
	case wire.KindOfferRefusal:
		s.protocols[m.Scheme].receiveOfferRefusal(from)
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
	s.isClosed.Store(true)
	requests := maps.Clone(s.requests)
	s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		requests[id].cancelRequest()
	}
}
