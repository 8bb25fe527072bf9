package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// An interrupt after the confirmation of an order leaves the roster of its replacement unproven.
func TestUnverifiedReplacementStaysUnconfirmed(t *testing.T) {
	t.Parallel()
	cluster, err := localcluster.CreateCluster(localcluster.Options{Directory: t.TempDir(), Executable: "unused"})
	require.NoError(t, err)
	operator, err := provision.OpenOperator(cluster.GetDirectory())
	require.NoError(t, err)
	defer operator.Close()
	replaceNode := func() error {
		request, err := provision.Host{Directory: t.TempDir()}.StageReplacement(operator.Manifest, 3, provision.InitOptions{})
		require.NoError(t, err)
		return operator.ReplaceNode(request, operator.Manifest.Nodes[3].Placement, false, false, roster.Roster{})
	}
	require.NoError(t, replaceNode())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	session := &operatorSession{Operator: operator}
	session.sdk, err = cluster.OpenClient(ctx, client.Options{})
	require.NoError(t, err)
	defer session.sdk.Close()

	require.ErrorContains(t, session.fetchIgnoredReplacements(ctx), "the replacement of node 3 stays unconfirmed")
	require.NoError(t, session.RecordConfirmation())
	require.NotNil(t, operator.Manifest.Nodes[3].Replaced, "`node install` would erase the machine that may hold the seat")
	require.ErrorContains(t, replaceNode(), "an earlier replacement of node 3 is unconfirmed")
}
