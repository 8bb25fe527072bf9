package provision

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// Permissions of the files that this package writes.
const (
	publicMode    = 0o644
	secretMode    = 0o600
	directoryMode = 0o700
)

// maxManifestSize bounds a manifest in bytes. One of topology.MaxGroupCount groups has about 15 MiB.
const maxManifestSize = 64 << 20

// LockDirectory blocks until it holds an exclusive lock on a directory.
// Closing the result releases the lock.
func LockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for {
		if err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); !errors.Is(err, syscall.EINTR) {
			break
		}
	}
	if err != nil {
		directory.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return directory, nil
}

var writeFile = atomicfile.Write

func writeJSON(path string, value any, mode os.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'), mode)
}

// readJSON decodes a file whose "format" field must be formatVersion, or up to manifestFormat for a manifest.
func readJSON(path string, target any) error {
	text, err := inputfile.ReadText(path, maxManifestSize)
	if err != nil {
		return err
	}
	var header struct {
		Format        int
		CACertificate string `json:"ca_certificate"`
	}
	if err := json.Unmarshal(text, &header); err != nil {
		return fmt.Errorf("%s is not valid JSON, expected a file that dilmun wrote: %w", path, err)
	}
	maxFormat := formatVersion
	// A caller that expects another file than a manifest names the field that it lacks.
	if header.CACertificate != "" {
		maxFormat = manifestFormat
	}
	if header.Format != formatVersion && header.Format != maxFormat {
		return fmt.Errorf("%s has format %d, expected %d", path, header.Format, maxFormat)
	}
	if err := json.Unmarshal(text, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// CreateKeyFile writes a new Ed25519 key in PKCS #8. It replaces a file at path.
func CreateKeyFile(path string) (roster.Key, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(key)
	text, err := pki.EncodePrivateKey(key)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(text)
	return roster.GetPublicKey(key), writeFile(path, text, secretMode)
}
