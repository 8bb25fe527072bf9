package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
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
	// A node on a busy machine can be unready before the expiry.
	require.Eventually(t, func() bool { return strings.Contains(f.getStatus().Nodes[0].Error, "certificate has expired") }, waitTimeout, pollInterval)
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

func TestStoppedFleetStartsAndRenewsItsExpiredCertificates(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	// No command issues a certificate that expires at once, or installs one.
	operator, err := provision.OpenOperator(f.getPath("operator"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(operator.RenewCertificates(time.Nanosecond), operator.Close()))
	installations := f.killGroup(0)
	for number, installation := range installations {
		config, err := node.LoadConfig(installation.ConfigPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(config.TLS.CertificateFile, []byte(operator.Manifest.Nodes[number].Certificate), 0o600))
	}
	f.requireFailure("Start those nodes", "fleet renew")
	f.startNodes(installations[:3])
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.tryCommand("fleet renew --without-quorum")
		assert.ErrorContains(collect, err, "except [3 4 5 6]")
	}, waitTimeout, pollInterval)
	f.requireFailure("except [0 1 2 3 4 5 6]", "fleet renew")
	f.startNodes(installations[3:4])
	f.retryCommand("fleet renew")
	for machine := range installations {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
}
