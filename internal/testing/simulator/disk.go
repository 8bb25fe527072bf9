package simulator

import (
	"path/filepath"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// The paths on Node.Disk.
const (
	KeystoreDirectory = "/keystore"
	DataDirectory     = "/data"
	ShardDirectory    = DataDirectory + "/shards"
	LogStorePath      = DataDirectory + "/log.db"
)

// maxFileSize bounds the files that the simulator reads.
const maxFileSize = 64 << 20

// FormatDisks stops the node, gives it empty disks with a new keystore, and
// returns the new member key.
func (n *Node) FormatDisks() roster.Key {
	n.Reboot()
	n.Disk, n.audit = memfs.New(n.group.Random.Uint64()), diskAudit{}
	key, err := keystore.Create(n.Disk, KeystoreDirectory)
	n.group.requireNoError(err)
	return roster.Key(key)
}

// WipeDataDirectory stops the node and deletes its log and shard files. The keystore stays.
func (n *Node) WipeDataDirectory() {
	n.Kill()
	n.Disk.RemoveDirectory(DataDirectory)
}

// DeleteLogStore stops the node and deletes its log store and the pointer to its signed snapshot, and so all that it knows of the public state.
// The shard files and the keystore stay.
func (n *Node) DeleteLogStore() {
	n.DeleteLogFile()
	n.group.requireNoError(n.Disk.Remove(filepath.Join(ChunkDirectory, snapshot.PointerName)))
}

// DeleteLogFile stops the node and deletes only its log store.
func (n *Node) DeleteLogFile() {
	n.Kill()
	n.group.requireNoError(n.Disk.Remove(LogStorePath))
}

// RestoreFiles stops the node and copies directories from snapshot, a result of Disk.Clone.
func (n *Node) RestoreFiles(snapshot *memfs.FS, directories ...string) {
	n.Kill()
	for _, directory := range directories {
		n.Disk.RestoreDirectory(snapshot, directory)
	}
}

// RestoreBlocks stops the node and rolls both directories back to snapshot, a
// result of Disk.Clone, in a way that the keystore cannot detect.
func (n *Node) RestoreBlocks(snapshot *memfs.FS) {
	n.Kill()
	n.Disk = snapshot.Clone()
}

// SaveMachine returns a function that stops the node and resets its disk and its
// witness to their present state, so that a test can repeat one history with another fault.
func (n *Node) SaveMachine() (reset func()) {
	snapshot, witness := n.Disk.Clone(), n.witness
	return func() {
		n.RestoreBlocks(snapshot)
		n.witness = witness
	}
}

// CloneMachine returns a second, stopped machine for the seat, with a block-level copy of the disks.
func (n *Node) CloneMachine() *Node {
	clone := n.group.addMachine(n.Seat)
	clone.Disk, clone.shardIdentity, clone.audit = n.Disk.Clone(), n.shardIdentity, diskAudit{versions: slices.Clone(n.audit.versions)}
	return clone
}

// DamageShard inverts the last byte of a shard file, and reports whether it
// could. The node may be running. It notices at its next read of the file.
func (n *Node) DamageShard(shard uint32) bool {
	path := filepath.Join(ShardDirectory, shardstore.GetFileName(shard))
	content, err := vfs.ReadFile(n.Disk, path, maxFileSize)
	if err != nil || len(content) == 0 {
		return false
	}
	file, err := n.Disk.OpenFile(path)
	if err != nil {
		return false
	}
	defer file.Close()
	n.audit.recordDamage(shard)
	_, err = file.WriteAt([]byte{^content[len(content)-1]}, int64(len(content)-1))
	return err == nil && file.Sync() == nil
}

// ReadShard decrypts a shard on a copy of the disks, as a restart would.
func (n *Node) ReadShard(shard uint32) (*shardstore.Shard, error) {
	return n.readShardFrom(n.Disk.Clone(), shard)
}

func (n *Node) readShardFrom(disk *memfs.FS, shard uint32) (*shardstore.Shard, error) {
	keys, err := keystore.Open(disk, KeystoreDirectory, keystore.Options{})
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	shards, err := shardstore.Open(disk, ShardDirectory, keys, n.shardIdentity)
	if err != nil {
		return nil, err
	}
	return shards.Load(shard)
}
