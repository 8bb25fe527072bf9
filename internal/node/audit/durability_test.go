package audit

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var testChanges = []groupstate.KeyChange{{Keys: []keyring.Key{{ID: testRecord.KeyID, State: keyring.KeyDeleted}}}}

// syncRecorder keeps each file's content at its last sync, by path.
type syncRecorder struct {
	vfs.OS
	synced map[string][]byte
}

type recordedFile struct {
	vfs.File
	path   string
	synced map[string][]byte
}

func (r syncRecorder) OpenFile(path string) (vfs.File, error) {
	file, err := r.OS.OpenFile(path)
	return recordedFile{file, path, r.synced}, err
}

func (r syncRecorder) CreateFile(path string) (vfs.File, error) {
	file, err := r.OS.CreateFile(path)
	return recordedFile{file, path, r.synced}, err
}

type recordedAppendableFile struct {
	appendableFile
	recorder recordedFile
}

func (f recordedAppendableFile) Sync() error { return f.recorder.Sync() }

func (r syncRecorder) openForAppending(path string) (appendableFile, error) {
	file, err := openForAppending(path)
	return recordedAppendableFile{file, recordedFile{path: path, synced: r.synced}}, err
}

func (r syncRecorder) Rename(oldPath, newPath string) error {
	r.synced[newPath] = r.synced[oldPath]
	return r.OS.Rename(oldPath, newPath)
}

func (f recordedFile) Sync() error { return f.SyncData() }

func (f recordedFile) SyncData() (err error) {
	f.synced[f.path], err = os.ReadFile(f.path)
	return err
}

// cutPower keeps the size of each file, and replaces its unsynced bytes with NUL.
func (r syncRecorder) cutPower(t *testing.T, directory string) {
	for _, name := range []string{FileName, ChangeFileName, OrderFileName, logIndexFileName, topologyFileName} {
		path := filepath.Join(directory, name)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(data[copy(data, r.synced[path]):])
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestPowerCutLosesOnlyTheLastSignLines(t *testing.T) {
	// The clock of the bubble starts no flush between those of the test.
	synctest.Test(t, func(t *testing.T) {
		config, disk := newConfig(t.TempDir()), syncRecorder{synced: map[string][]byte{}}
		log := Open(config)
		log.replaceOpenFile(disk.openForAppending)
		log.fileSystem = disk
		config.Topology = &topology.Topology{ClusterID: "test", Version: 2, Settings: topology.Settings{ShardSize: 8}}
		log.AppendTopology(&topology.Signed{Topology: config.Topology})
		for _, logIndex := range []uint64{5, 6} {
			log.AppendKeyChanges(logIndex, testChanges, false)
			log.Flush()
		}
		for range 2000 {
			log.AppendRecord(testRecord)
		}
		log.Flush()
		disk.cutPower(t, config.Directory)

		// The member's snapshot includes entry 5.
		log = Open(config)
		log.AppendTopology(&topology.Signed{Topology: config.Topology})
		log.AppendKeyChanges(6, testChanges, true)
		log.AppendKeyChanges(7, testChanges, true)
		log.Close()
		data, err := os.ReadFile(filepath.Join(config.Directory, FileName))
		require.NoError(t, err)
		for line := range bytes.Lines(data) {
			require.True(t, json.Valid(line), "a line of %d bytes is not JSON", len(line))
		}
		require.Regexp(t, `^.*"settings.shard_size".*\n.*"log_index":5,.*\n.*"log_index":6,.*\n.*"log_index":7,.*\n$`, string(data))
		require.Equal(t, string(data), readFiles(t, config.Directory, OrderFileName)+readFiles(t, config.Directory, ChangeFileName))
	})
}
