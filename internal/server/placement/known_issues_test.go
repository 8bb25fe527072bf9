package placement_test

import (
	"testing"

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
	testenv.ExpectFailure(t, "A name needs its home group", func(t require.TestingT) { require.NoError(t, err) })
}
