package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestGroupAtItsLimitOfNamesRejectsOnlyNewOnes(t *testing.T) {
	c := startLogCluster(t)
	known := client.CreateOptions{Label: c.findName("known", 0)}
	expected := c.requireKeyID(known)
	inflateNames := func() {
		c.logs[0].Lock()
		defer c.logs[0].Unlock()
		*c.logs[0].State = *exchangetest.InflateNames(t, c.logs[0].State, 1024)
	}
	requireRejection := func(options client.CreateOptions) {
		t.Helper()
		_, err := c.sdk.CreateKeys(t.Context(), keyid.Ed25519, 1, options)
		require.ErrorContains(t, err, "group 0 stores 1024 MiB of labels and request IDs")
		require.Equal(t, apierror.NoCapacity, apierror.GetCode(err))
		require.True(t, apierror.IsRejected(err))
	}

	inflateNames()
	require.False(t, c.logs[0].State.IsFull())
	require.Equal(t, expected, c.requireKeyID(known))
	requireRejection(client.CreateOptions{Label: c.findName("new", 0)})
	c.requireKeyID(client.CreateOptions{Label: c.findName("passed", 1), Group: new(0)})

	inflateNames()
	require.True(t, c.logs[0].State.IsFull())
	require.Equal(t, expected, c.requireKeyID(known))
	requireRejection(client.CreateOptions{Label: c.findName("late", 1), Group: new(0)})
	c.requireKeyID(client.CreateOptions{Label: c.findName("elsewhere", 1), Group: new(1)})
}
