package agent

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// OpenClient is client.New for a client that keeps its newest topology in stateDirectory. After a
// restart it therefore finds nodes that have moved, and trusts nothing again that was retired.
func OpenClient(ctx context.Context, profile client.Profile, options client.Options, stateDirectory string, logger *slog.Logger) (*client.Client, error) {
	if err := prepareDirectory(stateDirectory); err != nil {
		return nil, fmt.Errorf("the state directory: %w", err)
	}
	// Two clusters may have the same operator key, but not the same CA. client.New reports an unreadable file.
	certificate, _ := inputfile.ReadBytes(profile.CACertificateFile, inputfile.MaxSize)
	clusterHash := sha256.Sum256(append(certificate, profile.OperatorPublicKey...))
	path := filepath.Join(stateDirectory, fmt.Sprintf("topology-%x.json", clusterHash[:8]))
	var err error
	if profile.LastTopology, err = inputfile.ReadBytes(path, topology.MaxDocumentSize); err != nil && !os.IsNotExist(err) {
		logger.Warn("cannot read the last topology, so the profile's is used", "error", err)
	}
	options.OnTopology = func(document []byte) {
		if err := atomicfile.Write(path, document, 0o600); err != nil {
			logger.Warn("cannot store the topology, so a restart will use an older one", "error", err)
		}
	}
	return client.New(ctx, &profile, options)
}
