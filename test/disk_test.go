package test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// diskImage is a copy of one node's data directory and keystore.
type diskImage struct {
	node                             int
	dataDirectory, keystoreDirectory string
}

// storedShard is what a disk holds of one shard.
type storedShard struct {
	*shardstore.Shard
	sealingKeys []keystore.SealingKey
}

func (c *cluster) copyDirectory(source string) string {
	c.t.Helper()
	destination := c.t.TempDir()
	require.NoError(c.t, loadgen.CopyDirectory(destination, source))
	return destination
}

// copyDisk pauses a running node during the copy, because it writes and removes snapshot files for seconds after each change.
func (c *cluster) copyDisk(node int) (image diskImage) {
	c.t.Helper()
	require.NoError(c.t, c.injector.ReadWhilePaused(c.ctx, node, func() error {
		image = diskImage{node, c.copyDirectory(c.GetDataDirectory(node)), c.copyDirectory(c.GetKeystoreDirectory(node))}
		return nil
	}))
	return image
}

func (c *cluster) readFile(path string) []byte {
	c.t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return content
}

func (c *cluster) loadProfile() *client.Profile {
	c.t.Helper()
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(c.t, err)
	return profile
}

func (c *cluster) loadTopology() *topology.Signed {
	c.t.Helper()
	profile := c.loadProfile()
	var operatorKey roster.Key
	require.NoError(c.t, operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey)))
	signed, err := topology.Parse(c.readFile(profile.TopologyFile), operatorKey)
	require.NoError(c.t, err)
	return signed
}

// openShard opens the shard of key as a node does at its start, which may change the image.
func (c *cluster) openShard(image diskImage, key client.Key) (storedShard, error) {
	c.t.Helper()
	keys, err := keystore.Open(vfs.OS{}, image.keystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	require.NoError(c.t, err)
	defer keys.Close()
	// Opening the store completes an interrupted erasure, so read the keys first.
	number := c.parseKeyID(key).Shard
	sealingKeys := keys.GetSealingKeys(number)
	group, index := topology.LocateNode(image.node)
	identity := codec.ComputeDigest("shard-store", c.loadTopology().ClusterID, group, index)
	store, err := shardstore.Open(vfs.OS{}, filepath.Join(image.dataDirectory, "shards"), keys, identity[:])
	require.NoError(c.t, err)
	shard, err := store.Load(number)
	return storedShard{shard, sealingKeys}, err
}

// readShard returns what a node has stored of the shard of key.
func (c *cluster) readShard(node int, key client.Key) storedShard {
	c.t.Helper()
	shard, err := c.openShard(c.copyDisk(node), key)
	require.NoError(c.t, err, "node %d", node)
	return shard
}

func (c *cluster) getShare(shard storedShard, key client.Key) []byte {
	return shard.Shares[int(c.parseKeyID(key).Slot)*curve.ScalarSize:][:curve.ScalarSize]
}

// readTweak returns what each signer adds to its stored share of key.
func (c *cluster) readTweak(node int, key client.Key) (tweak curve.Scalar) {
	c.t.Helper()
	dataDirectory := c.copyDisk(node).dataDirectory
	rows, err := kv.OpenBolt(filepath.Join(dataDirectory, "log.db"))
	require.NoError(c.t, err)
	defer rows.Close()
	var operatorKey roster.Key
	require.NoError(c.t, operatorKey.UnmarshalText([]byte(c.loadProfile().OperatorPublicKey)))
	state, err := member.ReadCertifiedState(rows, nodestore.OpenChunks(dataDirectory), roster.Scope{ClusterID: c.loadTopology().ClusterID}, seat.Index(node), operatorKey, nil)
	require.NoError(c.t, err)
	id := c.parseKeyID(key)
	record, err := state.GetShardKeys(id.Shard).FindKey(id)
	require.NoError(c.t, err)
	require.True(c.t, record.ComputeTweak(&tweak))
	return tweak
}

// interpolateKey combines the given nodes' shares of key, and reports whether the result is its private key.
func (c *cluster) interpolateKey(key client.Key, shards map[int]storedShard) (secret [curve.ScalarSize]byte, isPrivateKey bool) {
	c.t.Helper()
	curveID := key.Scheme.GetCurve()
	var members seat.Set
	for node := range shards {
		members = members.With(seat.Index(node))
	}
	var share, coefficient curve.Scalar
	sum := c.readTweak(slices.Min(slices.Collect(maps.Keys(shards))), key)
	for node, shard := range shards {
		require.NoError(c.t, share.Decode(curveID, c.getShare(shard, key)))
		sum.MultiplyAdd(coefficient.SetLagrange(curveID, members, seat.Index(node)), &share, &sum)
	}
	publicKey := key.Scheme.FormatPublicKey(new(curve.Point).MultiplyBase(&sum).Encode())
	return sum.Encode(), bytes.Equal(publicKey, key.PublicKey)
}

// searchDisk reports whether the data directory, the keystore or the log of a node contains pattern.
func (c *cluster) searchDisk(node int, pattern []byte) (isFound bool) {
	c.t.Helper()
	searchFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, pattern)
		return err
	}
	require.NoError(c.t, c.injector.ReadWhilePaused(c.ctx, node, func() error {
		return errors.Join(filepath.WalkDir(filepath.Dir(c.GetLogPath(node)), searchFile), filepath.WalkDir(c.GetKeystoreDirectory(node), searchFile))
	}))
	return isFound
}
