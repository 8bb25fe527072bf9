package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// Each file of the copy takes a sync.
func TestRescueCopyNeedsNoSyncPerShard(t *testing.T) {
	const shardCount = 32
	n := newTestNode(t)
	for shard := range uint32(shardCount) {
		require.NoError(t, n.Shards.Save(1+shard, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
	}
	n.removePaths(".")
	n.rescueFiles()
	testenv.ExpectFailure(t, "The rescue copy of thousands of shards is late", func(t require.TestingT) {
		require.Less(t, len(listFiles(n.copyDirectory)), shardCount)
	})
}
