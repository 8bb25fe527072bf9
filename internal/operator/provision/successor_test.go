package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestInstallKeepsTheOptionsOfStagingBesideALateSetting(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	options := InitOptions{KeystoreRoot: t.TempDir(), ListenHost: "127.0.0.9"}
	request, err := host.StageReplacement(operator.Manifest, 2, options)
	require.NoError(t, err)
	expected, err := host.loadStagedConfig(2)
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[2].Placement, true, nil, roster.Roster{}))
	require.NoError(t, operator.RecordConfirmation())
	config := loadNodeConfig(t, host, 2)
	config.LogLevel, expected.LogLevel = "debug", "debug"
	require.NoError(t, host.saveConfig(config, ""))
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Equal(t, expected, loadNodeConfig(t, host, 2))
}

// installWithArchive returns the keystore directory of node 2 after a replacement whose peers do not answer.
func installWithArchive(t *testing.T, abandonedAfter *uint64) string {
	operator, host := createEnrolledCluster(t)
	host.MayNeedShares = func(int) bool { return true }
	orderReplacement(t, operator, host, abandonedAfter)
	require.NoError(t, operator.RecordConfirmation())
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	return host.GetKeystoreDirectory(2)
}

func listErasableArchives(t *testing.T, directory string) []string {
	archives, err := keystore.ListErasableArchives(directory)
	require.NoError(t, err)
	return archives
}

func TestArchiveIsErasableUnlessItsKeystoreIsInUse(t *testing.T) {
	directory := installWithArchive(t, nil)
	archives := listErasableArchives(t, directory)
	require.Len(t, archives, 1)
	ownPath := filepath.Join(directory, keystore.FileName)
	for _, createLink := range []func(string, string) error{os.Link, os.Symlink} {
		require.NoError(t, os.Remove(ownPath))
		require.NoError(t, createLink(filepath.Join(archives[0], keystore.FileName), ownPath))
		require.Empty(t, listErasableArchives(t, directory))
	}
}

// The former machine may hold keys that the group lacks, so its successor must not erase it merely because it is current.
func TestAbandonmentLeavesNoEarlierShareOnTheHost(t *testing.T) {
	directory := installWithArchive(t, new(uint64(5)))
	require.Empty(t, listErasableArchives(t, directory))
	paths, err := filepath.Glob(filepath.Join(directory, ArchivePrefix+"*", keystore.FileName))
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A former keystore stays beside its successor", func(t require.TestingT) { require.Empty(t, paths) })
}

func TestRepeatedInstallMarksTheArchiveOfAFailedOne(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, host, nil)
	require.NoError(t, operator.RecordConfirmation())
	lock, err := vfs.OS{}.Lock(host.GetDataDirectory(2))
	require.NoError(t, err)
	_, err = Host{Directory: host.Directory, MayNeedShares: func(int) bool { return true }}.InstallManifest(loadSavedManifest(t, operator))
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, lock.Close())
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Len(t, listErasableArchives(t, host.GetKeystoreDirectory(2)), 1)
}

func TestInstallFollowsAKeystoreDirectoryThatWasMovedAfterStaging(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	request := orderReplacement(t, operator, host, nil)
	require.NoError(t, operator.RecordConfirmation())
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
	host.MayNeedShares = func(int) bool { return true }
	_, err := host.StageReplacement(operator.Manifest, 2, InitOptions{KeystoreRoot: t.TempDir()})
	require.NoError(t, err)
	orderReplacement(t, operator, host, nil)
	require.NoError(t, operator.RecordConfirmation())
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	directory := loadNodeConfig(t, host, 2).KeystoreDirectory
	require.NotEqual(t, host.GetKeystoreDirectory(2), directory)
	archives := listErasableArchives(t, directory)
	require.Len(t, archives, 1)
	require.Equal(t, host.GetKeystoreDirectory(2), filepath.Dir(archives[0]))
}

// The node's user can neither move nor empty that directory, which belongs to root.
func TestInstallLeavesLostAndFoundInPlace(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		operator, host := createEnrolledCluster(t)
		host.MayNeedShares = func(int) bool { return isArchived }
		path := filepath.Join(host.GetDataDirectory(2), "lost+found", "#12")
		require.NoError(t, os.MkdirAll(path, 0o700))
		orderReplacement(t, operator, host, nil)
		require.NoError(t, operator.RecordConfirmation())
		_, err := host.InstallManifest(loadSavedManifest(t, operator))
		require.NoError(t, err)
		require.DirExists(t, path)
	}
}
