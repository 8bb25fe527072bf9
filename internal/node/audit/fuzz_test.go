package audit

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FuzzLoadCursor requires that no content of the cursor's files stops a node or hides a new change of a key, and that the next cursor is read as it was stored.
func FuzzLoadCursor(f *testing.F) {
	running := newTopology(2, 77)
	running.Groups = make([]topology.Group, 2)
	running.Credentials = []topology.Credential{{ID: "wallet", Roles: topology.AllRoles, AddedVersion: 2}}
	for _, stored := range []*topology.Topology{running, newTopology(1, 5), newTopology(9, 5), {ClusterID: "other"}, nil} {
		data, err := json.Marshal(stored)
		require.NoError(f, err)
		f.Add(data, "4 7")
	}
	f.Add([]byte(`{"cluster_id":"test"}`), "")
	// The digit after the overwritten bytes must not extend the sequence.
	f.Add([]byte{}, strings.Repeat("x", 41)+"4")
	f.Fuzz(func(t *testing.T, topologyText []byte, numbers string) {
		config := newConfig(t.TempDir())
		config.Topology = running
		require.NoError(t, os.WriteFile(filepath.Join(config.Directory, topologyFileName), topologyText, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(config.Directory, logIndexFileName), []byte(numbers), 0o600))
		started := startProcess(t, Open(config), newStore(t))
		require.Equal(t, running.ClusterID, started.getCursor().topology.ClusterID)
		started.AppendTopology(&topology.Signed{Topology: running})
		started.AppendKeyChanges(5, testChanges, false)
		started.Close()
		require.Contains(t, listLines(t, config.Directory, ChangeFileName, "log_index"), "5")

		expected := started.getCursor()
		stored, isStored := loadCursor(config.Directory, running)
		require.True(t, isStored)
		require.Equal(t, []uint64{5, expected.sequence}, []uint64{stored.logIndex, stored.sequence})
		require.Empty(t, topology.ListDifferences(expected.topology, stored.topology))
	})
}
