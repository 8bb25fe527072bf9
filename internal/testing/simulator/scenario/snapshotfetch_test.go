package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestSnapshotFetchKeepsChangesAndShardFiles(t *testing.T) {
	for _, isRefreshed := range []bool{false, true} {
		t.Run(fmt.Sprint("refreshed=", isRefreshed), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			keys, restored, epoch := c.Nodes[0].CreateKeys(keyid.BIP340, 2), c.Nodes[3], c.getEpoch()
			c.AdvanceTime(time.Second)
			snapshot := restored.Disk.Clone()
			if isRefreshed {
				// A repair causes a refresh without a new member key. Only 3 shares of its epoch survive.
				c.DisableChecker()
				c.Nodes[0].Kill()
				require.True(t, c.Nodes[0].DamageShard(c.keyID.Shard))
				c.Nodes[0].Start()
				c.AdvanceTime(recoveryTimeout)
				require.Greater(t, c.getEpoch(), epoch)
			}
			for range 20 {
				restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: keys[1].ID}))
			}
			c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
			killNodes(c.Nodes[:4]...)
			restored.RestoreBlocks(snapshot)
			restored.Reboot()
			restored.Start()
			c.AdvanceTime(10 * time.Second)
			c.signAdoption(topology.Recovery{Abandoned: seat.NewSet(0)}, restored)
			c.PushTopology(seat.Full)
			c.AdvanceTime(2 * time.Second)
			require.False(t, restored.Member.IsProven())
			require.Contains(t, restored.GetStatus().Remedy, recoveryRemedy)
			if isRefreshed {
				_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
				require.ErrorIs(t, err, fleetstatus.ErrTooFewShares)
			}
			c.replaceAbandonedMachines(fleetstatus.RecoveryOptions{AllowsNoShares: isRefreshed}, 1, 2)
			c.AdvanceTime(recoveryTimeout)

			restored.RequireSignature(keys[0].ID)
			require.Equal(t, apierror.KeyDisabled, apierror.GetCode(restored.RunCall(c.NewSignRequest(keys[1].ID)).Err))
			shard, err := restored.ReadShard(c.keyID.Shard)
			require.NoError(t, err)
			require.Equal(t, isRefreshed, shard.Epoch == epoch, "a replacement causes a refresh of each shard that has 4 holders")
		})
	}
}

func TestSnapshotFetchFollowsTheRotationsOfItsSources(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	restored := c.Nodes[3]
	c.AdvanceTime(time.Second)
	snapshot := restored.Disk.Clone()
	for range 20 {
		restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	restored.Kill()
	c.AdvanceTime(5 * time.Second)
	c.Nodes[4].RefreshKey(c.keyID)
	c.AdvanceTime(recoveryTimeout)
	// After a restart, no connection proves a replaced member key.
	killNodes(c.Nodes[:]...)
	startNodes(c.Nodes[4:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	restored.Start()
	c.AdvanceTime(10 * time.Second)
	c.replaceAwaitedMachines(restored, 0, 1, 2)
	c.requireRecovery()
}

// restoreBehindRotation stops all members. Seat 3 is restored from before a compaction, and before a rotation of each peer.
func restoreBehindRotation(t *testing.T) *cluster {
	c := startUncheckedCluster(t)
	restored := c.Nodes[3]
	snapshot := restored.Disk.Clone()
	for range 20 {
		restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	restored.Kill()
	c.AdvanceTime(5 * time.Second)
	c.Nodes[4].RefreshKey(c.keyID)
	c.AdvanceTime(recoveryTimeout)
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	return c
}

func TestRebootedPeersOfARestoredMemberAskForTheAbandonment(t *testing.T) {
	c := restoreBehindRotation(t)
	for _, node := range c.Nodes[4:] {
		node.Reboot()
	}
	startNodes(c.Nodes[3:]...)
	c.AdvanceTime(recoveryTimeout)
	require.Contains(t, c.Nodes[3].GetStatus().Remedy, recoveryRemedy)
	require.Contains(t, c.Nodes[4].GetStatus().Remedy, recoveryRemedy)
}

func TestRestoredMemberWithAnOldRosterSignsAfterDeclareIntact(t *testing.T) {
	c := restoreBehindRotation(t)
	startNodes(c.Nodes[3:]...)
	c.AdvanceTime(10 * time.Second)
	c.DeclareIntact(3)
	c.PushTopology(getSeats(c.Nodes[3:]...))
	c.AdvanceTime(recoveryTimeout)
	require.True(t, c.HasTopology(new(c.Nodes[3].GetStatus())))
	c.Nodes[4].RequireSignature(c.keyID)
}

func TestAbandonmentRecoversARestoredMemberBesideRebootedPeers(t *testing.T) {
	c := restoreBehindRotation(t)
	for _, node := range c.Nodes[4:] {
		node.Reboot()
	}
	startNodes(c.Nodes[3:]...)
	c.AdvanceTime(recoveryTimeout)
	c.replaceAwaitedMachines(c.Nodes[4], 0, 1, 2)
	startNodes(c.Nodes[:3]...)
	c.AdvanceTime(recoveryTimeout)
	c.waitForState(c.Nodes[0], member.StateCurrent)
	c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
}

func TestSnapshotFetchAfterDeclareIntactOutlastsAStalledSource(t *testing.T) {
	c := restoreBehindRotation(t)
	startNodes(c.Nodes[3:]...)
	c.AdvanceTime(10 * time.Second)
	var stalled *simulator.Node
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		isSnapshot := message.TransferResponse != nil && message.TransferResponse.Request.Kind == rejoin.TransferChunk
		if isSnapshot && stalled == nil {
			stalled = p.From
			return true
		}
		return p.From != stalled || message.TransferResponse == nil
	})
	c.declareIntact(c.Nodes[3])
	c.AdvanceTime(2 * recoveryTimeout)
	require.NotNil(t, stalled)
	c.Nodes[4].RequireSignature(c.keyID)
	require.False(t, c.Nodes[3].Member.IsProven())
}
