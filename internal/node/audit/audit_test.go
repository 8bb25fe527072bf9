package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	testRecord    = signing.AuditRecord{
		CredentialID: "wallet", RequestID: "r\n1", MessageHash: sha256.Sum256([]byte("abc")), Epoch: 9, Coordinator: 2, Outcome: signing.OutcomeSigned,
		KeyID: keyid.New(1, 2, 3, keyid.Ed25519, make([]byte, 32)),
	}
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
func (writerFunc) Close() error                     { return nil }

func TestRecordIsWrittenWithoutClose(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "audit")
	log := Open(Config{Directory: directory, Logger: discardLogger})
	defer log.Close()
	log.AppendRecord(testRecord)
	require.Eventually(t, func() bool { return log.GetWrittenCount() == 1 }, time.Minute, 10*time.Millisecond)

	data, err := os.ReadFile(filepath.Join(directory, FileName))
	require.NoError(t, err)
	var stored line
	require.NoError(t, json.Unmarshal(data, &stored))
	require.Equal(t, line{
		Version: 1, Time: stored.Time, Credential: "wallet", RequestID: "r\n1", KeyID: testRecord.KeyID.String(),
		MessageSHA256: "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad", Epoch: 9, Coordinator: 9, Outcome: "signed",
	}, stored)
}

func TestRotationBoundsFiles(t *testing.T) {
	directory := t.TempDir()
	log := Open(Config{Directory: directory, MaxFileMiB: 1, MaxFileCount: 2, Logger: discardLogger})
	longRecord := testRecord
	longRecord.RequestID = strings.Repeat("r", 10*maxTextSize)
	const recordCount = 9000
	for range recordCount {
		log.AppendRecord(longRecord)
	}
	require.NoError(t, log.Close())
	require.EqualValues(t, recordCount, log.GetWrittenCount())
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(directory)
		return len(entries) == 2
	}, time.Minute, 10*time.Millisecond)
	info, err := os.Stat(filepath.Join(directory, FileName))
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(1<<20))
}

func TestStalledDiskDropsRecordsWithoutBlocking(t *testing.T) {
	reader, writer := io.Pipe()
	log := newLog(writer, discardLogger)
	const recordCount = 2*maxQueuedRecords + 1
	for range recordCount {
		log.AppendRecord(testRecord)
	}
	require.Positive(t, log.GetDroppedCount())
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	require.NoError(t, log.Close())
	require.EqualValues(t, recordCount, log.GetWrittenCount()+log.GetDroppedCount())
}

func TestFailedWriteIsCountedAndDoesNotDamageNextLine(t *testing.T) {
	var file bytes.Buffer
	log := newLog(writerFunc(func(data []byte) (int, error) {
		if file.Len() == 0 {
			file.Write(data[:10])
			return 10, syscall.ENOSPC
		}
		return file.Write(data)
	}), discardLogger)
	log.AppendRecord(testRecord)
	log.writeRecords()
	log.AppendRecord(testRecord)
	require.NoError(t, log.Close())

	require.EqualValues(t, 1, log.GetDroppedCount())
	require.True(t, json.Valid([]byte(strings.Split(file.String(), "\n")[1])))
}
