package signing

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
)

// In these tests the test itself is the coordinator in seat 0, and seat 1 is the signer.
const testSigner = 1

func (g *testGroup) getFrostProtocol(index seat.Index, scheme keyid.Scheme) *frostProtocol {
	return g.services[index].protocols[scheme].(*frostProtocol)
}

// buildStart returns a valid start for a new nonce of the signer's given generation.
func (g *testGroup) buildStart(scheme keyid.Scheme, generation uint64) *message {
	issuer := g.getFrostProtocol(testSigner, scheme).issuer
	var batch nonceBatch
	encoded := issuer.issueNonces(0, generation, issuer.generateNonces(generation, 1)[0])
	require.True(g.t, batch.decode(&reader{data: encoded[1:]}, frost.CommitmentSize))
	return &message{
		kind: kindStart, scheme: scheme, attemptID: 1, signers: seat.NewSet(0, 1, 2, 3), request: g.newRequest(scheme, 0),
		payload: append(appendUint64s(nil, batch.bootID, batch.firstID), batch.commitments...),
	}
}

func (g *testGroup) getActiveGeneration(scheme keyid.Scheme) uint64 {
	return g.getFrostProtocol(testSigner, scheme).issuer.activeGeneration.Load()
}

// exchangeStart returns the status of the signer's reply, or statusCount if there is none.
func (g *testGroup) exchangeStart(from seat.Index, start *message) replyStatus {
	status := statusCount
	g.intercept = func(e *envelope) bool {
		if e.kind == kindReply {
			status = e.status
		}
		return true
	}
	g.services[testSigner].Receive(from, start.encode())
	g.advanceTime(0)
	if status == statusCount {
		g.advanceTime(2 * epochWaitTimeout)
	}
	return status
}

func TestNonceAnswersOnceUnderConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startTestGroup(t, nil, &workerPool{})
		time.Sleep(time.Second)
		var statusCounts [statusCount]atomic.Int64
		g.mutex.Lock()
		g.intercept = func(e *envelope) bool {
			if e.kind == kindReply {
				statusCounts[e.status].Add(1)
			}
			return false
		}
		g.mutex.Unlock()
		const nonceCount, senderCount = 6, 32
		for iteration := range nonceCount {
			scheme := schnorrSchemes[iteration%2]
			start, release := g.buildStart(scheme, g.getActiveGeneration(scheme)), make(chan struct{})
			var senders sync.WaitGroup
			for range senderCount {
				start.request = g.newRequest(scheme, 0)
				payload := start.encode()
				senders.Go(func() {
					<-release
					g.services[testSigner].Receive(0, payload)
				})
			}
			close(release)
			senders.Wait()
			synctest.Wait()
			require.EqualValues(t, iteration+1, statusCounts[statusSigned].Load())
		}
		require.EqualValues(t, nonceCount*(senderCount-1), statusCounts[statusRetry].Load())
	})
}

// TestNoCommitmentReturnsAfterRestart restarts the signer from identical state,
// which is also what a restored disk gives.
func TestNoCommitmentReturnsAfterRestart(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		var starts []*message
		commitments := map[string]bool{}
		for range 5 {
			g.restartMember(testSigner)
			g.advanceTime(time.Second)
			spent, unspent := g.buildStart(scheme, g.getActiveGeneration(scheme)), g.buildStart(scheme, g.getActiveGeneration(scheme))
			// This boot has issued the same nonce IDs as the earlier ones.
			for _, earlier := range starts {
				require.Equal(t, statusRetry, g.exchangeStart(0, earlier))
			}
			require.Equal(t, statusSigned, g.exchangeStart(0, spent))
			require.Equal(t, statusRetry, g.exchangeStart(0, spent))
			for _, start := range []*message{spent, unspent} {
				require.False(t, commitments[string(start.payload[16:])])
				commitments[string(start.payload[16:])] = true
				starts = append(starts, start)
			}
		}
		// A coordinator that missed the restart retries at once.
		g.killed, g.silent = seat.NewSet(4, 5, 6), seat.NewSet(testSigner)
		g.restartMember(testSigner)
		g.advanceTime(time.Second)
		g.silent = 0
		require.Less(t, g.requireSignature(0, g.newRequest(scheme, 0)).latency, retryInterval)
	})
}

// TestNonceDoesNotOutliveEpoch covers a corrupt coordinator with a copy of the
// signer's memory from before a refresh: a partial signature with a copied
// nonce would reveal the new share.
func TestNonceDoesNotOutliveEpoch(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		ring, shard := g.rings[testSigner], uint32(scheme)
		old := g.getActiveGeneration(scheme)
		copied := g.buildStart(scheme, old)
		ring.PrepareShard(shard)
		abandoned := g.buildStart(scheme, old+1)
		ring.PrepareShard(shard)
		early, prepared, late := g.buildStart(scheme, old+2), g.buildStart(scheme, old+2), g.buildStart(scheme, old+2)
		copiedDuringRefresh := g.buildStart(scheme, old)

		require.Equal(t, statusRetry, g.exchangeStart(0, early), "a prepared nonce served the old epoch")
		epoch := g.refreshShard(scheme, seat.Full)
		for _, start := range []*message{copied, copiedDuringRefresh, abandoned} {
			require.Equal(t, statusAhead, g.exchangeStart(0, start))
			start.epoch = epoch
			require.Equal(t, statusRetry, g.exchangeStart(0, start), "an old nonce served the new epoch")
		}
		prepared.epoch = epoch
		require.Equal(t, statusSigned, g.exchangeStart(0, prepared))
		late.epoch = g.refreshShard(scheme, seat.Full)
		require.Equal(t, statusRetry, g.exchangeStart(0, late), "a nonce served two epochs")
	})
}

func TestRefreshOfAnotherShardKeepsAttemptsInFlight(t *testing.T) {
	g := newTestGroup(t, 1)
	start := g.buildStart(keyid.Ed25519, g.getActiveGeneration(keyid.Ed25519))
	g.refreshShard(keyid.BIP340, seat.Full)
	g.advanceTime(roundTripTime)
	require.Equal(t, statusSigned, g.exchangeStart(0, start))
}

func TestSignerRefusesInvalidStart(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		valid := g.buildStart(scheme, g.getActiveGeneration(scheme))
		requireStatus := func(expected replyStatus, alter func(*message)) {
			t.Helper()
			start := *valid
			start.payload = slices.Clone(valid.payload)
			alter(&start)
			require.Equal(t, expected, g.exchangeStart(0, &start))
		}
		for _, signers := range []seat.Set{0, 0b111, 0b11111, 0b11101, 0b10000111} {
			requireStatus(statusCount, func(m *message) { m.signers = signers })
		}
		for _, point := range listInvalidPoints(t, scheme.GetCurve()) {
			requireStatus(statusAborted, func(m *message) { copy(m.payload[16:], point) })
			requireStatus(statusAborted, func(m *message) { copy(m.payload[16+len(point):], point) })
		}
		requireStatus(statusAborted, func(m *message) { m.payload = nil })
		requireStatus(statusAborted, func(m *message) { m.payload = m.payload[:16+frost.CommitmentSize/2] })
		requireStatus(statusAborted, func(m *message) { m.payload = append(m.payload, m.payload[16:]...) })
		requireStatus(statusBehind, func(m *message) { m.epoch = 1 })
		requireStatus(statusBehind, func(m *message) { m.epoch = 1<<64 - 1 })
		requireStatus(statusDenied, func(m *message) { m.scheme = keyid.Ed25519 + keyid.BIP340 - scheme })
		requireStatus(statusCount, func(m *message) { m.scheme = 9 })
		// A nonce belongs to one coordinator, and the network cannot pose as this member.
		require.Equal(t, statusRetry, g.exchangeStart(2, valid))
		require.Equal(t, statusCount, g.exchangeStart(testSigner, valid))
		require.Equal(t, statusCount, g.exchangeStart(seat.Count, valid))
		// None of these has spent the nonce.
		require.Equal(t, statusSigned, g.exchangeStart(0, valid))
	})
}

func TestNonceMemoryIsBounded(t *testing.T) {
	g := newTestGroup(t, 1)
	request := message{kind: kindProtocol, scheme: keyid.Ed25519, payload: []byte{payloadNonceRequest, maxBatchSize}}
	for range nonceWindow/maxBatchSize + 2 {
		g.services[testSigner].Receive(0, request.encode())
	}
	g.advanceTime(time.Second)
	issuer := g.getFrostProtocol(testSigner, keyid.Ed25519).issuer
	require.Len(t, issuer.issued[0], nonceWindow)
	require.Len(t, g.getFrostProtocol(0, keyid.Ed25519).pools[testSigner].active, maxPoolSize)

	// A catch-up of 1,000 steps sends few batches and leaves only current nonces.
	firstID := issuer.lastIDs[2]
	for range 1000 {
		g.installEpoch(keyid.Ed25519, 0, seat.NewSet(testSigner))
		g.advanceTime(time.Millisecond)
	}
	g.advanceTime(time.Second)
	require.LessOrEqual(t, int(issuer.lastIDs[2]-firstID), minBatchSize*(announcementBurst+11))
	require.LessOrEqual(t, len(issuer.issued[0]), 2*minBatchSize)
}
