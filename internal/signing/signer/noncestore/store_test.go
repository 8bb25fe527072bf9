package noncestore_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/noncestore"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// firstClientID is the ID of the first client that a signer attaches.
const firstClientID = seat.Count + 1

func getStore(g *signingtest.Group, scheme keyid.Scheme) *noncestore.Store {
	return g.Services[signingtest.SignerSeat].Signer.GetProtocol(scheme).(interface{ GetStore() *noncestore.Store }).GetStore()
}

// buildStart returns a valid start for a new nonce of the signer's given generation.
func buildStart(g *signingtest.Group, scheme keyid.Scheme, generation uint64) *wire.Message {
	issuer := getStore(g, scheme)
	var batch wire.NonceBatch
	require.True(g.T, batch.Decode(issuer.IssueNonce(0, generation)))
	return &wire.Message{
		Kind: wire.KindStart, Scheme: scheme, AttemptID: 1, Signers: seat.NewSet(0, 1, 2, 3), Request: g.NewRequest(scheme, 0),
		Payload: append(wire.AppendUint64s(nil, batch.BootID, batch.FirstID), batch.Commitments...),
	}
}

func getActiveGeneration(g *signingtest.Group, scheme keyid.Scheme) uint64 {
	return getStore(g, scheme).GetActiveGeneration()
}

func TestNonceAnswersOnceUnderConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := signingtest.StartGroup(t, nil, scheduler.System{})
		time.Sleep(time.Second)
		var statusCounts [wire.StatusCount]atomic.Int64
		g.Mutex.Lock()
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindReply {
				statusCounts[e.Status].Add(1)
			}
			return false
		}
		g.Mutex.Unlock()
		const nonceCount, senderCount = 6, 32
		for iteration := range nonceCount {
			scheme := signingtest.SchnorrSchemes[iteration%2]
			start, release := buildStart(g, scheme, getActiveGeneration(g, scheme)), make(chan struct{})
			var senders sync.WaitGroup
			for range senderCount {
				start.Request = g.NewRequest(scheme, 0)
				payload := start.Encode()
				senders.Go(func() {
					<-release
					g.Services[signingtest.SignerSeat].Receive(0, payload)
				})
			}
			close(release)
			senders.Wait()
			synctest.Wait()
			require.EqualValues(t, iteration+1, statusCounts[wire.StatusSigned].Load())
		}
		require.EqualValues(t, nonceCount*(senderCount-1), statusCounts[wire.StatusRetry].Load())
	})
}

// TestNoCommitmentReturnsAfterRestart restarts the signer from identical state,
// which is also what a restored disk gives.
func TestNoCommitmentReturnsAfterRestart(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		var starts []*wire.Message
		commitments := map[string]bool{}
		for range 5 {
			g.RestartMember(signingtest.SignerSeat)
			g.AdvanceTime(time.Second)
			spent, unspent := buildStart(g, scheme, getActiveGeneration(g, scheme)), buildStart(g, scheme, getActiveGeneration(g, scheme))
			// This boot has issued the same nonce IDs as the earlier ones.
			for _, earlier := range starts {
				require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, earlier))
			}
			require.Equal(t, wire.StatusSigned, g.ExchangeStart(0, spent))
			require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, spent))
			for _, start := range []*wire.Message{spent, unspent} {
				require.False(t, commitments[string(start.Payload[16:])])
				commitments[string(start.Payload[16:])] = true
				starts = append(starts, start)
			}
		}
		// A coordinator that missed the restart retries at once.
		g.Killed, g.Silent = seat.NewSet(4, 5, 6), seat.NewSet(signingtest.SignerSeat)
		g.RestartMember(signingtest.SignerSeat)
		g.AdvanceTime(time.Second)
		g.Silent = 0
		require.Less(t, g.RequireSignature(0, g.NewRequest(scheme, 0)).Latency, 20*time.Millisecond)
	})
}

// TestNonceDoesNotOutliveEpoch covers a corrupt coordinator with a copy of the
// signer's memory from before a refresh: a partial signature with a copied
// nonce would reveal the new share.
func TestNonceDoesNotOutliveEpoch(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		ring, shard := g.Rings[signingtest.SignerSeat], uint32(scheme)
		old := getActiveGeneration(g, scheme)
		copied := buildStart(g, scheme, old)
		ring.PrepareShard(shard)
		abandoned := buildStart(g, scheme, old+1)
		ring.PrepareShard(shard)
		early, prepared, late := buildStart(g, scheme, old+2), buildStart(g, scheme, old+2), buildStart(g, scheme, old+2)
		copiedDuringRefresh := buildStart(g, scheme, old)

		require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, early), "a prepared nonce served the old epoch")
		epoch := g.RefreshShard(scheme, seat.Full)
		for _, start := range []*wire.Message{copied, copiedDuringRefresh, abandoned} {
			require.Equal(t, wire.StatusAhead, g.ExchangeStart(0, start))
			start.Epoch = epoch
			require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, start), "an old nonce served the new epoch")
		}
		prepared.Epoch = epoch
		require.Equal(t, wire.StatusSigned, g.ExchangeStart(0, prepared))
		late.Epoch = g.RefreshShard(scheme, seat.Full)
		require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, late), "a nonce served two epochs")
	})
}

func TestRefreshOfAnotherShardKeepsAttemptsInFlight(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	start := buildStart(g, keyid.Ed25519, getActiveGeneration(g, keyid.Ed25519))
	g.RefreshShard(keyid.BIP340, seat.Full)
	g.AdvanceTime(signingtest.RoundTripTime)
	require.Equal(t, wire.StatusSigned, g.ExchangeStart(0, start))
}

func TestSignerRefusesInvalidStart(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		valid := buildStart(g, scheme, getActiveGeneration(g, scheme))
		requireStatus := func(expected wire.Status, alter func(*wire.Message)) {
			t.Helper()
			start := *valid
			start.Payload = slices.Clone(valid.Payload)
			alter(&start)
			require.Equal(t, expected, g.ExchangeStart(0, &start))
		}
		for _, signers := range []seat.Set{0, 0b111, 0b11111, 0b11101, 0b10000111} {
			requireStatus(wire.StatusCount, func(m *wire.Message) { m.Signers = signers })
		}
		for _, point := range signingtest.ListInvalidPoints(t, scheme.GetCurve()) {
			requireStatus(wire.StatusAborted, func(m *wire.Message) { copy(m.Payload[16:], point) })
			requireStatus(wire.StatusAborted, func(m *wire.Message) { copy(m.Payload[16+len(point):], point) })
		}
		requireStatus(wire.StatusAborted, func(m *wire.Message) { m.Payload = nil })
		requireStatus(wire.StatusAborted, func(m *wire.Message) { m.Payload = m.Payload[:16+frost.CommitmentSize/2] })
		requireStatus(wire.StatusAborted, func(m *wire.Message) { m.Payload = append(m.Payload, m.Payload[16:]...) })
		requireStatus(wire.StatusBehind, func(m *wire.Message) { m.Epoch = 1 })
		requireStatus(wire.StatusBehind, func(m *wire.Message) { m.Epoch = 1<<64 - 1 })
		requireStatus(wire.StatusDenied, func(m *wire.Message) { m.Scheme = keyid.Ed25519 + keyid.BIP340 - scheme })
		requireStatus(wire.StatusCount, func(m *wire.Message) { m.Scheme = 9 })
		// A nonce belongs to one coordinator, and the network cannot pose as this member.
		require.Equal(t, wire.StatusRetry, g.ExchangeStart(2, valid))
		require.Equal(t, wire.StatusCount, g.ExchangeStart(signingtest.SignerSeat, valid))
		require.Equal(t, wire.StatusCount, g.ExchangeStart(seat.Count, valid))
		// None of these has spent the nonce.
		require.Equal(t, wire.StatusSigned, g.ExchangeStart(0, valid))
	})
}

func TestNonceMemoryIsBounded(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	request := wire.Message{Kind: wire.KindOfferRequest, Scheme: keyid.Ed25519, Payload: []byte{wire.MaxOfferCount}}
	for range wire.NonceWindow/wire.MaxOfferCount + 2 {
		g.Services[signingtest.SignerSeat].Receive(0, request.Encode())
	}
	g.AdvanceTime(time.Second)
	issuer := getStore(g, keyid.Ed25519)
	require.Equal(t, wire.NonceWindow, issuer.CountIssued(0))

	// A catch-up of 1,000 steps sends few batches and leaves only current nonces.
	firstID := issuer.GetLastID(2)
	for range 1000 {
		g.InstallEpoch(keyid.Ed25519, 0, seat.NewSet(signingtest.SignerSeat))
		g.AdvanceTime(time.Millisecond)
	}
	g.AdvanceTime(time.Second)
	require.LessOrEqual(t, int(issuer.GetLastID(2)-firstID), noncestore.MinBatchSize*(noncestore.AnnouncementBurst+11))
	require.LessOrEqual(t, issuer.CountIssued(0), 2*noncestore.MinBatchSize)
}
func TestNonceServesOneConnectionOnce(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		start, own := c.CaptureStart(scheme), c.Connections[signingtest.SignerSeat]
		other := g.ConnectClient().Connections[signingtest.SignerSeat]
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(other, &start))
		start.Request = g.NewRequest(scheme, 0)
		require.Equal(t, wire.StatusRetry, g.ExchangeStart(0, &start))
		require.Equal(t, wire.StatusSigned, c.ExchangeStart(own, &start))
		start.Request = g.NewRequest(scheme, 0)
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(own, &start))

		start = c.CaptureStart(scheme)
		own.Close()
		c.OpenConnection(signingtest.SignerSeat)
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(own, &start))
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(c.Connections[signingtest.SignerSeat], &start))
		require.Zero(t, getStore(g, scheme).CountIssued(firstClientID))

		// A nonce from before a refresh is not used with the new share, although the epoch is a lower bound.
		g.AdvanceTime(time.Second)
		start = c.CaptureStart(scheme)
		require.True(t, start.AllowsLaterEpoch)
		g.RefreshShard(scheme, seat.Full)
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(c.Connections[signingtest.SignerSeat], &start))
	})
}

func TestClientNoncesAreBounded(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	connection, issuer := g.ConnectClient().Connections[signingtest.SignerSeat], getStore(g, keyid.Ed25519)
	request := wire.Message{Kind: wire.KindOfferRequest, Scheme: keyid.Ed25519, Payload: []byte{wire.MaxOfferCount}}
	for range 200 {
		require.True(t, connection.Receive(request.Encode()))
	}
	g.AdvanceTime(0)
	require.Equal(t, wire.NonceWindow, issuer.CountIssued(firstClientID))
	require.LessOrEqual(t, int(issuer.GetLastID(firstClientID)), signer.ClientOfferRate+wire.MaxOfferCount)

	issuer.ExhaustCapacity()
	g.AdvanceTime(time.Second)
	require.True(t, connection.Receive(request.Encode()))
	g.AdvanceTime(0)
	require.LessOrEqual(t, issuer.CountIssued(firstClientID), noncestore.MinNonceWindow+wire.MaxOfferCount)
}

func TestNewGenerationReachesManyClientsInSteps(t *testing.T) {
	const clientCount = 40
	g := signingtest.NewGroup(t, 1)
	for range clientCount {
		g.ConnectClient()
	}
	g.AdvanceTime(2 * time.Second)
	issuer, lastClientID := getStore(g, keyid.Ed25519), signer.CoordinatorID(firstClientID+clientCount-1)
	lastNonceID := issuer.GetLastID(lastClientID)
	g.InstallEpoch(keyid.Ed25519, 0, seat.NewSet(signingtest.SignerSeat))
	g.AdvanceTime(10 * time.Millisecond)
	require.Greater(t, issuer.GetLastID(firstClientID), lastNonceID)
	require.Equal(t, lastNonceID, issuer.GetLastID(lastClientID))
	g.AdvanceTime(time.Second)
	require.Greater(t, issuer.GetLastID(lastClientID), lastNonceID)
}

func TestIdleClientsCostABusyClientNoNonce(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	g.Killed = seat.Full &^ signingtest.FirstSigners
	getStore(g, keyid.Ed25519).AddIdleClients(4000)
	retryCount := 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && e.Status == wire.StatusRetry {
			retryCount++
		}
		return true
	}
	var outcomes []*signingtest.Outcome
	for range 300 {
		outcomes = append(outcomes, c.StartRequest(keyid.Ed25519))
	}
	for _, outcome := range outcomes {
		g.AwaitSignature(outcome)
	}
	require.Zero(t, retryCount)
}
