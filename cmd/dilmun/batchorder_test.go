package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestBatchSorterWithholdsBatchesAfterAGap(t *testing.T) {
	var sorter batchSorter
	keys := []client.Key{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}, {ID: "e"}}
	require.Equal(t, keys[:2], sorter.addBatch(0, keys[:2]))
	require.Empty(t, sorter.addBatch(4, keys[4:]))
	require.Equal(t, keys[2:], sorter.addBatch(2, keys[2:4]))
}

func TestRepeatedCreationPrintsItsKeysInTheSameOrder(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	listKeyIDs := func() (ids []string) {
		for _, key := range runJSON[keyResult](s, "key create --scheme ed25519 --count 128 --request-id users") {
			ids = append(ids, key.KeyID)
		}
		return ids
	}
	expected := listKeyIDs()
	require.Len(t, expected, 128)
	for range 10 {
		require.Equal(t, expected, listKeyIDs())
	}
}
