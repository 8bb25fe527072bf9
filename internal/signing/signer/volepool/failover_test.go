package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Three members have prepared a refresh and never apply it, as with hung disks. They refuse the
// others' new setups, so each mixed attempt ends with StatusRetry, before any check could abort it.
func TestECDSANewClientSignsWhileThreeStaleMembersServe(t *testing.T) {
	g, current := newECDSAGroup(t, 1, seat.Full), seat.NewSet(0, 2, 4, 6)
	g.PrepareShard(signingtest.ECDSAShard, seat.Full)
	g.AdvanceTime(time.Second)
	epoch := g.RefreshShard(keyid.ECDSA, current)
	g.AdvanceTime(time.Second)
	guessingAttempts := map[uint64]bool{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart && e.AllowsLaterEpoch {
			guessingAttempts[e.AttemptID] = true
		}
		return true
	}
	outcome := connectClient(g).RequireSignature(keyid.ECDSA)
	require.Equal(t, epoch, outcome.Epoch)
	require.Equal(t, current, outcome.Signers)
	require.Len(t, guessingAttempts, 1, "the first StatusAccepted must pin the epoch")
	require.Zero(t, g.CountFaults())
}

// An attempt takes 3 message delays of 10 ms, so its hedge delay is 45 ms.
func TestECDSAMissingAcceptanceIsHedgedEarly(t *testing.T) {
	const messageDelay = 10 * time.Millisecond
	g := newECDSAGroup(t, 1, signingtest.FirstSigners.With(4))
	var isFaultDue bool
	var silent seat.Set
	g.Intercept = func(e *signingtest.Envelope) bool {
		if isFaultDue && e.Kind == wire.KindStart {
			isFaultDue, silent = false, seat.NewSet(e.To)
		}
		if !silent.Has(e.To) {
			g.DeliverPayload(e.From, e.To, e.Encode(), messageDelay)
		}
		return false
	}
	for range 30 {
		require.LessOrEqual(t, g.RequireECDSA(0).Latency, 4*messageDelay)
	}
	require.Zero(t, g.Services[0].Coordinator.Counters.Attempts[retry.Hedge].Load())
	// The hedge starts at the mean latency, has no tickets, and takes 4 message delays.
	isFaultDue = true
	require.InDelta(t, 3*messageDelay+4*messageDelay, g.RequireECDSA(0).Latency, float64(2*time.Millisecond))
}

// The connection for precomputation fails for longer than the pool lasts, while that for signing stays up.
func TestECDSARefillResumesWithItsConnection(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.IsDisconnected = func(_, _ seat.Index, payload []byte) bool { return wire.IsPrecomputation(payload) }
	outcome := &signingtest.Outcome{IsDone: true}
	for outcome.IsDone {
		outcome = g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0))
		g.AdvanceTime(10 * time.Millisecond)
	}
	g.IsDisconnected = nil
	require.Less(t, g.AwaitECDSA(outcome).Latency, 100*time.Millisecond)
}

// Three members return without setups, and each declines one attempt for another reason first.
func TestECDSAAvoidsMembersWithoutSetupsAfterAnyNumberOfAttempts(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	client := connectWarmClient(g)
	g.Killed = 0
	var declined seat.Set
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && !(signingtest.FirstSigners | declined).Has(e.From) {
			e.Status, declined = wire.StatusRetry, declined.With(e.From)
		}
		return e.Kind != wire.KindPairwise || signingtest.FirstSigners.Has(e.From) && signingtest.FirstSigners.Has(e.To)
	}
	for range 20 {
		// The second request leaves the loaded signers of the first.
		for _, outcome := range []*signingtest.Outcome{client.StartRequest(keyid.ECDSA), client.StartRequest(keyid.ECDSA)} {
			g.AwaitSignature(outcome)
		}
		g.AdvanceTime(50 * time.Millisecond)
	}
	require.NotZero(t, declined)
	for index := range seat.Full.All() {
		require.Zero(t, countWaits(g, index))
	}
}

// Seat 1 reports seat 2, as for a round that is only slow, and both then sign together.
func TestECDSASignatureClearsAStallReport(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners.With(4))
	report := wire.Message{Kind: wire.KindStallReport, Scheme: keyid.ECDSA, Payload: []byte{byte(seat.NewSet(2)), wire.RoundOpening}}
	g.Services[0].Receive(1, report.Encode())
	countUses := func() (useCount int) {
		for range 2 * seat.Count {
			if signers := g.RequireECDSA(0).Signers; signers.Has(1) && signers.Has(2) {
				useCount++
			}
			g.AdvanceTime(20 * time.Millisecond)
		}
		return useCount
	}
	require.Zero(t, countUses())
	g.Services[0].Coordinator.RecordSendFailure(4)
	require.Equal(t, signingtest.FirstSigners, g.RequireECDSA(0).Signers)
	require.Positive(t, countUses())
}
