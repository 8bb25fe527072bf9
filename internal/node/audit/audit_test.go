package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	testRecord    = signing.AuditRecord{
		CredentialID: "wallet", RequestID: "r\n1", MessageHash: sha256.Sum256([]byte("abc")), Epoch: 9, Coordinator: 2, Outcome: signer.OutcomeSigned,
		KeyID: keyid.New(1, 2, 3, keyid.Ed25519, make([]byte, 32)),
	}
)

// signLine has the fields of docs/configuration.md, in their order.
type signLine struct {
	header
	Credential    string `json:"credential"`
	RequestID     string `json:"request_id"`
	KeyID         string `json:"key_id"`
	MessageSHA256 string `json:"message_sha256"`
	Path          string `json:"path,omitempty"`
	Taproot       bool   `json:"taproot,omitempty"`
	MerkleRoot    string `json:"merkle_root,omitempty"`
	Owner         string `json:"owner,omitempty"`
	SessionKey    string `json:"session_key,omitempty"`
	Epoch         uint64 `json:"epoch"`
	Coordinator   int    `json:"coordinator"`
	Outcome       string `json:"outcome"`
}

func TestSignLineMatchesPackageJSON(t *testing.T) {
	r := signRecord{AuditRecord: testRecord, time: time.Unix(1, 20).In(time.FixedZone("", 3600)), sequence: 7}
	r.RequestID, r.Path, r.Taproot, r.Coordinator = "\"\\\x00\n\xff", []uint32{1, 2}, true, wire.OriginClient
	r.MerkleRoot, r.Owner, r.SessionKey = []byte{1}, []byte{2}, []byte{3}
	expected, err := json.Marshal(signLine{
		header: header{Version: 2, Time: r.time.UTC(), Event: "sign", Node: 5, Sequence: 7}, Credential: "wallet", RequestID: "\"\\\x00\n\uFFFD", KeyID: r.KeyID.String(),
		MessageSHA256: hex.EncodeToString(r.MessageHash[:]), Path: "1/2", Taproot: true, MerkleRoot: "01", Owner: "02", SessionKey: "03", Epoch: 9, Coordinator: -1, Outcome: "signed",
	})
	require.NoError(t, err)
	require.Equal(t, string(expected)+"\n", string(appendSignLine(nil, &r, 5)))
}

func newConfig(directory string) Config {
	return Config{Directory: directory, Logger: discardLogger, Topology: &topology.Topology{ClusterID: "test", Version: 1}}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
func (writerFunc) Sync() error                      { return nil }
func (writerFunc) Close() error                     { return nil }

// openWithWriter returns a log that passes to write what it would append to any file.
func openWithWriter(config Config, write writerFunc) *Log {
	log := Open(config)
	log.replaceOpenFile(func(string) (appendableFile, error) { return write, nil })
	return log
}

func (l *Log) replaceOpenFile(openFile func(path string) (appendableFile, error)) {
	l.allLines.openFile, l.keyLines.openFile, l.orderLines.openFile = openFile, openFile, openFile
}

func TestRecordIsWrittenWithoutClose(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	log := Open(newConfig(directory))
	defer log.Close()
	log.AppendRecord(testRecord)
	require.Eventually(t, func() bool { return log.GetWrittenCount() == 1 }, time.Minute, 10*time.Millisecond)

	data, err := os.ReadFile(filepath.Join(directory, FileName))
	require.NoError(t, err)
	var stored signLine
	require.NoError(t, json.Unmarshal(data, &stored))
	require.Equal(t, signLine{
		header: header{Version: 2, Time: stored.Time, Event: "sign", Sequence: 1}, Credential: "wallet", RequestID: "r\n1", KeyID: testRecord.KeyID.String(),
		MessageSHA256: "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", Epoch: 9, Coordinator: 9, Outcome: "signed",
	}, stored)
}

func TestRotationBoundsFiles(t *testing.T) {
	directory := t.TempDir()
	config := newConfig(directory)
	config.MaxFileMiB, config.MaxFileCount = 1, 2
	log := Open(config)
	longRecord := testRecord
	longRecord.RequestID = strings.Repeat("r", 10*maxTextSize)
	const recordCount = 9000
	for range recordCount {
		log.AppendRecord(longRecord)
	}
	log.Close()
	require.EqualValues(t, recordCount, log.GetWrittenCount())
	require.Eventually(t, func() bool {
		entries, _ := filepath.Glob(filepath.Join(directory, "audit*"))
		return len(entries) == 2
	}, time.Minute, 10*time.Millisecond)
	info, err := os.Stat(filepath.Join(directory, FileName))
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(1<<20))
}

func TestStalledDiskDropsRecordsWithoutBlocking(t *testing.T) {
	reader, writer := io.Pipe()
	log := openWithWriter(newConfig(t.TempDir()), writer.Write)
	const recordCount = 2*maxQueuedRecords + 1
	for range recordCount {
		log.AppendRecord(testRecord)
	}
	require.Positive(t, log.GetDroppedCount())
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	log.Close()
	require.EqualValues(t, recordCount, log.GetWrittenCount()+log.GetDroppedCount())
}

func TestFailedWriteIsCountedAndDoesNotDamageNextLine(t *testing.T) {
	config := newConfig(t.TempDir())
	log := openWithWriter(config, func(data []byte) (int, error) {
		return 10, errors.Join(syscall.ENOSPC, os.WriteFile(filepath.Join(config.Directory, FileName), data[:10], 0o600))
	})
	log.AppendRecord(testRecord)
	log.Flush()
	log.fileMutex.Lock()
	log.replaceOpenFile(openForAppending)
	log.fileMutex.Unlock()
	log.AppendRecord(testRecord)
	log.Close()

	require.EqualValues(t, 1, log.GetDroppedCount())
	var stored signLine
	require.NoError(t, json.Unmarshal([]byte(readFiles(t, config.Directory, "audit*")), &stored))
	require.EqualValues(t, 2, stored.Sequence)
}

func TestRestartRecordsOnlyTheChangesThatTheLogLacks(t *testing.T) {
	config := newConfig(t.TempDir())
	changes := []groupstate.KeyChange{{Keys: []keyring.Key{{ID: testRecord.KeyID, State: keyring.KeyDeleted}}}}
	log := Open(config)
	log.AppendTopology(&topology.Signed{Topology: config.Topology})
	log.AppendKeyChanges(5, changes, false)
	log.Close()

	// The topology file has changed while the node was stopped.
	config.Topology = &topology.Topology{ClusterID: "test", Version: 2, Settings: topology.Settings{ShardSize: 8}}
	for _, expectedCount := range []uint64{2, 0} {
		log = Open(config)
		log.AppendTopology(&topology.Signed{Topology: config.Topology})
		log.AppendKeyChanges(5, changes, true)
		log.AppendKeyChanges(6, changes, true)
		log.Close()
		require.Equal(t, expectedCount, log.GetWrittenCount())
	}
	data, err := os.ReadFile(filepath.Join(config.Directory, FileName))
	require.NoError(t, err)
	require.Regexp(t, `^.*"log_index":5,.*\n.*"topology_version":2,"previous_topology_version":1,"field":"settings.shard_size","old":0,"new":8}\n.*"log_index":6,.*\n$`, string(data))
}

func TestSignRecordsDisplaceNoChange(t *testing.T) {
	var file bytes.Buffer
	log := openWithWriter(newConfig(t.TempDir()), file.Write)
	log.fileMutex.Lock()
	for range maxQueuedRecords + 1 {
		log.AppendRecord(testRecord)
	}
	log.AppendKeyChanges(1, []groupstate.KeyChange{{Keys: []keyring.Key{{ID: testRecord.KeyID}}}}, false)
	log.fileMutex.Unlock()
	log.Close()
	require.EqualValues(t, 1, log.GetDroppedCount())
	require.Contains(t, file.String(), eventCompleteDeletion)
}
