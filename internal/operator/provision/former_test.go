package provision

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestReversalFollowsAWithdrawnOrderThatWasApplied(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	first, members := operator.Manifest.Nodes[3].Request, roster.Roster{Version: 1}
	second := replaceWithNewMachine(t, operator, 3, members)
	require.NoError(t, operator.WithdrawReplacement(3))
	require.Empty(t, operator.ListFormerMachines(3, 0))
	machines := operator.ListFormerMachines(3, 1)
	require.Len(t, machines, 1)
	require.Equal(t, first, machines[0].Request)

	members.Serials[3] = 1
	require.NoError(t, operator.ReverseReplacement(machines[0], first.MemberKey, members))
	machines = operator.ListFormerMachines(3, 2)
	require.Len(t, machines, 1)
	require.Equal(t, second, machines[0].Request)
	require.EqualValues(t, 2, machines[0].OrderSerial)
}

func TestWithdrawalOfAPendingReversalReadmitsTheDisplacedMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	members := roster.Roster{Version: 1}
	second := replaceWithNewMachine(t, operator, 3, members)
	confirmReplacements(t, operator)
	members.Serials[3] = 1
	former := operator.ListFormerMachines(3, 1)[0]
	require.NoError(t, operator.ReverseReplacement(former, former.Request.MemberKey, members))
	require.True(t, operator.Topology.GetMember(3).Lost)

	require.NoError(t, operator.WithdrawReplacement(3))
	require.True(t, operator.Manifest.IsEnrolled(second))
	require.False(t, operator.Topology.GetMember(3).Lost)
	require.Equal(t, []FormerMachine{former}, operator.ListFormerMachines(3, 1))
}

func TestBackupListsTheMachineThatALaterOrderReplaced(t *testing.T) {
	for orderCount := range uint64(2) {
		operator, _ := createEnrolledCluster(t)
		backup, first, members := openBackup(t, operator), operator.Manifest.Nodes[3].Request, roster.Roster{Version: 1}
		for serial := range orderCount + 1 {
			members.Serials[3] = serial
			replaceWithNewMachine(t, operator, 3, members)
			confirmReplacements(t, operator)
		}
		for range 2 {
			followOperator(t, backup, operator)
			confirmReplacements(t, backup)
			machines := backup.ListFormerMachines(3, orderCount+1)
			require.Len(t, machines, 1)
			require.Equal(t, first, machines[0].Request)
			require.EqualValues(t, 1, machines[0].OrderSerial)
		}
	}
}

func TestBackupKeepsTheFormerMachineAcrossACheckpoint(t *testing.T) {
	for _, isRestoredFirst := range []bool{false, true} {
		operator, _ := createEnrolledCluster(t)
		backup := openBackup(t, operator)
		replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1})
		confirmReplacements(t, operator)
		if isRestoredFirst {
			followOperator(t, backup, operator)
		}
		require.NoError(t, operator.updateTopology(func(next *topology.Topology) error {
			next.Groups[0].Checkpoint.Version, next.Groups[0].Checkpoint.Serials[3] = 2, 1
			return nil
		}))
		followOperator(t, backup, operator)
		require.Equal(t, operator.ListFormerMachines(3, 1), backup.ListFormerMachines(3, 1))
	}
}

func TestFormerMachineBlocksNoRenewalOnItsHost(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, Host{Directory: t.TempDir()}, false)
	confirmReplacements(t, operator)
	require.NoError(t, operator.RenewCertificates(time.Hour))
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Equal(t, operator.Manifest.Nodes[1].Certificate, readFileText(t, loadNodeConfig(t, host, 1).TLS.CertificateFile))
}

// reverseReplacementOnHost returns the request of the displaced machine. The former one has rotated its member key.
func reverseReplacementOnHost(t *testing.T, operator *Operator, host Host) Request {
	request, members := orderReplacement(t, operator, host, false), roster.Roster{Version: 1}
	confirmReplacements(t, operator)
	members.Serials[2] = 1
	require.NoError(t, operator.ReverseReplacement(operator.ListFormerMachines(2, 1)[0], roster.Key{1}, members))
	confirmReplacements(t, operator)
	return request
}

func TestReturnedMachineGetsANewTLSKey(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	reverseReplacementOnHost(t, operator, host)
	require.NoError(t, os.Remove(loadNodeConfig(t, host, 2).TLS.KeyFile))
	request, err := host.InitNode(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	require.True(t, operator.Manifest.Nodes[2].Request.IsSameMachine(request), "`node replace` would order an obsolete member key")
	require.NoError(t, operator.EnrollNodes([]Request{request}))
	require.Equal(t, roster.Key{1}, operator.Manifest.Nodes[2].Request.MemberKey)
	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Contains(t, installations, Installation{Node: 2, ConfigPath: host.GetConfigPath(2)})
}

func TestKeysOfAReversedReplacementAreNotStagedAgain(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	displaced := reverseReplacementOnHost(t, operator, host)
	request, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	require.NotEqual(t, displaced.MemberKey, request.MemberKey)
}

func TestRepeatedStagingKeepsTheKeystoreDirectory(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	first, err := host.StageReplacement(operator.Manifest, 2, InitOptions{KeystoreRoot: t.TempDir()})
	require.NoError(t, err)
	second, err := host.StageReplacement(operator.Manifest, 2, InitOptions{})
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestInstallKeepsASettingThatWasChangedAfterStaging(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	orderReplacement(t, operator, host, false)
	confirmReplacements(t, operator)
	config := loadNodeConfig(t, host, 2)
	config.EnablePprof = true
	require.NoError(t, host.saveConfig(config, ""))
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.True(t, loadNodeConfig(t, host, 2).EnablePprof)
}

func TestBackupFromBeforeAReversalTakesThePresentMachineForNoFormerOne(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	backup, request := openBackup(t, operator), operator.Manifest.Nodes[2].Request
	reverseReplacementOnHost(t, operator, host)
	followOperator(t, backup, operator)
	_, err := host.InstallManifest(loadSavedManifest(t, backup))
	require.ErrorContains(t, err, "lacks the request of node 2")
	require.NoError(t, backup.RecordRequest(request))
	require.Empty(t, backup.ListFormerMachines(2, 2))
}

func TestBackupEnrollsNoMachineThatHeldTheSeatSinceItWasMade(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup, members := openBackup(t, operator), roster.Roster{Version: 1}
	var requests []Request
	for range 2 {
		requests = append(requests, replaceWithNewMachine(t, operator, 3, members))
		confirmReplacements(t, operator)
		members.Serials[3]++
	}
	followOperator(t, backup, operator)
	require.NoError(t, backup.RecordRequest(requests[1]))
	confirmReplacements(t, backup)
	require.ErrorContains(t, backup.ReplaceNode(requests[0], backup.Manifest.Nodes[3].Placement, false, false, members), "has held the seat")
	replaceWithNewMachine(t, backup, 3, members)
}

func TestPendingReplacementOfALostNodeCanBeForced(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	request := replaceWithNewMachine(t, operator, 3, roster.Roster{})
	forceReplacement := func() *topology.Member {
		require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[3].Placement, true, false, roster.Roster{}))
		return operator.Topology.GetMember(3)
	}
	require.False(t, forceReplacement().Replacement.SkipsShareCheck)
	require.NoError(t, operator.DeclareLost(3))
	member := forceReplacement()
	require.True(t, member.Replacement.SkipsShareCheck)
	require.False(t, member.Lost)
	require.True(t, operator.Manifest.Nodes[3].KeepsFormerDisks)
	require.NoError(t, operator.WithdrawReplacement(3))
	require.True(t, operator.Topology.GetMember(3).Lost)
}
