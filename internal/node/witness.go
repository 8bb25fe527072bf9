package node

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
)

// openWitness fails only for a configured directory. Without the default one,
// as on macOS, every start of the process counts as a reboot.
func (c Config) openWitness(clusterID string, logger *slog.Logger) (startup.Witness, error) {
	witness, err := startup.OpenFileWitness(cmp.Or(c.WitnessDirectory, startup.GetDefaultWitnessDirectory()), clusterID, c.Node)
	switch {
	case err == nil:
		return witness, nil
	case c.WitnessDirectory != "":
		return nil, fmt.Errorf("cannot use witness_directory: %w", err)
	}
	logger.Warn("cannot keep a witness, so each restart waits for the peers as after a reboot; set witness_directory to a directory on tmpfs", "error", err)
	return &startup.MemoryWitness{}, nil
}
