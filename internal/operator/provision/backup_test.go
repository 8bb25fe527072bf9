package provision

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

func openBackup(t *testing.T, operator *Operator) *Operator {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(operator.directory)))
	backup, err := OpenOperator(directory)
	require.NoError(t, err)
	t.Cleanup(func() { backup.Close() })
	return backup
}

func followOperator(t *testing.T, backup, operator *Operator) {
	followGroups(t, backup, operator.Topology)
	backup.Survey = nil
}

func confirmReplacements(t *testing.T, operator *Operator) {
	_, err := operator.RecordConfirmation(func(int) bool { return true })
	require.NoError(t, err)
}

func TestBackupInstallsNoCertificateOfARetiredAuthority(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	require.NoError(t, operator.ReplaceAuthority())
	require.NoError(t, operator.RetireAuthorities())
	_, err := host.InstallManifest(operator.Manifest)
	require.NoError(t, err)

	followOperator(t, backup, operator)
	_, err = host.InstallManifest(backup.Manifest)
	require.ErrorContains(t, err, "would refuse the manifest's certificate")
	loadIdentity(t, host, 0)
	require.ErrorContains(t, backup.RenewCertificates(time.Hour), "replace-ca")
	require.NoError(t, backup.ReplaceAuthority())
	_, err = host.InstallManifest(backup.Manifest)
	require.NoError(t, err)
	loadIdentity(t, host, 0)
}

func TestInstallKeepsALaterCertificateAndRefusesAnExpiredOne(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	valid := loadSavedManifest(t, operator)
	require.NoError(t, operator.RenewCertificates(time.Nanosecond))
	expired := loadSavedManifest(t, operator)
	// Certificates have times in whole seconds.
	time.Sleep(time.Second)
	require.NoError(t, operator.RenewCertificates(time.Hour))
	for _, manifest := range []*Manifest{operator.Manifest, valid, expired} {
		_, err := host.InstallManifest(manifest)
		require.Equal(t, manifest == expired, err != nil, err)
		_, identity := loadIdentity(t, host, 0)
		require.WithinDuration(t, time.Now().Add(time.Hour), identity.GetExpiry(), time.Minute)
	}
}

func replaceWithNewMachine(t *testing.T, operator *Operator, node int, members roster.Roster) Request {
	request, err := Host{Directory: t.TempDir()}.StageReplacement(operator.Manifest, node, InitOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[node].Placement, false, false, members))
	return request
}

func TestBackupCertifiesNoReplacedMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup, laterBackup := openBackup(t, operator), openBackup(t, operator)
	request := replaceWithNewMachine(t, operator, 3, roster.Roster{})
	confirmReplacements(t, operator)
	followOperator(t, backup, operator)
	require.ErrorContains(t, backup.RenewCertificates(time.Hour), "lacks the request of node 3")

	applied := roster.Roster{Version: 1}
	applied.Serials[3] = 1
	require.NoError(t, backup.ReplaceNode(request, backup.Manifest.Nodes[3].Placement, false, false, applied))
	require.Equal(t, operator.Topology.ID, backup.Topology.ID, "the machine is not replaced by itself")
	require.True(t, loadSavedManifest(t, backup).IsEnrolled(request))
	require.NoError(t, backup.RenewCertificates(time.Hour))

	t.Log("a withdrawn order follows the applied one")
	replaceWithNewMachine(t, operator, 3, applied)
	require.NoError(t, operator.WithdrawReplacement(3))
	followOperator(t, laterBackup, operator)
	require.ErrorContains(t, laterBackup.RenewCertificates(time.Hour), "lacks the request of node 3")
}

func TestWithdrawalRestoresTheSeatAlsoFromABackup(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, operator.DeclareLost(3))
	backup, former := openBackup(t, operator), operator.Manifest.Nodes[3]
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	for range 2 {
		followOperator(t, backup, operator)
	}
	for _, directory := range []*Operator{operator, backup} {
		require.NoError(t, directory.WithdrawReplacement(3))
		require.True(t, directory.Topology.GetMember(3).Lost)
		require.Equal(t, former, directory.Manifest.Nodes[3])
	}
}

func TestBackupRestoresNoStatusKey(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	newKey, err := CreateKeyFile(filepath.Join(operator.directory, adminKeyName))
	require.NoError(t, err)
	require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
	followOperator(t, backup, operator)
	require.NoError(t, backup.UpdateSettings(topology.Settings{SpareShards: 4}))
	require.Equal(t, newKey, backup.Topology.StatusKey)

	newKey, err = CreateKeyFile(filepath.Join(backup.directory, adminKeyName))
	require.NoError(t, err)
	require.NoError(t, backup.UpdateSettings(topology.Settings{SpareShards: 5}))
	require.Equal(t, newKey, backup.Topology.StatusKey)
}

func TestWithdrawalFromABackupUndoesNoEarlierOrder(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, operator.DeclareLost(3))
	backup := openBackup(t, operator)
	require.NoError(t, operator.ReadmitNode(3))
	require.NoError(t, operator.SetAddress(3, Placement{Host: "moved", Zone: "zone3", Port: DefaultPort}))
	expected := *operator.Topology.GetMember(3)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	followOperator(t, backup, operator)
	require.NoError(t, backup.WithdrawReplacement(3))
	expected.Replacement, expected.AdmissionSerial = backup.Topology.GetMember(3).Replacement, 0
	require.Equal(t, expected, *backup.Topology.GetMember(3))
}

func TestBackupWithoutTheAuthorityReplacesADeadNode(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 6, roster.Roster{})
	confirmReplacements(t, operator)
	require.NoError(t, operator.ReplaceAuthority())
	followOperator(t, backup, operator)
	require.NoError(t, backup.ReplaceAuthority())
	replaceWithNewMachine(t, backup, 6, roster.Roster{})
	require.NoError(t, backup.RenewCertificates(time.Hour))
}

func TestBackupOrdersNoStatusKeyThatWasReplacedSince(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	var backups []*Operator
	for spareCount := range 2 {
		_, err := CreateKeyFile(filepath.Join(operator.directory, adminKeyName))
		require.NoError(t, err)
		backups = append(backups, openBackup(t, operator))
		require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 1 + spareCount}))
	}
	followOperator(t, backups[0], operator)
	require.NoError(t, backups[0].UpdateSettings(topology.Settings{SpareShards: 4}))
	require.Equal(t, operator.Topology.StatusKey, backups[0].Topology.StatusKey)
}

// addGroupAfterBackup returns a backup that lacks the requests of group 1, and the request of node 8. changeTopology is a later order.
func addGroupAfterBackup(t *testing.T, changeTopology func(*topology.Topology) error) (*Operator, Request) {
	operator, _ := createEnrolledCluster(t)
	backup, host := openBackup(t, operator), Host{Directory: t.TempDir()}
	require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
		return manifest.ComputePlacements(listHosts("other", 1), DefaultPort)
	}))
	var requests []Request
	for node := 7; node < 14; node++ {
		request, err := host.InitNode(operator.Manifest, node, InitOptions{})
		require.NoError(t, err)
		requests = append(requests, request)
	}
	require.NoError(t, operator.EnrollNodes(requests))
	require.NoError(t, operator.updateTopology(changeTopology))
	followOperator(t, backup, operator)
	return backup, requests[1]
}

func TestBackupOrdersNoReplacementByTheFirstMemberKey(t *testing.T) {
	backup, request := addGroupAfterBackup(t, func(*topology.Topology) error { return nil })
	require.NoError(t, backup.ReplaceNode(request, backup.Manifest.Nodes[8].Placement, false, false, roster.Roster{}))
	require.Zero(t, backup.Topology.GetMember(8).Replacement.Serial)
	require.True(t, backup.Manifest.IsEnrolled(request))

	replaceWithNewMachine(t, backup, 8, roster.Roster{})
	confirmReplacements(t, backup)
	require.ErrorContains(t, backup.ReplaceNode(request, backup.Manifest.Nodes[8].Placement, false, false, roster.Roster{}), "has held the seat")
}

func TestBackupOrdersNoReplacementByTheFirstMemberKeyAfterACheckpoint(t *testing.T) {
	backup, request := addGroupAfterBackup(t, func(next *topology.Topology) error {
		checkpoint := &next.Groups[1].Checkpoint
		checkpoint.Version, checkpoint.Keys[1] = 1, roster.Key{1}
		return nil
	})
	err := backup.ReplaceNode(request, backup.Manifest.Nodes[8].Placement, false, false, roster.Roster{})
	require.Zero(t, backup.Topology.GetMember(8).Replacement.Serial, "the error is %v", err)
	require.ErrorContains(t, err, "start that machine")
	replaceWithNewMachine(t, backup, 8, roster.Roster{})
}

func TestOfflineBackupCertifiesNoReplacedMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	confirmReplacements(t, operator)
	silent, err := ordering.NewSurvey(backup.Topology, nil, nil)
	require.NoError(t, err)
	require.NoError(t, backup.FollowSurvey(silent))
	certificate := backup.Manifest.Nodes[3].Certificate
	require.ErrorContains(t, backup.RenewCertificates(time.Hour), "except [0 1 2 3 4 5 6]")
	backup.NextRootGroup = new(uint16(0))
	require.NoError(t, backup.ReplaceAuthority())
	require.Equal(t, certificate, loadSavedManifest(t, backup).Nodes[3].Certificate)
}

// The replaced machine never got the order, and still runs at its address.
func TestBackupCertifiesNoReplacedMachineOnItsOwnAnswer(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	confirmReplacements(t, operator)
	receipts := slices.Repeat([]client.TopologyReceipt{{Err: io.EOF}}, seat.Count)
	receipts[3].Err = nil
	survey, err := ordering.NewSurvey(backup.Topology, receipts, nil)
	require.NoError(t, err)
	require.NoError(t, backup.FollowSurvey(survey))
	certificate := backup.Manifest.Nodes[3].Certificate
	require.ErrorContains(t, backup.RenewCertificates(time.Hour), "except [0 1 2 3 4 5 6]")
	require.Equal(t, certificate, loadSavedManifest(t, backup).Nodes[3].Certificate)

	backup.Survey.TrustsOwnAnswers = true
	require.ErrorContains(t, backup.RenewCertificates(time.Hour), "except [0 1 2 4 5 6]")
	require.NotEqual(t, certificate, loadSavedManifest(t, backup).Nodes[3].Certificate)
}

// Another directory replaces node 2, whose former machine shares a host with the other nodes.
func TestUnknownReplacementKeepsNoOtherNodeFromItsCertificate(t *testing.T) {
	for name, earlierOrderCount := range map[string]int{"first order": 0, "order that may be a reversal": 1} {
		t.Run(name, func(t *testing.T) {
			operator, host := createEnrolledCluster(t)
			require.NoError(t, operator.RenewCertificates(time.Hour))
			other := openBackup(t, operator)
			_, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
			require.NoError(t, err)
			for range earlierOrderCount {
				replaceWithNewMachine(t, other, 2, roster.Roster{})
				confirmReplacements(t, other)
			}
			require.NoError(t, other.DeclareLost(2))
			orderReplacement(t, other, Host{Directory: t.TempDir()}, false)
			require.True(t, other.Topology.GetMember(2).Replacement.SkipsShareCheck)
			followOperator(t, operator, other)
			confirmReplacements(t, operator)
			require.NoError(t, os.Remove(loadNodeConfig(t, host, 1).TLS.CertificateFile))

			installations, err := host.InstallManifest(loadSavedManifest(t, operator))
			if earlierOrderCount == 0 {
				require.NoError(t, err)
				require.Contains(t, installations, Installation{Node: 2, IsFormer: true})
			} else {
				require.ErrorContains(t, err, "are installed, but manifest.json lacks the request of node 2")
			}
			require.Equal(t, operator.Manifest.Nodes[1].Certificate, readFileText(t, loadNodeConfig(t, host, 1).TLS.CertificateFile))
		})
	}
}
