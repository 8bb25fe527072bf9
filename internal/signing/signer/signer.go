// Package signer is the part of a member that uses its shares. It checks each
// request for itself and runs one Session per attempt, for a member (peer.go) or
// a client (client.go) as coordinator. Packages schnorr and ecdsa implement its Protocol.
//
// The package does no I/O and never blocks. Messages may be lost, repeated and reordered.
package signer

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Config connects a Signer to its member. Audit and Registerer may be nil.
type Config struct {
	Seat seat.Index
	Ring *keyring.Ring
	// GetTopology returns the current topology. It is called for every request.
	GetTopology func() *topology.Topology
	Scheduler   scheduler.Scheduler
	// Send reports whether it has queued a message for a member. One for this
	// member is handled before the call returns, so the caller must hold no mutex.
	Send func(to seat.Index, m *wire.Message) bool
	// SendEncoded is Send for an encoded message to another member, and takes ownership of it.
	SendEncoded func(to seat.Index, payload []byte) bool
	// FlagSigners reports members that sent provably invalid data.
	FlagSigners func(faultySigners seat.Set, cause string)
	// MeasureRoundTrip returns that of the farthest member. The caller must hold no mutex.
	MeasureRoundTrip func() time.Duration
	// OnReport receives the unverified results of the requests that a client has coordinated.
	OnReport func(keyid.Scheme, wire.Outcomes)
	// Audit is called before the Signer sends its output or denies a request.
	Audit      func(AuditRecord)
	Registerer prometheus.Registerer
}

// Signer answers the attempts of all coordinators. It is safe for concurrent use.
type Signer struct {
	// Config is constant. Protocols read it.
	Config
	// InvalidMessages counts malformed messages, and DroppedMessages those beyond their sender's budget.
	InvalidMessages, DroppedMessages atomic.Uint64

	metrics     *metrics
	sessionKeys ownership.SessionVerifier
	// protocols is indexed by scheme.
	protocols [keyid.ECDSA + 1]Protocol
	peers     [seat.Count]*requester
	// credits divides the window among the flows of coordinators, and slots among sessionQueues.
	credits, slots   admission.Ledger
	activeGeneration atomic.Uint64
	isClosed         atomic.Bool
	// messageTimes holds the arrival of each member's last message, as a time.Duration since startTime.
	messageTimes [seat.Count]atomic.Int64
	startTime    time.Time
	keySeed      maphash.Seed

	// mutex is never held while a message is sent or a task runs.
	mutex sync.Mutex
	// remembered holds the sessions with rounds until their expiry, and sessions those of them that have not ended.
	// The latter are few, so the lookup for each round stays in the CPU's cache.
	remembered map[sessionKey]struct{}
	sessions   map[sessionKey]*Session
	// expiring holds the newest sessions. It is nil after their expiry.
	expiring *expiryGroup
	// approvals holds the sessions that await a wire.KindApprovalReply, by the AttemptID of their request.
	approvals map[uint64]*Session
	// requesters has an entry for each member and each attached client.
	requesters map[CoordinatorID]*requester
	// credentials and sessionQueues grow only with the IDs that the operator has signed.
	sessionQueues map[admission.Flow]*admission.Queue
	credentials   map[string]*accounts
	// lastClientID is never reused, so no client can name the offers of another.
	lastClientID CoordinatorID
	// probeTime is when scheduleLinkReport last probed all peers.
	probeTime time.Time
}

// CoordinatorID names a coordinator on one signer: the seat of a member, or a higher number for a client connection.
type CoordinatorID uint64

// IsClient reports whether id names a client connection.
func (id CoordinatorID) IsClient() bool { return id >= seat.Count }

// New returns a Signer without protocols. The caller must make it the observer of config.Ring.
func New(config Config) *Signer {
	s := &Signer{
		Config: config, startTime: config.Scheduler.Now(), metrics: newMetrics(config.Registerer), sessionQueues: map[admission.Flow]*admission.Queue{},
		keySeed: maphash.MakeSeed(), remembered: map[sessionKey]struct{}{}, sessions: map[sessionKey]*Session{},
		requesters: map[CoordinatorID]*requester{}, credentials: map[string]*accounts{}, lastClientID: seat.Count, approvals: map[uint64]*Session{},
	}
	for index := range seat.Full.All() {
		s.peers[index] = &requester{
			accounts: &accounts{}, owner: s, id: CoordinatorID(index), origin: wire.GetMemberOrigin(index), sessions: map[uint64]*Session{},
			send: func(m wire.Message) { config.Send(index, &m) },
		}
		s.requesters[CoordinatorID(index)] = s.peers[index]
	}
	return s
}

// SendOffer sends the payload of a wire.KindOffer, unless the coordinator is a closed client.
func (s *Signer) SendOffer(to CoordinatorID, scheme keyid.Scheme, payload []byte) {
	s.mutex.Lock()
	recipient := s.requesters[to]
	s.mutex.Unlock()
	if recipient != nil {
		recipient.send(wire.Message{Kind: wire.KindOffer, Scheme: scheme, Payload: payload})
	}
}

func (s *Signer) chargeAccount(account *admission.Account, amount, budget int) bool {
	isCharged := account.Charge(amount, budget)
	if !isCharged {
		s.DroppedMessages.Add(1)
	}
	return isCharged
}

// Usage is what a Signer holds for its sessions. It is zero some time after the last one.
type Usage struct{ SessionCount, ChargedBytes, EarlyRoundBytes int }

// GetUsage returns the current Usage.
func (s *Signer) GetUsage() (usage Usage) {
	for index := range s.peers {
		usage.ChargedBytes += s.peers[index].chargedBytes.GetUsage()
		usage.EarlyRoundBytes += s.peers[index].earlyRoundBytes.GetUsage()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, account := range s.credentials {
		usage.ChargedBytes += account.chargedBytes.GetUsage()
	}
	usage.SessionCount = len(s.remembered)
	return usage
}

// IsClosed reports whether Close has been called.
func (s *Signer) IsClosed() bool { return s.isClosed.Load() }

// Close ends the sessions, calls drainTasks, which must run the Scheduler's remaining tasks, and erases all secrets.
func (s *Signer) Close(drainTasks func()) {
	s.mutex.Lock()
	wasClosed, sessions := s.isClosed.Swap(true), slices.Collect(maps.Values(s.sessions))
	s.mutex.Unlock()
	if wasClosed {
		return
	}
	for _, open := range sessions {
		open.serializer.RunTask(open.endSession)
	}
	drainTasks()
	forEachProtocol(s, Protocol.EraseSecrets)
}

// RestoreStocks replaces the nonces that replies have taken. The caller of Client.Receive
// calls it after the replies have left, so that they do not wait for it.
func (s *Signer) RestoreStocks() {
	if !s.IsClosed() {
		forEachProtocol(s, Issuer.RestoreStock)
	}
}
