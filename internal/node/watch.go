package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/base/wakeup"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	watchInterval = time.Second
	// reloadRetryInterval spaces the attempts to load unchanged files that failed to load.
	reloadRetryInterval = 30 * time.Second
)

// fileWatcher calls reload after one of its files has changed.
type fileWatcher struct {
	paths  []string
	reload func(context.Context) error
	// fingerprint describes the files at the last call of reload.
	fingerprint string
	// failureTime is zero if that call succeeded.
	failureTime time.Time
}

func (w *fileWatcher) pollFiles(ctx context.Context) error {
	fingerprint := ""
	for _, path := range w.paths {
		fingerprint += fmt.Sprintln(hashFile(path))
	}
	if fingerprint == w.fingerprint && (w.failureTime.IsZero() || time.Since(w.failureTime) < reloadRetryInterval) {
		return nil
	}
	w.fingerprint, w.failureTime = fingerprint, time.Time{}
	err := w.reload(ctx)
	if err != nil {
		w.failureTime = time.Now()
	}
	return err
}

// hashFile reads the content, because a replacement can keep the size and the modification time. It reads one byte more than any valid file has.
func hashFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, io.LimitReader(file, topology.MaxDocumentSize+1))
	return hash.Sum(nil), err
}

// watchFiles picks up renewed certificates and newer topologies until ctx ends.
func (n *node) watchFiles(ctx context.Context) {
	watchers := []*fileWatcher{
		{paths: []string{n.config.TLS.CertificateFile, n.config.TLS.KeyFile}, reload: n.reloadCertificate},
		{paths: []string{n.config.TopologyFile}, reload: n.reloadTopology},
	}
	for wait.Sleep(ctx, wakeup.ExtendInterval(watchInterval)) == nil {
		for _, watcher := range watchers {
			if err := watcher.pollFiles(ctx); err != nil && ctx.Err() == nil {
				n.logger.Warn("cannot reload a file; its previous content stays in use", "error", err)
			}
		}
	}
}

func (n *node) reloadCertificate(context.Context) error {
	hasChanged, err := n.identity.ReloadCertificate()
	if hasChanged {
		n.logger.Info("loaded a new certificate", "expiry", n.identity.GetExpiry())
	}
	return err
}

func (n *node) reloadTopology(ctx context.Context) error {
	signed, err := n.config.readTopology()
	if err != nil || n.topology.Load().Succeeds(signed) && len(signed.Orders) == 0 {
		return err
	}
	// The timeout keeps a stalled control plane from blocking certificate renewal.
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return backend{n}.AdoptTopology(ctx, signed.Document)
}

func (c Config) readTopology() (*topology.Signed, error) {
	document, err := inputfile.ReadText(c.TopologyFile, topology.MaxDocumentSize)
	if err != nil {
		return nil, fmt.Errorf("cannot read topology_file, which `dilmun node install` writes: %w", err)
	}
	signed, err := topology.Parse(document, c.OperatorPublicKey)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.TopologyFile, err)
	}
	if c.Node >= signed.GetNodeCount() {
		return nil, fmt.Errorf("%s has %d nodes and does not include node %d; install the current topology", c.TopologyFile, signed.GetNodeCount(), c.Node)
	}
	return signed, nil
}
