package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

const barrierRoundCount = 3

// barrierProtocol has rounds and no secrets of its own: a signer starts a round when
// it has the other signers' messages of the previous one.
type barrierProtocol struct {
	group            *signingtest.Group
	seat             seat.Index
	openSessionCount *int
}

func (barrierProtocol) ChangeGeneration(_, _ uint64) {}
func (barrierProtocol) EraseSecrets()                {}

type barrierSession struct {
	barrierProtocol
	session *signer.Session
	round   int
	senders [barrierRoundCount]seat.Set
}

func (p barrierProtocol) StartSession(s *signer.Session, _ []byte) {
	*p.openSessionCount++
	handler := &barrierSession{barrierProtocol: p, session: s}
	s.Handler = handler
	handler.broadcastRound()
}

func (b *barrierSession) EraseSecrets() { *b.openSessionCount-- }

func (b *barrierSession) DescribeRound() (byte, seat.Set) {
	return byte(b.round), b.session.Signers.Without(b.seat) &^ b.senders[b.round]
}

func (b *barrierSession) broadcastRound() {
	for peer := range b.session.Signers.Without(b.seat).All() {
		b.session.SendRound(peer, []byte{byte(b.round)})
	}
}

func (b *barrierSession) ReceiveRound(from seat.Index, payload []byte) {
	b.senders[payload[0]] = b.senders[payload[0]].With(from)
	for b.senders[b.round].GetSize() == seat.Threshold-1 {
		if b.round++; b.round == barrierRoundCount {
			b.session.SendOutput(b.computePartial())
			return
		}
		b.broadcastRound()
	}
}

// computePartial signs with the nonce 1 and the test's copy of the private key.
func (b *barrierSession) computePartial() []byte {
	partial := transcript.Partial{Nonce: new(curve.Point).SetGenerator(curve.Secp256k1).EncodeSEC1(), U: transcript.Scalar{31: 1}}
	r, _ := transcript.ReduceX(&partial.Nonce)
	digest, _ := secp256k1.NewScalarFromBytes((*[32]byte)(b.session.Request.Message))
	partial.W = transcript.Scalar(r.Add(r.Multiply(r, b.group.Shards[keyid.ECDSA].Secrets[0].AsSecp256k1()), digest).Bytes())
	return wire.AppendFixed(nil, &partial)
}

func newBarrierGroup(t *testing.T) (g *signingtest.Group, openSessionCount *int) {
	g, openSessionCount = signingtest.NewGroup(t, 1), new(int)
	for index, service := range g.Services {
		service.Signer.SetProtocol(keyid.ECDSA, barrierProtocol{g, seat.Index(index), openSessionCount})
	}
	require.NoError(t, g.AwaitOutcome(g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0))).Err)
	return g, openSessionCount
}

func TestRoundsBeforeStartAreBuffered(t *testing.T) {
	g, openSessionCount := newBarrierGroup(t)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			// Each start arrives twice, and at a different time on each signer.
			g.DeliverPayload(e.From, e.To, e.Encode(), time.Duration(e.To)*signingtest.LinkDelay)
			g.DeliverPayload(e.From, e.To, e.Encode(), 10*signingtest.RoundTripTime)
		}
		return e.Kind != wire.KindStart
	}
	g.AuditRecords = [seat.Count][]signer.AuditRecord{}
	outcome := g.AwaitOutcome(g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
	require.NoError(t, outcome.Err)
	require.Zero(t, int(g.Services[0].Coordinator.Counters.Attempts[retry.Hedge].Load()))
	g.RequireIdle()
	require.Zero(t, *openSessionCount)
	for signer := range outcome.Signers.All() {
		require.Len(t, g.AuditRecords[signer], 1)
	}
}

func TestSignerFailsInEachRound(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		for round := range byte(barrierRoundCount) {
			for target := range seat.Full.Without(0).All() {
				g, openSessionCount := newBarrierGroup(t)
				fault := &g.Silent
				if isKilled {
					fault = &g.Killed
				}
				g.Intercept = func(e *signingtest.Envelope) bool {
					if e.Kind == wire.KindRound && e.From == target && e.Payload[0] == round {
						*fault = seat.NewSet(target)
					}
					return !fault.Has(e.From)
				}
				for iteration := 0; *fault == 0; iteration++ {
					require.Less(t, iteration, 20)
					outcome := g.AwaitOutcome(g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
					require.NoError(t, outcome.Err)
					require.Less(t, outcome.Latency, 30*time.Millisecond)
					require.False(t, *fault != 0 && outcome.Signers.Has(target))
					// The coordinator keeps a successful set until one of its signers fails.
					g.Services[0].Coordinator.RecordSendFailure(signingtest.GetFirstSeat(outcome.Signers.Without(0)))
				}
				// The coordinator cancels the sessions of all reachable signers.
				g.AdvanceTime(2 * signingtest.RoundTripTime)
				require.LessOrEqual(t, *openSessionCount, 1)
				g.RequireIdle()
				require.Zero(t, *openSessionCount)
			}
		}
	}
}

func TestBufferedRoundsAreBounded(t *testing.T) {
	g, _ := newBarrierGroup(t)
	for attemptID := range uint64(100) {
		round := wire.Message{Kind: wire.KindRound, Scheme: keyid.ECDSA, AttemptID: attemptID, Origin: 2, Payload: make([]byte, wire.MaxPayloadSize/2)}
		g.Services[0].Receive(1, round.Encode())
	}
	require.LessOrEqual(t, g.Services[0].Signer.GetUsage().ChargedBytes, signer.PeerMemoryBudget)
	require.Positive(t, int(g.Services[0].Signer.DroppedMessages.Load()))
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	g.RequireIdle()
}
