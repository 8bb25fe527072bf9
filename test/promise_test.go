package test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// P1: every returned signature verifies under the key's original public key,
// and a refresh delays a request by at most 2 s.
func TestP1SignaturesVerifyThroughRefreshAndFaults(t *testing.T) {
	c := startCluster(t, newRefreshOptions(5*time.Second))
	nodes := c.listNodesFromLeader()
	outcome := c.replayTrace(22*time.Second, []history.Event{
		makeFault(2, history.ActionKill, nodes[0], nodes[1]),
		makeFault(3, history.ActionPause, nodes[2]),
		makeFault(9, history.ActionStart, nodes[0], nodes[1]),
		makeFault(9, history.ActionResume, nodes[2]),
		makeFault(14, history.ActionKill, nodes[4:]...),
	})
	requireNoRefusal(t, outcome.summary)
	require.ElementsMatch(t, nodes[:4], outcome.listSigners(15, 22))

	epochs := map[string]map[uint64]bool{}
	maxEpochCount := 0
	for _, record := range outcome.records {
		if record.Signature != nil {
			if epochs[record.KeyID] == nil {
				epochs[record.KeyID] = map[uint64]bool{}
			}
			epochs[record.KeyID][*record.Epoch] = true
			maxEpochCount = max(maxEpochCount, len(epochs[record.KeyID]))
		}
	}
	require.GreaterOrEqual(t, maxEpochCount, 3, "no key signed in several epochs")
}

// P2: a refresh is saved once 4 members have durably stored the new share.
// From then on, signing uses only that epoch.
func TestP2SavedRefreshIsDurableAndFinal(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	stopLoad := c.startLoad(keys)
	for range 5 {
		c.refreshKeys(keys, 1)
		for _, node := range allNodes {
			_, err := c.trySign(c.sdk.WithNode(node), keys[node%len(keys)])
			require.NoError(t, err)
		}
	}
	stopLoad()

	key := keys[:1]
	c.refreshKeys(key, 1)
	c.applyFault(history.ActionKill, allNodes...)
	storedEpochs := map[int]uint64{}
	for _, node := range allNodes {
		storedEpochs[node] = c.readShard(node, key[0]).Epoch
	}
	nodes := slices.Clone(allNodes)
	slices.SortStableFunc(nodes, func(a, b int) int { return int(storedEpochs[a]) - int(storedEpochs[b]) })
	require.Equal(t, key[0].Epoch, storedEpochs[nodes[seat.Count-seat.Threshold]], "the stored epochs are %v", storedEpochs)

	// Even the 4 members that are furthest behind sign with the saved epoch.
	c.applyFault(history.ActionStart, nodes[:4]...)
	c.waitForEpochs(key, nodes[:4]...)
	c.requireSignatures(key, nodes[:4]...)
}

// P3: once a node acknowledges an epoch, its disk holds no earlier share, even
// after a crash or restart, and no key that opens one.
func TestP3AcknowledgementErasesEarlierShare(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)[:1]
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, allNodes...)
	images, earlier := map[int]diskImage{}, map[int]storedShard{}
	for _, node := range allNodes {
		images[node], earlier[node] = c.copyDisk(node), c.readShard(node, keys[0])
	}
	hasEarlierSecret := func(node int) bool {
		// The offer of a refresh saves the earlier shares under yet another sealing key, so no second key may remain.
		shard, stored := earlier[node], c.readShard(node, keys[0])
		return stored.Epoch < keys[0].Epoch || len(stored.sealingKeys) > 1 ||
			c.searchDisk(node, shard.sealingKeys[0][:]) || c.searchDisk(node, shard.UpdateKey[:]) || c.searchDisk(node, c.getShare(shard, keys[0]))
	}
	require.True(t, c.searchDisk(0, earlier[0].sealingKeys[0][:]), "the search does not find a secret that is present")

	c.refreshKeys(keys, 1)
	c.applyFault(history.ActionKill, allNodes...)
	erased := slices.DeleteFunc(slices.Clone(allNodes), hasEarlierSecret)
	require.GreaterOrEqual(t, len(erased), seat.Threshold, "only nodes %v had erased at the acknowledgement", erased)

	c.applyFault(history.ActionStart, allNodes...)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, allNodes...)
	for _, node := range allNodes {
		require.False(t, hasEarlierSecret(node), "node %d", node)
		current := c.readShard(node, keys[0])
		require.NotEqual(t, c.getShare(earlier[node], keys[0]), c.getShare(current, keys[0]))
		require.NotEqual(t, earlier[node].UpdateKey, current.UpdateKey)
		// The file system may still hold the blocks of the earlier file.
		_, err := c.openShard(diskImage{node, images[node].dataDirectory, c.copyDisk(node).keystoreDirectory}, keys[0])
		require.ErrorIs(t, err, shardstore.ErrCorrupt, "the keystore of node %d opens its earlier shard file", node)
	}
}

// P4: an absent node reaches the current epoch of every key without a quorum
// online. expiry_test.go covers the refusal after a longer absence.
func TestP4AbsentMembersCatchUpFromOnePeer(t *testing.T) {
	const peer, missedEpochCount = 0, 18
	absent := []int{4, 5, 6}
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, absent...)
	c.refreshKeys(keys, missedEpochCount)
	c.applyFault(history.ActionKill, 1, 2, 3)

	// countMissingEpochs reads the disk of a stopped node.
	countMissingEpochs := func(node int) (count int) {
		for _, key := range keys {
			count += int(key.Epoch - c.readShard(node, key).Epoch)
		}
		return count
	}
	for _, node := range absent {
		missingCounts := []int{countMissingEpochs(node)}
		require.GreaterOrEqual(t, missingCounts[0], missedEpochCount*len(keys))
		// The peer is paused during each start, so that the delay counts from the first contact.
		for delay := time.Duration(0); missingCounts[len(missingCounts)-1] > 0; delay = delay*3/2 + 5*time.Millisecond {
			require.Less(t, delay, convergenceTimeout/4, "node %d lacks %v epochs after each kill", node, missingCounts)
			c.applyFault(history.ActionPause, peer)
			c.applyFault(history.ActionStart, node)
			c.applyFault(history.ActionResume, peer)
			time.Sleep(delay)
			c.applyFault(history.ActionKill, node)
			missingCounts = append(missingCounts, countMissingEpochs(node))
		}
		t.Logf("node %d lacked %v epochs after each kill", node, missingCounts)
		require.IsNonIncreasing(t, missingCounts)
	}
	c.applyFault(history.ActionStart, absent...)
	c.waitForEpochs(keys, absent...)
	c.requireSignatures(keys, peer, 4, 5, 6)
}

// P5: an acknowledged key is never lost while at most 3 of its 7 servers lose
// their disks. Exactly 4 members acknowledge, and 3 of those lose their disks.
func TestP5AcknowledgedKeySurvivesThreeLostDisks(t *testing.T) {
	t.Parallel()
	for _, operation := range []history.Operation{history.OperationRefreshKey, history.OperationCreateKey} {
		for _, losesKeystore := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,keystore_lost=%t", operation, losesKeystore), func(t *testing.T) {
				c := startCluster(t, localcluster.Options{})
				keys := c.createKeys(2)
				nodes := c.listNodesFromLeader()
				lost, stale := nodes[:3], nodes[4:]
				c.applyFault(history.ActionKill, stale...)
				if operation == history.OperationRefreshKey {
					c.refreshKeys(keys, 1)
				} else {
					keys = append(keys, c.createKeys(2)...)
				}
				c.applyFault(history.ActionWipeDisk, lost...)
				c.applyFault(history.ActionStart, stale...)
				if losesKeystore {
					for _, node := range lost {
						require.NoError(t, loadgen.ClearDirectory(c.GetKeystoreDirectory(node)))
					}
				}
				c.waitForEpochs(keys, stale...)
				c.requireSignatures(keys, nodes[3:]...)

				for _, node := range lost {
					if losesKeystore {
						c.requireCommand(nil, "node", "replace", strconv.Itoa(node))
					}
					c.requireCommand(nil, "cluster", "start-node", "--dir", c.GetDirectory(), strconv.Itoa(node))
				}
				c.waitForRecovery()
				c.forceSigners(keys, append(slices.Clone(lost), stale[0])...)
				c.refreshKeys(keys, 1)
				c.waitForEpochs(keys, allNodes...)
				c.forceSigners(keys, append(slices.Clone(lost), stale[1])...)
			})
		}
	}
}

// P6: any 4 members can sign, and no node stores a whole private key.
func TestP6AnyFourMembersSign(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	// Keep one key of each scheme and, on secp256k1, each parity of Y.
	variants := map[[2]byte]client.Key{}
	for _, key := range c.createKeys(32) {
		variant := [2]byte{byte(key.Scheme)}
		if key.Scheme == keyid.ECDSA {
			variant[1] = key.PublicKey[0]
		} else if key.Scheme == keyid.BIP340 && c.parseKeyID(key).MatchesPublicKey(append([]byte{3}, key.PublicKey...)) {
			variant[1] = 3
		}
		variants[variant] = key
	}
	keys := slices.Collect(maps.Values(variants))
	require.Len(t, keys, 2*len(schemes)-1)
	c.refreshKeys(keys, 3)
	c.waitForEpochs(keys, allNodes...)
	for _, signers := range seat.ListSets(seat.Threshold) {
		c.forceSigners(keys, listSetNodes(signers)...)
	}

	c.applyFault(history.ActionKill, allNodes...)
	for _, key := range keys {
		shards := map[int]storedShard{}
		for _, node := range []int{0, 2, 4, 6} {
			shards[node] = c.readShard(node, key)
			_, isPrivateKey := c.interpolateKey(key, shards)
			require.Equal(t, len(shards) == seat.Threshold, isPrivateKey, "%d shares", len(shards))
		}
		privateKey, _ := c.interpolateKey(key, shards)
		for _, node := range allNodes {
			require.False(t, c.searchDisk(node, privateKey[:]), "node %d", node)
			require.NotEqual(t, privateKey[:], c.getShare(c.readShard(node, key), key), "node %d", node)
		}
	}
}

// P7: every key is refreshed in every interval, at an even pace, without the
// members that are down. What was stolen before a refresh is useless after it.
func TestP7RefreshContinuesWithThreeMembersDown(t *testing.T) {
	const interval = 12 * time.Second
	c := startCluster(t, newRefreshOptions(interval))
	keys := c.createKeys(2 * testShardSize)
	keys = slices.CompactFunc(keys, func(a, b client.Key) bool { return c.parseKeyID(a).Shard == c.parseKeyID(b).Shard })
	c.waitForEpochs(keys, allNodes...)
	nodes := c.listNodesFromLeader()
	down, live := nodes[:3], nodes[3:]
	c.applyFault(history.ActionKill, down...)

	startTime := time.Now()
	lastChanges := slices.Repeat([]time.Time{startTime}, len(keys))
	var changeTimes []time.Time
	for ; time.Since(startTime) < 2*interval; time.Sleep(2 * pollInterval) {
		for i := range keys {
			record, err := c.sdk.WithNode(live[0]).GetKey(c.ctx, keys[i].ID)
			require.NoError(t, err)
			if record.Epoch > keys[i].Epoch {
				keys[i].Epoch, lastChanges[i] = record.Epoch, time.Now()
				changeTimes = append(changeTimes, lastChanges[i])
			}
			require.LessOrEqual(t, time.Since(lastChanges[i]), interval, "key %s stays at epoch %d", keys[i].ID, keys[i].Epoch)
		}
	}
	// A scheduler that refreshed all shards together would leave a gap of a whole period.
	for i := 1; i < len(changeTimes); i++ {
		require.Less(t, changeTimes[i].Sub(changeTimes[i-1]), interval/2)
	}
	c.requireSignatures(keys, live...)

	c.applyFault(history.ActionKill, live...)
	rebuiltCount := 0
	for _, key := range keys {
		stolen, current := map[int]storedShard{}, map[int]storedShard{}
		for _, node := range live {
			current[node] = c.readShard(node, key)
		}
		if _, isPrivateKey := c.interpolateKey(key, current); isPrivateKey {
			rebuiltCount++
		}
		for i, node := range down {
			stolen[node] = c.readShard(node, key)
			delete(current, live[i])
			mixed := maps.Clone(current)
			maps.Copy(mixed, stolen)
			_, isPrivateKey := c.interpolateKey(key, mixed)
			require.False(t, isPrivateKey, "%d earlier and %d current shares rebuild the key", len(stolen), len(current))
		}
	}
	// The kill may interrupt the refresh of a shard, and leave its members on two epochs.
	require.Greater(t, rebuiltCount, len(keys)/2, "4 shares of one epoch must rebuild the key")
}
