package node

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func (n *node) openKeystore() (keystore.Keystore, error) {
	keys, err := keystore.Open(vfs.OS{}, n.config.KeystoreDirectory, keystore.Options{AllowCopyOnWrite: n.config.AllowCopyOnWrite})
	if err != nil {
		return nil, err
	}
	// A refresh would not erase the sealing keys of movedKeystore.
	n.closeMovedKeystore()
	return retainingKeystore{keys, n}, nil
}

// retainKeystore keeps the keys in memory while the stores are closed, so that releaseKeystore can repair the file.
func (n *node) retainKeystore() {
	n.idleKeystore, _ = n.openKeystore() // The next attempt to open the stores reports an error.
	n.recordWriteBack()
}

// releaseKeystore rewrites the slots that were damaged since retainKeystore, and closes the keystore unless it is still moved.
func (n *node) releaseKeystore() {
	if n.movedKeystore != nil && !n.movedKeystore.UnlockIfMoved() {
		n.closeMovedKeystore()
	}
	if n.idleKeystore == nil {
		return
	}
	shards := make([]uint32, keystore.MaxShardCount)
	for i := range shards {
		shards[i] = uint32(i)
	}
	// retainedFiles handles and reports a removed file.
	if err := errors.Join(n.idleKeystore.ScrubRecords(shards), n.idleKeystore.Close()); err != nil && !errors.Is(err, vfs.ErrUnlinked) {
		n.logger.Error("cannot check the keystore before closing it", "error", err)
	}
	n.idleKeystore = nil
}
