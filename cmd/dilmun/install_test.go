package main

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

func TestInstallErasesAFormerNodeOnlyWhileFourOtherMembersAreCurrent(t *testing.T) {
	f := startFleet(t)
	replaceNode := func(node int) {
		f.initHost(node, "--out replacement --replace "+strconv.Itoa(node))
		f.runOrder("node replace %d --request replacement/request-%[1]d.json", node)
		f.killNodes(node)
	}
	listArchivedKeystores := func(node int) []string {
		paths, err := filepath.Glob(filepath.Join(provision.Host{Directory: f.getPath(f.getHost(node))}.GetKeystoreDirectory(node), provision.ArchivePrefix+"*", keystore.FileName))
		require.NoError(t, err)
		return paths
	}
	replaceNode(2)
	f.installHost(2)
	require.Empty(t, listArchivedKeystores(2))

	replaceNode(3)
	f.killNodes(2, 5, 6)
	f.installHost(3)
	require.Len(t, listArchivedKeystores(3), 1)

	require.Never(t, func() bool { return len(listArchivedKeystores(3)) == 0 }, 2*time.Second, 100*time.Millisecond)
	f.restartNodes(2, 5, 6)
	require.Eventually(t, func() bool { return len(listArchivedKeystores(3)) == 0 }, 2*time.Minute, 100*time.Millisecond)
}

func TestPushFailsAfterAWithdrawnReplacementWasApplied(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.runCommand("node replace 3")
	// This is the stored order of a `--withdraw` that failed for lack of a quorum, while the members had committed the replacement.
	operator, err := provision.OpenOperator(cluster.GetDirectory())
	require.NoError(t, err)
	operator.Manifest.Nodes[3].Replaced = new(operator.Manifest.Nodes[3])
	require.NoError(t, operator.WithdrawReplacement(3))
	require.NoError(t, operator.Close())
	s.requireFailure("already applied the replacement of node 3", "fleet push")
}
