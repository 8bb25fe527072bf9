package node

import (
	"context"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// LocateFormerMachine names the archived files of a machine that was node number. Only its successor knows the rescue directory, and so erases the whole keystore.
func LocateFormerMachine(keystoreDirectory, dataDirectory, clusterID string, number int) nodestore.FormerMachine {
	return nodestore.FormerMachine{KeystoreDirectory: keystoreDirectory, DataDirectory: dataDirectory, Identity: computeShardIdentity(clusterID, number)}
}

// eraseFormerKeystores completes the erasures that `node install` has postponed, for each shard that this node and 3 peers hold.
// It continues while a shard is declared lost, because the former machine may have its fourth share.
func (n *node) eraseFormerKeystores(ctx context.Context) {
	var keptShards []uint32
	// It fails only when ctx ends.
	_ = wait.Until(ctx, watchInterval, func() (bool, error) {
		isDone, _ := callControlPlane(ctx, n.driver, func(plane controlPlane, finish func(bool, error)) {
			state, err := plane.GetState()
			lostShards, areOthersHeld := plane.CheckShardHolders()
			if err != nil || !areOthersHeld || keptShards != nil && slices.Equal(lostShards, keptShards) {
				finish(false, nil)
				return
			}
			n.files.EraseFormerKeystores(state.Roster.Serials[n.seat], countReplacedShards(state, n.seat), lostShards...)
			keptShards = lostShards
			finish(lostShards == nil, nil)
		})
		return isDone, nil
	})
}

// countReplacedShards returns the number of shards that the group had at the last replacement of a seat.
func countReplacedShards(state *groupstate.State, index seat.Index) (count int) {
	for count < len(state.Shards) && state.Shards[count].ReplacedEpochs[index] != 0 {
		count++
	}
	return count
}
