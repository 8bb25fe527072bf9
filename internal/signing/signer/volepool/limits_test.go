package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestRestartAllowsOnlyFourMoreFailedChecks(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	change := alteration{"Proof", wire.KindPairwise, kindSetupResponse, -32, true}
	g.Intercept = func(e *signingtest.Envelope) bool { change.alterMessage(e); return true }
	for range 3 {
		for range 8 {
			inviteTarget(g)
		}
		require.EqualValues(t, 4, g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load())
		g.RestartMember(targetSeat)
	}
}

func TestStartedMemberRecoversFromOneFailedCheck(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RestartMember(targetSeat)
	change, isAltered := alteration{"Proof", wire.KindPairwise, kindSetupResponse, -32, true}, false
	g.Intercept = func(e *signingtest.Envelope) bool { isAltered = isAltered || change.alterMessage(e); return true }
	g.RequireECDSA(targetSeat)
	require.Equal(t, 1, g.CountFaults())
}

func TestInvitationsAreRateLimited(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	g.AdvanceTime(time.Second)
	requestCount := 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == targetSeat && isPairMessage(e, kindSetupRequest) {
			requestCount++
		}
		return false
	}
	for i := range 200 {
		injectMessage(g, kindInvitation, exchangeName{Receiver: corruptSeat, Sender: targetSeat, ID: uint64(i)}, nil)
		g.AdvanceTime(0)
		g.AdvanceTime(0)
	}
	require.Equal(t, 64, requestCount)
}

// The corrupt coordinator starts seats 0 and 2 on different shards under one attempt ID.
func TestCoordinatorCannotEraseASetup(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	addECDSAShard(g)
	// Seat 2 then takes a VOLE that is too old for the shard of seat 0.
	renewSetups(g, signingtest.FirstSigners)
	setups := listReadySetups(g, seat.NewSet(0), seat.NewSet(2))
	for to, scheme := range map[seat.Index]keyid.Scheme{0: keyid.ECDSA, 2: keyid.BIP340} {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: 99, Signers: signingtest.FirstSigners, Request: g.NewRequest(scheme, 0)}
		g.Services[to].Receive(corruptSeat, start.Encode())
	}
	g.AdvanceTime(10 * time.Millisecond)
	require.True(t, slices.Equal(setups, listReadySetups(g, seat.NewSet(0), seat.NewSet(2))))
	require.Positive(t, getPool(g, 2).links[0].received.countVOLEs(getPool(g, 2).requiredGeneration))
}
