package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestRestartAllowsOnlyFourMoreFailedChecks(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	change, pool := alteration{"Proof", wire.KindPairwise, pairSetupResponse, -32, true}, getPool(g, corruptSeat)
	g.Intercept = func(e *signingtest.Envelope) bool { change.alterMessage(e); return true }
	for range 3 {
		for range 8 {
			pool.updateState(func() { pool.invitePeerLocked(targetSeat, pool.getActiveScopeLocked()) })
			g.AdvanceTime(50 * time.Millisecond)
		}
		require.EqualValues(t, 4, g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load())
		g.RestartMember(targetSeat)
	}
}

func TestStartedMemberRecoversFromOneFailedCheck(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RestartMember(targetSeat)
	change, isAltered := alteration{"Proof", wire.KindPairwise, pairSetupResponse, -32, true}, false
	g.Intercept = func(e *signingtest.Envelope) bool { isAltered = isAltered || change.alterMessage(e); return true }
	g.RequireECDSA(targetSeat)
	require.Equal(t, 1, g.CountFaults())
}

func TestInvitationsAreRateLimited(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	pool, requestCount := getPool(g, targetSeat), 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == targetSeat && isPairMessage(e, pairSetupRequest) {
			requestCount++
		}
		return false
	}
	for i := range 200 {
		pool.ReceivePairwise(corruptSeat, wire.AppendFixed(buildPairHeader(pairInvitation, wire.SetupID{byte(i)}), invitation{BootID: getPool(g, corruptSeat).bootID}))
		g.AdvanceTime(0)
		g.AdvanceTime(0)
	}
	require.Equal(t, 64, requestCount)
}

// The corrupt coordinator starts seats 0 and 2 on different shards under one attempt ID.
func TestCoordinatorCannotEraseASetup(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	otherShard := g.Shards[keyid.BIP340]
	otherShard.Keys.Slots = []keyring.Slot{{Scheme: keyid.ECDSA}, {Scheme: keyid.ECDSA}}
	g.SetSlots(keyid.BIP340, seat.Full, otherShard.Keys.Slots...)
	g.AdvanceTime(time.Second)
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	g.AdvanceTime(time.Second)
	setups := listReadySetups(g, seat.NewSet(0), seat.NewSet(2))
	for to, scheme := range map[seat.Index]keyid.Scheme{0: keyid.ECDSA, 2: keyid.BIP340} {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: 99, Signers: signingtest.FirstSigners, Request: g.NewRequest(scheme, 0)}
		g.Services[to].Receive(corruptSeat, start.Encode())
	}
	g.AdvanceTime(10 * time.Millisecond)
	require.Len(t, listReadySetups(g, seat.NewSet(0), seat.NewSet(2)), len(setups))
}
