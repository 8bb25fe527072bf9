// Package fixturetest reads the archives of stopped clusters in test/testdata. Only tests may import it.
package fixturetest

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

const (
	// KeysName is the file with the list of Key.
	KeysName = "expected-keys.json"
	// LaggingNode was stopped before a creation, a change of state and MissedEpochCount refreshes.
	LaggingNode      = 6
	MissedEpochCount = 3
)

// Key is a key as the binary that wrote the fixture reported it.
type Key struct {
	client.Key
	// The key was created with either RequestID or Label.
	RequestID, Label string
	// Xpub is empty for Ed25519.
	Xpub string
	// OwnerKey is the owner's private key in PKCS #8, or empty.
	OwnerKey []byte
}

// Fixture is an extracted archive.
type Fixture struct {
	// Directory is that of `dilmun cluster up`.
	Directory string
	WrittenAt time.Time
	Keys      []Key
}

// Extract unpacks the archive at path into a temporary directory.
func Extract(t testing.TB, path string) *Fixture {
	f := &Fixture{Directory: t.TempDir()}
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressor.Close()
	root, err := os.OpenRoot(f.Directory)
	require.NoError(t, err)
	defer root.Close()
	reader := tar.NewReader(decompressor)
	for header, err := reader.Next(); !errors.Is(err, io.EOF); header, err = reader.Next() {
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, root.WriteFile(header.Name, content, 0o600))
		if header.Name == KeysName {
			f.WrittenAt = header.ModTime
			require.NoError(t, json.Unmarshal(content, &f.Keys))
		}
	}
	return f
}

// ReadLogRows returns every row of a node's log store.
func (f *Fixture) ReadLogRows(t testing.TB, node int) (rows []kv.Write) {
	store, err := kv.OpenBolt(filepath.Join(f.Directory, "nodes", fmt.Sprint(node), "data", "log.db"))
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		rows = append(rows, kv.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	}))
	return rows
}
