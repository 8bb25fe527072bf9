package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestLabelOfAKeyInAnotherGroupIsFoundWithoutItsHomeGroup(t *testing.T) {
	c := startLogCluster(t)
	label := c.findName("user", 0)
	c.requireKeyID(client.CreateOptions{Label: label, Group: new(1)})
	_, err := c.NewClient(client.Options{}).FindKey(t.Context(), client.Ed25519, label)
	require.NoError(t, err)
	c.setGroupNetwork(0, apitest.Refusing)
	_, err = c.NewClient(client.Options{}).FindKey(t.Context(), client.Ed25519, label)
	testenv.ExpectFailure(t, "A name needs every group on its route", func(t require.TestingT) { require.NoError(t, err) })
}

// An SDK of release 51e2c67 repeats batch 0 as a creation of its own, which no node can tell from a call with another count.
func TestRelease51e2c67RepeatsABulkCreationOfALaterSDK(t *testing.T) {
	c := startLogCluster(t)
	created, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, 17, client.CreateOptions{RequestID: "bulk"})
	require.NoError(t, err)
	repeated, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, 16, client.CreateOptions{RequestID: "bulk"})
	testenv.ExpectFailure(t, "An SDK of 51e2c67 cannot repeat every bulk creation", func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, created[:16], repeated)
	})
}

func TestFirstNewLabelNeedsNoOtherGroupOfRelease51e2c67(t *testing.T) {
	c := startLogCluster(t)
	options := client.CreateOptions{Label: c.findName("user", 0), Group: new(0)}
	c.setGroupNetwork(1, apitest.Refusing)
	c.logTopology(clearGenerations)
	_, err := c.NewClient(client.Options{Timeout: time.Second}).CreateKey(t.Context(), client.Ed25519, options)
	testenv.ExpectFailure(t, "A first new label needs each group of 51e2c67", func(t require.TestingT) { require.NoError(t, err) })
}
