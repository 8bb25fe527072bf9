package scenario

import (
	"crypto/ed25519"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// restartWithoutLogs deletes the logs of lost, and starts those.
func (c *cluster) restartWithoutLogs(lost ...*simulator.Node) {
	for _, node := range lost {
		node.DeleteLogFile()
	}
	startNodes(lost...)
	c.AdvanceTime(3 * time.Second)
}

// recoverFromSnapshots requires that the order needs its flag, and that running then serve changes, but sign nothing.
func (c *cluster) recoverFromSnapshots(running ...*simulator.Node) {
	c.t.Helper()
	_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.ErrorContains(c.t, err, "--from-snapshots")
	require.True(c.t, c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true}).UsesSnapshot)
	for _, node := range running {
		c.WaitUntil(recoveryTimeout, "a current member", func() bool {
			require.Error(c.t, running[0].RunCall(c.NewSignRequest(c.keyID)).Err)
			return node.GetState() == member.StateCurrent
		})
	}
	c.waitForLeader(running...).RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID}))
	err = running[0].RunCall(c.NewSignRequest(c.keyID)).Err
	require.ErrorContains(c.t, err, "resume-signing")
	require.Equal(c.t, apierror.KeyDisabled, apierror.GetCode(err))
	require.True(c.t, hasAlert(running[0], member.AlertSigningHeld))
}

func (c *cluster) resumeSigning() {
	c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].IsSigningHeld = false })
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
}

func TestGroupSignsAfterTheLossOfEveryLog(t *testing.T) {
	c := startUncheckedCluster(t)
	owner := auth.Owner(c.CredentialKey.Public().(ed25519.PublicKey))
	owned := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner, OwnerType: owner.GetType()})).Keys[0]
	// The second recovery needs the roster links that the first has restored.
	for range 2 {
		c.Nodes[0].RefreshKey(c.keyID)
		c.AdvanceTime(2 * time.Second)
		c.restartWithoutLogs(c.Nodes[:]...)
		require.Contains(t, c.Nodes[0].GetStatus().Remedy, "`dilmun fleet recover --from-snapshots`")
		c.recoverFromSnapshots(c.Nodes[:]...)
		c.resumeSigning()
		require.Equal(t, apierror.PermissionDenied, apierror.GetCode(c.Nodes[0].RunCall(c.NewSignRequest(owned.ID)).Err))
		c.requireRecoveredGroup()
		c.AdvanceTime(snapshotDelay)
	}
}

// Shards are refreshed and member keys rotate all the time, so the logs are lost at any distance from the last snapshot.
func TestGroupSignsAfterTheLossOfEveryLogAtAnyTime(t *testing.T) {
	for step := 0; step < 12; step += faultStride {
		c := startCluster(t, pacedSettings)
		c.DisableChecker()
		c.AdvanceTime(snapshotDelay + time.Duration(step)*pacedCycle/12)
		c.restartWithoutLogs(c.Nodes[:]...)
		c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true})
		c.AdvanceTime(10 * time.Second)
		// The snapshot lacks the member keys of the last second.
		if index := slices.IndexFunc(c.Nodes[:], func(node *simulator.Node) bool { return node.GetStatus().Recovery.RosterWithoutKey != nil }); index >= 0 {
			c.recoverGroup(fleetstatus.RecoveryOptions{MemberKeys: c.buildKeyRecovery(c.Nodes[index]).Keys})
		}
		c.resumeSigning()
		c.requireRecoveredGroup()
	}
}

func TestOneSnapshotRecoversMembersWithOlderOrNoState(t *testing.T) {
	for name, prepare := range map[string]func(c *cluster) (running []*simulator.Node){
		"3 old logs": func(c *cluster) []*simulator.Node { return c.Nodes[:] },
		"1 old log and 3 dead members": func(c *cluster) []*simulator.Node {
			c.Nodes[0].Kill()
			return c.Nodes[1:5]
		},
		"1 holder": func(c *cluster) []*simulator.Node {
			for _, node := range c.Nodes[1:] {
				node.Disk.RemoveDirectory(simulator.ChunkDirectory)
				node.DeleteLogFile()
			}
			return c.Nodes[:]
		},
		"each holder lacks another chunk": func(c *cluster) []*simulator.Node {
			for i, node := range c.Nodes[:4] {
				tree := c.readSignedState(node).CaptureSnapshot()
				require.NoError(t, node.Disk.Remove(filepath.Join(simulator.ChunkDirectory, tree.Children[i].GetRef().GetFileName())))
			}
			return c.Nodes[:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			c.AdvanceTime(snapshotDelay)
			killNodes(c.Nodes[4:]...)
			key := c.waitForLeader(c.Nodes[:4]...).CreateKeys(keyid.Ed25519, 1)[0]
			c.AdvanceTime(snapshotDelay)
			for _, node := range c.Nodes[:4] {
				node.DeleteLogFile()
			}
			running := prepare(c)
			startNodes(running...)
			c.AdvanceTime(3 * time.Second)
			c.recoverFromSnapshots(running...)
			c.resumeSigning()
			c.requireSignatureBy(getSeats(running[len(running)-4:]...), key.ID)
		})
	}
}

func TestMemberWithoutALogKeepsTheTopologyOfItsSnapshot(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	installed := c.Topology
	c.UpdateTopology(func(*topology.Topology) {})
	c.PushTopology(seat.Full)
	c.AdvanceTime(2 * snapshotDelay)
	killNodes(c.Nodes[:]...)
	c.Nodes[0].DeleteLogFile()
	c.Nodes[0].StartWithTopology(installed)
	require.True(t, c.HasTopology(new(c.Nodes[0].GetStatus())))
}

// The operator has moved the pointer files away, and has adopted an older log.
func TestKeysOfASnapshotAreRestoredIntoAnOlderLog(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(snapshotDelay)
	killNodes(c.Nodes[4:]...)
	key := c.waitForLeader(c.Nodes[:4]...).CreateKeys(keyid.Ed25519, 1)[0]
	c.AdvanceTime(snapshotDelay)
	group := &c.Topology.Groups[0]
	branch, err := snapshot.ReadPointedState(c.Nodes[0].OpenChunks(), snapshot.PointerName, c.GetScope(), roster.GetPublicKey(c.OperatorKey), &group.Checkpoint, nil)
	require.NoError(t, err)
	_, err = snapshot.ReadPointedState(c.Nodes[0].OpenChunks(), snapshot.PointerName, c.GetScope(), roster.GetPublicKey(c.OperatorKey), &roster.Roster{}, nil)
	require.Error(t, err, "a snapshot of other member keys was accepted")

	for _, node := range c.Nodes[:4] {
		node.DeleteLogStore()
	}
	startNodes(c.Nodes[:]...)
	c.AdvanceTime(3 * time.Second)
	c.recoverGroup(fleetstatus.RecoveryOptions{})
	c.AdvanceTime(5 * time.Second)
	leader := c.waitForLeader(c.Nodes[:]...)
	require.Empty(t, c.RestoreKeys(branch, leader))
	c.AdvanceTime(time.Second)
	restored, err := leader.Ring.FindKey(key.ID)
	require.NoError(t, err)
	require.Equal(t, keyring.KeyDisabled, restored.State)
}
