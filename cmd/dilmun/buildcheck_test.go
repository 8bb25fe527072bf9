package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestOnlyALocalClusterRunsOnABuildWithoutErasure(t *testing.T) {
	f := planFleet(t)
	f.initHost(0, "--node 0 --out requests")
	fleetConfig, err := node.LoadConfig(provision.Host{Directory: f.getPath(f.getHost(0))}.GetConfigPath(0))
	require.NoError(t, err)
	require.ErrorContains(t, checkBuild(fleetConfig, false), "GOEXPERIMENT=runtimesecret")
	require.NoError(t, checkBuild(fleetConfig, true))

	cluster, err := localcluster.CreateCluster(localcluster.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	localConfig, err := node.LoadConfig(cluster.GetConfigPath(0))
	require.NoError(t, err)
	require.NoError(t, checkBuild(localConfig, false))
}
