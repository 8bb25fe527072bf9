package signing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// testClient is a Coordinator with a credential of its own and a connection to each member. The group's
// killed, silent and intercept apply to it, under the seat ClientSeat.
type testClient struct {
	*Coordinator
	group       *testGroup
	connections [seat.Count]*Client
	// denial, unless it is nil, is the result of every authorization.
	denial error
}

// authorizePeers makes every member accept exactly the given seats.
func (g *testGroup) authorizePeers(peers seat.Set) {
	var keys [seat.Count]roster.Key
	for peer := range peers.All() {
		keys[peer][0] = 1
	}
	for _, ring := range g.rings {
		ring.SetPeerKeys(keys)
	}
}

func (g *testGroup) connectClient() *testClient {
	g.authorizePeers(seat.Full)
	c := &testClient{group: g}
	config := CoordinatorConfig{Scheduler: g.eventQueue, Send: func(to seat.Index, payload []byte) bool {
		connection := c.connections[to]
		return c.routePayload(ClientSeat, to, payload, func(payload []byte) {
			connection.Receive(payload)
			connection.PrepareNonces()
		})
	}}
	c.Coordinator = NewCoordinator(config)
	for index := range seat.Full.All() {
		c.openConnection(index)
	}
	g.advanceTime(roundTripTime)
	return c
}

func (c *testClient) openConnection(index seat.Index) {
	c.connections[index] = c.group.services[index].AttachClient(ClientConfig{
		CredentialID: fmt.Sprintf("%p", c),
		Authorize: func(request *auth.Request) error {
			if c.denial != nil {
				return c.denial
			}
			return request.Validate()
		},
		Send: func(payload []byte) bool {
			return c.routePayload(index, ClientSeat, payload, func(payload []byte) { c.Receive(index, payload) })
		},
	})
}

func (c *testClient) routePayload(from, to seat.Index, payload []byte, deliver func([]byte)) bool {
	g, ends := c.group, seat.NewSet(from, to)
	if ends&g.killed != 0 {
		return false
	}
	sent := envelope{from: from, to: to}
	require.True(g.t, sent.decode(slices.Clone(payload)))
	if (g.intercept == nil || g.intercept(&sent)) && ends&g.silent == 0 {
		g.AfterFunc(linkDelay, func() { deliver(sent.encode()) })
	}
	return true
}

func (c *testClient) startRequest(scheme keyid.Scheme, edits ...func(*auth.Request)) *testOutcome {
	g := c.group
	outcome, startTime := &testOutcome{request: g.newRequest(scheme, g.requestCount%testSlotCount, edits...)}, g.Now()
	outcome.request.Signature = nil
	c.StartSign(outcome.request, func(result *Result, err error) {
		outcome.Result, outcome.err, outcome.latency, outcome.isDone = result, err, g.Now().Sub(startTime), true
	})
	return outcome
}

func (c *testClient) requireSignature(scheme keyid.Scheme) *testOutcome {
	c.group.t.Helper()
	return c.group.awaitSignature(c.startRequest(scheme))
}

func (c *testClient) requireRefusal(scheme keyid.Scheme, expected apierror.Code, edits ...func(*auth.Request)) {
	c.group.t.Helper()
	err := c.group.awaitOutcome(c.startRequest(scheme, edits...)).err
	require.Equal(c.group.t, expected, apierror.GetCode(err), "error: %v", err)
}

func (c *testClient) requireIdle() {
	g := c.group
	g.requireIdle()
	require.Empty(g.t, c.service.attempts)
	for _, connection := range c.connections {
		require.Empty(g.t, connection.sessions)
		require.Zero(g.t, connection.account.chargedBytes.Load()+connection.account.sessionCount.Load())
	}
}

func runClientTest(t *testing.T, test func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme)) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		c := g.connectClient()
		test(t, g, c, scheme)
		c.requireIdle()
	})
}

// captureStart returns a valid start for testSigner, which has not received it.
func (c *testClient) captureStart(scheme keyid.Scheme) (start message) {
	g := c.group
	g.killed = seat.NewSet(4, 5, 6)
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart && e.to == testSigner {
			start = e.message
		}
		return e.kind != kindStart
	}
	cancel := c.StartSign(g.newRequest(scheme, 0), func(*Result, error) {})
	g.advanceTime(2 * roundTripTime)
	cancel()
	g.killed, g.intercept = 0, nil
	require.Equal(g.t, kindStart, start.kind)
	return start
}

// exchangeStart returns the status with which testSigner answers on a connection.
func (c *testClient) exchangeStart(connection *Client, start *message) replyStatus {
	status := statusCount
	c.group.intercept = func(e *envelope) bool {
		if e.kind == kindReply {
			status = e.status
		}
		return false
	}
	require.True(c.group.t, connection.Receive(start.encode()))
	c.group.intercept = nil
	return status
}

func TestClientSignsInOneRoundTripWithoutKnowingTheEpoch(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		for range 5 {
			epoch := g.refreshShard(scheme, seat.Full)
			g.advanceTime(time.Second)
			for range 10 {
				outcome := c.requireSignature(scheme)
				require.Equal(t, roundTripTime, outcome.latency)
				require.Equal(t, epoch, outcome.Epoch)
				records := g.auditRecords[getFirstSeat(outcome.Signers)]
				record := records[len(records)-1]
				require.Equal(t, []any{ClientSeat, epoch, outcome.request.RequestID}, []any{record.Coordinator, record.Epoch, record.RequestID})
			}
		}
	})
}

func TestClientKeepsItsSignersForASecondUnlessTheyAreLoaded(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		var usedSigners seat.Set
		for range seat.Count {
			g.advanceTime(g.Now().Truncate(time.Second).Add(time.Second).Sub(g.Now()))
			signers := c.requireSignature(scheme).Signers
			for range 5 {
				require.Equal(t, signers, c.requireSignature(scheme).Signers)
			}
			usedSigners |= signers
		}
		require.Equal(t, seat.Full, usedSigners)

		preferred := c.requireSignature(scheme).Signers
		c.service.health.addLoad(preferred, clientFreeLoad)
		require.Equal(t, preferred, c.requireSignature(scheme).Signers)
		c.service.health.addLoad(preferred, 1)
		require.Equal(t, seat.Full, preferred|c.requireSignature(scheme).Signers)
	})
}

func TestClientNeverCombinesDifferentEpochs(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		current := seat.NewSet(0, 2, 4, 6)
		epoch := g.refreshShard(scheme, current)
		for range 20 {
			outcome := c.requireSignature(scheme)
			require.Equal(t, []any{epoch, current}, []any{outcome.Epoch, outcome.Signers})
		}
		require.Zero(t, readCounter(c.service.metrics.invalidSignatures))
	})
}

func TestClientSignsWithAnyThreeMembersSilent(t *testing.T) {
	g := newTestGroup(t, 1)
	for iteration, silent := range seat.ListSets(3) {
		c, scheme := g.connectClient(), schnorrSchemes[iteration%2]
		c.requireSignature(scheme)
		g.silent = silent
		require.Less(t, c.requireSignature(scheme).latency, 25*time.Millisecond)
		g.silent = 0
	}
}

func TestClientToleratesACorruptSigner(t *testing.T) {
	alterations := map[string]func(*message){
		"partial":    func(m *message) { m.payload[16] ^= 1 },
		"epoch":      func(m *message) { m.epoch += 1 << 40 },
		"next epoch": func(m *message) { m.epoch++ },
		"public key": func(m *message) { m.keyRecord[40] ^= 1 },
		"denial":     func(m *message) { m.status, m.payload = statusDenied, []byte("rate_limited no") },
		"accusation": func(m *message) { m.status, m.payload = statusAborted, []byte{byte(seat.Full.Without(2))} },
	}
	for name, alterMessage := range alterations {
		t.Run(name, func(t *testing.T) {
			runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
				g.killed = seat.NewSet(5, 6)
				alteredCount := 0
				g.intercept = func(e *envelope) bool {
					if e.from == 2 && e.status == statusSigned {
						alteredCount++
						alterMessage(&e.message)
					}
					return true
				}
				for range 10 {
					outcome := c.requireSignature(scheme)
					require.Equal(t, []any{uint64(0), seat.NewSet(0, 1, 3, 4)}, []any{outcome.Epoch, outcome.Signers})
				}
				require.Positive(t, alteredCount)
			})
		})
	}
}

func TestSignersCheckEveryRequestOfAClient(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		for _, code := range []apierror.Code{apierror.Unauthenticated, apierror.RateLimited} {
			c.denial = apierror.New(code, "denied by the test")
			c.requireRefusal(scheme, code)
		}
		c.denial = nil
		setSlots := func(slot keyring.Slot) { g.setSlots(scheme, seat.Full, slot, slot) }
		setSlots(keyring.Slot{Scheme: scheme, State: keyring.KeyDisabled})
		c.requireRefusal(scheme, apierror.KeyDisabled)
		setSlots(keyring.Slot{Scheme: scheme, Owner: g.topology.Credentials[0].PublicKey[:]})
		c.requireRefusal(scheme, apierror.PermissionDenied)
		setSlots(keyring.Slot{Scheme: scheme})
		for _, records := range g.auditRecords {
			require.False(t, slices.ContainsFunc(records, func(record AuditRecord) bool { return record.Outcome == OutcomeSigned }))
		}
		start := c.captureStart(scheme)
		start.request.ExpiresAtMS = g.Now().UnixMilli()
		require.Equal(t, statusDenied, c.exchangeStart(c.connections[testSigner], &start))
		c.requireSignature(scheme)
	})
}

// The refused member reports that it is serving, as an expired one does while it is cut off from its peers.
func TestClientCannotUseARefusedOrNonServingMember(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		g.authorizePeers(seat.Full.Without(0))
		g.rings[1].SetServing(false)
		for range 20 {
			require.Zero(t, c.requireSignature(scheme).Signers&seat.NewSet(0, 1))
		}
		g.killed = seat.NewSet(5, 6)
		c.requireRefusal(scheme, apierror.NoQuorum)
		require.Empty(t, g.auditRecords[1])
	})
}

func TestNonceServesOneConnectionOnce(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		start, own := c.captureStart(scheme), c.connections[testSigner]
		other := g.connectClient().connections[testSigner]
		require.Equal(t, statusRetry, c.exchangeStart(other, &start))
		start.request = g.newRequest(scheme, 0)
		require.Equal(t, statusRetry, g.exchangeStart(0, &start))
		require.Equal(t, statusSigned, c.exchangeStart(own, &start))
		start.request = g.newRequest(scheme, 0)
		require.Equal(t, statusRetry, c.exchangeStart(own, &start))

		start = c.captureStart(scheme)
		own.Close()
		c.openConnection(testSigner)
		require.Equal(t, statusRetry, c.exchangeStart(own, &start))
		require.Equal(t, statusRetry, c.exchangeStart(c.connections[testSigner], &start))
		require.NotContains(t, g.getFrostProtocol(testSigner, scheme).issuer.issued, own.id)

		// A nonce from before a refresh is not used with the new share, although the epoch is a lower bound.
		g.advanceTime(time.Second)
		start = c.captureStart(scheme)
		require.True(t, start.allowsLaterEpoch)
		g.refreshShard(scheme, seat.Full)
		require.Equal(t, statusRetry, c.exchangeStart(c.connections[testSigner], &start))
	})
}

func TestRenewedConnectionCostsNoRoundTrip(t *testing.T) {
	runClientTest(t, func(t *testing.T, g *testGroup, c *testClient, scheme keyid.Scheme) {
		g.killed = seat.NewSet(4, 5, 6)
		c.requireSignature(scheme)
		// The reply on the old connection arrives after the first nonces of the new one.
		inFlight := c.startRequest(scheme)
		c.openConnection(testSigner)
		g.awaitSignature(inFlight)
		require.Equal(t, roundTripTime, c.requireSignature(scheme).latency)
	})
}

func TestClientNoncesAreBounded(t *testing.T) {
	g := newTestGroup(t, 1)
	connection, issuer := g.connectClient().connections[testSigner], g.getFrostProtocol(testSigner, keyid.Ed25519).issuer
	request := message{kind: kindProtocol, scheme: keyid.Ed25519, payload: []byte{payloadNonceRequest, maxBatchSize}}
	for range 200 {
		require.True(t, connection.Receive(request.encode()))
	}
	require.Len(t, issuer.issued[connection.id], nonceWindow)
	require.LessOrEqual(t, int(issuer.lastIDs[connection.id]), clientNonceBurst+maxBatchSize)

	issuer.issuedCount += maxNonceCount
	g.advanceTime(time.Second)
	require.True(t, connection.Receive(request.encode()))
	require.LessOrEqual(t, len(issuer.issued[connection.id]), minNonceWindow+maxBatchSize)
}

func TestClientCoordinatesECDSA(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	c := g.connectClient()
	g.awaitECDSA(c.startRequest(keyid.ECDSA))
	require.LessOrEqual(t, g.awaitECDSA(c.startRequest(keyid.ECDSA, func(r *auth.Request) { r.Path = []uint32{3} })).latency, 2*roundTripTime)

	// Signers that get different requests under one attempt ID must not flag each other.
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart && e.to == 1 {
			e.request.Message[0] ^= 1
		}
		return true
	}
	c.requireRefusal(keyid.ECDSA, apierror.NoQuorum)
	g.intercept = nil
	require.Zero(t, g.countFaults())

	epoch := g.refreshShard(keyid.ECDSA, firstSigners)
	g.advanceTime(10 * time.Second)
	require.Equal(t, epoch, g.awaitECDSA(c.startRequest(keyid.ECDSA)).Epoch)
	c.requireIdle()
}

// FuzzClientConnection injects one frame in each direction of a connection while a request runs.
func FuzzClientConnection(f *testing.F) {
	for _, sample := range listSampleMessages() {
		f.Add(sample.encode())
	}
	for _, scheme := range keyid.Schemes {
		batch := nonceBatch{commitments: make([]byte, frost.CommitmentSize)}
		for _, payload := range [][]byte{{payloadNonceRequest, 1}, {payloadNonceRefusal}, batch.encode()} {
			f.Add((&message{kind: kindProtocol, scheme: scheme, payload: payload}).encode())
			f.Add((&message{kind: kindReply, scheme: scheme, trailer: payload}).encode())
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		g := newTestGroup(t, 1)
		c := g.connectClient()
		outcome := c.startRequest(keyid.BIP340)
		var reply message
		if reply.decode(data) && reply.kind == kindReply {
			reply.attemptID = c.service.lastID.Load()
			data = reply.encode()
		}
		signer := getFirstSeat(c.service.attempts[c.service.lastID.Load()].signers)
		c.connections[signer].Receive(slices.Clone(data))
		c.Receive(signer, slices.Clone(data))
		g.awaitSignature(outcome)
		c.requireIdle()
	})
}
