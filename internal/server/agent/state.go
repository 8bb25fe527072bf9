package agent

import (
	"context"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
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
	if profile.LastTopology, err = inputfile.ReadBytes(path, topology.MaxDocumentSize); os.IsNotExist(err) {
		profile.LastTopology = findTopologyOfAuthority(stateDirectory, certificate, profile.OperatorPublicKey)
	} else if err != nil {
		logger.Warn("cannot read the last topology, so the profile's is used", "error", err)
	}
	options.OnTopology = func(document []byte) {
		if err := atomicfile.Write(path, document, 0o600); err != nil {
			logger.Warn("cannot store the topology, so a restart will use an older one", "error", err)
		}
	}
	return client.New(ctx, &profile, options)
}

// findTopologyOfAuthority returns the newest stored topology that trusts the first CA of certificatesPEM, or nil.
// The profile had another CA when that was stored. No other cluster's operators have signed a topology with this one.
func findTopologyOfAuthority(stateDirectory string, certificatesPEM []byte, operatorPublicKey string) (document []byte) {
	var operatorKey roster.Key
	block, _ := pem.Decode(certificatesPEM)
	entries, err := os.ReadDir(stateDirectory)
	if err != nil || block == nil || operatorKey.UnmarshalText([]byte(operatorPublicKey)) != nil {
		return nil
	}
	var version uint64
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), "topology-") {
			continue
		}
		data, _ := inputfile.ReadBytes(filepath.Join(stateDirectory, entry.Name()), topology.MaxDocumentSize) // After an error it does not parse.
		signed, err := topology.ParseReceived(data, operatorKey)
		if err == nil && signed.Version > version && strings.Contains(signed.CACertificates, string(pem.EncodeToMemory(block))) {
			document, version = data, signed.Version
		}
	}
	return document
}
