package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The recovery starts while group time is 8 days old, and 3 members miss its end.
func TestRecoveryOwnerReplacesOwnersOnlyAfterTheDelay(t *testing.T) {
	const delay = auth.MinDeletionDelay
	c := startCluster(t, onDemandSettings)
	phone, backup, tablet := exchangetest.DeriveKey("phone"), exchangetest.DeriveKey("backup"), exchangetest.DeriveKey("tablet")
	getOwner := func(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }
	owner, err := auth.OwnerSet{Owners: [][]byte{getOwner(phone)}, RecoveryOwner: getOwner(backup), RecoveryDelay: delay}.Encode()
	require.NoError(t, err)
	id := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner})).Keys[0].ID
	buildRequest := func(request auth.Request, approver ed25519.PrivateKey) *auth.Request {
		request.KeyID = id
		authorized := c.AuthorizeRequest(request)
		require.NoError(t, authorized.SignAsOwner(simulator.ClusterID, approver))
		return authorized
	}
	requireOnlySigner := func(node *simulator.Node, expected ed25519.PrivateKey) {
		t.Helper()
		for _, key := range []ed25519.PrivateKey{phone, backup, tablet} {
			if err := node.RunCall(buildRequest(auth.Request{Operation: auth.Sign}, key)).Err; key.Equal(expected) {
				require.NoError(t, err)
			} else {
				require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), err)
			}
		}
	}
	c.WaitForConvergence(recoveryTimeout)

	killNodes(c.Nodes[:]...)
	c.AdvanceTime(outageTime)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Report == nil })
	c.readmitNodes(c.Nodes[:]...)
	startNodes(c.Nodes[:]...)
	leader := c.waitForLeader(c.Nodes[:]...)
	start := buildRequest(auth.Request{Operation: auth.StartRecovery, Owner: getOwner(tablet)}, backup)
	require.NoError(t, start.SignAsNewOwner(simulator.ClusterID, tablet))
	leader.RequireCall(start)
	earliest := c.GetWallTime().Add(delay)
	c.Intercept = nil
	c.AdvanceTime(delay - time.Second)
	requireOnlySigner(leader, phone)

	followers := c.listFollowers()
	killNodes(followers[:3]...)
	c.WaitUntil(auth.MaxLifetime, "the end of the recovery", func() bool {
		return c.GetCertifiedState().GetShardKeys(id.Shard).GetKey(int(id.Slot)).Recovery == nil
	})
	require.False(t, c.GetWallTime().Before(earliest))
	startNodes(followers[:3]...)
	c.WaitForConvergence(recoveryTimeout)
	killNodes(followers[3:]...)
	c.AdvanceTime(recoveryTimeout)
	requireOnlySigner(followers[0], tablet)
}
