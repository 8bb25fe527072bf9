package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestStatusShowsRefusalsVersionsAndUnknownValues(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	_, err := c.signAndVerify(c.sdk.WithNode(0), keys[0])
	require.NoError(t, err)
	getStatusText := func() string {
		stdout, _, _ := c.runCommand("status")
		return stdout
	}
	require.Regexp(t, `(?s) 0\.0%\n.*current .* \(wire \d+\.\d+\.\d+\)\n`, getStatusText())

	c.applyFault(history.ActionKill, 3, 4, 5, 6)
	c.waitForStatus([]int{0}, func(status *client.NodeStatus) error {
		if _, err := c.signAndVerify(c.sdk.WithNode(0), keys[0]); status.RecentSignResults.NoQuorum == 0 {
			return fmt.Errorf("the results are %+v after the error: %w", status.RecentSignResults, err)
		}
		return nil
	})
	require.Regexp(t, `group 0 signed 1 requests, and refused 0 as overloaded and [1-9]\d* as no_quorum`, getStatusText())

	c.applyFault(history.ActionKill, 0, 1, 2)
	text := getStatusText()
	require.Regexp(t, `unreachable +unknown +unknown +unknown\n`, text)
	require.NotContains(t, text, " 0s")
}
