package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var (
	errNeedsRestart = errors.New("removed files are written back; they may have been moved, so the node waits for its restart, or for 4 current peers whose files were not removed")
	errDataMoved    = errors.New("the files of data_directory were renamed or unmounted; the node waits for their return, its restart, or 4 current peers whose files were not removed")
)

// retainedFile is a second descriptor of a store's file. It keeps the content of a file that is removed while the store is closed.
type retainedFile struct {
	path        string
	restoreFile func(vfs.FS, string, vfs.File) error
	file        vfs.File
	// info identifies file under another name.
	info fs.FileInfo
	// needsLock is set for the keystore, whose lock tells `node install` that the node runs.
	needsLock bool
	lock      io.Closer
	// isRedundant is set for log.db, which the copy beside the shards brings up to date if it was moved alone.
	isRedundant bool
	// wasRemoved is true from a removal until the node decides to continue.
	wasRemoved bool
	// wasReplaced is true from the discovery of another file at path until the stores open.
	wasReplaced bool
}

type retainedFiles []*retainedFile

// The indexes of retainedFiles.
const (
	keystoreIndex = iota
	logStoreIndex
	logCopyIndex
)

func newRetainedFiles(config *Config) retainedFiles {
	return retainedFiles{
		keystoreIndex: {path: filepath.Join(config.KeystoreDirectory, keystore.FileName), restoreFile: keystore.RestoreFile, needsLock: true},
		logStoreIndex: {path: filepath.Join(config.DataDirectory, logStoreName), restoreFile: vfs.CopyOpenFile, isRedundant: true},
		logCopyIndex:  {path: filepath.Join(config.DataDirectory, shardDirectoryName, logCopyName), restoreFile: vfs.CopyOpenFile},
	}
}

// isRemoved ignores the other hard links of a log, because the shard files beside them may be outdated.
// Those of the keystore count, because its write-back zeroes the file.
func (r *retainedFile) isRemoved() bool {
	return r.isUnlinked() && (errors.Is(r.file.CheckLinked(), vfs.ErrRemoved) || !r.needsLock && vfs.IsOpenedLinkRemoved(r.file))
}

// isUnlinked is true if the file was removed, moved or replaced.
func (r *retainedFile) isUnlinked() bool {
	return r.file != nil && errors.Is(r.file.CheckLinked(), vfs.ErrUnlinked)
}

// reopenFile retains the file that is now at path. If there is none, it keeps a removed or moved file, except a log that the node itself has renamed.
func (r *retainedFile) reopenFile() {
	file, err := vfs.OS{}.OpenFile(r.path)
	r.wasRemoved = r.wasRemoved || r.isRemoved()
	r.wasReplaced = r.wasReplaced || err == nil && r.isUnlinked() && !r.isRemoved()
	if err == nil || !r.isUnlinked() || kv.IsDiscardedFile(r.path, r.info) {
		r.closeFile()
		r.file = file
		r.info, _ = os.Stat(r.path) // A nil value matches no file.
	}
	if err == nil && r.needsLock {
		r.lock, _ = vfs.OS{}.Lock(r.path) // Opening the keystore reports a second process.
	}
}

func (r *retainedFile) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // No write is pending.
		r.file = nil
	}
	if r.lock != nil {
		_ = r.lock.Close()
		r.lock = nil
	}
}

func (files retainedFiles) reopenFiles() {
	for _, r := range files {
		r.reopenFile()
	}
}

func (files retainedFiles) closeFiles() {
	for _, r := range files {
		r.closeFile()
	}
}

// restoreRemovedFiles must succeed before the stores open, because they would start an empty log.
func (files retainedFiles) restoreRemovedFiles() error {
	var errs []error
	for _, r := range files {
		if r.reopenFile(); !r.isRemoved() {
			continue
		}
		if err := r.restoreFile(vfs.OS{}, r.path, r.file); err == nil {
			// A restored keystore's former file is zeroed, and must not be copied again.
			r.closeFile()
			r.reopenFile()
		} else if !errors.Is(err, fs.ErrExist) {
			errs = append(errs, fmt.Errorf("cannot write back the removed file %s: %w", r.path, err))
		}
	}
	return errors.Join(errs...)
}

// retainingPlane retains the files that its Shutdown has written back.
type retainingPlane struct {
	controlPlane
	node *node
}

// Shutdown implements controlPlane.
func (p retainingPlane) Shutdown(cause error) {
	p.controlPlane.Shutdown(cause)
	p.node.retainedFiles.reopenFiles()
	// The stores write back no log that has another hard link, and no shard file behind a dangling symbolic link
	// or beside a renamed log. No attempt to reopen them follows a stop.
	if cause == nil && (p.node.retainedFiles[logCopyIndex].wasRemoved || p.node.movedShards != nil) {
		err := p.node.retainedFiles.restoreRemovedFiles()
		if p.node.reclaimMovedShards(); err == nil {
			err = p.node.restoreShardFiles()
		}
		if err != nil {
			p.node.logger.Error("cannot write back the removed files", "error", err)
		}
	}
	if cause != nil || p.node.retainedFiles[keystoreIndex].wasRemoved {
		p.node.retainKeystore()
	}
}

func (n *node) openRetainingPlane() (_ controlPlane, err error) {
	n.releaseKeystore()
	defer func() {
		// After a setupError, the keystore may be another node's.
		if _, isSetupError := errors.AsType[setupError](err); err != nil && !isSetupError {
			n.retainKeystore()
		}
	}()
	defer n.retainedFiles.reopenFiles()
	if err := n.retainedFiles.restoreRemovedFiles(); err != nil {
		return nil, err
	}
	n.reclaimMovedShards()
	mayContinue := !n.driver.isStopping() && n.driver.peerMonitor.HasOriginalQuorum(systemClock{}.GetUptime())
	// A move to another volume looks like a removal, and opening the member outdates the moved files. The group must be able to repair them.
	if slices.ContainsFunc(n.retainedFiles, func(r *retainedFile) bool { return r.wasRemoved && !r.isRedundant }) {
		if !mayContinue {
			return nil, cmp.Or(n.restoreShardFiles(), errNeedsRestart)
		}
		n.logger.Warn("continuing with files that were written back after their removal; if they were moved, the moved ones become outdated")
		n.hasRewrittenFiles = true
		for _, r := range n.retainedFiles {
			r.wasRemoved = false
		}
	} else if n.isDataMoved() {
		// The moved files may yet be removed, and cannot be written back once new ones are at their paths.
		if !mayContinue || n.retainedFiles[keystoreIndex].isUnlinked() {
			return nil, errDataMoved
		}
		n.logger.Warn("continuing without the renamed or unmounted files of data_directory, which become outdated")
		n.hasRewrittenFiles = true
	}
	plane, err := n.openControlPlane()
	if err != nil {
		return nil, err
	}
	n.movedShards = nil
	n.retainedFiles.reopenFiles()
	for _, r := range n.retainedFiles {
		r.wasReplaced = false
	}
	return retainingPlane{plane, n}, nil
}

// reclaimMovedShards lets the node rewrite the shard files of movedShards, unless the originals may be in another directory, where a refresh would outdate them.
func (n *node) reclaimMovedShards() {
	logStore, logCopy := n.retainedFiles[logStoreIndex], n.retainedFiles[logCopyIndex]
	if logCopy.wasRemoved || !logStore.wasReplaced && !logCopy.wasReplaced && !n.isDataMoved() {
		n.shards = cmp.Or(n.shards, n.movedShards)
	}
}

// isDataMoved is true if both log files were moved, or the shard directory was. One log file restores the other.
func (n *node) isDataMoved() bool {
	logCopy := n.retainedFiles[logCopyIndex]
	return logCopy.isUnlinked() && (n.retainedFiles[logStoreIndex].isUnlinked() ||
		!shardstore.HasIdentity(vfs.OS{}, filepath.Dir(logCopy.path), computeShardIdentity(n.topology.Load().ClusterID, n.config.Node)))
}

func (n *node) restoreShardFiles() error {
	if n.shards == nil {
		return nil
	}
	keys, err := n.openKeystore()
	if err != nil && n.movedKeystore != nil {
		keys = borrowedKeystore{n.movedKeystore}
	} else if err != nil {
		return err
	}
	shards, err := shardstore.Open(vfs.OS{}, filepath.Join(n.config.DataDirectory, shardDirectoryName), keys, computeShardIdentity(n.topology.Load().ClusterID, n.config.Node))
	if err == nil {
		shards.InheritFiles(n.shards)
		n.shards = shards
		erase.Call(func() { err = shards.RestoreLostFiles() })
	}
	return errors.Join(err, keys.Close())
}
