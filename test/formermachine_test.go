package test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// Seats 1 to 3 have the order that replaces node 0, and seats 4 to 6 do not answer.
func TestFormerMachineConfirmsNoErrorToAReleasedSDK(t *testing.T) {
	release, c := buildRelease(t, "9fe3d9d"), apitest.StartCluster(t, 1)
	key, err := c.NewClient(client.Options{Timeout: time.Minute}).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	c.PublishTopology(func(next *topology.Topology) {
		next.GetMember(0).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	for index, node := range c.Nodes {
		code := apierror.KeyDisabled
		if index >= 4 {
			code = apierror.Unavailable
		}
		node.SetFaults(apitest.Faults{Err: apierror.New(code, "the node refuses the request")})
	}
	// On a busy machine a run may time out before the fourth answer.
	for range 3 {
		output, err := exec.CommandContext(t.Context(), release, "--profile", c.ProfilePath, "sign", key.ID, "--message-hex", "00").CombinedOutput()
		require.Error(t, err)
		require.NotContains(t, string(output), string(apierror.KeyDisabled))
	}
}
