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
	if n.waitUntilReady(ctx) != nil {
		return
	}
	_, err := callControlPlane(ctx, n.driver, func(_ controlPlane, finish func(struct{}, error)) { finish(struct{}{}, n.files.EraseFormerCopies()) })
	if err != nil && ctx.Err() == nil {
		n.logger.Error("cannot erase the rescue copy of a former machine; shred its keystore", "directory", n.getRescueDirectory(), "error", err)
	}
	for _, directory := range n.listFormerKeystores() {
		if err := keystore.EraseFile(directory); err != nil {
			n.logger.Error("cannot erase the keystore of a former machine; shred it", "directory", directory, "error", err)
		} else {
			n.logger.Info("erased the keystore of a former machine", "directory", directory)
		}
	}
}
