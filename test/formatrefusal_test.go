package test

import (
	"context"
	"encoding/binary"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// requireFormatRefusal runs a stopped node with binary, which must exit, name the format and keep the log.
// It reports whether all stored files are unchanged.
func (c *cluster) requireFormatRefusal(binary string, node int) (isUnchanged bool) {
	c.t.Helper()
	readFiles := func() map[string]string {
		contents := map[string]string{}
		for _, directory := range []string{c.GetDataDirectory(node), c.GetKeystoreDirectory(node)} {
			require.NoError(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || filepath.Base(filepath.Dir(path)) == "audit" {
					return err
				}
				content, err := os.ReadFile(path)
				contents[path] = string(content)
				return err
			}))
		}
		return contents
	}
	before := readFiles()
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, binary, "node", "run", "--config", c.GetConfigPath(node)).CombinedOutput()
	require.NoError(c.t, ctx.Err(), "the node did not exit: %s", output)
	require.Error(c.t, err)
	require.Contains(c.t, string(output), "run the release that wrote it")
	require.NoFileExists(c.t, filepath.Join(c.GetDataDirectory(node), "log.db.corrupt"))
	return maps.Equal(before, readFiles())
}

func TestLastReleaseRefusesUpgradedData(t *testing.T) {
	if testing.Short() {
		t.Skip("-short skips the tests on real processes")
	}
	release, directory := buildRelease(t, "9fe3d9d"), filepath.Join(t.TempDir(), "cluster")
	for _, arguments := range [][]string{{"cluster", "up", "--shard-size", "16", "--spare-shards", "1"}, {"cluster", "down"}} {
		output, err := exec.CommandContext(suiteContext, release, append(arguments, "--dir", directory)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	c := startCluster(t, localcluster.Options{Directory: directory})
	keys := c.createKeys(1)
	require.NoError(t, c.StopNode(c.ctx, 0))
	require.True(t, c.requireFormatRefusal(release, 0), "the release changed a file")
	require.NoError(t, c.StartNode(c.ctx, 0))
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 3)
}

func TestNodeRefusesALogOfALaterFormat(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	// A later format may give each other key of the header or the manifest a new type.
	later := chunkstore.WrapBytes(codec.Marshal(map[int]any{1: 99, 3: "text"}))
	header := kv.Write{Key: binary.BigEndian.AppendUint64([]byte{'h'}, 0), Value: later.Encode()}
	restartRoot := kv.Write{Key: binary.BigEndian.AppendUint64([]byte{byte(grouplog.TableSnapshots)}, 2), Value: codec.Marshal(later.GetRef())}
	for node, write := range []kv.Write{header, restartRoot} {
		require.NoError(t, c.StopNode(c.ctx, node))
		require.NoError(t, nodestore.OpenChunks(c.GetDataDirectory(node)).WriteChunk(later))
		rows, err := kv.OpenBolt(filepath.Join(c.GetDataDirectory(node), "log.db"))
		require.NoError(t, err)
		require.NoError(t, rows.Commit([]kv.Write{write}))
		require.NoError(t, rows.Close())
		// A later release also raises the header's format. Beside the present header, a node may write before it reads the snapshot.
		require.True(t, c.requireFormatRefusal(executable, node) || node == 1, "a file changed")
	}
}
