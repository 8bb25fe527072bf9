package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// repeatImportedCreation applies one batch of log format 1 per element of batchCounts, in the groups from 0. That of
// group 0 is on a discarded branch, which the group imports. It returns the created key IDs and those of a repetition.
func repeatImportedCreation(t *testing.T, home uint16, batchCounts ...int) (created, repeated []string, err error) {
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
	creation := &auth.Request{Scheme: keyid.Ed25519, RequestID: c.findName("lost", home)}
	for group, count := range batchCounts {
		for c.logs[group].State.CountFreeSlots(curve.Ed25519) < count {
			c.logs[group].AddShard(curve.Ed25519)
		}
	}
	discarded := c.cloneState(0)
	for group, count := range batchCounts {
		state, batch := []*groupstate.State{discarded, c.logs[1].State}[group], creation.BuildFormat1Batch(uint32(group), uint16(group), count)
		created = append(created, applyFormat1Batch(t, state, batch)...)
	}
	order, _ := discarded.ExportKeys(c.logs[0].State.Index)
	sdk := c.logTopology(func(next *topology.Topology) {
		clearGenerations(next)
		require.NoError(t, groupstate.AddKeyImport(next, 0, order))
	})
	require.Zero(t, c.logs[0].State.ImportReport.FailedKeyCount)
	keys, err := sdk.CreateKeys(t.Context(), client.Ed25519, len(created), client.CreateOptions{RequestID: creation.RequestID})
	for _, key := range keys {
		repeated = append(repeated, key.ID)
	}
	return created, repeated, err
}

func TestImportedRequestIDOfRelease51e2c67NamesItsKeysInEveryGroup(t *testing.T) {
	created, repeated, err := repeatImportedCreation(t, 0, 1)
	require.NoError(t, err)
	require.Equal(t, created, repeated)

	created, repeated, err = repeatImportedCreation(t, 1, 1)
	require.NoError(t, err)
	require.Equal(t, created, repeated)

	for home := range uint16(2) {
		created, repeated, err = repeatImportedCreation(t, home, 16, 1)
		require.NoError(t, err)
		require.Equal(t, created, repeated)
	}
}

// Each request ID has its home in group 1. Only "lost" is from after the fork, and it has got another key since.
func TestImportedPassChangesNoAnswerOfItsHome(t *testing.T) {
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
	for c.logs[0].State.CountFreeSlots(curve.Ed25519) < 19 {
		c.logs[0].AddShard(curve.Ed25519)
	}
	applyBatch := func(state *groupstate.State, name string, batchIndex uint32, count int) {
		batch := (&auth.Request{Scheme: keyid.Ed25519, RequestID: c.findName(name, 1)}).BuildFormat1Batch(batchIndex, 0, count)
		applyFormat1Batch(t, state, batch)
	}
	applyBatch(c.logs[0].State, "single", 0, 1)
	applyBatch(c.logs[0].State, "bulk", 0, 16)
	applyBatch(c.logs[0].State, "bulk", 1, 1)
	discarded := c.cloneState(0)
	applyBatch(discarded, "lost", 0, 1)
	createKeys := func(sdk *client.Client, label string) (keys []client.Key) {
		bulk, err := sdk.CreateKeys(t.Context(), client.Ed25519, 17, client.CreateOptions{RequestID: c.findName("bulk", 1)})
		require.NoError(t, err)
		for _, options := range []client.CreateOptions{{RequestID: c.findName("single", 1), Label: label}, {RequestID: c.findName("lost", 1), Group: new(1)}} {
			key, err := sdk.CreateKey(t.Context(), client.Ed25519, options)
			require.NoError(t, err)
			keys = append(keys, *key)
		}
		return append(keys, bulk...)
	}
	expected := createKeys(c.logTopology(clearGenerations), "")
	order, _ := discarded.ExportKeys(0)
	for _, label := range []string{"", c.findName("alice", 1)} {
		sdk := c.logTopology(func(next *topology.Topology) { require.NoError(t, groupstate.AddKeyImport(next, 0, order)) })
		require.Equal(t, 1, c.cloneState(1).ImportReport.RouteConflictCount)
		require.Equal(t, expected, createKeys(sdk, label))
	}
}

func (c *logCluster) cloneState(group int) *groupstate.State {
	c.logs[group].Lock()
	defer c.logs[group].Unlock()
	clone, err := groupstate.DecodeSnapshot(c.logs[group].State.EncodeSnapshot(), c.Nodes[0].GetTopology().GetRootKey())
	require.NoError(c.t, err)
	for number, shard := range c.logs[group].State.Shards {
		require.NoError(c.t, clone.Shards[number].SetPublicKeys(shard.PublicKeys))
	}
	return clone
}

// applyFormat1Batch returns state to log format 1, and returns the IDs of the keys that batch then gets.
func applyFormat1Batch(t *testing.T, state *groupstate.State, batch *auth.Request) (keyIDs []string) {
	batch.ExpiresAtMS = time.Now().Add(time.Minute).UnixMilli()
	batch.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	exchangetest.ApplyEarlierEntry(t, state, 1, groupstate.Command{Request: batch})
	for _, key := range state.ListKeys(state.Outcomes[groupstate.GetRequestKey(batch)]) {
		keyIDs = append(keyIDs, key.ID.String())
	}
	return keyIDs
}

func TestHomeGroupNamesTheImportedKeysWhoseRequestIDItHasReused(t *testing.T) {
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
	for c.logs[0].State.CountFreeSlots(curve.Ed25519) < 4 {
		c.logs[0].AddShard(curve.Ed25519)
	}
	discarded := c.cloneState(0)
	for _, name := range []string{"restored", "repeated"} {
		applyFormat1Batch(t, discarded, (&auth.Request{Scheme: keyid.Ed25519, RequestID: c.findName(name, 1)}).BuildFormat1Batch(0, 0, 2))
	}
	_, err := c.logTopology(clearGenerations).CreateKeys(t.Context(), client.Ed25519, 2, client.CreateOptions{RequestID: c.findName("repeated", 1), Group: new(1)})
	require.NoError(t, err)
	order, keys := discarded.ExportKeys(0)
	c.logTopology(func(next *topology.Topology) { require.NoError(t, groupstate.AddKeyImport(next, 0, order)) })
	require.Equal(t, []groupstate.ImportFailure{{FirstPosition: len(keys) - 2, Count: 2, Reason: groupstate.ImportHasNameConflict}}, c.cloneState(1).ImportReport.Failures)
}

func TestImportNamesALaterBatchOfARepeatedCreationOfRelease51e2c67(t *testing.T) {
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
	for group := range 2 {
		for c.logs[group].State.CountFreeSlots(curve.Ed25519) < 17 {
			c.logs[group].AddShard(curve.Ed25519)
		}
	}
	discarded, creation := c.cloneState(0), &auth.Request{Scheme: keyid.Ed25519, RequestID: c.findName("bulk", 1)}
	applyFormat1Batch(t, discarded, creation.BuildFormat1Batch(0, 0, 16))
	applyFormat1Batch(t, discarded, creation.BuildFormat1Batch(1, 0, 1))
	_, err := c.logTopology(clearGenerations).CreateKeys(t.Context(), client.Ed25519, 17, client.CreateOptions{RequestID: creation.RequestID, Group: new(1)})
	require.NoError(t, err)
	order, _ := discarded.ExportKeys(0)
	c.logTopology(func(next *topology.Topology) { require.NoError(t, groupstate.AddKeyImport(next, 0, order)) })
	namedCount := c.cloneState(0).ImportReport.FailedKeyCount + c.cloneState(1).ImportReport.FailedKeyCount
	require.GreaterOrEqual(t, namedCount, 16)
	testenv.ExpectFailure(t, "An import names only the first batch of 51e2c67", func(t require.TestingT) { require.Equal(t, 17, namedCount) })
}

func TestImportNamesEachRetainedBatchOfARepeatedCreation(t *testing.T) {
	// repetition is the group of the repeated creation, or -1 if there is none.
	for _, scenario := range []struct{ home, repetition, maxPartSize int }{{1, -1, 1}, {0, 0, 1}, {0, 1, 1 << 20}, {1, 0, 1 << 20}, {1, 1, 1}} {
		c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
		for group := range 2 {
			for c.logs[group].State.CountFreeSlots(curve.Ed25519) < 6 {
				c.logs[group].AddShard(curve.Ed25519)
			}
		}
		discarded, creation := c.cloneState(0), &auth.Request{Scheme: keyid.Ed25519, RequestID: c.findName("bulk", uint16(scenario.home))}
		var keyIDs, expected, named []string
		entries := map[uint64]groupstate.Entry{}
		applyBatch := func(batch *auth.Request) []string {
			created := applyFormat1Batch(t, discarded, batch)
			entries[discarded.Index] = groupstate.Entry{Format: 1, Commands: []groupstate.Command{{Request: batch}}}
			return created
		}
		// Batch 1 precedes batch 0, and an unrelated creation separates them.
		keyIDs = applyBatch(creation.BuildFormat1Batch(1, 0, 2))
		applyBatch((&auth.Request{Scheme: keyid.Ed25519, RequestID: "unrelated"}).BuildFormat1Batch(1, 0, 1))
		keyIDs = slices.Concat(keyIDs, applyBatch(creation.BuildFormat1Batch(0, 0, 2)), applyBatch(creation.BuildFormat1Batch(2, 0, 1)))
		discarded.ObserveEntries(func(index uint64) (groupstate.Entry, bool) { return entries[index], entries[index].Format != 0 })
		if sdk := c.logTopology(clearGenerations); scenario.repetition >= 0 {
			_, err := sdk.CreateKeys(t.Context(), client.Ed25519, len(keyIDs), client.CreateOptions{RequestID: creation.RequestID, Group: &scenario.repetition})
			require.NoError(t, err)
			expected = keyIDs
		}
		for _, part := range discarded.ExportParts(0, scenario.maxPartSize) {
			hasHomeImport := false
			c.logTopology(func(next *topology.Topology) {
				next.Groups[1].KeyImport = nil
				require.NoError(t, groupstate.AddKeyImport(next, 0, part.Order))
				hasHomeImport = next.Groups[1].KeyImport != nil
			})
			failures := c.cloneState(0).ImportReport.Failures
			if hasHomeImport {
				failures = append(failures, c.cloneState(1).ImportReport.Failures...)
			}
			for _, failure := range failures {
				require.Equal(t, groupstate.ImportHasNameConflict, failure.Reason)
				for _, key := range part.Keys[failure.FirstPosition:][:failure.Count] {
					named = append(named, key.ID.String())
				}
			}
		}
		require.ElementsMatch(t, expected, named, "%+v", scenario)
	}
}
