// Package signingtest runs the signing planes of a group on an in-memory network, in virtual time.
package signingtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/eventqueue"
)

const (
	// IdleDelay is twice the time for which a signer remembers a session.
	IdleDelay = 4 * time.Second
	// ClientSeat is the address of a client in an Envelope.
	ClientSeat = seat.Index(wire.OriginClient)
	// SignerSeat is the signer in tests that send its messages themselves.
	SignerSeat   = 1
	ClusterID    = "test-cluster"
	CredentialID = "wallet"
	// LinkDelay is the one-way delay of the in-memory network.
	LinkDelay     = 500 * time.Microsecond
	RoundTripTime = 2 * LinkDelay
	// SlotCount keys are in each shard. On secp256k1, the parity of a key is that of its slot.
	SlotCount = 2
)

var SchnorrSchemes = []keyid.Scheme{keyid.Ed25519, keyid.BIP340}

// EventQueue is a Scheduler with a virtual clock that runs on the test's goroutine.
type EventQueue struct {
	now    time.Time
	events eventqueue.Queue
}

func (q *EventQueue) Now() time.Time     { return q.now }
func (q *EventQueue) Submit(task func()) { q.AfterFunc(0, task) }

func (q *EventQueue) SubmitBackground(task func()) { q.Submit(task) }

func (q *EventQueue) AfterFunc(delay time.Duration, task func()) scheduler.Timer {
	return q.events.AddEvent(time.Duration(q.now.UnixNano())+delay, task)
}

func (q *EventQueue) RunNextEvent() {
	next := q.events.PopEvent(math.MaxInt64)
	q.now = q.now.Add(next.Time - time.Duration(q.now.UnixNano()))
	next.RunTask()
}

func (q *EventQueue) AdvanceTime(duration time.Duration) {
	isDone := false
	q.AfterFunc(duration, func() { isDone = true })
	for !isDone {
		q.RunNextEvent()
	}
}

// Shard is dealt by the test, which therefore knows the secrets.
type Shard struct {
	Keys    keyring.ShardKeys
	Secrets [SlotCount]curve.Scalar
	// shares is indexed by epoch and seat.
	Shares [][seat.Count][]byte
}

// DealEpoch shares the secrets with new polynomials and returns the new epoch.
func (s *Shard) DealEpoch() uint64 {
	c := s.Keys.Curve
	var shares [seat.Count][]byte
	for _, secret := range s.Secrets {
		slotShares, _ := sharingtest.SplitSecret(c, &secret)
		for index, share := range slotShares {
			shares[index] = append(shares[index], share[:]...)
		}
	}
	s.Shares = append(s.Shares, shares)
	return uint64(len(s.Shares) - 1)
}

// Envelope is a decoded message between two members.
type Envelope struct {
	From, To seat.Index
	wire.Message
}

// Group is 7 services on an in-memory network. Each scheme has one shard,
// whose number is the scheme's.
type Group struct {
	*EventQueue
	T testing.TB
	// network is the EventQueue, or the system clock in a concurrent group.
	network       scheduler.Scheduler
	Topology      *topology.Topology
	CredentialKey ed25519.PrivateKey
	Shards        map[keyid.Scheme]*Shard
	Rings         [seat.Count]*keyring.Ring
	Services      [seat.Count]*signing.Service
	// Protocols run on the members that start. The default omits ECDSA, whose
	// pairwise setups would dominate the run time of the other tests.
	Protocols []func(*signer.Signer)

	// IsDisconnected, if set, makes the sending of single payloads fail.
	IsDisconnected func(from, to seat.Index, payload []byte) bool

	// GetDelay returns the one-way delay of a link. The default is LinkDelay.
	GetDelay func(from, to seat.Index) time.Duration

	Mutex sync.Mutex
	// Sending to a killed member fails. Messages of a silent member are lost.
	Killed, Silent seat.Set
	// intercept may edit a message. It returns false to drop it.
	Intercept    func(*Envelope) bool
	RequestCount int
	AuditRecords [seat.Count][]signer.AuditRecord
}

// NewGroup returns a deterministic group at epoch 0 with filled nonce pools.
func NewGroup(t *testing.T, seed uint64, options ...func(*Group)) *Group {
	cryptotest.SetGlobalRandom(t, seed)
	queue := NewEventQueue()
	g := StartGroup(t, queue, queue, options...)
	g.AdvanceTime(time.Second)
	return g
}

// StartGroup uses the default Scheduler if queue is nil.
func StartGroup(t testing.TB, queue *EventQueue, network scheduler.Scheduler, options ...func(*Group)) *Group {
	g := &Group{EventQueue: queue, T: t, network: network, Protocols: []func(*signer.Signer){schnorr.Register}, Shards: map[keyid.Scheme]*Shard{}}
	g.SetDelay(LinkDelay)
	_, g.CredentialKey, _ = ed25519.GenerateKey(nil)
	g.Topology = &topology.Topology{ClusterID: ClusterID, Credentials: []topology.Credential{
		{ID: CredentialID, PublicKey: roster.GetPublicKey(g.CredentialKey), Roles: topology.AllRoles},
		{ID: "reader", PublicKey: roster.GetPublicKey(g.CredentialKey), Roles: []topology.Role{topology.RoleRead}},
		{ID: "flood", PublicKey: roster.GetPublicKey(g.CredentialKey), Roles: topology.AllRoles},
	}}
	for _, scheme := range keyid.Schemes {
		shard := &Shard{Keys: keyring.ShardKeys{Shard: uint32(scheme), Curve: scheme.GetCurve(), ChainSeed: [32]byte{byte(scheme)}}}
		for slot := range shard.Secrets {
			secret := shard.Secrets[slot].SetRandom(scheme.GetCurve())
			if scheme != keyid.Ed25519 && int(new(curve.Point).MultiplyBase(secret).Encode()[0]&1) != slot {
				secret.Negate(secret)
			}
			shard.Keys.PublicKeys = new(curve.Point).MultiplyBase(secret).AppendEncoding(shard.Keys.PublicKeys)
			shard.Keys.Slots = shard.Keys.Slots.Append(keyring.Slot{Scheme: scheme}, 1)
		}
		shard.DealEpoch()
		g.Shards[scheme] = shard
	}
	for _, option := range options {
		option(g)
	}
	g.Killed = seat.Full
	for index := range seat.Full.All() {
		g.CreateService(index)
	}
	g.Killed = 0
	for index := range seat.Full.All() {
		g.loadShards(index)
	}
	t.Cleanup(func() {
		for _, service := range g.Services {
			service.Close()
		}
	})
	return g
}

// SetDelay gives all links the same one-way delay.
func (g *Group) SetDelay(delay time.Duration) {
	g.GetDelay = func(_, _ seat.Index) time.Duration { return delay }
}

// CreateService replaces a member by one with an empty ring that is not serving.
func (g *Group) CreateService(index seat.Index) {
	if g.Services[index] != nil {
		g.Services[index].Close()
	}
	g.Rings[index] = keyring.New()
	config := signing.Config{
		Seat: index, Ring: g.Rings[index], Registerer: prometheus.NewRegistry(),
		GetTopology: func() *topology.Topology { return g.Topology },
		Send:        func(to seat.Index, payload []byte) bool { return g.RoutePayload(index, to, slices.Clone(payload)) },
		Audit: func(record signer.AuditRecord) {
			g.Mutex.Lock()
			defer g.Mutex.Unlock()
			g.AuditRecords[index] = append(g.AuditRecords[index], record)
		},
	}
	if g.EventQueue != nil {
		config.Scheduler = g.EventQueue
	}
	g.Services[index] = signing.New(config, g.Protocols...)
}

func (g *Group) loadShards(index seat.Index) {
	for _, scheme := range keyid.Schemes {
		g.InstallEpoch(scheme, uint64(len(g.Shards[scheme].Shares)-1), seat.NewSet(index))
	}
	g.Rings[index].SetServing(true)
}

func (g *Group) RestartMember(index seat.Index) {
	g.CreateService(index)
	g.loadShards(index)
}

func (g *Group) InstallEpoch(scheme keyid.Scheme, epoch uint64, members seat.Set) {
	shard := g.Shards[scheme]
	for index := range members.All() {
		keys := shard.Keys
		keys.Epoch = epoch
		g.Rings[index].SetKeys(&keys)
		g.Rings[index].InstallShares(keys.Shard, epoch, shard.Shares[epoch][index])
	}
}

// RefreshShard deals the next epoch and installs it on the given members.
func (g *Group) RefreshShard(scheme keyid.Scheme, members seat.Set) uint64 {
	epoch := g.Shards[scheme].DealEpoch()
	g.InstallEpoch(scheme, epoch, members)
	return epoch
}

// SetSlots publishes edited slots of a shard at epoch 0 on the given members.
func (g *Group) SetSlots(scheme keyid.Scheme, members seat.Set, slots ...keyring.Slot) {
	keys := g.Shards[scheme].Keys
	keys.Slots = keyring.NewSlots(slots...)
	for index := range members.All() {
		g.Rings[index].SetKeys(&keys)
	}
}

func (g *Group) RoutePayload(from, to seat.Index, payload []byte) bool {
	g.Mutex.Lock()
	ends, killed, silent, intercept := seat.NewSet(from, to), g.Killed, g.Silent, g.Intercept
	g.Mutex.Unlock()
	if ends&killed != 0 && !reachesKilledMembers(payload) || g.IsDisconnected != nil && g.IsDisconnected(from, to, payload) {
		return false
	}
	if IsBatchLost(payload) {
		return true
	}
	if intercept != nil {
		sent := Envelope{From: from, To: to}
		require.True(g.T, sent.Decode(slices.Clone(payload)))
		if !intercept(&sent) {
			return true
		}
		from, to, payload = sent.From, sent.To, sent.Encode()
	}
	if ends&silent == 0 {
		g.DeliverPayload(from, to, payload, g.GetDelay(from, to))
	}
	return true
}

func (g *Group) DeliverPayload(from, to seat.Index, payload []byte, delay time.Duration) {
	g.network.AfterFunc(delay, func() { g.Services[to].Receive(from, slices.Clone(payload)) })
}

func (g *Group) GetKey(scheme keyid.Scheme, slot int) keyring.Key {
	return g.Shards[scheme].Keys.GetKey(slot)
}

// NewRequest returns an authorized request with a new message. edits run before it is signed.
func (g *Group) NewRequest(scheme keyid.Scheme, slot int, edits ...func(*auth.Request)) *auth.Request {
	g.Mutex.Lock()
	g.RequestCount++
	requestID := fmt.Sprint("request-", g.RequestCount)
	g.Mutex.Unlock()
	digest := sha256.Sum256([]byte(requestID))
	request := &auth.Request{
		Operation: auth.Sign, KeyID: g.GetKey(scheme, slot).ID, Message: digest[:], RequestID: requestID,
		ExpiresAtMS: g.network.Now().Add(time.Minute).UnixMilli(),
	}
	for _, edit := range edits {
		edit(request)
	}
	request.Sign(ClusterID, CredentialID, g.CredentialKey)
	return request
}

// Outcome is the answer to one request.
type Outcome struct {
	*signing.Result
	Request *auth.Request
	Err     error
	Latency time.Duration
	IsDone  bool
}

func (g *Group) StartRequest(coordinator seat.Index, request *auth.Request) *Outcome {
	outcome, startTime := &Outcome{Request: request}, g.Now()
	g.Services[coordinator].Coordinator.StartSign(request, func(result *signing.Result, err error) {
		require.False(g.T, outcome.IsDone, "done was called twice")
		outcome.Result, outcome.Err, outcome.Latency, outcome.IsDone = result, err, g.Now().Sub(startTime), true
	})
	return outcome
}

func (g *Group) AwaitOutcome(outcome *Outcome) *Outcome {
	for !outcome.IsDone {
		g.RunNextEvent()
	}
	require.Less(g.T, outcome.Latency, 2*time.Second)
	return outcome
}

func (g *Group) AwaitSignature(outcome *Outcome) *Outcome {
	g.T.Helper()
	require.NoError(g.T, g.AwaitOutcome(outcome).Err)
	require.NoError(g.T, g.VerifyResult(outcome.Request, outcome.Result))
	return outcome
}

func (g *Group) RequireSignature(coordinator seat.Index, request *auth.Request) *Outcome {
	g.T.Helper()
	return g.AwaitSignature(g.StartRequest(coordinator, request))
}

func (g *Group) RequireRefusal(coordinator seat.Index, request *auth.Request, expected apierror.Code) *Outcome {
	g.T.Helper()
	outcome := g.AwaitOutcome(g.StartRequest(coordinator, request))
	require.Equal(g.T, expected, apierror.GetCode(outcome.Err), "error: %v", outcome.Err)
	return outcome
}

// VerifyResult uses crypto/ed25519 and btcec. The caller checks a derived or tweaked PublicKey.
func (g *Group) VerifyResult(request *auth.Request, result *signing.Result) error {
	scheme := request.KeyID.Scheme
	original := scheme.FormatPublicKey(g.GetKey(scheme, int(request.KeyID.Slot)).PublicKey)
	if !request.Taproot && len(request.Path) == 0 && !slices.Equal(original, result.PublicKey) {
		return fmt.Errorf("the public key is %x, expected %x", result.PublicKey, original)
	}
	return history.VerifySignature(scheme, result.PublicKey, request.Message, result.Signature, result.RecoveryID)
}

// RequireIdle checks that no request, session or memory charge is left.
func (g *Group) RequireIdle() {
	g.T.Helper()
	g.AdvanceTime(IdleDelay)
	for _, service := range g.Services {
		require.Zero(g.T, service.Coordinator.GetUsage())
		require.Zero(g.T, service.Signer.GetUsage())
	}
}

func GetFirstSeat(seats seat.Set) seat.Index { return slices.Collect(seats.All())[0] }

// RunSchnorrTest runs test with a new group for each Schnorr scheme.
func RunSchnorrTest(t *testing.T, test func(t *testing.T, g *Group, scheme keyid.Scheme)) {
	for _, scheme := range SchnorrSchemes {
		t.Run(scheme.String(), func(t *testing.T) {
			g := NewGroup(t, 1)
			test(t, g, scheme)
			g.RequireIdle()
		})
	}
}

func NewEventQueue() *EventQueue { return &EventQueue{now: time.Unix(1_800_000_000, 0)} }

// ExchangeStart returns the status of the signer's reply, or wire.StatusCount if there is none.
func (g *Group) ExchangeStart(from seat.Index, start *wire.Message) wire.Status {
	status := wire.StatusCount
	g.Intercept = func(e *Envelope) bool {
		if e.Kind == wire.KindReply {
			status = e.Status
		}
		return true
	}
	g.Services[SignerSeat].Receive(from, start.Encode())
	g.AdvanceTime(0)
	if status == wire.StatusCount {
		g.AdvanceTime(200 * time.Millisecond)
	}
	return status
}
