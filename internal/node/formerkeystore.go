package node

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

func (n *node) listFormerKeystores() []string {
	directories, err := keystore.ListErasableArchives(n.config.KeystoreDirectory)
	if err != nil {
		n.logger.Warn("cannot list the keystores of former machines", "error", err)
	}
	return directories
}

func (n *node) waitUntilReady(ctx context.Context) error {
	return wait.Until(ctx, watchInterval, func() (bool, error) { return n.isReady(n.driver.getStatus()), nil })
}

// eraseFormerKeystores completes the erasures that `node install` has postponed, once this node holds every share of their seat.
func (n *node) eraseFormerKeystores(ctx context.Context) {
	if len(n.listFormerKeystores()) == 0 || n.waitUntilReady(ctx) != nil {
		return
	}
	// An operator may have moved files or removed a marker during the wait.
	for _, directory := range n.listFormerKeystores() {
		if err := keystore.EraseFile(directory); err != nil {
			n.logger.Error("cannot erase the keystore of a former machine; shred it", "directory", directory, "error", err)
		} else {
			n.logger.Info("erased the keystore of a former machine", "directory", directory)
		}
	}
}
