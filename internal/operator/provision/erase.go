package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// StageReplacement makes the keys of a node's successor, and returns its request.
// It erases nothing: InstallManifest does, once the group has applied the
// replacement. Until then, repeating it returns the same request, unless manifest has withdrawn that.
func (h Host) StageReplacement(manifest *Manifest, number int, options InitOptions) (Request, error) {
	if err := manifest.ValidateNode(number); err != nil {
		return Request{}, err
	}
	if err := (vfs.OS{}).MakeDirectory(filepath.Join(h.Directory, "nodes")); err != nil {
		return Request{}, err
	}
	lock, err := h.lockNodes()
	if err != nil {
		return Request{}, err
	}
	defer lock.Close()
	if err := h.followMovedKeystore(manifest, number); err != nil {
		return Request{}, err
	}
	config := h.buildSuccessorConfig(manifest, number, options)
	if staged, err := h.loadStagedConfig(number); err == nil && options.KeystoreRoot == "" {
		config.KeystoreDirectory = staged.KeystoreDirectory
	}
	directory := config.KeystoreDirectory
	switch request, err := h.loadRequest(manifest, number, stagingName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return request, err
	// The keys of a withdrawn replacement were never rotated, so every copy of the disk since then has them.
	case manifest.isWithdrawn(request), manifest.isFormerMachine(request):
	// A request whose keystore was lost would enroll a member key that nobody has.
	case hasFile(filepath.Join(directory, stagingName)):
		if manifest.IsEnrolled(request) || !hasFile(filepath.Join(directory, stagingName, keystore.FileName)) {
			return request, nil
		}
		// No node has run with a keystore that is still staged.
		request.ReplacementSerial = max(request.ReplacementSerial, manifest.getNextReplacementSerial(number))
		return request, writeJSON(h.getNodePath(number, stagingName, requestName), request, publicMode)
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
	if err := errors.Join(vfs.OS{}.Remove(h.getNodePath(number, stagingName, requestName)), os.RemoveAll(filepath.Join(directory, stagingName))); err != nil {
		return Request{}, err
	}
	if err := h.saveConfigSource(number, options); err != nil {
		return Request{}, err
	}
	return h.createNode(manifest, config, stagingName)
}

// getNextReplacementSerial returns 1 for a node that the topology lacks.
func (m *Manifest) getNextReplacementSerial(number int) uint64 {
	if signed, err := m.GetTopology(); err == nil && number < signed.GetNodeCount() {
		return signed.GetMember(number).Replacement.Serial + 1
	}
	return 1
}

// isWithdrawn reports whether the seat's last replace order named request, and no longer enrolls it.
func (m *Manifest) isWithdrawn(request Request) bool {
	signed, err := m.GetTopology()
	return err == nil && request.Node < signed.GetNodeCount() && signed.GetMember(request.Node).Replacement.MemberKey == request.MemberKey && !m.IsEnrolled(request)
}

// lockNodes excludes other commands that stage or activate a replacement. One of them
// could otherwise erase a keystore that another has put in place since its check.
func (h Host) lockNodes() (io.Closer, error) {
	lock, err := vfs.OS{}.Lock(filepath.Join(h.Directory, "nodes"))
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("another `dilmun node install` or `dilmun node init --replace` is running in %s; repeat this command after it has ended", h.Directory)
	}
	return lock, err
}

// isBeingReplaced reports whether this host has the former machine of a seat whose replacement is unconfirmed.
func (h Host) isBeingReplaced(manifest *Manifest, number int) bool {
	request, err := h.loadRequest(manifest, number, "")
	return err == nil && manifest.ValidateNode(number) == nil && manifest.Nodes[number].Replaced != nil && manifest.Nodes[number].Replaced.Request.CertificateRequest == request.CertificateRequest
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
	if err := h.followMovedKeystore(manifest, number); err != nil {
		return false, err
	}
	config, err := h.loadStagedConfig(number)
	if err != nil {
		return false, err
	}
	if config.OperatorPublicKey != manifest.OperatorKey {
		return false, fmt.Errorf("the new node %d was set up with another operator_public_key than the manifest's", number)
	}
	directory := config.KeystoreDirectory
	staging := filepath.Join(directory, stagingName)
	if !hasFile(staging) {
		return false, fmt.Errorf("%s is missing; mount the volume of the keystores, or repeat `dilmun node init --replace %d`", staging, number)
	}
	if hasFile(filepath.Join(staging, keystore.FileName)) {
		// The node's directories may be configured or unmounted, so its configuration alone shows that it exists.
		hasFormerNode := slices.ContainsFunc([]string{h.GetConfigPath(number), h.getNodePath(number, requestName), h.GetDataDirectory(number), filepath.Join(directory, keystore.FileName)}, hasFile)
		if manifest.Nodes[number].Replaced != nil && hasFormerNode {
			return true, nil
		}
		if err := h.updateStagedConfig(manifest, config); err != nil {
			return false, err
		}
		present, _ := node.LoadConfig(h.GetConfigPath(number))
		if err := checkNodeStopped(number, cmp.Or(present.TLS.KeyFile, h.getNodePath(number, tlsKeyName))); err != nil {
			return false, err
		}
		keystoreDirectories := slices.Compact([]string{cmp.Or(present.KeystoreDirectory, directory), directory})
		if err := h.retireNode(manifest, request, hasFormerNode, present.DataDirectory, keystoreDirectories); err != nil {
			return false, err
		}
	}
	if err := moveFiles(staging, directory); err != nil {
		return false, err
	}
	port, _ := os.ReadFile(h.getNodePath(number, stagingName, topologyPortName)) // A release has staged none.
	if err := writeFile(h.getNodePath(number, topologyPortName), []byte(cmp.Or(string(port), "0")), publicMode); err != nil {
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

// retireNode erases the former machine of request's seat, or archives what the group may need of it.
// The first of keystoreDirectories is that machine's, and the last the successor's. dataDirectory is empty unless it is configured.
func (h Host) retireNode(manifest *Manifest, request Request, hasFormerNode bool, dataDirectory string, keystoreDirectories []string) (err error) {
	number, keepsDisks := request.Node, manifest.Nodes[request.Node].KeepsFormerDisks
	shardCount, isHeld := 0, !keepsDisks
	if hasFormerNode && h.CountHeldShards != nil {
		shardCount, isHeld = h.CountHeldShards(number)
	}
	archiveName, successorArchiveName := "", fmt.Sprintf("%s%x", ArchivePrefix, request.MemberKey[:4])
	archive, directory := filepath.Join(keystoreDirectories[0], successorArchiveName), keystoreDirectories[len(keystoreDirectories)-1]
	former := node.LocateFormerMachine(keystoreDirectories[0], cmp.Or(dataDirectory, h.GetDataDirectory(number)), manifest.ClusterID, number)
	// An interrupted run may have made the archive, and moved only a part of the data.
	if keepsDisks || !isHeld || hasFile(archive) || former.MayHaveOtherShares(shardCount) {
		archiveName = successorArchiveName
		err = h.archiveNode(number, archiveName, keystoreDirectories)
	}
	if err == nil && hasFile(filepath.Join(directory, successorArchiveName)) {
		err = nodestore.MarkErasable(directory, archive)
	}
	if err == nil {
		err = h.eraseNode(number, keystoreDirectories...)
	}
	if err == nil && dataDirectory != "" {
		err = clearConfiguredStores(dataDirectory, node.ListStoreNames(dataDirectory, manifest.ClusterID, number), archiveName)
	}
	if err == nil && isHeld && shardCount > 0 {
		former.KeystoreDirectory, former.DataDirectory = archive, filepath.Join(former.DataDirectory, successorArchiveName)
		_, err = former.EraseHeldShares(shardCount)
	}
	return err
}

// checkNodeStopped returns an error if a process has locked tlsKeyPath, as a node does until it exits.
func checkNodeStopped(number int, tlsKeyPath string) error {
	lock, err := vfs.OS{}.Lock(tlsKeyPath)
	if err == nil {
		return lock.Close()
	}
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("node %d is running; stop it first: %w", number, err)
	}
	return nil // The stores' locks decide for a file that is missing or unreadable.
}

// loadStagedConfig loads a copy in the node directory, from which its relative paths start.
func (h Host) loadStagedConfig(number int) (node.Config, error) {
	path := h.getNodePath(number, stagingName+"-"+configName)
	if err := copyFile(h.getNodePath(number, stagingName, configName), path); err != nil {
		return node.Config{}, err
	}
	config, err := node.LoadConfig(path)
	return config, errors.Join(err, os.Remove(path))
}

// ArchivePrefix starts the names of the subdirectories that keep a former machine's keystore and data.
const ArchivePrefix = nodestore.ArchivePrefix

// isNodeData reports whether an entry of the data directory belongs to the present machine. On a mount point, root owns lost+found.
func isNodeData(name string) bool {
	return !strings.HasPrefix(name, ArchivePrefix) && name != "lost+found"
}

// archiveNode moves a stopped node's keystores and data into subdirectories, each on its own volume.
// It copies the files that identify the machine too, which a reversal of the replacement needs.
func (h Host) archiveNode(number int, name string, keystoreDirectories []string) error {
	for _, file := range []string{tlsKeyName, certificateName, configName, requestName} {
		if !hasFile(h.getNodePath(number, file)) {
			continue
		}
		if err := errors.Join(vfs.OS{}.MakeDirectory(h.getNodePath(number, name)), copyFile(h.getNodePath(number, file), h.getNodePath(number, name, file))); err != nil {
			return err
		}
	}
	for _, directory := range append(keystoreDirectories, h.GetDataDirectory(number)) {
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
			if entry.Name() == keystore.FileName || directory == h.GetDataDirectory(number) && isNodeData(entry.Name()) {
				err = errors.Join(err, os.Rename(filepath.Join(directory, entry.Name()), filepath.Join(directory, name, entry.Name())))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eraseNode destroys a stopped node's keystores, certificate and data. The audit log holds no secret, and stays.
func (h Host) eraseNode(number int, keystoreDirectories ...string) error {
	for _, directory := range keystoreDirectories {
		if err := keystore.EraseFile(directory); errors.Is(err, vfs.ErrLocked) {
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
		if isNodeData(entry.Name()) && entry.Name() != auditName {
			err = errors.Join(err, os.RemoveAll(h.getNodePath(number, dataName, entry.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(h.getNodePath(number, certificateName)))
}

// clearConfiguredStores moves the entries names of directory into its subdirectory archiveName, or removes them if that is empty.
// A configured data directory may hold other files, which stay.
func clearConfiguredStores(directory string, names []string, archiveName string) (err error) {
	for _, name := range names {
		if archiveName == "" {
			err = os.RemoveAll(filepath.Join(directory, name))
		} else if err = (vfs.OS{}).MakeDirectory(filepath.Join(directory, archiveName)); err == nil {
			err = os.Rename(filepath.Join(directory, name), filepath.Join(directory, archiveName, name))
		}
		if err != nil {
			break
		}
	}
	return err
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

// HasStagedSuccessor reports whether this host has the keys of the machine that manifest enrolls in a seat, and has not installed them.
func (h Host) HasStagedSuccessor(manifest *Manifest, number int) bool {
	request, err := h.loadRequest(manifest, number, stagingName)
	return err == nil && manifest.IsEnrolled(request)
}
