package scenario

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func readSnapshotPointer(t *testing.T, node *simulator.Node) *snapshot.Pointer {
	pointer, err := snapshot.ReadPointer(node.OpenChunks(), snapshot.PointerName)
	require.NoError(t, err)
	return pointer
}

func removeChunk(t *testing.T, node *simulator.Node, ref chunkstore.Ref) {
	require.NoError(t, node.Disk.Remove(filepath.Join(simulator.ChunkDirectory, ref.GetFileName())))
}

func TestOrderAfterAnUnloadableSnapshotTakesTheEarlierOne(t *testing.T) {
	c := startUncheckedCluster(t)
	c.AdvanceTime(snapshotDelay)
	holders := c.Nodes[:4]
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(holders...).CreateKeys(keyid.Ed25519, 1)
	c.AdvanceTime(snapshotDelay)
	killNodes(holders...)
	for _, node := range holders {
		removeChunk(t, node, readSnapshotPointer(t, node).Summary.GetRoot())
	}
	c.restartWithoutLogs(c.Nodes[:]...)
	failed := c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true})
	c.AdvanceTime(15 * time.Second)
	require.Equal(t, member.StateRejoining, holders[0].GetState())
	remedy := holders[0].GetStatus().Remedy

	killNodes(holders...)
	for _, node := range holders {
		require.NoError(t, node.Disk.Remove(filepath.Join(simulator.ChunkDirectory, snapshot.PointerName)))
	}
	startNodes(holders...)
	c.AdvanceTime(3 * time.Second)
	require.Less(t, c.recoverGroup(fleetstatus.RecoveryOptions{AllowsSnapshot: true}).State.Index, failed.State.Index)
	c.AdvanceTime(10 * time.Second)
	c.resumeSigning()
	c.requireSignatureBy(getSeats(c.Nodes[3:]...), c.keyID)
	require.Contains(t, remedy, "signed snapshot lacks chunks")
}

// replaceAllMachines gives each seat to a new, stopped machine, and returns a former one.
func (c *cluster) replaceAllMachines() (former *simulator.Node, options fleetstatus.RecoveryOptions) {
	killNodes(c.Nodes[:]...)
	options = fleetstatus.RecoveryOptions{AllowsSnapshot: true, AllowsNoShares: true}
	for index := range seat.Full.All() {
		former = c.ReplaceMachine(index)
		options.MemberKeys[index] = c.Topology.GetMember(int(index)).Replacement.MemberKey
	}
	return former, options
}

func (c *cluster) signLostGroupRecovery(options fleetstatus.RecoveryOptions) {
	c.t.Helper()
	plan, err := c.PlanRecovery(options)
	require.NoError(c.t, err)
	for index := range seat.Count {
		plan.KeyRecovery.Serials[index] = c.Topology.GetMember(index).Replacement.Serial
	}
	c.SignRecovery(plan)
}

// recoverLostGroup requires that every new machine votes after the order.
func (c *cluster) recoverLostGroup(options fleetstatus.RecoveryOptions) {
	c.t.Helper()
	c.signLostGroupRecovery(options)
	c.PushTopology(seat.Full)
	for _, node := range c.Nodes {
		c.WaitUntil(recoveryTimeout, "a voting new machine", func() bool {
			return node.GetStatus().Recovery.IsVoting && node.GetState() == member.StateRepairing
		})
	}
}

func TestWrongCopyOfALostGroupIsRefusedAndCanBeCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		spoilCopy     func(c *cluster, holder *simulator.Node)
		expectedError string
	}{
		"without the root": {func(c *cluster, holder *simulator.Node) {
			removeChunk(c.t, holder, readSnapshotPointer(c.t, holder).Summary.GetRoot())
		}, "missing or damaged chunks"},
		"without the last chunk": {func(c *cluster, holder *simulator.Node) {
			children := c.readSignedState(holder).CaptureSnapshot().Children
			removeChunk(c.t, holder, children[len(children)-1].GetRef())
		}, "missing or damaged chunks"},
		"without the roster links": {func(c *cluster, holder *simulator.Node) {
			removeChunk(c.t, holder, readSnapshotPointer(c.t, holder).Links[0])
		}, "missing or damaged chunks"},
		"of another group": {func(c *cluster, holder *simulator.Node) {
			pointer, state := readSnapshotPointer(c.t, holder), c.readSignedState(holder)
			state.Scope.Group++
			tree := state.CaptureSnapshot()
			chunks := chunkstore.New(holder.Disk, simulator.ChunkDirectory)
			require.NoError(c.t, chunks.WriteTree(tree))
			pointer.Summary.Hash, pointer.Summary.Size = tree.Root.GetRef().Hash, tree.Root.GetRef().Size
			require.NoError(c.t, chunks.WritePointer(snapshot.PointerName, codec.Marshal(pointer)))
		}, "of another group"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			c.AdvanceTime(snapshotDelay)
			former, options := c.replaceAllMachines()
			holder := c.Nodes[2]
			holder.RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
			test.spoilCopy(c, holder)
			startNodes(c.Nodes[:]...)
			c.AdvanceTime(3 * time.Second)
			_, err := c.PlanRecovery(options)
			require.ErrorContains(t, err, test.expectedError)

			holder.RestoreFiles(former.Disk.Clone(), simulator.ChunkDirectory)
			holder.Start()
			c.AdvanceTime(3 * time.Second)
			c.recoverLostGroup(options)
		})
	}
}
