package main

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestExpiredCertificateFailsReadinessAndNamesTheRenewal(t *testing.T) {
	f := startFleet(t)
	waitForReadiness := func(expectedCode int) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			response, err := http.Get(fmt.Sprintf("http://%s:%d/readyz", f.getHost(0), fleetPort+2))
			require.NoError(collect, err)
			defer response.Body.Close()
			require.Equal(collect, expectedCode, response.StatusCode)
		}, waitTimeout, pollInterval)
	}
	waitForReadiness(http.StatusOK)
	f.runCommand("fleet renew --validity 10s")
	f.installHost(0)
	waitForReadiness(http.StatusServiceUnavailable)
	node := f.getStatus().Nodes[0]
	require.Contains(t, node.Error, "certificate has expired")
	require.Contains(t, node.Remedy, "dilmun fleet renew")
	require.NotContains(t, node.Remedy, "replace")

	f.runCommand("fleet renew")
	f.installHost(0)
	waitForReadiness(http.StatusOK)
	f.waitForState(0, client.NodeCurrent)
}
