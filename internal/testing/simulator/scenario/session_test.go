package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// sessionCluster has a key with an owner and a recovery owner. Its checker knows no session keys.
type sessionCluster struct {
	*cluster
	id                               keyid.ID
	owner, recoveryOwner, sessionKey ed25519.PrivateKey
}

func startSessionCluster(t *testing.T) *sessionCluster {
	c := &sessionCluster{cluster: startUncheckedCluster(t), owner: exchangetest.DeriveKey("owner", 0), recoveryOwner: exchangetest.DeriveKey("owner", 1), sessionKey: exchangetest.DeriveKey("session", 0)}
	owner, err := auth.OwnerSet{Owners: [][]byte{c.owner[ed25519.SeedSize:]}, RecoveryOwner: c.recoveryOwner[ed25519.SeedSize:], RecoveryDelay: auth.MinDeletionDelay}.Encode()
	require.NoError(t, err)
	c.id = c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner})).Keys[0].ID
	c.AdvanceTime(time.Second)
	return c
}

// startSession returns the function that signs through seat 0 with a new certificate.
func (c *sessionCluster) startSession() (sign func() error) {
	key, err := c.Nodes[0].Ring.FindKey(c.id)
	require.NoError(c.t, err)
	certificate := auth.SessionCertificate{ExpiresAtMS: c.GetWallTime().Add(time.Hour).UnixMilli(), Generation: key.GetSessionGeneration(), PublicKey: auth.Owner(c.sessionKey[ed25519.SeedSize:])}
	require.NoError(c.t, certificate.SignAsOwner(simulator.ClusterID, c.id, c.owner))
	sign = func() error {
		request := c.AuthorizeRequest(auth.Request{Operation: auth.Sign, KeyID: c.id, Message: []byte("transfer")})
		request.OwnerSignature = append(certificate.Encode(), ed25519.Sign(c.sessionKey, request.BuildStatement(simulator.ClusterID))...)
		return c.Nodes[0].RunCall(request).Err
	}
	require.NoError(c.t, sign())
	return sign
}

func (c *sessionCluster) signChange(request auth.Request, owner ed25519.PrivateKey) *auth.Request {
	request.KeyID = c.id
	signed := c.AuthorizeRequest(request)
	require.NoError(c.t, signed.SignAsOwner(simulator.ClusterID, owner))
	return signed
}

// The recovery keeps the owner, so only the generation ends the session.
func TestCompletedRecoveryEndsTheSessions(t *testing.T) {
	c := startSessionCluster(t)
	sign := c.startSession()
	recovery := c.signChange(auth.Request{Operation: auth.StartRecovery, Owner: auth.Owner(c.owner[ed25519.SeedSize:])}, c.recoveryOwner)
	require.NoError(t, recovery.SignAsNewOwner(simulator.ClusterID, c.owner))
	c.Nodes[0].RequireCall(recovery)
	require.NoError(t, sign())
	c.AdvanceTime(9 * time.Minute)
	require.ErrorContains(t, sign(), "have ended")
	c.startSession()
}

// Only the abandoned logs have the revocation.
func TestRecoveryOrderRevivesNoRevokedSession(t *testing.T) {
	c := startSessionCluster(t)
	sign, restored := c.startSession(), c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).RequireCall(c.signChange(auth.Request{Operation: auth.RevokeSessions}, c.owner))
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.abandonSeats(4, 5, 6)
	// The members may be in service before their log has the order.
	for range 100 {
		require.Error(t, sign())
		c.AdvanceTime(20 * time.Millisecond)
	}
	c.waitForLeader(c.Nodes[:4]...)
	require.ErrorContains(t, sign(), "have ended")
	c.startSession()
}

func TestRevocationWithoutItsOwnersSignatureIsNoRejection(t *testing.T) {
	c := startSessionCluster(t)
	sign, revocation := c.startSession(), c.signChange(auth.Request{Operation: auth.RevokeSessions}, c.owner)
	stripped := *revocation
	stripped.OwnerSignature = nil
	require.ErrorContains(t, c.Nodes[1].RunCall(&stripped).Err, "requires owner_signature")
	require.NoError(t, sign())
	c.Nodes[0].RequireCall(revocation)
	require.ErrorContains(t, sign(), "have ended")
}
