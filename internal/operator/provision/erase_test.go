package provision

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func TestInstallKeepsAConfiguredKeystoreUntilConfirmationAndLock(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	config, err := node.LoadConfig(host.GetConfigPath(2))
	require.NoError(t, err)
	for _, directory := range []*string{&config.DataDirectory, &config.KeystoreDirectory} {
		volume := filepath.Join(t.TempDir(), "volume")
		require.NoError(t, os.Rename(*directory, volume))
		*directory = volume
	}
	require.NoError(t, host.saveConfig(config, ""))
	keystorePath := filepath.Join(config.KeystoreDirectory, keystore.FileName)
	formerKeystore, err := os.Open(keystorePath)
	require.NoError(t, err)
	defer formerKeystore.Close()
	orderReplacement(t, operator, host, false)

	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.FileExists(t, keystorePath)
	require.Contains(t, installations, Installation{Node: 2, IsPending: true})

	confirmReplacements(t, operator)
	otherCommandLock, err := vfs.OS{}.Lock(filepath.Join(host.Directory, "nodes"))
	require.NoError(t, err)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.ErrorContains(t, err, "another `dilmun node install`")
	_, err = host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.ErrorContains(t, err, "another `dilmun node install`")
	require.FileExists(t, keystorePath)

	require.NoError(t, otherCommandLock.Close())
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	// The successor's keystore takes the same path.
	content, err := io.ReadAll(formerKeystore)
	require.NoError(t, err)
	require.NotEmpty(t, content)
	require.Equal(t, make([]byte, len(content)), content)
}

// configureDataDirectory gives node number a data directory with the stores of node owner, and one unrelated file.
func configureDataDirectory(t *testing.T, host Host, clusterID string, number, owner int) string {
	config, err := node.LoadConfig(host.GetConfigPath(number))
	require.NoError(t, err)
	config.DataDirectory = t.TempDir()
	require.NoError(t, host.saveConfig(config, ""))
	group, index := topology.LocateNode(owner)
	identity := codec.ComputeDigest("shard-store", clusterID, group, index)
	_, err = shardstore.Open(vfs.OS{}, filepath.Join(config.DataDirectory, "shards"), nil, identity[:])
	require.NoError(t, err)
	for _, name := range []string{"log.db", "unrelated"} {
		require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, name), nil, 0o600))
	}
	return config.DataDirectory
}

func TestInstallClearsOnlyTheNodesOwnStoresInAConfiguredDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		owner         int
		hasOwnEntries bool
		expected      []string
	}{
		"erased":       {2, false, []string{"unrelated"}},
		"archived":     {2, true, []string{ArchivePrefix + "*/log.db", ArchivePrefix + "*/shards", "unrelated"}},
		"another node": {3, false, []string{"log.db", "shards", "unrelated"}},
	} {
		t.Run(name, func(t *testing.T) {
			operator, host := createEnrolledCluster(t)
			directory := configureDataDirectory(t, host, operator.Manifest.ClusterID, 2, test.owner)
			orderReplacement(t, operator, host, test.hasOwnEntries)
			confirmReplacements(t, operator)
			_, err := host.InstallManifest(loadSavedManifest(t, operator))
			require.NoError(t, err)
			for _, pattern := range append([]string{"log.db", "shards"}, test.expected...) {
				paths, _ := filepath.Glob(filepath.Join(directory, pattern))
				require.Equal(t, slices.Contains(test.expected, pattern), len(paths) == 1, pattern)
			}
		})
	}
}

// orderReplacement stages a successor of node 2 on host, and enrolls it without a confirmation.
func orderReplacement(t *testing.T, operator *Operator, host Host, hasOwnEntries bool) Request {
	request, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[2].Placement, true, hasOwnEntries, roster.Roster{}))
	return request
}

func TestInstallOnTheFormerMachineWaitsForTheConfirmation(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, Host{Directory: t.TempDir()}, false)
	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Contains(t, installations, Installation{Node: 2, IsPending: true})
}

func TestKeysOfAWithdrawnReplacementAreNotStagedAgain(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	withdrawn := orderReplacement(t, operator, host, false)
	repeated, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	require.Equal(t, withdrawn, repeated)

	require.NoError(t, operator.WithdrawReplacement(2))
	next := orderReplacement(t, operator, host, false)
	require.NotEqual(t, withdrawn.MemberKey, next.MemberKey)
	require.NotEqual(t, withdrawn.CertificateRequest, next.CertificateRequest)
}

func TestInstallRefusesARunningNodeWhoseKeystoreWasRenamed(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	config := loadNodeConfig(t, host, 2)
	logPath := filepath.Join(host.GetDataDirectory(2), "log.db")
	require.NoError(t, os.WriteFile(logPath, nil, 0o600))
	require.NoError(t, os.Rename(filepath.Join(config.KeystoreDirectory, keystore.FileName), filepath.Join(t.TempDir(), "moved")))
	nodeLock, err := vfs.OS{}.Lock(config.TLS.KeyFile)
	require.NoError(t, err)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.ErrorContains(t, err, "node 2 is running")
	require.FileExists(t, logPath)

	require.NoError(t, nodeLock.Close())
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.NoFileExists(t, logPath)
}
