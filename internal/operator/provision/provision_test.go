package provision

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func createTestOperator(t *testing.T, groupCount int) *Operator {
	t.Helper()
	placements, err := (&Manifest{}).ComputePlacements(listHosts("host", groupCount), DefaultPort)
	require.NoError(t, err)
	operator, err := CreateOperator(filepath.Join(t.TempDir(), "operator"), topology.OperatorSet{}, topology.NewSettings(), placements)
	require.NoError(t, err)
	t.Cleanup(func() { operator.Close() })
	return operator
}

// initNodes sets up every node of the manifest on one host.
func initNodes(t *testing.T, manifest *Manifest) (Host, []Request) {
	t.Helper()
	host := Host{Directory: t.TempDir()}
	requests := make([]Request, len(manifest.Nodes))
	require.NoError(t, RunInParallel(len(requests), func(number int) (err error) {
		requests[number], err = host.InitNode(manifest, number, InitOptions{})
		return err
	}))
	return host, requests
}

func createEnrolledCluster(t *testing.T) (*Operator, Host) {
	t.Helper()
	operator := createTestOperator(t, 1)
	host, requests := initNodes(t, operator.Manifest)
	require.NoError(t, operator.EnrollNodes(requests))
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	return operator, host
}

func loadSavedManifest(t *testing.T, operator *Operator) *Manifest {
	t.Helper()
	manifest, err := LoadManifest(operator.GetManifestPath())
	require.NoError(t, err)
	return manifest
}

func loadIdentity(t *testing.T, host Host, number int) (node.Config, *pki.Identity) {
	t.Helper()
	config, err := node.LoadConfig(host.GetConfigPath(number))
	require.NoError(t, err)
	identity, err := pki.LoadIdentity(config.TLS, number)
	require.NoError(t, err)
	return config, identity
}

func openKeystore(t *testing.T, host Host, number int) keystore.Keystore {
	t.Helper()
	store, err := keystore.Open(vfs.OS{}, host.GetKeystoreDirectory(number), keystore.Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
	return store
}

func TestCheckpointHoldsTheKeysThatTheNodesMade(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	manifestText, err := os.ReadFile(operator.GetManifestPath())
	require.NoError(t, err)
	require.NotContains(t, string(manifestText), "PRIVATE")
	checkpoint := operator.Topology.Groups[0].Checkpoint
	require.Zero(t, checkpoint.Version)
	for number, expected := range checkpoint.Keys {
		store := openKeystore(t, host, number)
		memberKey, _ := store.GetMemberKeys()
		require.Equal(t, expected, roster.GetPublicKey(memberKey))
		require.NoError(t, store.Close())

		config, _ := loadIdentity(t, host, number)
		require.Equal(t, host.GetDataDirectory(number), config.DataDirectory)
		info, err := os.Stat(config.TLS.KeyFile)
		require.NoError(t, err)
		require.EqualValues(t, secretMode, info.Mode().Perm())
	}
}

func TestRepeatedStepsChangeNothing(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	request, err := host.InitNode(operator.Manifest, 3, InitOptions{})
	require.NoError(t, err)
	require.Equal(t, operator.Manifest.Nodes[3].Request, request)
	require.NoError(t, operator.EnrollNodes([]Request{request}))
	require.NoError(t, operator.UpdateSettings(topology.NewSettings()))
	require.EqualValues(t, 1, operator.Topology.Version)

	require.NoError(t, operator.Close())
	placements, err := (&Manifest{}).ComputePlacements(listHosts("host", 1), DefaultPort)
	require.NoError(t, err)
	_, err = CreateOperator(operator.directory, topology.OperatorSet{}, topology.NewSettings(), placements)
	require.ErrorContains(t, err, "already holds")
}

func TestEnrollRefusesInvalidRequests(t *testing.T) {
	operator := createTestOperator(t, 1)
	_, requests := initNodes(t, operator.Manifest)
	_, otherRequests := initNodes(t, operator.Manifest)
	otherCluster, outOfRange := requests[0], requests[0]
	otherCluster.ClusterID, outOfRange.Node = "other", 7

	require.ErrorContains(t, operator.EnrollNodes(requests[:6]), "request of node 6 is missing; run `dilmun node init` on host6")
	require.ErrorContains(t, operator.EnrollNodes([]Request{otherCluster}), "is for cluster other")
	require.ErrorContains(t, operator.EnrollNodes([]Request{outOfRange}), "node 7 does not exist")
	require.ErrorContains(t, operator.EnrollNodes([]Request{requests[2], otherRequests[2]}), "two different requests for node 2")
	require.Empty(t, loadSavedManifest(t, operator).Topology)

	require.NoError(t, operator.EnrollNodes(requests))
	require.ErrorContains(t, operator.EnrollNodes(otherRequests), "node 0 is enrolled with other keys")
}

func TestLoadRequestsSearchesDirectories(t *testing.T) {
	operator := createTestOperator(t, 1)
	_, requests := initNodes(t, operator.Manifest)
	root := t.TempDir()
	for number, request := range requests {
		directory := filepath.Join(root, fmt.Sprint("host", number))
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "other.json"), nil, 0o600))
		_, err := request.Save(directory)
		require.NoError(t, err)
	}
	loaded, err := LoadRequests(root)
	require.NoError(t, err)
	require.Equal(t, requests, loaded)
	_, err = LoadRequests(operator.GetManifestPath())
	require.ErrorContains(t, err, "expected a file that `dilmun node init` wrote")
}

func TestReplaceErasesTheOldKeysOnlyAfterConfirmation(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	previous := operator.Manifest.Nodes[2]
	sharePath := filepath.Join(host.GetDataDirectory(2), "shard")
	require.NoError(t, os.WriteFile(sharePath, []byte("share"), 0o600))
	// The link shows what the keystore's blocks hold after the removal.
	linkPath := filepath.Join(host.Directory, "link")
	require.NoError(t, os.Link(filepath.Join(host.GetKeystoreDirectory(2), keystore.FileName), linkPath))

	request, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, operator.ReplaceNode(request, previous.Placement, false, false, roster.Roster{}))
		require.Equal(t, topology.Replacement{Serial: 1, MemberKey: request.MemberKey, FormerPeerAddress: "host2:7400"}, operator.Topology.GetMember(2).Replacement)
	}
	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Contains(t, installations, Installation{Node: 2, IsPending: true})

	confirmReplacements(t, operator)
	running := openKeystore(t, host, 2)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.ErrorContains(t, err, "node 2 is running")
	require.FileExists(t, sharePath)
	require.NoError(t, running.Close())

	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.NoFileExists(t, sharePath)
	blocks, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	require.NotEmpty(t, blocks)
	require.Empty(t, bytes.Trim(blocks, "\x00"))
	loadIdentity(t, host, 2)
	store := openKeystore(t, host, 2)
	defer store.Close()
	memberKey, _ := store.GetMemberKeys()
	require.Equal(t, request.MemberKey, roster.GetPublicKey(memberKey))
}

func TestStagingIsRepeatedOnlyWhileItsKeystoreExists(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	stageReplacement := func() Request {
		request, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
		require.NoError(t, err)
		return request
	}
	first := stageReplacement()
	require.Equal(t, first, stageReplacement())
	require.NoError(t, os.RemoveAll(host.GetKeystoreDirectory(2)))
	second := stageReplacement()
	require.NotEqual(t, first.MemberKey, second.MemberKey)

	require.NoError(t, operator.ReplaceNode(second, operator.Manifest.Nodes[2].Placement, false, false, roster.Roster{}))
	confirmReplacements(t, operator)
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	loadIdentity(t, host, 2)
}

func TestInitNodeNeverOverwritesAKeystore(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	require.NoError(t, os.RemoveAll(host.GetNodeDirectory(1)))
	_, err := host.InitNode(operator.Manifest, 1, InitOptions{})
	require.ErrorContains(t, err, "--replace 1")

	other := createTestOperator(t, 1)
	_, err = host.StageReplacement(other.Manifest, 0, InitOptions{})
	require.ErrorContains(t, err, "belongs to node 0 of cluster "+operator.Manifest.ClusterID)
}

func TestInstallFollowsAddressesAndCertificates(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	outdated := loadSavedManifest(t, operator)
	require.NoError(t, operator.SetAddress(4, Placement{Host: "other", Zone: "zone4", Port: 7403}))
	require.NoError(t, operator.RenewCertificates(48*time.Hour))
	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	for _, installation := range installations {
		require.Equal(t, installation.Node == 4, installation.NeedsRestart)
	}
	config, identity := loadIdentity(t, host, 4)
	require.Equal(t, []string{":7403", ":7404", ":7405"}, []string{config.PeerListen, config.APIListen, config.AdminListen})
	require.WithinDuration(t, time.Now().Add(48*time.Hour), identity.GetExpiry(), time.Hour)

	_, err = host.InstallManifest(outdated)
	require.ErrorContains(t, err, "version 2 is installed")
	require.ErrorContains(t, operator.SetAddress(4, Placement{Host: "host3", Port: 7403}), "host3 already runs node 3")

	twoGroups := createTestOperator(t, 2)
	_, requests := initNodes(t, twoGroups.Manifest)
	require.NoError(t, twoGroups.EnrollNodes(requests))
	require.ErrorContains(t, twoGroups.SetAddress(10, Placement{Host: "host3", Port: 7402}), "nodes 3 and 10 both use port 7402")
}

func TestInstallRefusesAnEditedManifest(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	manifest := loadSavedManifest(t, operator)
	manifest.Topology = bytes.Replace(manifest.Topology, []byte("host1:"), []byte("other:"), 1)
	_, err := host.InstallManifest(manifest)
	require.ErrorContains(t, err, "edited after signing")

	manifest = loadSavedManifest(t, operator)
	manifest.CACertificate = createTestOperator(t, 1).Manifest.CACertificate
	_, err = host.InstallManifest(manifest)
	require.ErrorContains(t, err, "ca_certificate differs")
}

func TestAdoptContinuesFromTheNewerTopology(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(operator.directory)))
	moved := Placement{Host: "other", Zone: "zone1", Port: 9000}
	require.NoError(t, operator.SetAddress(1, moved))

	restored, err := OpenOperator(backup)
	require.NoError(t, err)
	defer restored.Close()
	followOperator(t, restored, operator)
	require.NoError(t, restored.ReadmitNode(5))
	require.Equal(t, moved, restored.Manifest.Nodes[1].Placement)

	// Each directory gives an order that the other lacks.
	require.NoError(t, operator.RevokeCredential(AdminCredentialID))
	require.False(t, followGroups(t, restored, operator.Topology).IsOwnDiscarded)
	require.Empty(t, restored.Topology.Credentials)
	require.EqualValues(t, 1, restored.Topology.GetMember(5).ReadmitSerial)
}

func TestCheckpointsOnlyMoveForward(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	for _, step := range []struct {
		version    uint64
		movedCount int
	}{{5, 1}, {5, 0}, {4, 0}} {
		movedCount, err := operator.AdvanceCheckpoints([]roster.Roster{{Version: step.version}})
		require.NoError(t, err)
		require.Equal(t, step.movedCount, movedCount)
		require.EqualValues(t, 5, operator.Topology.Groups[0].Checkpoint.Version)
		require.EqualValues(t, 2, operator.Topology.Version)
	}
}

func TestAddCredentialLeavesNoKeyAfterAnError(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	directory := filepath.Join(t.TempDir(), "backend")
	require.ErrorContains(t, operator.AddCredential(topology.Credential{ID: "a b"}, directory), "without spaces")
	require.ErrorContains(t, operator.AddCredential(topology.Credential{ID: AdminCredentialID}, directory), "exists")
	require.ErrorContains(t, operator.AddCredential(topology.Credential{ID: "backend", Roles: []topology.Role{"root"}}, directory), "unknown role")
	require.NoDirExists(t, directory)

	require.NoError(t, operator.AddCredential(topology.Credential{ID: "backend", Roles: topology.AllRoles}, directory))
	key, err := inputfile.LoadEd25519Key(filepath.Join(directory, credentialKeyName))
	require.NoError(t, err)
	require.Equal(t, roster.GetPublicKey(key), operator.Topology.FindCredential("backend").PublicKey)
	require.ErrorContains(t, operator.AddCredential(topology.Credential{ID: "second"}, directory), "name a new directory")
	require.FileExists(t, filepath.Join(directory, credentialKeyName))
}

// A leader logs no topology whose pending replace order names a roster that its log has not had.
func TestRecoveryOrdersChangeTheRosterOfNoOtherReplaceOrder(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	replaceNode := func(node int, hasOwnEntries bool, rosterVersion uint64) {
		request, err := host.StageReplacement(operator.Manifest, node, InitOptions{})
		require.NoError(t, err)
		require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[node].Placement, false, hasOwnEntries, roster.Roster{Version: rosterVersion}))
	}
	listVersions := func() (versions []uint64) {
		for node := range 4 {
			versions = append(versions, operator.Topology.GetMember(node).Replacement.Roster.Version)
		}
		return versions
	}
	replaceNode(0, false, 3)
	replaceNode(1, false, 9)
	replaceNode(2, false, 8)
	require.Equal(t, []uint64{3, 9, 8, 0}, listVersions())
	replaceNode(2, true, 5)
	require.Equal(t, []uint64{3, 9, 5, 0}, listVersions())
	require.NoError(t, operator.RecoverGroups(map[uint16]topology.Recovery{0: {Abandoned: 1}}, nil))
	replaceNode(1, false, 0)
	require.Equal(t, []uint64{3, 9, 5, 0}, listVersions())
}
