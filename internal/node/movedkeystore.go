package node

import "github.com/dilmun-keyvault/dilmun/internal/storage/keystore"

// retainingKeystore stays open if its file was moved, because that file may yet be overwritten and removed, as by `shred -u`.
type retainingKeystore struct {
	keystore.Keystore
	node *node
}

// Close implements keystore.Keystore.
func (k retainingKeystore) Close() error {
	if !k.UnlockIfMoved() {
		return k.Keystore.Close()
	}
	k.node.movedKeystore = k.Keystore
	return nil
}

// borrowedKeystore lets a write-back read the sealing keys of movedKeystore. It erases none, because another process may use that file.
type borrowedKeystore struct{ keystore.Keystore }

// RetainSealingKey implements keystore.Keystore.
func (borrowedKeystore) RetainSealingKey(uint32, keystore.SealingKey) error { return nil }

// Close implements keystore.Keystore.
func (borrowedKeystore) Close() error { return nil }

// closeMovedKeystore zeroes the keys of movedKeystore in memory. It first writes the file back if that was removed.
func (n *node) closeMovedKeystore() {
	if n.movedKeystore == nil {
		return
	}
	if err := n.movedKeystore.Close(); err != nil {
		n.logger.Error("cannot close the moved keystore", "error", err)
	}
	n.movedKeystore = nil
}
