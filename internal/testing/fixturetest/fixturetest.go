// Package fixturetest reads the archives of stopped clusters in test/testdata. Only tests may import it.
package fixturetest

import (
	"archive/tar"
	"bytes"
	"crypto/ed25519"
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
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
)

const (
	// KeysName is the file with the list of Key.
	KeysName = "expected-keys.json"
	// OrdersName is the file with Orders, from format 5 on.
	OrdersName = "expected-orders.json"
	// LaggingNode was stopped before a creation, a change of state and MissedEpochCount refreshes.
	LaggingNode      = 6
	MissedEpochCount = 3
)

// Key is a key as the binary that wrote the fixture reported it.
type Key struct {
	client.Key
	// The key was created with RequestID, Label or both.
	RequestID, Label string
	// Xpub is empty for Ed25519.
	Xpub string
	// OwnerKey is the owner's private key in PKCS #8, or empty.
	OwnerKey []byte
	// SessionGeneration is empty unless the key's sessions were revoked.
	SessionGeneration []byte
	// SessionReadAt is zero before format 6, from which on a generation serves for 30 days.
	SessionReadAt time.Time `json:",omitzero"`
}

// Orders describes the effect of the operator's orders.
type Orders struct {
	// Members holds the orders for each seat.
	Members     [seat.Count]topology.Member
	Credentials []Credential
}

// Credential may sign with the keys of one namespace, unless it is revoked.
type Credential struct {
	ID, Namespace string
	PrivateKey    ed25519.PrivateKey
	IsRevoked     bool
}

// Fixture is an extracted archive.
type Fixture struct {
	// Directory is that of `dilmun cluster up`.
	Directory string
	WrittenAt time.Time
	Keys      []Key
	// Orders is nil before format 5.
	Orders *Orders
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
		switch header.Name {
		case OrdersName:
			require.NoError(t, json.Unmarshal(content, &f.Orders))
		case KeysName:
			f.WrittenAt = header.ModTime
			require.NoError(t, json.Unmarshal(content, &f.Keys))
		}
	}
	return f
}

// GetDataDirectory returns the path of a node's data directory.
func (f *Fixture) GetDataDirectory(node int) string {
	return filepath.Join(f.Directory, "nodes", fmt.Sprint(node), "data")
}

// ReadLogRows returns every row of a node's log store.
func (f *Fixture) ReadLogRows(t testing.TB, node int) (rows []kv.Write) {
	store, err := kv.OpenBolt(filepath.Join(f.GetDataDirectory(node), "log.db"))
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		rows = append(rows, kv.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	}))
	return rows
}
