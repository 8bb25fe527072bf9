package provision

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const configSourceName = "config-source.json"

// configSource holds the inputs from which StageReplacement has built a successor's configuration.
type configSource struct {
	Format       int         `json:"format"`
	Options      InitOptions `json:"options"`
	ConfigDigest string      `json:"config_digest"`
}

func (h Host) computeConfigDigest(number int) string {
	text, _ := inputfile.ReadBytes(h.GetConfigPath(number), inputfile.MaxSize) // A new machine has no configuration.
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

func (h Host) saveConfigSource(number int, options InitOptions) error {
	if err := (vfs.OS{}).MakeDirectory(h.getNodePath(number, stagingName)); err != nil {
		return err
	}
	source := configSource{Format: formatVersion, Options: options, ConfigDigest: h.computeConfigDigest(number)}
	return writeJSON(h.getNodePath(number, stagingName, configSourceName), source, publicMode)
}

// updateStagedConfig builds the successor's configuration again if that of the present node has changed since StageReplacement.
// The keystore directory stays, because it holds the successor's keystore.
func (h Host) updateStagedConfig(manifest *Manifest, staged node.Config) error {
	var source configSource
	// A release up to 6f5d503 has staged no such file.
	if err := readJSON(h.getNodePath(staged.Node, stagingName, configSourceName), &source); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || source.ConfigDigest == h.computeConfigDigest(staged.Node) {
		return err
	}
	// A configuration that does not load has no setting to keep.
	if present, _ := node.LoadConfig(h.GetConfigPath(staged.Node)); present.OperatorPublicKey != manifest.OperatorKey {
		return nil
	}
	config := h.buildSuccessorConfig(manifest, staged.Node, source.Options)
	config.KeystoreDirectory = staged.KeystoreDirectory
	return h.saveConfigAndPort(manifest, config, stagingName)
}

// followMovedKeystore gives the successor the present node's keystore directory, if its staged keystore has been moved there.
func (h Host) followMovedKeystore(manifest *Manifest, number int) error {
	request, requestErr := h.loadRequest(manifest, number, stagingName)
	staged, stagedErr := h.loadStagedConfig(number)
	present, presentErr := node.LoadConfig(h.GetConfigPath(number))
	if errors.Join(requestErr, stagedErr, presentErr) == nil && staged.KeystoreDirectory != present.KeystoreDirectory {
		// That directory may instead hold the keystore of an earlier request.
		if memberKey, _ := loadKeystoreMemberKey(filepath.Join(present.KeystoreDirectory, stagingName)); memberKey == request.MemberKey {
			staged.KeystoreDirectory = present.KeystoreDirectory
			return h.saveConfig(staged, stagingName)
		}
	}
	return nil
}
