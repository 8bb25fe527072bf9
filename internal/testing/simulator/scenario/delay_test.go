package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// scheduleDeletion returns the end of the delay, once ticks have fixed it.
func (c *cluster) scheduleDeletion() time.Time {
	request := c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()})
	request.ExpiresAtMS = c.GetWallTime().Add(10 * time.Second).UnixMilli()
	request.Sign(simulator.ClusterID, simulator.CredentialID, c.CredentialKey)
	c.Nodes[0].RequireCall(request)
	c.WaitUntil(2*time.Minute, "two ticks", func() bool { return len(c.GetCertifiedState().RecentDeletions) == 0 })
	c.WaitForConvergence(recoveryTimeout)
	return time.UnixMilli(c.requirePendingDeletion().DeleteAtMS)
}

func (c *cluster) requirePendingDeletion() keyring.Key {
	c.t.Helper()
	key, err := c.Nodes[6].Ring.FindKey(c.keyID)
	require.NoError(c.t, err)
	require.Equal(c.t, keyring.KeyPendingDeletion, key.State)
	return key
}

func TestDeletionCanBeCancelledAfterAnOutage(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	deleteAt := c.scheduleDeletion()
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(deleteAt.Sub(c.GetWallTime()) + time.Minute)
	startNodes(c.Nodes[:]...)
	c.waitForLeader(c.Nodes[:]...)
	c.AdvanceTime(time.Minute)
	c.requirePendingDeletion()
	c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: c.keyID}))
}

// A corrupt leader could otherwise end a delay with ticks that precede the order in the log.
func TestNoMemberReportsADueDelayBeforeAnAdoptionIsLogged(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	deleteAt, lost := c.scheduleDeletion(), c.Nodes[:4]
	killNodes(c.Nodes[:]...)
	c.AdvanceTime(deleteAt.Sub(c.GetWallTime()) + time.Minute)
	state, tickIndex := c.deleteLogs(lost...), c.GetCertifiedState().TickIndex
	requestCount, reportCount := 0, 0
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		if message.Log != nil {
			message.Log, message.ReportRequest = nil, &tickIndex
			requestCount++
		} else if message.Report != nil {
			reportCount++
		}
		return true
	})
	c.orderAdoption(state, c.Nodes[:]...)
	c.AdvanceTime(10 * time.Second)
	require.Positive(t, requestCount)
	require.Zero(t, reportCount)

	c.Intercept = nil
	c.requireRecovery()
	c.AdvanceTime(time.Minute)
	c.requireKeyState(c.Nodes[6], c.keyID, keyring.KeyDisabled)
}
