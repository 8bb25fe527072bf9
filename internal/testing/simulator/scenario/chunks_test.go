package scenario

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// snapshotDelay bounds the time from a change to its signed snapshot on every member.
const snapshotDelay = 1500 * time.Millisecond

// readSignedState returns the state that a node has without its log.
func (c *cluster) readSignedState(node *simulator.Node) *groupstate.State {
	c.t.Helper()
	chunks := node.OpenChunks()
	pointer, err := snapshot.ReadPointer(chunks, snapshot.PointerName)
	require.NoError(c.t, err)
	require.NotNil(c.t, pointer)
	loaded, err := snapshot.LoadTree(pointer.Summary.GetRoot(), chunks.ReadChunk, roster.GetPublicKey(c.OperatorKey))
	require.NoError(c.t, err)
	return loaded.State
}

func (c *cluster) listChunkFiles(node *simulator.Node) []string {
	names, err := node.Disk.ListDirectory(simulator.ChunkDirectory)
	require.NoError(c.t, err)
	return names
}

func TestEveryChangeOfAKeyIsInASignedSnapshotWithinSeconds(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(snapshotDelay)
	fileCount := len(c.listChunkFiles(c.Nodes[0]))
	for range 3 {
		// The second change follows the first one's snapshot point too closely for another.
		key := c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0]
		c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: key.ID}))
		c.AdvanceTime(snapshotDelay)
		for _, node := range c.Nodes {
			stored, err := c.readSignedState(node).GetShardKeys(key.ID.Shard).FindKey(key.ID)
			require.NoError(t, err)
			require.Equal(t, keyring.KeyDisabled, stored.State)
		}
	}
	// Each further shard has two chunks, and the first outcomes have one.
	require.LessOrEqual(t, len(c.listChunkFiles(c.Nodes[0])), fileCount+1+2*(len(c.GetCertifiedState().Shards)-2))
	index := c.GetCertifiedState().Index
	c.AdvanceTime(10 * time.Second)
	require.LessOrEqual(t, c.GetCertifiedState().Index, index+1, "an idle group logs more than its tick")
}

func TestMemberFetchesEachLostChunkWithoutAQuorum(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(snapshotDelay)
	killNodes(c.Nodes[4:]...)
	node := c.Nodes[3]
	c.waitForLeader(c.Nodes[:4]...)
	c.AdvanceTime(snapshotDelay)
	for position := range c.listChunkFiles(node) {
		node.Kill()
		names := c.listChunkFiles(node)
		require.NoError(t, vfs.ReplaceFile(node.Disk, filepath.Join(simulator.ChunkDirectory, names[position%len(names)]), []byte("damaged")))
		node.Start()
		c.waitForLeader(c.Nodes[:4]...)
		c.requireSignatureBy(getSeats(c.Nodes[:4]...), c.keyID)
		c.AdvanceTime(snapshotDelay)
		c.readSignedState(node)
	}
	require.NotZero(t, c.Marks["log: fetched the lost chunks of the snapshot"])
	require.Zero(t, c.Marks[markRejoin])
	c.requireRecovery()
}

func TestMemberWhoseLostChunkNoPeerHasTakesALaterSnapshot(t *testing.T) {
	for _, peerCount := range []int{3, 6} {
		c := startCluster(t, onDemandSettings)
		c.AdvanceTime(snapshotDelay)
		node, peers := c.Nodes[6], c.Nodes[:peerCount]
		node.Kill()
		node.Disk.RemoveDirectory(simulator.ChunkDirectory)
		key := c.waitForLeader(c.Nodes[:6]...).CreateKeys(keyid.Ed25519, 1)[0]
		c.AdvanceTime(snapshotDelay)
		killNodes(c.Nodes[peerCount:6]...)
		node.Start()
		c.AdvanceTime(10 * time.Second)
		require.NotEqual(t, member.StateRejoining, node.GetState())
		require.Equal(t, peerCount == 6, c.Marks[markRejoin] > 0)
		// Without a witness, the member needs the answer of a fourth peer.
		c.Nodes[3].Start()
		c.waitForState(node, member.StateCurrent)
		c.AdvanceTime(time.Second)
		c.requireSignatureBy(getSeats(append(slices.Clone(peers[:3]), node)...), key.ID)
		c.requireRecovery()
	}
}

func TestRunningMembersRewriteLostChunksFromMemory(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.AdvanceTime(snapshotDelay)
	for _, node := range c.Nodes {
		node.Disk.RemoveDirectory(simulator.ChunkDirectory)
	}
	c.AdvanceTime(6 * time.Second)
	for _, node := range c.Nodes {
		c.readSignedState(node)
		for _, name := range c.listChunkFiles(node) {
			require.NoError(t, node.Disk.ZeroDurableBlocks(filepath.Join(simulator.ChunkDirectory, name)))
		}
	}
	c.AdvanceTime(70 * time.Second)
	for _, node := range c.Nodes {
		node.CutPower()
		c.readSignedState(node)
	}
	c.requireRecovery()
	require.Zero(t, c.Marks[markRejoin])
}

// Each peer needs longer for a snapshot than an attempt waits without an answer.
func TestRejoinBesideSlowSnapshotsNeedsOneEntryAndDelaysNoChange(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, node := c.GetLeader(), c.listFollowers()[0]
	for _, peer := range c.Nodes {
		peer.TaskDelay = 12 * time.Second
	}
	node.WipeDataDirectory()
	node.Start()
	for range 60 {
		c.AdvanceTime(time.Second)
		for _, operation := range []auth.Operation{auth.DisableKey, auth.EnableKey} {
			startedAt := c.GetWallTime()
			leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: operation, KeyID: c.keyID}))
			require.Less(t, c.GetWallTime().Sub(startedAt), 500*time.Millisecond)
		}
	}
	require.Equal(t, member.StateCurrent, node.GetState())
	require.EqualValues(t, 1, c.GetCertifiedState().Seats[node.Seat].Incarnation)
	c.requireRecovery()
}

func TestPeerThatAlwaysAsksForASnapshotAddsFewEntries(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	corrupt, index := c.listFollowers()[0], c.GetCertifiedState().Index
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == corrupt && message.Heartbeat != nil {
			message.Heartbeat.NeedsSnapshot = true
		}
		return true
	})
	c.AdvanceTime(2 * time.Minute)
	require.Less(t, c.GetCertifiedState().Index, index+20)
}
