package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// StageReplacement makes the keys of a node's successor, and returns its request.
// It erases nothing: InstallManifest does, once the group has applied the
// replacement. Until then, repeating it returns the same request.
func (h Host) StageReplacement(manifest *Manifest, number int, options InitOptions) (Request, error) {
	if err := manifest.ValidateNode(number); err != nil {
		return Request{}, err
	}
	directory := h.getKeystoreDirectory(number, options)
	// A request whose keystore was lost would enroll a member key that nobody has.
	if request, err := h.loadRequest(manifest, number, stagingName); !errors.Is(err, fs.ErrNotExist) && (err != nil || hasFile(filepath.Join(directory, stagingName))) {
		return request, err
	}
	if _, err := h.loadRequest(manifest, number, ""); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Request{}, err
	}
	// A configuration that does not load names no keystore.
	present, _ := node.LoadConfig(h.GetConfigPath(number))
	if directory != present.KeystoreDirectory && directory != h.GetKeystoreDirectory(number) && hasFile(filepath.Join(directory, keystore.FileName)) {
		return Request{}, fmt.Errorf("%s holds a keystore that %s does not name; check --keystore-dir and --dir", directory, h.GetConfigPath(number))
	}
	// An interrupted run may have left a keystore whose request was never written.
	if err := os.RemoveAll(filepath.Join(directory, stagingName)); err != nil {
		return Request{}, err
	}
	return h.createNode(manifest, number, options, stagingName)
}

// activateReplacement erases a stopped node in favour of the successor that the
// manifest enrolls, if there is one. isPending reports that the node stays,
// because the group may still need its shares. An interrupted run can be repeated.
func (h Host) activateReplacement(manifest *Manifest, number int) (isPending bool, err error) {
	request, err := h.loadRequest(manifest, number, stagingName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || !manifest.IsEnrolled(request) {
		return false, err
	}
	config, err := node.LoadConfig(h.getNodePath(number, stagingName, configName))
	if err != nil {
		return false, err
	}
	if config.OperatorPublicKey != manifest.OperatorKey {
		return false, fmt.Errorf("the new node %d was set up with another operator_public_key than the manifest's", number)
	}
	// The relative paths in a staged configuration start from the node directory.
	directory := config.KeystoreDirectory
	if inner, err := filepath.Rel(filepath.Join(h.Directory, "nodes"), directory); err == nil && filepath.IsLocal(inner) {
		directory = filepath.Join(h.Directory, inner)
	}
	staging := filepath.Join(directory, stagingName)
	if !hasFile(staging) {
		return false, fmt.Errorf("%s is missing; mount the volume of the keystores, or repeat `dilmun node init --replace %d`", staging, number)
	}
	if hasFile(filepath.Join(staging, keystore.FileName)) {
		present, _ := node.LoadConfig(h.GetConfigPath(number))
		if manifest.Nodes[number].Replaced != nil && (hasFile(h.getNodePath(number, dataName)) || hasFile(filepath.Join(directory, keystore.FileName))) {
			return true, nil
		}
		keystoreDirectories := []string{directory, cmp.Or(present.KeystoreDirectory, directory)}
		if manifest.Nodes[number].KeepsFormerDisks {
			err = h.archiveNode(number, fmt.Sprintf("%s%x", ArchivePrefix, request.MemberKey[:4]), keystoreDirectories)
		}
		if err == nil {
			err = h.eraseNode(number, keystoreDirectories...)
		}
		if err != nil {
			return false, err
		}
	}
	if err := moveFiles(staging, directory); err != nil {
		return false, err
	}
	// The staged request stays until the end, because it marks the activation as incomplete.
	for _, name := range []string{tlsKeyName, configName, requestName} {
		if err := copyFile(h.getNodePath(number, stagingName, name), h.getNodePath(number, name)); err != nil {
			return false, err
		}
	}
	if err := os.Remove(h.getNodePath(number, stagingName, requestName)); err != nil {
		return false, err
	}
	return false, errors.Join(os.RemoveAll(h.getNodePath(number, stagingName)), os.Remove(staging))
}

// ArchivePrefix starts the names of the subdirectories that keep a former machine's keystore and data. No command erases them.
const ArchivePrefix = "abandoned-"

// archiveNode moves a stopped node's keystores and data into subdirectories, each on its own volume.
func (h Host) archiveNode(number int, name string, keystoreDirectories []string) error {
	for _, directory := range append(slices.Compact(keystoreDirectories), h.GetDataDirectory(number)) {
		if !hasFile(directory) {
			continue
		}
		lock, err := vfs.OS{}.Lock(directory)
		if err != nil {
			return fmt.Errorf("node %d may be running; stop it first: %w", number, err)
		}
		entries, err := os.ReadDir(directory)
		err = errors.Join(err, lock.Close(), vfs.OS{}.MakeDirectory(filepath.Join(directory, name)))
		for _, entry := range entries {
			if entry.Name() == keystore.FileName || directory == h.GetDataDirectory(number) && !strings.HasPrefix(entry.Name(), ArchivePrefix) {
				err = errors.Join(err, os.Rename(filepath.Join(directory, entry.Name()), filepath.Join(directory, name, entry.Name())))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eraseNode destroys a stopped node's keystores, certificate and data.
func (h Host) eraseNode(number int, keystoreDirectories ...string) error {
	for _, directory := range keystoreDirectories {
		if err := eraseKeystore(directory); errors.Is(err, vfs.ErrLocked) {
			return fmt.Errorf("node %d is running; stop it first: %w", number, err)
		} else if err != nil {
			return err
		}
	}
	// The data directory may be a mount point, so only its content is removed.
	if err := (vfs.OS{}).MakeDirectory(h.GetDataDirectory(number)); err != nil {
		return err
	}
	entries, err := os.ReadDir(h.GetDataDirectory(number))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ArchivePrefix) {
			err = errors.Join(err, os.RemoveAll(h.getNodePath(number, dataName, entry.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(h.getNodePath(number, certificateName)))
}

func moveFiles(source, target string) error {
	entries, err := os.ReadDir(source)
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
	}
	return errors.Join(err, vfs.OS{}.SyncDirectory(target))
}

func copyFile(source, target string) error {
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	data, err := inputfile.ReadBytes(source, inputfile.MaxSize)
	if err != nil {
		return err
	}
	defer clear(data)
	return writeFile(target, data, info.Mode().Perm())
}

// eraseKeystore overwrites the keystore in place before it removes it, because
// free blocks would keep the sealing keys.
func eraseKeystore(directory string) error {
	path := filepath.Join(directory, keystore.FileName)
	file, err := vfs.OS{}.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	lock, err := vfs.OS{}.Lock(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(make([]byte, size), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Remove(path)
}
