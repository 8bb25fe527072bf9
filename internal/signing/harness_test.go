package signing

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
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing/sharingtest"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/history"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/eventqueue"
)

const (
	testClusterID    = "test-cluster"
	testCredentialID = "wallet"
	// linkDelay is the one-way delay of the in-memory network.
	linkDelay     = 500 * time.Microsecond
	roundTripTime = 2 * linkDelay
	// testSlotCount keys are in each shard. On secp256k1, the parity of a key is that of its slot.
	testSlotCount = 2
)

var schnorrSchemes = []keyid.Scheme{keyid.Ed25519, keyid.BIP340}

// eventQueue is a Scheduler with a virtual clock that runs on the test's goroutine.
type eventQueue struct {
	now    time.Time
	events eventqueue.Queue
}

func (q *eventQueue) Now() time.Time     { return q.now }
func (q *eventQueue) Submit(task func()) { q.AfterFunc(0, task) }

func (q *eventQueue) AfterFunc(delay time.Duration, task func()) Timer {
	return q.events.AddEvent(time.Duration(q.now.UnixNano())+delay, task)
}

func (q *eventQueue) runNextEvent() {
	next := q.events.PopEvent(math.MaxInt64)
	q.now = q.now.Add(next.Time - time.Duration(q.now.UnixNano()))
	next.RunTask()
}

func (q *eventQueue) advanceTime(duration time.Duration) {
	isDone := false
	q.AfterFunc(duration, func() { isDone = true })
	for !isDone {
		q.runNextEvent()
	}
}

// testShard is dealt by the test, which therefore knows the secrets.
type testShard struct {
	keys    keyring.ShardKeys
	secrets [testSlotCount]curve.Scalar
	// shares is indexed by epoch and seat.
	shares [][seat.Count][]byte
}

// dealEpoch shares the secrets with new polynomials and returns the new epoch.
func (s *testShard) dealEpoch() uint64 {
	c := s.keys.Curve
	var shares [seat.Count][]byte
	for _, secret := range s.secrets {
		slotShares, _ := sharingtest.SplitSecret(c, &secret)
		for index, share := range slotShares {
			shares[index] = append(shares[index], share[:]...)
		}
	}
	s.shares = append(s.shares, shares)
	return uint64(len(s.shares) - 1)
}

// envelope is a decoded message between two members.
type envelope struct {
	from, to seat.Index
	message
}

// testGroup is 7 services on an in-memory network. Each scheme has one shard,
// whose number is the scheme's.
type testGroup struct {
	*eventQueue
	t testing.TB
	// network is the eventQueue, or the system clock in a concurrent group.
	network       Scheduler
	topology      *topology.Topology
	credentialKey ed25519.PrivateKey
	shards        map[keyid.Scheme]*testShard
	rings         [seat.Count]*keyring.Ring
	services      [seat.Count]*Service
	// configure, if set, edits the Config of a member that starts.
	configure func(*Config)
	// hasECDSA enables ECDSA on the members that start. Its pairwise setups
	// would dominate the run time of the other tests.
	hasECDSA bool

	mutex sync.Mutex
	// Sending to a killed member fails. Messages of a silent member are lost.
	killed, silent seat.Set
	// intercept may edit a message. It returns false to drop it.
	intercept    func(*envelope) bool
	requestCount int
	auditRecords [seat.Count][]AuditRecord
}

// newTestGroup returns a deterministic group at epoch 0 with filled nonce pools.
func newTestGroup(t *testing.T, seed uint64, options ...func(*testGroup)) *testGroup {
	cryptotest.SetGlobalRandom(t, seed)
	queue := &eventQueue{now: time.Unix(1_800_000_000, 0)}
	g := startTestGroup(t, queue, queue, options...)
	g.advanceTime(time.Second)
	return g
}

// startTestGroup uses the default Scheduler if queue is nil.
func startTestGroup(t testing.TB, queue *eventQueue, network Scheduler, options ...func(*testGroup)) *testGroup {
	g := &testGroup{eventQueue: queue, t: t, network: network, shards: map[keyid.Scheme]*testShard{}}
	_, g.credentialKey, _ = ed25519.GenerateKey(nil)
	g.topology = &topology.Topology{ClusterID: testClusterID, Credentials: []topology.Credential{
		{ID: testCredentialID, PublicKey: roster.GetPublicKey(g.credentialKey), Roles: topology.AllRoles},
		{ID: "reader", PublicKey: roster.GetPublicKey(g.credentialKey), Roles: []topology.Role{topology.RoleRead}},
	}}
	for _, scheme := range keyid.Schemes {
		shard := &testShard{keys: keyring.ShardKeys{Shard: uint32(scheme), Curve: scheme.GetCurve(), ChainSeed: [32]byte{byte(scheme)}}}
		for slot := range shard.secrets {
			secret := shard.secrets[slot].SetRandom(scheme.GetCurve())
			if scheme != keyid.Ed25519 && int(new(curve.Point).MultiplyBase(secret).Encode()[0]&1) != slot {
				secret.Negate(secret)
			}
			shard.keys.PublicKeys = new(curve.Point).MultiplyBase(secret).AppendEncoding(shard.keys.PublicKeys)
			shard.keys.Slots = append(shard.keys.Slots, keyring.Slot{Scheme: scheme})
		}
		shard.dealEpoch()
		g.shards[scheme] = shard
	}
	for _, option := range options {
		option(g)
	}
	g.killed = seat.Full
	for index := range seat.Full.All() {
		g.createService(index)
	}
	g.killed = 0
	for index := range seat.Full.All() {
		g.loadShards(index)
	}
	t.Cleanup(func() {
		for _, service := range g.services {
			service.Close()
		}
	})
	return g
}

// createService replaces a member by one with an empty ring that is not serving.
func (g *testGroup) createService(index seat.Index) {
	if g.services[index] != nil {
		g.services[index].Close()
	}
	g.rings[index] = keyring.New()
	config := Config{
		Seat: index, Ring: g.rings[index], Registerer: prometheus.NewRegistry(),
		GetTopology: func() *topology.Topology { return g.topology },
		Send:        func(to seat.Index, payload []byte) bool { return g.routePayload(index, to, payload) },
		Audit: func(record AuditRecord) {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.auditRecords[index] = append(g.auditRecords[index], record)
		},
	}
	if g.eventQueue != nil {
		config.Scheduler = g.eventQueue
	}
	if g.configure != nil {
		g.configure(&config)
	}
	g.services[index] = New(config)
	if !g.hasECDSA {
		g.services[index].protocols[keyid.ECDSA] = nil
	}
}

func (g *testGroup) loadShards(index seat.Index) {
	for _, scheme := range keyid.Schemes {
		g.installEpoch(scheme, uint64(len(g.shards[scheme].shares)-1), seat.NewSet(index))
	}
	g.rings[index].SetServing(true)
}

func (g *testGroup) restartMember(index seat.Index) {
	g.createService(index)
	g.loadShards(index)
}

func (g *testGroup) installEpoch(scheme keyid.Scheme, epoch uint64, members seat.Set) {
	shard := g.shards[scheme]
	for index := range members.All() {
		keys := shard.keys
		keys.Epoch = epoch
		g.rings[index].SetKeys(&keys)
		g.rings[index].InstallShares(keys.Shard, epoch, shard.shares[epoch][index])
	}
}

// refreshShard deals the next epoch and installs it on the given members.
func (g *testGroup) refreshShard(scheme keyid.Scheme, members seat.Set) uint64 {
	epoch := g.shards[scheme].dealEpoch()
	g.installEpoch(scheme, epoch, members)
	return epoch
}

// setSlots publishes edited slots of a shard at epoch 0 on the given members.
func (g *testGroup) setSlots(scheme keyid.Scheme, members seat.Set, slots ...keyring.Slot) {
	keys := g.shards[scheme].keys
	keys.Slots = slots
	for index := range members.All() {
		g.rings[index].SetKeys(&keys)
	}
}

func (g *testGroup) routePayload(from, to seat.Index, payload []byte) bool {
	g.mutex.Lock()
	ends, killed, silent, intercept := seat.NewSet(from, to), g.killed, g.silent, g.intercept
	g.mutex.Unlock()
	if ends&killed != 0 {
		return false
	}
	if intercept != nil {
		sent := envelope{from: from, to: to}
		require.True(g.t, sent.decode(slices.Clone(payload)))
		if !intercept(&sent) {
			return true
		}
		from, to, payload = sent.from, sent.to, sent.encode()
	}
	if ends&silent == 0 {
		g.deliverPayload(from, to, payload, linkDelay)
	}
	return true
}

func (g *testGroup) deliverPayload(from, to seat.Index, payload []byte, delay time.Duration) {
	g.network.AfterFunc(delay, func() { g.services[to].Receive(from, payload) })
}

func (g *testGroup) getKey(scheme keyid.Scheme, slot int) keyring.Key {
	return g.shards[scheme].keys.GetKey(slot)
}

// newRequest returns an authorized request with a new message. edits run before it is signed.
func (g *testGroup) newRequest(scheme keyid.Scheme, slot int, edits ...func(*auth.Request)) *auth.Request {
	g.mutex.Lock()
	g.requestCount++
	requestID := fmt.Sprint("request-", g.requestCount)
	g.mutex.Unlock()
	digest := sha256.Sum256([]byte(requestID))
	request := &auth.Request{
		Operation: auth.Sign, KeyID: g.getKey(scheme, slot).ID, Message: digest[:], RequestID: requestID,
		ExpiresAtMS: g.network.Now().Add(time.Minute).UnixMilli(),
	}
	for _, edit := range edits {
		edit(request)
	}
	request.Sign(testClusterID, testCredentialID, g.credentialKey)
	return request
}

// testOutcome is the answer to one request.
type testOutcome struct {
	*Result
	request *auth.Request
	err     error
	latency time.Duration
	isDone  bool
}

func (g *testGroup) startRequest(coordinator seat.Index, request *auth.Request) *testOutcome {
	outcome, startTime := &testOutcome{request: request}, g.Now()
	g.services[coordinator].StartSign(request, func(result *Result, err error) {
		require.False(g.t, outcome.isDone, "done was called twice")
		outcome.Result, outcome.err, outcome.latency, outcome.isDone = result, err, g.Now().Sub(startTime), true
	})
	return outcome
}

func (g *testGroup) awaitOutcome(outcome *testOutcome) *testOutcome {
	for !outcome.isDone {
		g.runNextEvent()
	}
	require.Less(g.t, outcome.latency, 2*time.Second)
	return outcome
}

func (g *testGroup) awaitSignature(outcome *testOutcome) *testOutcome {
	g.t.Helper()
	require.NoError(g.t, g.awaitOutcome(outcome).err)
	require.NoError(g.t, g.verifyResult(outcome.request, outcome.Result))
	return outcome
}

func (g *testGroup) requireSignature(coordinator seat.Index, request *auth.Request) *testOutcome {
	g.t.Helper()
	return g.awaitSignature(g.startRequest(coordinator, request))
}

func (g *testGroup) requireRefusal(coordinator seat.Index, request *auth.Request, expected apierror.Code) *testOutcome {
	g.t.Helper()
	outcome := g.awaitOutcome(g.startRequest(coordinator, request))
	require.Equal(g.t, expected, apierror.GetCode(outcome.err), "error: %v", outcome.err)
	return outcome
}

// verifyResult uses crypto/ed25519 and btcec. The caller checks a derived or tweaked PublicKey.
func (g *testGroup) verifyResult(request *auth.Request, result *Result) error {
	scheme := request.KeyID.Scheme
	original := scheme.FormatPublicKey(g.getKey(scheme, int(request.KeyID.Slot)).PublicKey)
	if !request.Taproot && len(request.Path) == 0 && !slices.Equal(original, result.PublicKey) {
		return fmt.Errorf("the public key is %x, expected %x", result.PublicKey, original)
	}
	return history.VerifySignature(scheme, result.PublicKey, request.Message, result.Signature, result.RecoveryID)
}

// requireIdle checks that no request, session or memory charge is left.
func (g *testGroup) requireIdle() {
	g.t.Helper()
	g.advanceTime(2 * sessionTimeout)
	for _, service := range g.services {
		require.Empty(g.t, service.requests)
		require.Empty(g.t, service.attempts)
		require.Empty(g.t, service.sessions)
		for peer := range seat.Full.All() {
			require.Zero(g.t, service.chargedBytes[peer].Load())
			require.Zero(g.t, service.health.peers[peer].load)
		}
	}
}

func readCounter(counter prometheus.Counter) int {
	var metric dto.Metric
	_ = counter.Write(&metric) // A counter's Write does not fail.
	return int(metric.GetCounter().GetValue())
}

func getFirstSeat(seats seat.Set) seat.Index { return slices.Collect(seats.All())[0] }

// runSchnorrTest runs test with a new group for each Schnorr scheme.
func runSchnorrTest(t *testing.T, test func(t *testing.T, g *testGroup, scheme keyid.Scheme)) {
	for _, scheme := range schnorrSchemes {
		t.Run(scheme.String(), func(t *testing.T) {
			g := newTestGroup(t, 1)
			test(t, g, scheme)
			g.requireIdle()
		})
	}
}
