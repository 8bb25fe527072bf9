package signer_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The hold follows a recovery order, whose lost branch may have revoked the session.
func TestNewMachineApprovesNoSessionKeyWhileSessionsAreHeld(t *testing.T) {
	const scheme = keyid.Ed25519
	owner, sessionKey := exchangetest.DeriveKey("owner"), exchangetest.DeriveKey("session")
	for _, areHeld := range []bool{false, true} {
		g := signingtest.NewGroup(t, 1)
		g.SetSlots(scheme, seat.Full, keyring.Slot{Scheme: scheme, State: keyring.KeyEnabled, Owner: auth.Owner(owner[ed25519.SeedSize:])})
		g.Rings[0].SetSessionsHeld(areHeld)
		request := g.NewRequest(scheme, 0)
		certificate := auth.SessionCertificate{ExpiresAtMS: request.ExpiresAtMS + time.Hour.Milliseconds(), PublicKey: auth.Owner(sessionKey[ed25519.SeedSize:])}
		require.NoError(t, certificate.SignAsOwner(signingtest.ClusterID, request.KeyID, owner))
		request.OwnerSignature = append(certificate.Encode(), ed25519.Sign(sessionKey, request.BuildStatement(signingtest.ClusterID))...)
		var approvals []bool
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindApprovalReply {
				approvals = append(approvals, e.Status == wire.StatusAccepted)
			}
			return true
		}
		message := wire.Message{Kind: wire.KindApprovalRequest, Scheme: scheme, Signers: signingtest.FirstSigners, Request: request, Payload: wire.AppendUint64s(nil, 0)}
		g.Services[0].Receive(3, message.Encode())
		require.Equal(t, []bool{!areHeld}, approvals)
	}
}
