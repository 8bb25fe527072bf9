package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestDeniedStartsOfAMemberDoNotRefuseClients(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners.With(4))
	c, request := g.connectClient(), g.newRequest(keyid.ECDSA, 0)
	request.CredentialID, request.Signature = "unknown", nil
	g.silent = seat.NewSet(4)
	for attemptID := range uint64(2 * maxRememberedSessionCount) {
		start := message{kind: kindStart, scheme: keyid.ECDSA, attemptID: attemptID, signers: firstSigners, request: request}
		for index := range firstSigners.All() {
			g.services[index].Receive(4, start.encode())
		}
		g.advanceTime(0)
	}
	require.Len(t, g.services[0].sessions, maxRememberedSessionCount)
	g.awaitECDSA(c.startRequest(keyid.ECDSA))
}

func TestCredentialCannotSpendAnotherBudget(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	c, other := g.connectClient(), g.connectClient()
	g.intercept = func(e *envelope) bool { return e.kind != kindProtocol || e.scheme != keyid.ECDSA }
	for attemptID := range uint64(500) {
		start := message{kind: kindStart, scheme: keyid.ECDSA, attemptID: attemptID, signers: firstSigners, request: g.newRequest(keyid.ECDSA, 0)}
		if attemptID < 400 {
			start.payload = make([]byte, 64<<10)
		}
		other.connections[0].Receive(start.encode())
	}
	// One signer's claim of overload must leave the SDK its fallback to a member.
	other.requireRefusal(keyid.Ed25519, apierror.Unavailable)
	c.requireSignature(keyid.Ed25519)
}

// A client starts sessions on seat 0 only, whose first rounds then wait on the other signers.
func TestPartialStartsDoNotSpendAnHonestMembersBudget(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	c := g.connectClient()
	for attemptID := range uint64(50) {
		start := message{kind: kindStart, scheme: keyid.ECDSA, attemptID: attemptID, signers: firstSigners, request: g.newRequest(keyid.ECDSA, 0)}
		c.connections[0].Receive(start.encode())
		g.advanceTime(linkDelay)
		c.connections[0].Receive((&message{kind: kindCancel, scheme: keyid.ECDSA, attemptID: attemptID}).encode())
	}
	g.advanceTime(100 * time.Millisecond)
	require.Positive(t, g.services[1].earlyRoundBytes[0].Load())
	require.Zero(t, g.services[1].chargedBytes[0].Load())
	c.requireIdle()
	require.Zero(t, g.services[1].earlyRoundBytes[0].Load())
}

func TestUnauthorizedStartIsNotAudited(t *testing.T) {
	g := newTestGroup(t, 1)
	c := g.connectClient()
	c.denial = apierror.New(apierror.RateLimited, "denied by the test")
	c.requireRefusal(keyid.Ed25519, apierror.RateLimited)
	require.Zero(t, g.auditRecords)
}

func TestSignerWithAFalseKeyRecordIsAvoided(t *testing.T) {
	g := newTestGroup(t, 1)
	c, alteredCount := g.connectClient(), 0
	g.intercept = func(e *envelope) bool {
		if e.from == 1 && len(e.keyRecord) > 0 {
			alteredCount++
			e.keyRecord[40] ^= 1
		}
		return true
	}
	for range 50 {
		c.requireSignature(keyid.Ed25519)
	}
	require.Positive(t, readCounter(c.service.metrics.faults[1]))
	require.LessOrEqual(t, alteredCount, 4)
}
