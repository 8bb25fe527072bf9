// Package signing runs threshold signing among the members of one group.
//
// A Service has two roles. As coordinator (coordinator.go) it runs attempts for
// a client's request until one gives a valid signature. An attempt pins an epoch
// and 4 signers (selection.go). As signer (signer.go) it checks the client's
// authorization and runs one session per attempt. What is specific to a scheme
// is behind the protocol interface (protocol.go).
//
// A client can be its own coordinator, with the same code: it runs a Coordinator
// (client_coordinator.go), and each signer serves it as a Client (client.go).
//
// The package does no I/O and never blocks: Config.Send and Receive carry its
// messages (wire.go), and a Scheduler supplies time and concurrency. Messages
// may be lost, repeated and reordered.
package signing

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retrybudget"
)

const (
	defaultMaxRequestCount = 1024
	// peerMemoryBudget bounds the bytes of one peer's queued or buffered messages.
	peerMemoryBudget = 32 << 20
	// messageOverhead is charged per message, which bounds their number at 2,048.
	messageOverhead = 16 << 10
)

// Service is the coordinator and the signer of one member. It is safe for concurrent use.
type Service struct {
	config    Config
	scheduler Scheduler
	// workers is nil if the caller supplied the Scheduler.
	workers   *workerPool
	metrics   *metrics
	health    healthTracker
	protocols [keyid.ECDSA + 1]protocol
	// latencies is indexed by scheme.
	latencies [keyid.ECDSA + 1]latencyEstimator
	hedges    retrybudget.Budget
	// rotationOffset is random, so that clients prefer different signers.
	rotationOffset uint64

	// These accounts are indexed by sender. Rounds that precede their start have
	// their own, because a coordinator can make an honest signer send them.
	chargedBytes, earlyRoundBytes            [seat.Count]atomic.Int64
	startedSessionCounts, earlySessionCounts [seat.Count]atomic.Int64
	isClosed                                 atomic.Bool
	// lastID numbers requests and attempts. It starts at random, so that a reply
	// to an earlier boot matches no attempt.
	lastID atomic.Uint64

	// mutex is never held while a message is sent or a task runs.
	mutex    sync.Mutex
	requests map[uint64]*coordination
	// queues is indexed by scheme.
	queues   [keyid.ECDSA + 1]requestQueue
	attempts map[uint64]*attempt
	sessions map[sessionID]*session
	clients  map[peerID]*Client
	// credentials grows only with the IDs that the operator has signed.
	credentials map[string]*credentialAccount
	// lastClientID is never reused, so no client can name the nonces of another.
	lastClientID peerID
	// signedEpochs holds, for shards on which this coordinator lags or has no
	// share, the last epoch that gave a valid signature.
	signedEpochs map[uint32]uint64
}

// New returns a running Service. The caller must Close it.
func New(config Config) *Service {
	var workers *workerPool
	if config.Scheduler == nil {
		workers = startWorkerPool()
		config.Scheduler = workers
	}
	s := newService(config)
	s.workers, s.protocols = workers, newProtocols(s)
	config.Ring.SetObserver(&generationObserver{service: s})
	return s
}

// newService returns a Service without protocols.
func newService(config Config) *Service {
	config.MaxRequestCount = cmp.Or(config.MaxRequestCount, defaultMaxRequestCount)
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Service{
		config: config, scheduler: config.Scheduler, metrics: newMetrics(config.Registerer),
		requests: map[uint64]*coordination{}, attempts: map[uint64]*attempt{},
		sessions: map[sessionID]*session{}, signedEpochs: map[uint32]uint64{},
		clients: map[peerID]*Client{}, credentials: map[string]*credentialAccount{}, lastClientID: peerID(ClientSeat),
	}
	s.rotationOffset = generateID() >> 1
	s.lastID.Store(generateID() >> 1)
	return s
}

// isClient reports whether the Service belongs to a Coordinator, and so has no seat and no ring.
func (s *Service) isClient() bool { return s.config.Seat == ClientSeat }

func generateID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:])
}

// Sign coordinates a request and returns a verified signature, or an
// *apierror.Error within 2 seconds. It needs neither a share nor the key's record
// on this member.
//
// The caller must have checked request.VerifyCredential, which this member does
// not repeat as a signer, and must not modify the request afterwards.
func (s *Service) Sign(ctx context.Context, request *auth.Request) (*Result, error) {
	return s.startCall(request).Wait(ctx)
}

// StartSign is Sign without waiting. It calls done exactly once, possibly
// before it returns; done must not block. After cancel the error is Unavailable.
func (s *Service) StartSign(request *auth.Request, done func(*Result, error)) (cancel func()) {
	return s.startRequest(request, done, nil)
}

// startRequest passes the last step to runOnCaller, unless that is nil.
func (s *Service) startRequest(request *auth.Request, done func(*Result, error), runOnCaller func(task func())) (cancel func()) {
	c, err := s.admitRequest(request, done, runOnCaller)
	if err != nil {
		s.metrics.countRequest(request.KeyID.Scheme, err)
		done(nil, err)
		return func() {}
	}
	c.runTask(c.advanceRequest)
	return c.cancelRequest
}

func (s *Service) admitRequest(request *auth.Request, done func(*Result, error), runOnCaller func(task func())) (*coordination, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	scheme, now := request.KeyID.Scheme, s.scheduler.Now()
	if request.Operation != auth.Sign || s.getProtocol(scheme) == nil {
		return nil, apierror.New(apierror.InvalidArgument, "the signing service does not support %v with scheme %v", request.Operation, scheme)
	}
	if err := request.CheckExpiry(now); err != nil {
		return nil, err
	}
	windowSize := s.getWindowSize(scheme)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed.Load() {
		return nil, apierror.New(apierror.Unavailable, "this node is shutting down; use another member of the group")
	}
	c := &coordination{
		service: s, id: s.lastID.Add(1), request: request, done: done, runOnCaller: runOnCaller, startTime: now,
		protocol: s.getProtocol(scheme), signedEpoch: s.signedEpochs[request.KeyID.Shard], timeout: requestTimeout,
	}
	if s.isClient() {
		c.timeout = ClientRequestTimeout
	}
	if len(s.requests) >= s.config.MaxRequestCount || !s.queues[scheme].addRequest(c, windowSize) {
		return nil, apierror.New(apierror.Overloaded, "the coordinator has %d requests in progress for group %d, its current limit; retry with backoff",
			len(s.requests), request.KeyID.Group)
	}
	s.requests[c.id] = c
	s.hedges.RecordRequest()
	s.metrics.activeRequests.Inc()
	return c, nil
}

// Receive handles a payload from an authenticated and authorized member, and
// takes ownership of it. It does not block. The last reply for StartSign costs
// one signature verification on the caller's goroutine; other work is queued.
func (s *Service) Receive(from seat.Index, payload []byte) {
	if !from.IsValid() || from == s.config.Seat {
		s.metrics.invalidMessages.Inc()
		return
	}
	var m message
	if !m.decode(payload) || s.isClient() && !m.isForCoordinator() {
		s.metrics.invalidMessages.Inc()
		return
	}
	s.handleMessage(from, &m, len(payload))
	if m.kind == kindProtocol && m.scheme == keyid.ECDSA {
		s.recyclePayload(payload) // volePool copies the large payloads that it keeps.
	}
}

func (s *Service) recyclePayload(payload []byte) {
	if s.config.RecyclesPayloads && len(payload) >= bufferpool.MinSize {
		bufferpool.Put(payload)
	}
}

func (s *Service) handleMessage(from seat.Index, m *message, size int) {
	handler := s.getProtocol(m.scheme)
	if s.isClosed.Load() || handler == nil && m.kind != kindProbe && m.kind != kindProbeReply {
		return
	}
	s.health.recordMessage(from)
	switch m.kind {
	case kindStart:
		s.receiveStart(from, m, size)
	case kindReply:
		if len(m.trailer) > 0 {
			handler.receivePayload(from, m.trailer)
		}
		s.receiveReply(from, m)
	case kindRound:
		s.receiveRound(from, m)
	case kindCancel, kindStallQuery:
		s.receiveControl(from, m)
	case kindStallReport:
		s.health.recordBrokenLinks(from, seat.Set(m.payload[0]), s.scheduler.Now())
	case kindProtocol:
		handler.receivePayload(from, m.payload)
	case kindProbe:
		s.sendMessage(from, &message{kind: kindProbeReply})
	case kindProbeReply:
	}
}

// sendMessage reports whether the message was queued. A message to this member
// is handled before the call returns, so the caller must hold no mutex.
func (s *Service) sendMessage(to seat.Index, m *message) bool {
	if to == s.config.Seat {
		s.handleMessage(to, m, len(m.payload))
		return true
	}
	return s.sendEncoded(to, m.encode())
}

// sendEncoded takes ownership of an encoded message for another member.
func (s *Service) sendEncoded(to seat.Index, payload []byte) bool {
	isSent := s.config.Send(to, payload)
	s.recyclePayload(payload)
	if !isSent {
		s.health.recordSendFailure(to, s.scheduler.Now())
	}
	return isSent
}

// chargeMemory reserves size bytes for a message in the sender's budget.
func (s *Service) chargeMemory(from seat.Index, size int) bool {
	return s.chargeAccount(&s.chargedBytes[from], size+messageOverhead, peerMemoryBudget)
}

// chargeAccount adds amount to account, unless that would exceed budget.
func (s *Service) chargeAccount(account *atomic.Int64, amount, budget int) bool {
	if account.Add(int64(amount)) > int64(budget) {
		account.Add(-int64(amount))
		s.metrics.droppedMessages.Inc()
		return false
	}
	return true
}

func (s *Service) releaseMemory(from seat.Index, size int) {
	s.chargedBytes[from].Add(-int64(size + messageOverhead))
}

// Close fails the running requests, erases the nonces and stops the workers.
func (s *Service) Close() {
	s.mutex.Lock()
	wasClosed := s.isClosed.Swap(true)
	requests, sessions := maps.Clone(s.requests), slices.Collect(maps.Values(s.sessions))
	s.mutex.Unlock()
	if wasClosed {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		requests[id].cancelRequest()
	}
	for _, open := range sessions {
		open.serializer.runTask(open.endSession)
	}
	if s.workers != nil {
		s.workers.stopWorkers()
	}
	for _, handler := range s.protocols {
		if handler != nil {
			handler.eraseSecrets()
		}
	}
}
