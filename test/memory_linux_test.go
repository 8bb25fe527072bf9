//go:build goexperiment.runtimesecret

package test

import (
	"bytes"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
)

const (
	secretSize = 32
	// erasureTimeout is far below the 2 minutes after which the Go runtime collects garbage by itself.
	erasureTimeout = 15 * time.Second
)

// secretPatterns names each half of a secret: as bytes, as little-endian limbs, and as the words of a SHA-256 state.
type secretPatterns map[[secretSize / 2]byte]string

func (p secretPatterns) addSecret(name string, secret []byte) {
	for _, wordSize := range []int{1, 4, 8, secretSize} {
		encoding := bytes.Clone(secret)
		for word := range slices.Chunk(encoding, wordSize) {
			slices.Reverse(word)
		}
		for half := range slices.Chunk(encoding, secretSize/2) {
			p[[secretSize / 2]byte(half)] = name
		}
	}
}

func (p secretPatterns) addShard(curveID curve.ID, shard storedShard) {
	p.addSecret("update key", shard.UpdateKey[:])
	p.addSecret("sealing key", shard.sealingKeys[0][:])
	for share := range slices.Chunk(shard.Shares, secretSize) {
		p.addScalar("share", curveID, curvetest.DecodeInteger(curveID, share))
	}
}

func (p secretPatterns) addScalar(name string, curveID curve.ID, value *big.Int) {
	p.addSecret(name, curvetest.EncodeScalar(curveID, value))
	p.addSecret(name+" in Montgomery form", curvetest.EncodeScalar(curveID, new(big.Int).Lsh(value, 8*secretSize)))
}

// addWeightedShares adds the tweaked share of key, alone and times the node's Lagrange coefficient in each set of signers.
func (c *cluster) addWeightedShares(patterns secretPatterns, node int, key client.Key, shard storedShard) {
	curveID := key.Scheme.GetCurve()
	tweak := c.readTweak(node, key)
	encodedTweak, share := tweak.Encode(), curvetest.DecodeInteger(curveID, c.getShare(shard, key))
	patterns.addScalar("tweaked share", curveID, share.Add(share, curvetest.DecodeInteger(curveID, encodedTweak[:])))
	for _, signers := range seat.ListSets(seat.Threshold) {
		if signers.Has(seat.Index(node)) {
			coefficient := new(curve.Scalar).SetLagrange(curveID, signers, seat.Index(node)).Encode()
			if factor := curvetest.DecodeInteger(curveID, coefficient[:]); factor.Cmp(big.NewInt(1)) != 0 {
				patterns.addScalar("weighted share", curveID, factor.Mul(factor, share))
			}
		}
	}
}

// signOnBothPaths signs with each key while the SDK coordinates, and while each member does.
func (c *cluster) signOnBothPaths(keys []client.Key) {
	for range 20 {
		c.requireSignatures(keys)
	}
	for _, node := range allNodes {
		for _, key := range keys {
			_, err := c.trySign(c.sdk.WithNode(node), key)
			require.NoError(c.t, err)
		}
	}
}

// searchMemory counts, by name, the patterns in the writable memory of a node that this test has started.
func (c *cluster) searchMemory(node int, patterns secretPatterns) map[string]int {
	pid, err := c.GetPID(node)
	require.NoError(c.t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if errors.Is(err, fs.ErrPermission) {
		c.t.Skipf("reading a node's memory requires CAP_SYS_PTRACE: %v", err)
	}
	require.NoError(c.t, err)
	defer memory.Close()
	hasPrefix := make([]bool, 1<<20)
	for pattern := range patterns {
		hasPrefix[binary.LittleEndian.Uint32(pattern[:])>>12] = true
	}
	counts, mapsPath := map[string]int{}, fmt.Sprintf("/proc/%d/maps", pid)
	for line := range strings.Lines(string(c.readFile(mapsPath))) {
		var start, end uint64
		var permissions string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions)
		require.NoError(c.t, err)
		if !strings.HasPrefix(permissions, "rw") {
			continue
		}
		region := make([]byte, end-start)
		// The node unmaps a batch of VOLEs when it is collected, which voids this list of mappings.
		if _, err = memory.ReadAt(region, int64(start)); err != nil && !strings.Contains(string(c.readFile(mapsPath)), line) {
			return c.searchMemory(node, patterns)
		}
		require.NoError(c.t, err, line)
		for ; len(region) >= secretSize/2; region = region[1:] {
			if prefix := binary.LittleEndian.Uint32(region); prefix != 0 && hasPrefix[prefix>>12] {
				counts[patterns[[secretSize / 2]byte(region)]]++
			}
		}
	}
	delete(counts, "")
	return counts
}

// findLastRecord returns the last record in the log of a node.
func (c *cluster) findLastRecord(node int) (record *groupstate.Record) {
	rows, err := kv.OpenBolt(filepath.Join(c.copyDisk(node).dataDirectory, "log.db"))
	require.NoError(c.t, err)
	defer rows.Close()
	scope := roster.Scope{ClusterID: c.loadTopology().ClusterID}
	store, err := grouplog.OpenStore(rows, zeroCounter{}, codec.ComputeDigest("identity", scope, seat.Index(node)))
	require.NoError(c.t, err)
	for index := store.GetLastIndex(); record == nil; index-- {
		entry, err := groupstate.DecodeEntry(store.GetEntry(index).Data)
		require.NoError(c.t, err)
		record = entry.Record
	}
	return record
}

type zeroCounter struct{ grouplog.Counter }

func (zeroCounter) GetCounter() uint64 { return 0 }

// openSeeds decrypts the seeds of a record with the update keys of the 3 absent members, who together hold all.
func (c *cluster) openSeeds(record *groupstate.Record, shards map[int]storedShard) [][32]byte {
	plan := &record.Plan
	planDigest, seeds := plan.ComputeDigest(roster.Scope{ClusterID: c.loadTopology().ClusterID}), make([][32]byte, len(record.Commitments))
	for sender := range plan.Participants.All() {
		for absent := range (seat.Full &^ plan.Participants).All() {
			context := codec.ComputeDigest("seeds", planDigest, sender, absent)
			plaintext, err := upke.Open(shards[int(absent)].UpdateKey, context[:], record.Seals[plan.GetRank(sender)].Ciphertexts[absent])
			require.NoError(c.t, err)
			for i, number := range plan.Subject.ListSharedSeeds(sender, absent) {
				seeds[number] = [32]byte(plaintext[i*secretSize:])
			}
		}
	}
	require.NotContains(c.t, seeds, [32]byte{})
	return seeds
}

// deriveOfferedKey subtracts the record's tweak from the update key that a participant holds after it.
func (c *cluster) deriveOfferedKey(record *groupstate.Record, seeds [][32]byte, holder seat.Index, key client.Key) (offered upke.PrivateKey) {
	var held [][32]byte
	for _, number := range record.Plan.Subject.ListSharedSeeds(holder, holder) {
		held = append(held, seeds[number])
	}
	current := c.readShard(int(holder), key).UpdateKey
	advanced := upke.AdvancePrivateKey(current, held)
	value := new(big.Int).Lsh(new(big.Int).SetBytes(current[:]), 1)
	value.Sub(value, new(big.Int).SetBytes(advanced[:])).Mod(value, elliptic.P256().Params().N).FillBytes(offered[:])
	require.Equal(c.t, record.Plan.Offers[record.Plan.GetRank(holder)], offered.GetPublicKey())
	return offered
}

func TestMemoryHoldsNoEarlierSecretAfterARefresh(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForRecovery()
	c.signOnBothPaths(keys)
	shards, patterns := map[int]storedShard{}, secretPatterns{}
	for _, node := range allNodes {
		shards[node] = c.readShard(node, keys[0])
		for _, key := range keys {
			shard := c.readShard(node, key)
			patterns.addShard(key.Scheme.GetCurve(), shard)
			c.addWeightedShares(patterns, node, key, shard)
		}
	}
	require.Subset(t, slices.Collect(maps.Keys(c.searchMemory(0, patterns))), []string{"share", "sealing key"}, "the search finds the current secrets")

	nodes := c.listNodesFromLeader()
	participants, absent := nodes[:seat.Threshold], nodes[seat.Threshold:]
	c.applyFault(history.ActionKill, absent...)
	c.refreshKeys(keys[1:], 1)
	c.refreshKeys(keys[:1], 1)
	record := c.findLastRecord(participants[0])
	seeds := c.openSeeds(record, shards)
	for _, seed := range seeds {
		patterns.addSecret("seed", seed[:])
		streamKey := sha256.Sum256(slices.Concat([]byte("dilmun/v1/sharing/refresh\x00"), []byte{byte(record.Plan.Subject.Curve)}, seed[:]))
		patterns.addSecret("AES key of a seed", streamKey[:])
	}
	for _, node := range participants {
		offered := c.deriveOfferedKey(record, seeds, seat.Index(node), keys[0])
		patterns.addSecret("offered key", offered[:])
	}
	// Two members catch up, and one is repaired.
	c.applyFault(history.ActionWipeDisk, absent[0])
	c.applyFault(history.ActionStart, absent...)
	c.waitForEpochs(keys, absent...)

	t.Logf("the participants are %v", participants)
	for _, node := range nodes {
		c.requireErasure(node, patterns)
	}
}

// A later call often overwrites a copy on a stack, so this test searches at once, without a refresh.
func TestMemoryHoldsNoCopyOfAShareAfterSigning(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	for keys := range slices.Chunk(c.createKeys(2), 2) {
		c.waitForRecovery()
		used, unused, curveID := keys[0], keys[1], keys[0].Scheme.GetCurve()
		c.signOnBothPaths(keys[:1])
		for _, node := range allNodes {
			shard, patterns := c.readShard(node, used), secretPatterns{}
			patterns.addScalar("used share", curveID, curvetest.DecodeInteger(curveID, c.getShare(shard, used)))
			patterns.addScalar("unused share", curveID, curvetest.DecodeInteger(curveID, c.getShare(shard, unused)))
			c.addWeightedShares(patterns, node, used, shard)
			counts := c.searchMemory(node, patterns)
			require.Positive(t, counts["unused share"])
			require.Equal(t, map[string]int{"used share": counts["unused share"], "unused share": counts["unused share"]}, counts, "%s, node %d", used.Scheme, node)
		}
	}
}

func TestMemoryHoldsNoReplacedMemberKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	patterns, prefixes := secretPatterns{}, secretPatterns{}
	for _, node := range allNodes {
		store, err := keystore.Open(vfs.OS{}, c.copyDisk(node).keystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
		require.NoError(t, err)
		current, _ := store.GetMemberKeys()
		require.NoError(t, store.Close())
		expanded := sha512.Sum512(current.Seed())
		patterns.addSecret("seed", current.Seed())
		prefixes.addSecret("nonce prefix", expanded[secretSize:])
	}
	// An expanded key that outlives a signature could not be zeroed at the rotation.
	c.requireErasure(0, prefixes)
	maps.Copy(patterns, prefixes)
	require.Contains(t, c.searchMemory(0, patterns), "seed", "the search finds the current key")
	c.refreshKeys(keys[:1], 1)
	for _, node := range allNodes {
		c.requireErasure(node, patterns)
	}
}

func (c *cluster) requireErasure(node int, patterns secretPatterns) {
	counts := c.searchMemory(node, patterns)
	for deadline := time.Now().Add(erasureTimeout); len(counts) > 0 && time.Now().Before(deadline); time.Sleep(time.Second) {
		counts = c.searchMemory(node, patterns)
	}
	require.Empty(c.t, counts, "matches in the memory of node %d", node)
}
