package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// An SDK of release 51e2c67 sends each batch as a creation of its own.
func TestRequestIDOfABulkCreationByRelease51e2c67NamesItsKeys(t *testing.T) {
	c := startLogCluster(t)
	var created []client.Key
	for group, requestID := range []string{"bulk", "bulk#1"} {
		batch, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, []int{16, 1}[group], client.CreateOptions{RequestID: requestID, Group: &group})
		require.NoError(t, err)
		created = append(created, batch...)
	}
	repeated, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, len(created), client.CreateOptions{RequestID: "bulk"})
	require.NoError(t, err)
	require.Equal(t, created, repeated)
}

func TestSeparateBatchesAnswerOnlyTheWholeCreation(t *testing.T) {
	c := startLogCluster(t)
	// Batch 1 has its home in group 1, and batch 3 is missing.
	var requestID string
	for i, isFound := 0, false; !isFound; i++ {
		requestID = c.findName(fmt.Sprint("bulk", i), 0)
		isFound = (&auth.Request{CredentialID: apitest.CredentialID, RequestID: requestID + "#1"}).GetHomeGroup(c.Nodes[0].GetTopology().Topology) == 1
	}
	createKeys := func(sdk *client.Client, scheme client.Scheme, count int, options client.CreateOptions) error {
		options.RequestID, options.Group = requestID+options.RequestID, new(0)
		_, err := sdk.CreateKeys(t.Context(), scheme, count, options)
		return err
	}
	for suffix, count := range map[string]int{"": 16, "#1": 16, "#2": 16, "#4": 1} {
		require.NoError(t, createKeys(c.sdk, client.Ed25519, count, client.CreateOptions{RequestID: suffix}))
	}
	for _, count := range []int{17, 32, 47, 49, 65} {
		require.Equal(t, client.CodeConflict, client.GetErrorCode(createKeys(c.sdk, client.Ed25519, count, client.CreateOptions{})), "count %d", count)
	}
	require.True(t, client.IsRejected(createKeys(c.sdk, client.BIP340, 48, client.CreateOptions{})))
	require.True(t, client.IsRejected(createKeys(c.sdk, client.Ed25519, 48, client.CreateOptions{Owner: testOwner, OwnerType: client.OwnerEd25519})))
	require.NoError(t, createKeys(c.sdk, client.Ed25519, 48, client.CreateOptions{}))

	c.setGroupNetwork(1, apitest.Refusing)
	err := createKeys(c.NewClient(client.Options{}), client.Ed25519, 32, client.CreateOptions{})
	require.True(t, client.GetErrorCode(err).IsRetryable(), err)
}

func TestLogDecidesNoStepOfASeparateBatch(t *testing.T) {
	c := startLogCluster(t)
	request := signChange(auth.Request{Operation: auth.CreateKey, Scheme: client.Ed25519, Count: 1})
	home := request.GetHomeGroup(c.Nodes[0].GetTopology().Topology)
	step := request.WithRoute(auth.Route{Group: home, BatchSize: 1})
	for expected, isSeparate := range []bool{true, false} {
		c.logs[home].applyCommand(currentFormat, &groupstate.Command{Request: step.WithStepOptions(auth.StepOptions{IsSeparateBatch: isSeparate})})
		require.Len(t, c.logs[home].State.Placements, expected)
	}
}
