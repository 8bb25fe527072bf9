package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// startUncheckedCluster is for tests of open bugs and known limits, which the checker would report before their assertions run.
func startUncheckedCluster(t *testing.T) *cluster {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(time.Second)
	c.DisableChecker()
	return c
}

func (c *cluster) newDisableRequest() *auth.Request {
	return c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID})
}

// expectSigningFailure asserts that node signs with keyID, which the known issue prevents.
func (c *cluster) expectSigningFailure(issue string, node *simulator.Node) {
	err := node.RunCall(c.NewSignRequest(c.keyID)).Err
	testenv.ExpectFailure(c.t, issue, func(t require.TestingT) { require.NoError(t, err) })
}

// expectDisabledKeyToSign asserts that node refuses the disabled keyID, which the known limit prevents.
func (c *cluster) expectDisabledKeyToSign(limit string, node *simulator.Node) {
	err := node.RunCall(c.NewSignRequest(c.keyID)).Err
	testenv.ExpectLimit(c.t, limit, func(t require.TestingT) { require.Error(t, err, "the disabled key signs") })
}

// requireEqualEpochs requires that the shard files of nodes hold keyID's shard in one epoch.
func (c *cluster) requireEqualEpochs(nodes ...*simulator.Node) {
	epochs := map[uint64]bool{}
	for _, node := range nodes {
		shard, err := node.ReadShard(c.keyID.Shard)
		require.NoError(c.t, err)
		epochs[shard.Epoch] = true
	}
	require.Len(c.t, epochs, 1)
}

func TestDisabledKeyDoesNotSignAfterAFalseDeclareIntact(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).RequireCall(c.newDisableRequest())
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.declareIntact(restored)
	c.expectDisabledKeyToSign("A false `declare-intact` signs against changes", c.Nodes[0])
}

// The restore includes the witness, as that of a memory snapshot does.
func TestRequestIDKeepsItsKeyAfterAnUnnoticedRestore(t *testing.T) {
	c := startUncheckedCluster(t)
	request, restore := c.newCreateRequest(keyid.Ed25519, 1), c.Nodes[3].SaveMachine()
	killNodes(c.Nodes[:3]...)
	created := c.waitForLeader(c.Nodes[3:]...).RequireCall(request).Keys[0]
	killNodes(c.Nodes[:]...)
	restore()
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	c.Nodes[0].RunCall(c.newCreateRequest(keyid.Ed25519, 1))
	repetition := c.Nodes[0].RunCall(c.AuthorizeRequest(*request))
	testenv.ExpectLimit(t, "A memory snapshot forks the log", func(t require.TestingT) {
		if repetition.Err == nil {
			require.Equal(t, created.ID.String(), repetition.Keys[0].ID.String())
		}
	})
}

func TestSixMembersSignAfterAPowerCut(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	for _, node := range c.Nodes {
		node.CutPower()
	}
	startNodes(c.Nodes[:6]...)
	c.AdvanceTime(recoveryTimeout)
	c.expectSigningFailure("A group waits after a power cut with one dead machine", c.Nodes[0])
	c.requireRecovery()
}

func TestShardSignsAfterTheLossOfAllLogsWithItsRefresh(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(lost...).AdvanceEpoch(c.keyID)
	c.AdvanceTime(time.Second)
	c.orderAdoption(c.deleteLogs(lost...), lost...)
	c.AdvanceTime(recoveryTimeout)
	c.requireEqualEpochs(lost...)
	lost[0].RequireSignature(c.AcknowledgedKeys[1].ID)
	lost[0].RequireSignature(c.keyID)
}

// The survivors take part in a key generation, and receive nothing from its entry on.
func TestGroupGeneratesKeysAfterTheLossOfAllLogsWithANewShard(t *testing.T) {
	c := startUncheckedCluster(t)
	followers, shardCount := c.listFollowers(), len(c.GetCertifiedState().Shards)
	survivors, lost := followers[3:], append(followers[:3:3], c.GetLeader())
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		for _, entry := range listEntries(message) {
			if entry.Record != nil {
				c.IsolateSeats(getSeats(survivors...))
			}
		}
		return true
	})
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.SpareShards++ })
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the new shard", func() bool { return len(c.GetCertifiedState().Shards) > shardCount })
	c.AdvanceTime(3 * time.Second)
	killNodes(c.Nodes[:]...)
	c.orderAdoption(c.deleteLogs(lost...), lost...)
	c.waitForLeader(c.Nodes[:]...)
	c.AdvanceTime(time.Minute)
	err := lost[0].RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err
	require.NoError(t, err)
}

func TestReplacementsEndTheWaitOfARestoredMemberBehindCompaction(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.Nodes[3]
	snapshot := restored.Disk.Clone()
	for range 20 {
		restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	}
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	killNodes(c.Nodes[:4]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	restored.Start()
	c.AdvanceTime(10 * time.Second)
	require.False(t, restored.Member.IsProven())
	c.requireEqualEpochs(c.Nodes[3:]...)
	c.replaceAwaitedMachines(restored, 0, 1, 2)
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(recoveryTimeout)
	c.Nodes[4].RequireSignature(c.keyID)
	c.requireRecovery()
}

// Seats 0 to 3 acknowledge the change, and then lose their logs.
func TestDisabledKeyDoesNotSignAfterAnAdoption(t *testing.T) {
	c := startUncheckedCluster(t)
	lost := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(lost...).RequireCall(c.newDisableRequest())
	c.deleteLogs(lost...)
	c.abandonSeats()
	c.waitForLeader(c.Nodes[:]...).RequireSignature(c.AcknowledgedKeys[1].ID)
	c.expectDisabledKeyToSign("A recovery order undoes changes", lost[0])
}
