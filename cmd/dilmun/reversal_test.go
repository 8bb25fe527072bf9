package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestReversalNeedsAStatusOfItsGroup(t *testing.T) {
	_, cluster := startLocalCluster(t, "")
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	command, session := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: 6}}, &operatorSession{sdk: sdk}
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, command.checkReversal(cancelledCtx, session), context.Canceled)
	require.NoError(t, cluster.StopNodes(t.Context()))
	require.ErrorContains(t, command.checkReversal(t.Context(), session), "no status shows")
}
