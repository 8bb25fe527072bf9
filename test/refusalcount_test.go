package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestRefusedRequestCountsOnce(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(t, err)
	sdk, err := client.New(c.ctx, profile, client.Options{DisableDirectSigning: true, Timeout: 5 * time.Second})
	require.NoError(t, err)
	defer sdk.Close()
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	_, err = sdk.Sign(c.ctx, key.ID, make([]byte, 32), client.SignOptions{})
	require.Error(t, err)
	var refusalCount uint64
	for _, node := range []int{4, 5, 6} {
		status, err := sdk.GetNodeStatus(c.ctx, node)
		require.NoError(t, err)
		refusalCount += status.Counters.SignResults.NoQuorum + status.Counters.SignResults.Overloaded
	}
	require.EqualValues(t, 1, refusalCount)
}
