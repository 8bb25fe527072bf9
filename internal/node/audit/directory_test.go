package audit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// The node of group 1 replays an entry whose line a crash has lost. The log of group 0 is longer.
func TestNodesOfTwoGroupsLoseNoLineInOneDirectory(t *testing.T) {
	config := newConfig(t.TempDir())
	appendChange := func(group uint16, index uint64, isReplay bool) (writtenCount uint64) {
		config.Node = 7 * int(group)
		log := Open(config)
		id := keyid.New(group, 0, 0, keyid.Ed25519, make([]byte, 32))
		log.AppendKeyChanges(index, []groupstate.KeyChange{{Keys: []keyring.Key{{ID: id, State: keyring.KeyDeleted}}}}, isReplay)
		log.Close()
		return log.GetWrittenCount()
	}
	require.EqualValues(t, 1, appendChange(1, 4, false))
	require.EqualValues(t, 1, appendChange(0, 100, false))
	writtenCount := appendChange(1, 5, true)
	require.EqualValues(t, 1, writtenCount)
}

func TestCopyThatFollowsLinksKeepsTheOwner(t *testing.T) {
	source, destination := t.TempDir(), t.TempDir()
	require.Equal(t, source, selectDirectory(source, 3))
	entries, err := os.ReadDir(source)
	require.NoError(t, err)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(source, entry.Name()))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(destination, entry.Name()), data, 0o600))
	}
	require.Equal(t, filepath.Join(destination, "node-4"), selectDirectory(destination, 4))
	require.Equal(t, destination, selectDirectory(destination, 3))
}

func TestDamagedOwnerFileNamesNoOtherNode(t *testing.T) {
	for _, content := range []string{"", "node-", "\xa5\xa5\xa5"} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, ownerFileName), []byte(content), 0o600))
		require.Equal(t, directory, selectDirectory(directory, 3))
		require.Equal(t, filepath.Join(directory, "node-4"), selectDirectory(directory, 4))
	}
}
