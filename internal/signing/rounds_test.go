package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const barrierRoundCount = 3

// barrierProtocol has rounds and no cryptography: a signer starts a round when
// it has the other signers' messages of the previous one.
type barrierProtocol struct{ openSessionCount *int }

type barrierSession struct {
	barrierProtocol
	session *session
	round   int
	senders [barrierRoundCount]seat.Set
}

func (barrierProtocol) hasRounds() bool                              { return true }
func (barrierProtocol) prepareAttempt(a *attempt)                    { a.sendStarts(nil) }
func (barrierProtocol) identifyFaultySigners(_, _ *attempt) seat.Set { return 0 }
func (barrierProtocol) receivePayload(seat.Index, []byte)            {}
func (barrierProtocol) changeGeneration(_, _ uint64)                 {}
func (barrierProtocol) eraseSecrets()                                {}

func (barrierProtocol) combineOutputs(*attempt, *derivedKey) (*Result, seat.Set) { return &Result{}, 0 }

func (p barrierProtocol) startSession(s *session, _ []byte) {
	*p.openSessionCount++
	handler := &barrierSession{barrierProtocol: p, session: s}
	s.handler = handler
	handler.broadcastRound()
}

func (b *barrierSession) eraseSecrets() { *b.openSessionCount-- }

func (b *barrierSession) broadcastRound() {
	for peer := range b.session.signers.Without(b.session.service.config.Seat).All() {
		b.session.sendRound(peer, []byte{byte(b.round)})
	}
}

func (b *barrierSession) receiveRound(from seat.Index, payload []byte) {
	b.senders[payload[0]] = b.senders[payload[0]].With(from)
	for b.senders[b.round].GetSize() == seat.Threshold-1 {
		if b.round++; b.round == barrierRoundCount {
			b.session.sendOutput(nil)
			return
		}
		b.broadcastRound()
	}
}

func newBarrierGroup(t *testing.T) (g *testGroup, openSessionCount *int) {
	g, openSessionCount = newTestGroup(t, 1), new(int)
	for _, service := range g.services {
		service.protocols[keyid.ECDSA] = barrierProtocol{openSessionCount}
	}
	require.NoError(t, g.awaitOutcome(g.startRequest(0, g.newRequest(keyid.ECDSA, 0))).err)
	return g, openSessionCount
}

func TestRoundsBeforeStartAreBuffered(t *testing.T) {
	g, openSessionCount := newBarrierGroup(t)
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart {
			// Each start arrives twice, and at a different time on each signer.
			g.deliverPayload(e.from, e.to, e.encode(), time.Duration(e.to)*linkDelay)
			g.deliverPayload(e.from, e.to, e.encode(), 10*roundTripTime)
		}
		return e.kind != kindStart
	}
	g.auditRecords = [seat.Count][]AuditRecord{}
	outcome := g.awaitOutcome(g.startRequest(0, g.newRequest(keyid.ECDSA, 0)))
	require.NoError(t, outcome.err)
	require.Zero(t, readCounter(g.services[0].metrics.attempts[reasonHedge]))
	g.requireIdle()
	require.Zero(t, *openSessionCount)
	for signer := range outcome.Signers.All() {
		require.Len(t, g.auditRecords[signer], 1)
	}
}

func TestSignerFailsInEachRound(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		for round := range byte(barrierRoundCount) {
			for target := range seat.Full.Without(0).All() {
				g, openSessionCount := newBarrierGroup(t)
				fault := &g.silent
				if isKilled {
					fault = &g.killed
				}
				g.intercept = func(e *envelope) bool {
					if e.kind == kindRound && e.from == target && e.payload[0] == round {
						*fault = seat.NewSet(target)
					}
					return !fault.Has(e.from)
				}
				for iteration := 0; *fault == 0; iteration++ {
					require.Less(t, iteration, 20)
					outcome := g.awaitOutcome(g.startRequest(0, g.newRequest(keyid.ECDSA, 0)))
					require.NoError(t, outcome.err)
					require.Less(t, outcome.latency, 30*time.Millisecond)
					require.False(t, *fault != 0 && outcome.Signers.Has(target))
				}
				// The coordinator cancels the sessions of all reachable signers.
				g.advanceTime(2 * roundTripTime)
				require.LessOrEqual(t, *openSessionCount, 1)
				g.requireIdle()
				require.Zero(t, *openSessionCount)
			}
		}
	}
}

func TestBufferedRoundsAreBounded(t *testing.T) {
	g, _ := newBarrierGroup(t)
	for attemptID := range uint64(100) {
		round := message{kind: kindRound, scheme: keyid.ECDSA, attemptID: attemptID, coordinator: 2, payload: make([]byte, MaxPayloadSize/2)}
		g.services[0].Receive(1, round.encode())
	}
	require.LessOrEqual(t, g.services[0].chargedBytes[1].Load(), int64(peerMemoryBudget))
	require.Positive(t, readCounter(g.services[0].metrics.droppedMessages))
	g.requireSignature(0, g.newRequest(keyid.Ed25519, 0))
	g.requireIdle()
}
