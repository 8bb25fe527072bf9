package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func newECDSAGroup(t *testing.T, seed uint64, members seat.Set) *signingtest.Group {
	return signingtest.NewECDSAGroup(t, seed, members, ecdsa.Register)
}

func TestDeniedStartsOfAMemberDoNotRefuseClients(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners.With(4))
	c, request := g.ConnectClient(), g.NewRequest(keyid.ECDSA, 0)
	request.CredentialID, request.Signature = "unknown", nil
	g.Silent = seat.NewSet(4)
	for attemptID := range uint64(2 * signer.MaxRememberedSessionCount) {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: attemptID, Signers: signingtest.FirstSigners, Request: request}
		for index := range signingtest.FirstSigners.All() {
			g.Services[index].Receive(4, start.Encode())
		}
		g.AdvanceTime(0)
	}
	require.Equal(t, signer.MaxRememberedSessionCount, g.Services[0].Signer.GetUsage().SessionCount)
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
}

func TestCredentialCannotSpendAnotherBudget(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	c, other := g.ConnectClient(), g.ConnectClient()
	g.Intercept = func(e *signingtest.Envelope) bool { return e.Kind != wire.KindPairwise || e.Scheme != keyid.ECDSA }
	for attemptID := range uint64(500) {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: attemptID, Signers: signingtest.FirstSigners, Request: g.NewRequest(keyid.ECDSA, 0)}
		if attemptID < 400 {
			start.Payload = make([]byte, 64<<10)
		}
		other.Connections[0].Receive(start.Encode())
	}
	other.RequireRefusal(keyid.Ed25519, apierror.Overloaded)
	c.RequireSignature(keyid.Ed25519)
}

// A client starts sessions on seat 0 only, whose first rounds then wait on the other signers.
func TestPartialStartsDoNotSpendAnHonestMembersBudget(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	c := g.ConnectClient()
	for attemptID := range uint64(50) {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: attemptID, Signers: signingtest.FirstSigners, Request: g.NewRequest(keyid.ECDSA, 0)}
		c.Connections[0].Receive(start.Encode())
		g.AdvanceTime(signingtest.LinkDelay)
		c.Connections[0].Receive((&wire.Message{Kind: wire.KindCancel, Scheme: keyid.ECDSA, AttemptID: attemptID}).Encode())
	}
	g.AdvanceTime(100 * time.Millisecond)
	require.Positive(t, g.Services[1].Signer.GetUsage().EarlyRoundBytes)
	require.Zero(t, g.Services[1].Signer.GetUsage().ChargedBytes)
	c.RequireIdle()
	require.Zero(t, g.Services[1].Signer.GetUsage().EarlyRoundBytes)
}

func TestUnauthorizedStartIsNotAudited(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	c.Denial = apierror.New(apierror.RateLimited, "denied by the test")
	c.RequireRefusal(keyid.Ed25519, apierror.RateLimited)
	require.Zero(t, g.AuditRecords)
}

func TestFullSignersRefuseAtOnce(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	for index := range seat.NewSet(1, 2, 3).All() {
		g.Services[index].Signer.ChargeMemory(0, signer.PeerMemoryBudget-admission.MessageOverhead)
	}
	require.Equal(t, seat.NewSet(0, 4, 5, 6), g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0)).Signers)
	g.Services[4].Signer.ChargeMemory(0, signer.PeerMemoryBudget-admission.MessageOverhead)
	outcome := g.RequireRefusal(0, g.NewRequest(keyid.Ed25519, 0), apierror.Overloaded)
	require.LessOrEqual(t, outcome.Latency, 4*signingtest.RoundTripTime)
	// The budget is per coordinator.
	g.RequireSignature(5, g.NewRequest(keyid.Ed25519, 0))
}
