package simulator

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// ChunkDirectory is a path on Node.Disk.
const ChunkDirectory = ShardDirectory + "/" + chunkstore.DirectoryName

// defaultTaskDelay lets messages and entries arrive while a background task is pending.
const defaultTaskDelay = 3 * time.Millisecond

// restartRootKey is the key in the log store of the snapshot from which a restart replays the log.
var restartRootKey = binary.BigEndian.AppendUint64([]byte{byte(grouplog.TableSnapshots)}, 2)

// OpenChunks returns the chunk store of a copy of the node's disk.
func (n *Node) OpenChunks() *chunkstore.Store { return chunkstore.New(n.Disk.Clone(), ChunkDirectory) }

// startTask runs a background task of the member at one instant, and then its event loop, which sees a fault during the task.
func (p *process) startTask(task func()) {
	p.AfterFunc(cmp.Or(p.node.TaskDelay, defaultTaskDelay), func() {
		task()
		p.runIteration()
	})
}

func (p *process) startCheck(task func()) { p.AfterFunc(defaultTaskDelay, task) }

// observeStoredSnapshot records the snapshot that a write to a node's log store names, if any.
func (c *checker) observeStoredSnapshot(node *Node, write kv.Write) {
	if bytes.Equal(write.Key, restartRootKey) && write.Value != nil {
		var root chunkstore.Ref
		c.group.requireNoError(codec.Unmarshal(write.Value, &root))
		c.storedSnapshots = append(c.storedSnapshots, storedSnapshot{writer: node.Seat, hash: root.Hash})
	}
}

// recordSnapshotHash follows each entry that the checker applies.
func (c *checker) recordSnapshotHash() {
	c.snapshotHashes[c.applier.CaptureSnapshot().Root.GetRef().Hash] = true
}

// checkSnapshotContent finds a change of the state that the chunks of earlier captures hide.
func (c *checker) checkSnapshotContent() {
	tree := c.state.CaptureSnapshot()
	loaded, _, err := groupstate.LoadSnapshot(tree.Root.Encode(), tree.IndexChunks(exchangetest.ReadNoChunk), roster.GetPublicKey(c.group.OperatorKey))
	if err != nil || !bytes.Equal(codec.Marshal(loaded), codec.Marshal(c.state)) || loaded.CaptureSnapshot().Root.GetRef() != tree.Root.GetRef() {
		c.reportViolation("one history: the snapshot at index %d does not load as the state (error: %v)", c.state.Index, err)
	}
	for chunk := range tree.All() {
		if chunkstore.ComputeRef(chunk.Encode()) != chunk.GetRef() {
			c.reportViolation("one history: the values of chunk %s were modified after its capture", chunk.GetRef().GetFileName())
		}
	}
}
