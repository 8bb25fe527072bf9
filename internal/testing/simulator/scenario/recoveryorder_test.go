package scenario

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const recoveryRemedy = "`dilmun fleet recover`"

// recoverGroup follows the command `fleet recover`, and returns its order.
func (c *cluster) recoverGroup(options fleetstatus.RecoveryOptions) topology.Recovery {
	c.t.Helper()
	plan, err := c.PlanRecovery(options)
	require.NoError(c.t, err)
	c.SignRecovery(plan)
	c.PushTopology(seat.Full)
	return plan.Order
}

// abandonSeats requires that the command gives up exactly the expected seats.
func (c *cluster) abandonSeats(expected ...seat.Index) {
	c.t.Helper()
	require.Equal(c.t, seat.NewSet(expected...), c.recoverGroup(fleetstatus.RecoveryOptions{}).Abandoned)
}

func (c *cluster) readStoredState(node *simulator.Node) *groupstate.State {
	rows, err := memkv.Open(node.Disk.Clone(), simulator.LogStorePath)
	require.NoError(c.t, err)
	state, err := member.ReadCertifiedState(rows, node.OpenChunks(), c.GetScope(), node.Seat, roster.GetPublicKey(c.OperatorKey), nil)
	require.NoError(c.t, err)
	return state
}

// restoreKeys restores the keys in the log of a stopped machine through current, and enables those with the given IDs.
func (c *cluster) restoreKeys(former, current *simulator.Node, ids ...keyid.ID) {
	c.t.Helper()
	branch, err := c.ReadBranch(former)
	require.NoError(c.t, err)
	c.RestoreKeys(branch, current)
	for _, id := range ids {
		c.requireKeyState(current, id, keyring.KeyDisabled)
		current.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: id}))
	}
}

func (c *cluster) requireKeyState(node *simulator.Node, id keyid.ID, expected keyring.KeyState) {
	c.t.Helper()
	key, err := node.Ring.FindKey(id)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, key.State)
}

func (c *cluster) requestDeletion(node *simulator.Node, id keyid.ID) {
	node.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: id, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()}))
}

func (c *cluster) advancePastDeletions() {
	c.AdvanceTime(2*auth.MinDeletionDelay + 3*c.Topology.Settings.GetTickPeriod())
}

func (c *cluster) cutPower(runningCount int) {
	for _, node := range c.Nodes {
		node.CutPower()
	}
	startNodes(c.Nodes[:runningCount]...)
	c.AdvanceTime(3 * time.Second)
}

func TestRebootOfEveryMemberPostponesNoErasure(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	before := c.Nodes[0].CreateKeys(keyid.Ed25519, 2)
	c.requestDeletion(c.Nodes[0], before[0].ID)
	c.cutPower(seat.Count)
	node := c.waitForLeader(c.Nodes[:]...)
	after := node.CreateKeys(keyid.Ed25519, 1)[0]
	require.Equal(t, c.keyID.Shard, after.ID.Shard, "the key takes a slot that was spare")
	c.requestDeletion(node, before[1].ID)
	c.requestDeletion(node, after.ID)
	c.advancePastDeletions()
	node.RefreshKey(c.keyID)
	shard := c.GetCertifiedState().Shards[c.keyID.Shard]
	require.Equal(t, []int{before[0].Index, before[1].Index, after.Index}, shard.ListErasedSlots(shard.Epoch))
	require.False(t, hasAlert(node, member.AlertErasurePostponed))
}

func TestOneOrderEndsAPowerCutWithDeadMachines(t *testing.T) {
	for name, test := range map[string]struct {
		bringBack func(c *cluster, node *simulator.Node, earlier func())
		expected  keyring.KeyState
	}{
		"return":   {func(*cluster, *simulator.Node, func()) {}, keyring.KeyDeleted},
		"lost log": {func(_ *cluster, node *simulator.Node, _ func()) { node.DeleteLogStore() }, keyring.KeyDisabled},
		"replacement": {func(c *cluster, node *simulator.Node, _ func()) {
			c.ReplaceMachine(node.Seat)
			c.PushTopology(seat.Full)
		}, keyring.KeyDisabled},
		"rollback": {func(_ *cluster, _ *simulator.Node, restore func()) { restore() }, keyring.KeyDisabled},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			node, dead, pending := c.Nodes[0], c.Nodes[6], c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
			c.AdvanceTime(time.Second)
			earlier := dead.Disk.Clone()
			c.requestDeletion(node, pending)
			c.AdvanceTime(time.Second)
			// The last machine keeps its witness, by which it notices a restore.
			dead.Kill()
			for _, other := range c.Nodes[:6] {
				other.CutPower()
			}
			startNodes(c.Nodes[:5]...)
			c.AdvanceTime(3 * time.Second)
			require.Contains(t, node.GetStatus().Remedy, recoveryRemedy)
			c.abandonSeats(5, 6)
			c.waitForLeader(c.Nodes[:5]...).RequireSignature(c.keyID)
			node.RequireCall(c.newDisableRequest())
			c.advancePastDeletions()
			c.requireKeyState(node, pending, keyring.KeyPendingDeletion)
			require.True(t, hasAlert(node, member.AlertDelaysSuspended))

			test.bringBack(c, dead, func() { dead.RestoreBlocks(earlier) })
			c.requireRecovery()
			c.AdvanceTime(3 * c.Topology.Settings.GetTickPeriod())
			c.requireKeyState(node, pending, test.expected)
			require.Equal(t, test.expected == keyring.KeyDisabled, hasAlert(node, member.AlertDelaysCancelled))
			require.Zero(t, c.GetCertifiedState().Abandonment.Awaited)
			require.NotEqual(t, c.keyID.Shard, node.CreateKeys(keyid.Ed25519, 1)[0].ID.Shard)
		})
	}
}

func TestRecoveryOrderCoversOnlyTheStartsThatItNames(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.cutPower(6)
	plan, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.NoError(t, err)
	c.cutPower(6)
	c.SignRecovery(plan)
	c.PushTopology(seat.Full)
	c.requireUnproven(c.Nodes[:6]...)
	c.abandonSeats(6)
	c.waitForLeader(c.Nodes[:6]...).RefreshKey(c.keyID)
	c.requireRecovery()
}

// The lost branch is longer or shorter than the recovered one, has a higher term, and has cancelled a deletion.
func TestReturningBranchHaltsNothingAndLosesNoKey(t *testing.T) {
	for _, changeCount := range []int{0, 40} {
		t.Run(fmt.Sprint(changeCount, " changes"), func(t *testing.T) {
			c := startUncheckedCluster(t)
			node, restored, pending := c.Nodes[0], c.Nodes[3], c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
			c.requestDeletion(node, pending)
			c.AdvanceTime(time.Second)
			killNodes(c.Nodes[:3]...)
			snapshot := restored.Disk.Clone()
			for range 5 {
				killNodes(c.Nodes[3:]...)
				startNodes(c.Nodes[3:]...)
				c.waitForLeader(c.Nodes[3:]...)
			}
			restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: pending}))
			lost := restored.CreateKeys(keyid.Ed25519, 1)[0].ID
			for range changeCount {
				restored.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
			}
			killNodes(c.Nodes[:]...)
			restored.RestoreBlocks(snapshot)
			restored.Reboot()
			startNodes(c.Nodes[:4]...)
			c.requireUnproven(restored)
			c.abandonSeats(4, 5, 6)
			c.waitForLeader(c.Nodes[:4]...).RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))

			startNodes(c.Nodes[4:]...)
			for range 12 {
				c.AdvanceTime(10 * time.Second)
				node.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
				node.RequireSignature(c.keyID)
				require.Equal(t, member.StateCurrent, node.GetState())
			}
			c.requireKeyState(node, pending, keyring.KeyPendingDeletion)
			require.False(t, c.readStoredState(node).HasDueDelay(math.MaxInt64), "the deletion is not suspended")
			require.EqualValues(t, math.MaxInt64, c.readStoredState(node).Shards[c.keyID.Shard].ErasureHeldUntilMS)
			var former *simulator.Node
			for _, conflicting := range c.Nodes[4:] {
				require.True(t, hasAlert(conflicting, member.AlertLogConflict))
				require.False(t, conflicting.Ring.IsServing())
				require.True(t, node.GetStatus().Recovery.Unmerged.Has(conflicting.Seat))
				former = c.ReplaceMachine(conflicting.Seat)
				former.Kill()
			}
			c.PushTopology(seat.Full)
			startNodes(c.Nodes[4:]...)
			c.waitForState(c.Nodes[6], member.StateCurrent)
			c.requireKeyState(node, pending, keyring.KeyDisabled)
			require.Equal(t, apierror.KeyNotFound, apierror.GetCode(node.RunCall(c.NewSignRequest(lost)).Err))
			c.restoreKeys(former, node, lost)
			node.RequireSignature(lost)
		})
	}
}

// A corrupt leader sends one append to each follower, signs nothing, and is then switched off. sides selects each follower's entry.
func TestRecoveryOrderEndsASplitCommit(t *testing.T) {
	for _, sides := range [][6]int{{0, 0, 0, 1, 1, 1}, {0, 1, 2, 3, 4, 5}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			c := startUncheckedCluster(t)
			corrupt, honest := c.GetLeader(), c.listFollowers()
			key, status := getMemberKey(corrupt), corrupt.GetStatus()
			corrupt.Kill()
			var data [6][]byte
			for i := range data {
				data[i] = groupstate.EncodeEntry(nil, []groupstate.Command{{Request: c.newCreateRequest(keyid.BIP340, 1)}})
			}
			for i, node := range honest {
				c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
					Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex,
					Entries: []grouplog.Entry{{Term: status.Term, Data: data[sides[i]]}}, Commit: status.CertifiedIndex + 1,
				}}})
			}
			c.AdvanceTime(time.Minute)
			for _, node := range honest {
				require.Equal(t, status.CertifiedIndex, node.GetStatus().CertifiedIndex)
				require.True(t, hasAlert(node, member.AlertLogHalted))
				require.Contains(t, node.GetStatus().Remedy, recoveryRemedy)
			}
			plan, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
			require.NoError(t, err)
			c.SignRecovery(plan)
			// The other members get the order from this one, and so at different times.
			c.PushTopology(getSeats(honest[0]))
			c.AdvanceTime(10 * time.Second)
			for _, node := range honest {
				node.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
				require.False(t, hasAlert(node, member.AlertLogHalted))
			}
			honest[0].RefreshKey(c.keyID)
		})
	}
}

// The only copy of the lost branch is on a disk that no member runs.
func TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch(t *testing.T) {
	c := startUncheckedCluster(t)
	restored := c.Nodes[:4]
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	var resets []func()
	for _, node := range restored {
		resets = append(resets, node.SaveMachine())
	}
	killNodes(c.Nodes[4:]...)
	lost := c.waitForLeader(restored...).CreateKeys(keyid.Ed25519, 1)[0]
	branch := c.readStoredState(c.GetLeader())
	for i, node := range restored {
		resets[i]()
		node.Reboot()
	}
	startNodes(c.Nodes[:]...)
	node := c.waitForLeader(c.Nodes[:]...)
	other := node.CreateKeys(keyid.Ed25519, 1)[0]
	require.Equal(t, [2]any{lost.ID.Shard, lost.ID.Slot}, [2]any{other.ID.Shard, other.ID.Slot})
	c.requestDeletion(node, other.ID)
	c.advancePastDeletions()
	node.RefreshKey(c.keyID)
	require.Len(t, c.RestoreKeys(branch, node), 1, "the command reports the key")
	key, err := node.Ring.FindKey(lost.ID)
	require.NoError(t, err)
	testenv.ExpectLimit(t, "A fork that no member sees lets a deletion erase a key", func(t require.TestingT) { require.Equal(t, keyring.KeyDisabled, key.State) })
}

func TestRecoveryOrderStartsANewGroupThatLostAMachine(t *testing.T) {
	c := newCluster(t, onDemandSettings)
	startNodes(c.Nodes[:6]...)
	c.AdvanceTime(3 * time.Second)
	c.replaceAwaitedMachines(c.Nodes[0], 6)
	c.Nodes[6].Start()
	c.WaitForConvergence(recoveryTimeout)
}
