package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// restoreBesideStaleMembers creates a key with seats 3 to 6, and leaves seats 0 to 3 running without it.
func (c *cluster) restoreBesideStaleMembers() keyring.Key {
	restored := c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	first := c.waitForLeader(c.Nodes[3:]...).CreateKeys(keyid.Ed25519, 1)[0]
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	return first
}

// declareIntact gives the order that each of nodes prints.
func (c *cluster) declareIntact(nodes ...*simulator.Node) {
	for _, node := range nodes {
		require.Contains(c.t, node.GetStatus().Remedy, "declare-intact")
		c.DeclareIntact(node.Seat)
	}
	c.PushTopology(seat.Full)
	c.AdvanceTime(5 * time.Second)
}

// replaceAwaitedMachines follows the remedy of waiting, replaces the abandoned machines, and returns them, stopped.
func (c *cluster) replaceAwaitedMachines(waiting *simulator.Node, seats ...seat.Index) (former []*simulator.Node) {
	require.Contains(c.t, waiting.GetStatus().Remedy, recoveryRemedy)
	return c.replaceAbandonedMachines(fleetstatus.RecoveryOptions{}, seats...)
}

func (c *cluster) replaceAbandonedMachines(options fleetstatus.RecoveryOptions, seats ...seat.Index) (former []*simulator.Node) {
	plan, err := c.PlanRecovery(options)
	require.NoError(c.t, err)
	c.SignRecovery(plan)
	for _, index := range seats {
		require.True(c.t, plan.Order.Abandoned.Has(index))
		former = append(former, c.ReplaceMachine(index))
	}
	killNodes(former...)
	c.PushTopology(seat.Full)
	return former
}

func TestWrongDeclareIntactGivesNoKeyTwice(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	first := c.restoreBesideStaleMembers()
	c.declareIntact(c.Nodes[3])
	c.Nodes[0].RequireSignature(c.keyID)
	second := c.newCreateRequest(keyid.Ed25519, 1)
	require.Error(t, c.Nodes[0].RunCall(second).Err)
	c.requireRecovery()
	require.NotEqual(t, first.ID, c.Nodes[0].RequireCall(c.AuthorizeRequest(*second)).Keys[0].ID)
}

func TestWrongReplacementsGiveNoKeyTwiceAndLoseNone(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	first := c.restoreBesideStaleMembers()
	// The orders undo an acknowledged change, which the checker would report.
	c.DisableChecker()
	former := c.replaceAwaitedMachines(c.Nodes[3], 4, 5, 6)
	startNodes(c.Nodes[:]...)
	c.waitForLeader(c.Nodes[:]...)
	require.NotEqual(t, first.ID.Shard, c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID.Shard)
	c.Nodes[0].RefreshKey(c.keyID)

	// The former machines return with the other branch, and have no effect.
	startNodes(former...)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[0].RefreshKey(c.keyID)
	killNodes(former...)
	require.Error(t, c.Nodes[0].RunCall(c.NewSignRequest(first.ID)).Err)
	c.restoreKeys(former[0], c.Nodes[0], first.ID)
	c.AdvanceTime(5 * time.Second)
	for _, id := range []keyid.ID{c.keyID, first.ID} {
		c.requireSignatureBy(getSeats(c.Nodes[3:]...), id)
	}
}

func TestAnswersOfNewMachinesProveNoMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, node := range c.Nodes {
		node.CutPower()
	}
	for _, node := range c.Nodes[4:] {
		c.ReplaceMachine(node.Seat)
	}
	startNodes(c.Nodes[:]...)
	c.requireUnproven(c.Nodes[:4]...)
	c.abandonSeats(4, 5, 6)
	c.requireRecovery()
}

// loseLogsAfterARefresh leaves seat 6, which is stopped, with the only log that has the refresh. Seats 2 to 5 adopt an earlier state.
func (c *cluster) loseLogsAfterARefresh(damagedNodes ...*simulator.Node) {
	lost := c.Nodes[2:6]
	killNodes(c.Nodes[:2]...)
	c.waitForLeader(c.Nodes[2:]...).AdvanceEpoch(c.keyID)
	c.AdvanceTime(time.Second)
	killNodes(c.Nodes[:]...)
	for _, node := range lost {
		node.DeleteLogStore()
	}
	for _, node := range damagedNodes {
		require.True(c.t, node.DamageShard(c.keyID.Shard))
	}
	startNodes(c.Nodes[:6]...)
	c.AdvanceTime(5 * time.Second)
	c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
	c.requireUnproven(lost...)
}

func TestAdoptionAndDeclareIntactKeepTheShardOfAnAbsentLog(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.loseLogsAfterARefresh()
	c.declareIntact(c.Nodes[2:6]...)
	c.Nodes[0].RequireSignature(c.AcknowledgedKeys[1].ID)
	c.requireRecovery()
}

// Only 3 of the later files open, so the silent member has the fourth share.
func TestReplacementEndsNoWaitWhileAShardFileIsAheadOfTheLog(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.loseLogsAfterARefresh(c.Nodes[5])
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "the disks of nodes [2 3 4] show a later state")
	require.NotContains(t, c.Nodes[2].GetStatus().Remedy, recoveryRemedy)
	require.Contains(t, c.Nodes[2].GetStatus().Remedy, "the disks of nodes [2 3 4] show a later state")

	informed := c.ReplaceMachine(6)
	c.signAdoption(topology.Recovery{Abandoned: seat.NewSet(6)}, c.Nodes[:6]...)
	c.PushTopology(seat.Full)
	c.requireUnproven(c.Nodes[2:6]...)
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(6).Replacement.IsWithdrawn = true })
	c.Nodes[6] = informed
	c.requireRecovery()
}

func TestMembersWithUnmountedVolumesAdoptNoState(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	unmounted := c.Nodes[:4]
	killNodes(c.Nodes[:]...)
	volumes := cloneDisks(unmounted...)
	state := c.deleteLogs(unmounted...)
	for _, node := range unmounted {
		node.WipeDataDirectory()
	}
	startNodes(unmounted...)
	c.AdvanceTime(5 * time.Second)
	require.NotContains(t, unmounted[0].GetStatus().Remedy, recoveryRemedy)
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(t, err, "nodes [0 1 2 3] have no shard files")
	c.orderAdoption(state, unmounted...)
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, member.StateRejoining, unmounted[0].GetState())
	for i, node := range unmounted {
		node.RestoreFiles(volumes[i], simulator.DataDirectory)
	}
	c.requireRecovery()
	c.Nodes[0].CreateKeys(keyid.Ed25519, 1)
}

func TestReplacementEndsTheWaitForAnErasedMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, node := range c.Nodes {
		node.Reboot()
	}
	startNodes(c.Nodes[1:]...)
	c.requireUnproven(c.Nodes[1:]...)
	c.replaceAwaitedMachines(c.Nodes[1], 0)
	c.waitForLeader(c.Nodes[1:]...).RefreshKey(c.keyID)
	c.requireRecovery()
}

func TestReplacementsEndTheWaitForThreeRestoredKeystores(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	old := cloneDisks(c.Nodes[:3]...)
	c.Nodes[0].RefreshKey(c.keyID)
	c.AdvanceTime(2 * time.Second)
	for i, node := range c.Nodes[:3] {
		node.RestoreFiles(old[i], simulator.KeystoreDirectory)
	}
	c.Nodes[3].Reboot()
	startNodes(c.Nodes[:]...)
	c.requireUnproven(c.Nodes[3])
	c.replaceAwaitedMachines(c.Nodes[3], 0, 1, 2)
	c.waitForLeader(c.Nodes[3:]...)
	c.requireRecovery()
}

// Every data directory is restored, and only that of seat 0 has the last creation.
func TestAdoptionTakesTheLatestStoredLog(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	earliest := cloneDisks(c.Nodes[:]...)
	killNodes(c.Nodes[1:4]...)
	c.waitForLeader(c.Nodes[0], c.Nodes[4], c.Nodes[5], c.Nodes[6]).CreateKeys(keyid.Ed25519, 1)
	latest := c.Nodes[0].Disk.Clone()
	c.requireRecovery()
	c.AdvanceTime(time.Minute)
	c.Nodes[0].RestoreFiles(latest, simulator.DataDirectory)
	for i, node := range c.Nodes[1:] {
		node.RestoreFiles(earliest[i+1], simulator.DataDirectory)
	}
	// The entries after the latest directory are lost, which the checker would report.
	c.DisableChecker()
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	c.orderAdoption(c.requireAdoptionRemedy(c.Nodes[1:]...), c.Nodes[1:]...)
	c.requireUnproven(c.Nodes[1:]...)
	require.Equal(t, "the later logs of nodes [0]", c.Nodes[1].GetStatus().WaitingFor)
	c.orderAdoption(c.requireAdoptionRemedy(c.Nodes[0]), c.Nodes[0])
	c.waitForLeader(c.Nodes[:]...)
	c.AdvanceTime(5 * time.Second)
	c.SignWithAllKeys()
}

// The order is signed during an outage, and arrives after the group has resumed without it.
func TestLateAdoptionOrderForgetsNoAcknowledgedCreation(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[4:]...)
	c.Nodes[0].DeleteLogStore()
	c.Nodes[0].Start()
	c.AdvanceTime(5 * time.Second)
	state := c.requireAdoptionRemedy(c.Nodes[0])
	c.requireRecovery()
	request := c.newCreateRequest(keyid.Ed25519, 1)
	created := c.Nodes[1].RequireCall(request).Keys[0]
	c.orderAdoption(state, c.Nodes[0])
	c.requireRecovery()
	require.Equal(t, created.ID, c.Nodes[1].RequireCall(c.AuthorizeRequest(*request)).Keys[0].ID)
}

// No tick has reported the creation, and its acknowledgers restart before the order is logged.
func TestAdoptionOrderForgetsNoCreationOfTheLastTickPeriod(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	state := topology.StateID{Index: c.GetCertifiedState().Index, Digest: fmt.Sprintf("%064x", 1)}
	request := c.newCreateRequest(keyid.Ed25519, 1)
	created := c.Nodes[1].RequireCall(request).Keys[0]
	c.signAdoption(topology.Recovery{State: state}, c.Nodes[0])
	killNodes(c.Nodes[:]...)
	c.requireRecovery()
	require.Equal(t, created.ID, c.Nodes[1].RequireCall(c.AuthorizeRequest(*request)).Keys[0].ID)
}

// One member applies a creation, and is cut off before it learns of the order.
func TestCreationThatRacesWithAnAdoptionKeepsItsKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	responder, index := c.listFollowers()[0], c.GetLeader().GetStatus().CertifiedIndex
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.To == responder || message.Page == nil && (message.Log == nil || message.Log.Vote == nil)
	})
	request := c.newCreateRequest(keyid.Ed25519, 1)
	call := responder.StartCall(request)
	c.WaitUntil(time.Second, "the certificate", func() bool { return responder.GetStatus().CertifiedIndex > index })
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From != responder && (p.To != responder || message.Heartbeat != nil)
	})
	c.signAdoption(topology.Recovery{State: topology.StateID{Index: index, Digest: fmt.Sprintf("%064x", 1)}}, responder)
	c.PushTopology(seat.Full.Without(responder.Seat))
	c.AdvanceTime(3 * time.Second)
	c.requireRecovery()
	c.AdvanceTime(recoveryTimeout)
	require.NoError(t, call.Err)
	require.Equal(t, call.Keys[0].ID, c.GetLeader().RequireCall(c.AuthorizeRequest(*request)).Keys[0].ID)
}

// The only log with the present member keys is down, so the reachable logs cannot tell whether a keystore was restored.
func TestMembersWithoutALogAskForNoReplacementBesideStaleLogs(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:2]...)
	c.waitForLeader(c.Nodes[2:]...).RefreshKey(c.keyID)
	c.AdvanceTime(2 * time.Second)
	killNodes(c.Nodes[:]...)
	for _, node := range c.Nodes[2:6] {
		node.DeleteLogStore()
	}
	startNodes(c.Nodes[:6]...)
	c.AdvanceTime(5 * time.Second)
	require.Contains(t, c.Nodes[2].GetStatus().Remedy, "start or reconnect nodes [6]")
	require.NotContains(t, c.Nodes[2].GetStatus().Remedy, "dilmun node")
	require.NotContains(t, c.Nodes[2].GetStatus().Remedy, recoveryRemedy)
	c.orderAdoption(c.deleteLogs(c.Nodes[2:6]...), c.Nodes[2:6]...)
	c.requireRecovery()
}
