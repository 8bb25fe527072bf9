package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestNewMachineRejoinsAfterTheLossOfTheCheckpoint(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	lost := operator.Topology.Groups[0].Checkpoint
	lost.Version, lost.Keys[6] = 1000, roster.Key{1}
	_, err = operator.AdvanceCheckpoints([]roster.Roster{lost})
	require.NoError(t, err)
	require.NoError(t, operator.Close())
	s.runCommand("fleet push")
	s.runCommand("node replace 6")
	s.runCommand("cluster start-node --dir cluster 6")
	s.waitForState(6, client.NodeCurrent)
}
