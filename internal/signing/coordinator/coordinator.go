// Package coordinator runs attempts for a sign request until one gives a valid
// signature. An attempt pins an epoch and 4 signers. A coordinator holds no secret
// and is not trusted, so a client (NewForClient) and a member (NewForMember) run the same code.
//
// Package policy makes all decisions. This one holds the nonce commitments and tickets, encodes
// the messages and combines the outputs. It does no I/O and never blocks.
package coordinator

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// RequestTimeout is the default timeout of a request.
const RequestTimeout = policy.RequestTimeout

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

// LocalKey is the public part of what a member knows about a key.
type LocalKey struct {
	// PublicKey is nil if the member does not know the key.
	PublicKey []byte
	// ChainCode is set only for a request with a path.
	ChainCode [32]byte
	// Epoch is the higher of the epochs in the log and of the member's share.
	Epoch uint64
	// SwitchGeneration is the member's active generation if the key's shard
	// started it, and otherwise 0. Signers may still be about to follow.
	SwitchGeneration uint64
}

// LocalSigner is the signer on the member that coordinates.
type LocalSigner interface {
	DescribeKey(request *auth.Request) LocalKey
	GetActiveGeneration() uint64
}

// Coordinator obtains signatures from one group. It is safe for concurrent use, and needs no goroutine.
type Coordinator struct {
	Counters Counters

	config Config
	// local is nil on a client.
	local LocalSigner
	// protocols is indexed by scheme.
	protocols [keyid.ECDSA + 1]protocol

	// mutex guards the fields below, and the pools of protocols. It is never held while a message is sent or a point is computed.
	mutex   sync.Mutex
	machine *policy.Machine
	// now and tasks belong to the running call of updateState.
	now   time.Time
	tasks []func()
	// timer is nil, or fires at timerDeadline.
	timer         scheduler.Timer
	timerDeadline time.Time
	isClosed      bool
	lastCallID    uint64
	calls         map[uint64]*call
	attempts      map[uint64]*attempt
	// signedEpochs holds, for shards on which this coordinator lags or has no
	// share, the last epoch that gave a valid signature.
	signedEpochs map[uint32]uint64
	clocks       [seat.Count]peerClock
	// outcomes is nil unless a report is due.
	outcomes *[keyid.ECDSA + 1]wire.Outcomes
	// logTimes holds when each member's invalid data was last logged.
	logTimes [seat.Count]time.Time
}

// NewForMember returns the Coordinator of the member in ownSeat. It needs neither a share nor the key's record.
func NewForMember(config Config, ownSeat seat.Index, local LocalSigner) *Coordinator {
	return newCoordinator(config, seat.NewSet(ownSeat), local)
}

// NewForClient returns a Coordinator that learns keys and epochs from the signers, and reports its results to them.
func NewForClient(config Config) *Coordinator {
	config.OnResult = func(keyid.Scheme, time.Duration, error) {}
	return newCoordinator(config, 0, nil)
}

func newCoordinator(config Config, ownSeat seat.Set, local LocalSigner) *Coordinator {
	config.Scheduler = cmp.Or[scheduler.Scheduler](config.Scheduler, scheduler.System{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Coordinator{
		config: config, local: local, calls: map[uint64]*call{}, attempts: map[uint64]*attempt{}, signedEpochs: map[uint32]uint64{},
		machine: policy.NewMachine(policy.Config{OwnSeat: ownSeat, Seed: wire.GenerateID(), Budget: cmp.Or(config.Budget, new(retry.Budget))}),
	}
	s.protocols = [...]protocol{
		keyid.Ed25519: newFrostProtocol(s, keyid.Ed25519),
		keyid.BIP340:  newFrostProtocol(s, keyid.BIP340),
		keyid.ECDSA:   &ecdsaProtocol{owner: s},
	}
	return s
}

// updateState runs change under the mutex, and then the tasks that it has added.
func (s *Coordinator) updateState(change func()) {
	s.mutex.Lock()
	s.now = s.config.Scheduler.Now()
	change()
	s.updateTimerLocked()
	tasks := s.tasks
	s.tasks = nil
	s.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

func (s *Coordinator) addTaskLocked(task func()) { s.tasks = append(s.tasks, task) }

// updateTimerLocked leaves a timer that is early, because a busy coordinator's deadline moves with every request.
func (s *Coordinator) updateTimerLocked() {
	deadline := s.machine.GetNextDeadline()
	if s.timer != nil && deadline.Before(s.timerDeadline) {
		s.timer.Stop()
		s.timer = nil
	}
	if s.timer != nil || deadline.IsZero() {
		return
	}
	s.timerDeadline, s.timer = deadline, s.config.Scheduler.AfterFunc(deadline.Sub(s.now), func() {
		s.updateState(func() {
			if s.timerDeadline.Equal(deadline) {
				s.timer = nil
			}
			s.handleEventLocked(policy.Tick{})
		})
	})
}

func (s *Coordinator) handleEvent(event policy.Event) {
	s.updateState(func() { s.handleEventLocked(event) })
}

func (s *Coordinator) handleEventLocked(event policy.Event) {
	for _, action := range s.machine.HandleEvent(s.now, event) {
		switch action := action.(type) {
		case policy.Prepare:
			s.prepareAttemptLocked(action)
		case policy.Prefetch:
			s.protocols[action.Scheme].(*frostProtocol).prefetchLocked(action)
		case policy.Start:
			s.startAttemptLocked(action)
		case policy.Send:
			s.addTaskLocked(func() {
				for to := range action.To.All() {
					s.sendMessage(to, &wire.Message{Kind: action.Kind, Scheme: action.Scheme, AttemptID: action.AttemptID}, 0)
				}
			})
		case policy.Combine:
			a := s.attempts[action.AttemptID]
			a.epoch = action.Epoch
			s.addTaskLocked(func() { a.call.runStep(func() { s.combineAttempt(a) }) })
		case policy.Fallback:
			c := s.calls[action.RequestID]
			c.fallbackOnce = sync.OnceFunc(c.startFallback)
			s.addTaskLocked(c.fallbackOnce)
		case policy.Finish:
			s.finishCallLocked(action)
		}
	}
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
	s.updateState(func() {
		offer := m.Payload
		if m.Kind == wire.KindReply {
			offer, s.clocks[from] = m.Trailer, peerClock{m.TimeUS, s.now}
			s.attempts[m.AttemptID].recordOutput(from, m)
			if p, isFrost := s.protocols[m.Scheme].(*frostProtocol); isFrost && m.Status == wire.StatusRetry && s.local == nil {
				p.discardOutdatedOffersLocked(from, m)
			}
		}
		if (m.Kind == wire.KindOffer || m.Kind == wire.KindReply && len(offer) > 0) && !s.protocols[m.Scheme].receiveOfferLocked(from, offer) {
			s.Counters.InvalidMessages.Add(1)
		}
		if m.Kind == wire.KindReply && m.Scheme == keyid.ECDSA && m.Status == wire.StatusRetry {
			s.getECDSA().pool.dropEarlierOffers(from, s.now)
		}
		s.handleEventLocked(policy.Message{From: from, Message: m})
		// Each connection and each request brings a reply or a new round trip, and the latter may change the signers.
		if m.Kind == wire.KindProbeReply || m.Kind == wire.KindReply {
			s.getECDSA().scheduleRefillLocked()
		}
	})
}

// sendMessage reports whether the message was queued. If not, it ends the attempt, unless attemptID is 0. The caller must hold no mutex.
func (s *Coordinator) sendMessage(to seat.Index, m *wire.Message, attemptID uint64) bool {
	isSent := s.config.Send(to, m)
	if !isSent {
		s.handleEvent(policy.Disconnection{AttemptID: attemptID, Member: to})
	}
	return isSent
}

// RecordSendFailure avoids a member until it sends a message.
func (s *Coordinator) RecordSendFailure(to seat.Index) {
	s.handleEvent(policy.Disconnection{Member: to})
}

// RecordCondition takes what a client's connection knows about its member.
func (s *Coordinator) RecordCondition(condition policy.Condition) {
	s.updateState(func() {
		s.handleEventLocked(condition)
		s.getECDSA().scheduleRefillLocked()
	})
}

func (s *Coordinator) getECDSA() *ecdsaProtocol { return s.protocols[keyid.ECDSA].(*ecdsaProtocol) }

// FlagSigners avoids and reports members that sent provably invalid data.
func (s *Coordinator) FlagSigners(faultySigners seat.Set, cause string) {
	s.flagSigners(faultySigners, cause, 0)
}

// flagSigners also ends the attempt, unless attemptID is 0.
func (s *Coordinator) flagSigners(faultySigners seat.Set, cause string, attemptID uint64) {
	if faultySigners == 0 {
		return
	}
	s.updateState(func() {
		for signer := range faultySigners.All() {
			if s.Counters.Faults[signer].Add(1); s.now.Sub(s.logTimes[signer]) >= policy.FlagPeriod {
				s.logTimes[signer] = s.now
				s.addTaskLocked(func() {
					s.config.Logger.Error("a signer sent invalid data and is avoided; inspect that node, and replace it if this repeats", "signer_seat", int(signer), "cause", cause)
				})
			}
		}
		s.handleEventLocked(policy.Fault{AttemptID: attemptID, Members: faultySigners})
	})
}

// GetUsage returns what the Coordinator holds for its requests.
func (s *Coordinator) GetUsage() policy.Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage := s.machine.GetUsage()
	usage.RequestCount, usage.AttemptCount = max(usage.RequestCount, len(s.calls)), max(usage.AttemptCount, len(s.attempts))
	return usage
}

// GetSilentSeats returns the members that have ignored attempts and probes for longer than any hedge waits.
func (s *Coordinator) GetSilentSeats() seat.Set {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetSilentMembers(retry.MaxHedgeDelay)
}

// Close fails the running requests and all later ones.
func (s *Coordinator) Close() {
	s.updateState(func() {
		s.isClosed = true
		// The newest requests wait, and must not start when the older ones release their credits.
		for _, id := range slices.Backward(slices.Sorted(maps.Keys(s.calls))) {
			s.handleEventLocked(policy.Cancellation{RequestID: id})
		}
	})
}
