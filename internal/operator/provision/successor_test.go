package provision

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestInstallKeepsTheOptionsOfStagingBesideALateSetting(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	options := InitOptions{KeystoreRoot: t.TempDir(), ListenHost: "127.0.0.9"}
	request, err := host.StageReplacement(operator.Manifest, 2, options)
	require.NoError(t, err)
	expected, err := host.loadStagedConfig(2)
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[2].Placement, true, false, roster.Roster{}))
	confirmReplacements(t, operator)
	config := loadNodeConfig(t, host, 2)
	config.LogLevel, expected.LogLevel = "debug", "debug"
	require.NoError(t, host.saveConfig(config, ""))
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Equal(t, expected, loadNodeConfig(t, host, 2))
}

func holdNoShards(int) (int, bool) { return 0, false }

func listArchivedKeystores(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, ArchivePrefix+"*", keystore.FileName))
	require.NoError(t, err)
	return paths
}

func TestAbandonmentLeavesNoEarlierShareOnTheHost(t *testing.T) {
	for name, test := range map[string]struct {
		heldCount         int
		isHeld            bool
		expectedKeyCounts []int
	}{
		"the group holds both shards": {heldCount: 2, isHeld: true, expectedKeyCounts: []int{0, 0}},
		"the group lacks the second":  {heldCount: 1, isHeld: true, expectedKeyCounts: []int{0, 1}},
		"its members do not answer":   {expectedKeyCounts: []int{1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			operator, host := createEnrolledCluster(t)
			options := keystore.Options{AllowCopyOnWrite: true}
			keys, err := keystore.Open(vfs.OS{}, host.GetKeystoreDirectory(2), options)
			require.NoError(t, err)
			for shard := range uint32(2) {
				_, err = keys.AddSealingKey(shard)
				require.NoError(t, err)
			}
			require.NoError(t, keys.Close())
			host.CountHeldShards = func(int) (int, bool) { return test.heldCount, test.isHeld }
			orderReplacement(t, operator, host, true)
			confirmReplacements(t, operator)
			_, err = host.InstallManifest(loadSavedManifest(t, operator))
			require.NoError(t, err)

			var keyCounts []int
			for _, path := range listArchivedKeystores(t, host.GetKeystoreDirectory(2)) {
				keys, err = keystore.Open(vfs.OS{}, filepath.Dir(path), options)
				require.NoError(t, err)
				keyCounts = append(keyCounts, len(keys.GetSealingKeys(0)), len(keys.GetSealingKeys(1)))
				require.NoError(t, keys.Close())
			}
			require.Equal(t, test.expectedKeyCounts, keyCounts)
			if test.heldCount == 2 {
				requireErasureBySuccessor(t, host, host.GetKeystoreDirectory(2))
			}
		})
	}
}

// requireErasureBySuccessor requires that node 2 has an archived keystore in directory, and erases it once it is current.
func requireErasureBySuccessor(t *testing.T, host Host, directory string) {
	require.Len(t, listArchivedKeystores(t, directory), 1)
	config := loadNodeConfig(t, host, 2)
	files, err := nodestore.Open(nodestore.Config{
		KeystoreDirectory: config.KeystoreDirectory, DataDirectory: config.DataDirectory, RescueDirectory: t.TempDir(),
		KeystoreOptions: keystore.Options{AllowCopyOnWrite: true}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer files.Close()
	files.EraseFormerKeystores(2, 1)
	require.Empty(t, listArchivedKeystores(t, directory))
}

func TestSuccessorErasesTheArchiveOfAFailedInstall(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	lock, err := vfs.OS{}.Lock(host.GetDataDirectory(2))
	require.NoError(t, err)
	_, err = Host{Directory: host.Directory, CountHeldShards: holdNoShards}.InstallManifest(loadSavedManifest(t, operator))
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, lock.Close())
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	requireErasureBySuccessor(t, host, host.GetKeystoreDirectory(2))
}

func TestInstallFollowsAKeystoreDirectoryThatWasMovedAfterStaging(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	request := orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	config := loadNodeConfig(t, host, 2)
	config.KeystoreDirectory = filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(host.GetKeystoreDirectory(2), config.KeystoreDirectory))
	require.NoError(t, host.saveConfig(config, ""))
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Equal(t, config.KeystoreDirectory, loadNodeConfig(t, host, 2).KeystoreDirectory)
	memberKey, err := loadKeystoreMemberKey(config.KeystoreDirectory)
	require.NoError(t, err)
	require.Equal(t, request.MemberKey, memberKey)
}

func TestArchiveInAnotherKeystoreDirectoryIsErasable(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	host.CountHeldShards = holdNoShards
	_, err := host.StageReplacement(operator.Manifest, 2, InitOptions{KeystoreRoot: t.TempDir()})
	require.NoError(t, err)
	orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	directory := loadNodeConfig(t, host, 2).KeystoreDirectory
	require.NotEqual(t, host.GetKeystoreDirectory(2), directory)
	requireErasureBySuccessor(t, host, host.GetKeystoreDirectory(2))
}

// The node's user can neither move nor empty that directory, which belongs to root.
func TestInstallLeavesLostAndFoundInPlace(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		operator, host := createEnrolledCluster(t)
		host.CountHeldShards = func(int) (int, bool) { return 0, !isArchived }
		path := filepath.Join(host.GetDataDirectory(2), "lost+found", "#12")
		require.NoError(t, os.MkdirAll(path, 0o700))
		orderReplacement(t, operator, host, false)
		confirmReplacements(t, operator)
		_, err := host.InstallManifest(loadSavedManifest(t, operator))
		require.NoError(t, err)
		require.DirExists(t, path)
	}
}
