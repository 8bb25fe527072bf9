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
	session := &operatorSession{sdk: sdk}
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, session.checkReversal(cancelledCtx, 6), context.Canceled)
	require.NoError(t, cluster.StopNodes(t.Context()))
	require.ErrorContains(t, session.checkReversal(t.Context(), 6), "no status shows")
}
