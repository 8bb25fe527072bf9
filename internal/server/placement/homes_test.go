package placement_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// logTopology gives the next version of the topology to every node and log, and returns a client that has it.
func (c *logCluster) logTopology(change func(*topology.Topology)) *client.Client {
	c.PublishTopology(change)
	for group := range c.logs {
		c.logs[group].Lock()
		errs := c.logs[group].applyCommand(currentFormat, &groupstate.Command{Topology: c.Nodes[0].GetTopology().Document})
		c.logs[group].Unlock()
		require.Empty(c.t, errs)
	}
	sdk := c.openClient(apitest.CredentialID, longTimeout)
	_, err := sdk.FetchTopology(c.t.Context())
	require.NoError(c.t, err)
	return sdk
}

func clearGenerations(next *topology.Topology) {
	for group := range next.Groups {
		next.Groups[group].Generation = 0
	}
}

func TestLabelOfAnUnpushedGroupKeepsItsKey(t *testing.T) {
	c := startLogCluster(t)
	createKeys := func(sdk *client.Client) (keyIDs []string) {
		for i := range 8 {
			name := fmt.Sprint("user-", i)
			for _, options := range []client.CreateOptions{{Label: name}, {RequestID: name}, {Label: "both-" + name, RequestID: "both-" + name}} {
				key, err := sdk.CreateKey(t.Context(), client.Ed25519, options)
				require.NoError(t, err)
				keyIDs = append(keyIDs, key.ID)
			}
			key, err := sdk.FindKey(t.Context(), client.Ed25519, name)
			require.NoError(t, err)
			keyIDs = append(keyIDs, key.ID)
		}
		return keyIDs
	}
	expected := createKeys(c.logTopology(clearGenerations))
	// The first count changes no home.
	for homeCount := logCount; homeCount > 0; homeCount-- {
		require.Equal(t, expected, createKeys(c.logTopology(func(next *topology.Topology) { next.HomeGroupCount = homeCount })), "%d home groups", homeCount)
	}
}

func TestGroupWithMoreHomesThanAnotherDecidesNoNewLabel(t *testing.T) {
	c := startLogCluster(t)
	earlier, later := client.CreateOptions{Label: c.findName("earlier", 1), Group: new(1)}, client.CreateOptions{Label: c.findName("later", 1), Group: new(1)}
	_, err := c.sdk.CreateKey(t.Context(), client.Ed25519, earlier)
	require.NoError(t, err)
	sdk := c.logTopology(clearGenerations)
	reduced := c.SignTopology(func(next *topology.Topology) { next.Groups = next.Groups[:1] })
	for _, node := range c.Nodes[:seat.Count] {
		require.NoError(t, node.AdoptTopology(t.Context(), reduced.Document))
	}
	// The unpushed topology has the higher version.
	unpushed := c.SignTopology(func(next *topology.Topology) { next.Groups = c.Nodes[seat.Count].GetTopology().Groups })
	for _, node := range c.Nodes[seat.Count:] {
		require.NoError(t, node.AdoptTopology(t.Context(), unpushed.Document))
	}
	_, err = sdk.CreateKey(t.Context(), client.Ed25519, earlier)
	require.NoError(t, err)
	_, err = c.openClient(apitest.CredentialID, client.Options{Timeout: time.Second}).CreateKey(t.Context(), client.Ed25519, later)
	require.Error(t, err)
	require.True(t, client.GetErrorCode(err).IsRetryable(), "%v", err)
}

// The old groups count 2 homes before and after the order, and have their lists before it.
func TestLabelThatAnUnpushedGroupForwardedKeepsItsKey(t *testing.T) {
	c := startLogCluster(t)
	createKeys := func(sdk *client.Client, prefix string, group *int) (keyIDs []string) {
		for i := range 8 {
			key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Label: fmt.Sprint(prefix, i), Group: group})
			require.NoError(t, err)
			keyIDs = append(keyIDs, key.ID)
		}
		return keyIDs
	}
	expected, groups := createKeys(c.sdk, "user-", new(0)), c.Nodes[0].GetTopology().Groups
	reduced := c.SignTopology(func(next *topology.Topology) { next.Groups = next.Groups[:2]; clearGenerations(next) })
	for _, node := range c.Nodes[:2*seat.Count] {
		require.NoError(t, node.AdoptTopology(t.Context(), reduced.Document))
	}
	for group := range reduced.Groups {
		c.logs[group].Lock()
		// Only the rules of format 5 let a log take a topology with fewer groups. The rest of the test has the latest rules.
		c.logs[group].State.Format = groupstate.EntryFormat
		errs := c.logs[group].applyCommand(currentFormat, &groupstate.Command{Topology: reduced.Document})
		c.logs[group].State.Format = groupstate.FormatVersion
		c.logs[group].Unlock()
		require.Empty(t, errs)
	}
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), reduced.Document, 0o600))
	createKeys(c.NewClient(longTimeout), "other-", nil)
	sdk := c.logTopology(func(next *topology.Topology) {
		next.Groups, next.HomeGroupCount = append(next.Groups[:2], groups[2]), 2
		clearGenerations(next)
	})
	for i, keyID := range expected {
		key, err := sdk.FindKey(t.Context(), client.Ed25519, fmt.Sprint("user-", i))
		require.NoError(t, err)
		require.Equal(t, keyID, key.ID)
	}
}
