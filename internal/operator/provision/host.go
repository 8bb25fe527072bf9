package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The files of one node.
const (
	configName      = "node.toml"
	tlsKeyName      = "tls.key"
	certificateName = "tls.crt"
	requestName     = "request.json"
	dataName        = "data"
	auditName       = "audit"
	// initMarkerName exists while InitNode runs. It holds the path of a keystore directory that had no keystore.
	initMarkerName = "init-in-progress"
	// stagingName is the subdirectory, of the node directory and of the keystore directory, for the node's successor.
	stagingName = "replacement"
)

// defaultMetricsHost is the default of `node init --metrics-host`.
const defaultMetricsHost = "127.0.0.1"

// Host is the state of all nodes on one machine:
//
//	Directory/{ca.crt,topology.json}
//	Directory/nodes/I/{node.toml,tls.key,tls.crt,request.json,topology-port,data/}
//	Directory/keystores/I/
type Host struct {
	// Directory is absolute.
	Directory string
	// CountHeldShards, if set, is called just before InstallManifest would erase a replaced node. Unless 4 other
	// members hold all the group's shardCount shards, that node is archived instead. shardCount is 0 if it is unknown.
	CountHeldShards func(node int) (shardCount int, isHeld bool)
}

// InitOptions are the parts of a node's configuration that the manifest does not determine.
type InitOptions struct {
	// KeystoreRoot is an absolute directory that replaces Directory/keystores.
	KeystoreRoot string
	// ListenHost is the IP address of the peer and API listeners. Empty selects all interfaces.
	ListenHost string
	// MetricsHost is the IP address of the metrics listener. Empty selects all interfaces.
	MetricsHost      string
	AllowCopyOnWrite bool
	EnablePprof      bool
}

// GetNodeDirectory returns the directory of a node's configuration.
func (h Host) GetNodeDirectory(number int) string {
	return filepath.Join(h.Directory, "nodes", strconv.Itoa(number))
}

func (h Host) getNodePath(number int, names ...string) string {
	return filepath.Join(h.GetNodeDirectory(number), filepath.Join(names...))
}

// GetConfigPath returns a node's configuration file.
func (h Host) GetConfigPath(number int) string { return h.getNodePath(number, configName) }

// GetDataDirectory returns a node's default data directory.
func (h Host) GetDataDirectory(number int) string { return h.getNodePath(number, dataName) }

// GetKeystoreDirectory returns a node's default keystore directory.
func (h Host) GetKeystoreDirectory(number int) string {
	return filepath.Join(h.Directory, "keystores", strconv.Itoa(number))
}

// listNodes returns the numbers of the nodes that InitNode has set up, in ascending order.
func (h Host) listNodes() ([]int, error) {
	entries, err := os.ReadDir(filepath.Join(h.Directory, "nodes"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var numbers []int
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil &&
			(hasFile(h.getNodePath(number, requestName)) || hasFile(h.getNodePath(number, stagingName, requestName))) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

func (h Host) loadRequest(manifest *Manifest, number int, subdirectory string) (request Request, err error) {
	if err := readJSON(h.getNodePath(number, subdirectory, requestName), &request); err != nil {
		return Request{}, err
	}
	if request.ClusterID != manifest.ClusterID || request.Node != number {
		return Request{}, fmt.Errorf("%s belongs to node %d of cluster %s, but the manifest is of cluster %s; use another directory or manifest",
			h.GetNodeDirectory(number), request.Node, request.ClusterID, manifest.ClusterID)
	}
	return request, nil
}

// InitNode makes a node's keystore, TLS key and configuration, and returns its
// request. For a node that it has set up before, it changes nothing and returns
// the same request, unless the TLS key is missing.
func (h Host) InitNode(manifest *Manifest, number int, options InitOptions) (Request, error) {
	if err := manifest.ValidateNode(number); err != nil {
		return Request{}, err
	}
	if err := (vfs.OS{}).MakeDirectory(h.GetNodeDirectory(number)); err != nil {
		return Request{}, err
	}
	lock, err := LockDirectory(h.GetNodeDirectory(number))
	if err != nil {
		return Request{}, err
	}
	defer lock.Close()
	if request, err := h.loadRequest(manifest, number, ""); err == nil {
		return h.replaceMissingTLSKey(manifest, request)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return Request{}, err
	}
	markerPath, directory := h.getNodePath(number, initMarkerName), h.getKeystoreDirectory(number, options)
	if !hasFile(filepath.Join(directory, keystore.FileName)) {
		if err := writeFile(markerPath, []byte(directory), publicMode); err != nil {
			return Request{}, err
		}
	}
	request, err := h.createNode(manifest, h.buildConfig(manifest, number, options), "")
	if err != nil {
		return Request{}, err
	}
	return request, os.RemoveAll(markerPath)
}

// replaceMissingTLSKey returns request, with a new TLS key if the node has lost its own. The member key stays.
func (h Host) replaceMissingTLSKey(manifest *Manifest, request Request) (Request, error) {
	// A configuration that does not load names no key.
	config, _ := node.LoadConfig(h.GetConfigPath(request.Node))
	if _, err := os.Lstat(config.TLS.KeyFile); config.TLS.KeyFile == "" || !errors.Is(err, fs.ErrNotExist) {
		return request, nil
	}
	keyPEM, requestPEM, err := pki.GenerateKey()
	if err != nil {
		return Request{}, err
	}
	defer clear(keyPEM)
	// The key comes last, so that an interrupted run is repeated.
	request.CertificateRequest = string(requestPEM)
	request.TLSKeySerial = max(request.TLSKeySerial, manifest.Nodes[request.Node].Request.TLSKeySerial) + 1
	if err := writeJSON(h.getNodePath(request.Node, requestName), request, publicMode); err != nil {
		return Request{}, err
	}
	return request, writeFile(config.TLS.KeyFile, keyPEM, secretMode)
}

// createKeystore returns the member key of a new keystore, or of the unused one that an interrupted InitNode has left.
func (h Host) createKeystore(number int, directory string) (roster.Key, error) {
	memberKey, err := keystore.Create(vfs.OS{}, directory)
	if err == nil {
		return roster.Key(memberKey), nil
	} else if !errors.Is(err, fs.ErrExist) {
		return roster.Key{}, err
	}
	if marker, _ := os.ReadFile(h.getNodePath(number, initMarkerName)); string(marker) != directory || hasFile(h.getNodePath(number, certificateName)) {
		return roster.Key{}, fmt.Errorf("%w; to enroll the node anew, add --replace %d", err, number)
	}
	return loadKeystoreMemberKey(directory)
}

func loadKeystoreMemberKey(directory string) (roster.Key, error) {
	// The node checks the file system when it starts.
	store, err := keystore.Open(vfs.OS{}, directory, keystore.Options{AllowCopyOnWrite: true})
	if err != nil {
		return roster.Key{}, err
	}
	current, pending := store.GetMemberKeys()
	defer clear(current)
	clear(pending)
	return roster.GetPublicKey(current), store.Close()
}

// createNode writes a node's files into the given subdirectory of its node directory and of its keystore directory.
func (h Host) createNode(manifest *Manifest, config node.Config, subdirectory string) (Request, error) {
	number := config.Node
	if err := config.Validate(); err != nil {
		return Request{}, err
	}
	memberKey, err := h.createKeystore(number, filepath.Join(config.KeystoreDirectory, subdirectory))
	if err != nil {
		return Request{}, err
	}
	if err := (vfs.OS{}).MakeDirectory(h.getNodePath(number, cmp.Or(subdirectory, dataName))); err != nil {
		return Request{}, err
	}
	keyPEM, requestPEM, err := pki.GenerateKey()
	if err != nil {
		return Request{}, err
	}
	defer clear(keyPEM)
	if err := errors.Join(writeFile(h.getNodePath(number, subdirectory, tlsKeyName), keyPEM, secretMode), h.saveConfigAndPort(manifest, config, subdirectory)); err != nil {
		return Request{}, err
	}
	// The request comes last, because it marks the node as complete.
	request := Request{Format: formatVersion, ClusterID: manifest.ClusterID, Node: number, MemberKey: memberKey, CertificateRequest: string(requestPEM)}
	if subdirectory == stagingName {
		request.ReplacementSerial = manifest.getNextReplacementSerial(number)
	}
	return request, writeJSON(h.getNodePath(number, subdirectory, requestName), request, publicMode)
}

func (h Host) saveConfigAndPort(manifest *Manifest, config node.Config, subdirectory string) error {
	port := manifest.Nodes[config.Node].Port
	if !strings.HasSuffix(config.PeerListen, ":"+strconv.Itoa(port)) {
		// A successor has the listeners of the present node.
		port = h.loadTopologyPort(manifest, config.Node)
	}
	return errors.Join(h.saveConfig(config, subdirectory), h.saveTopologyPort(config.Node, subdirectory, port))
}

func (h Host) getKeystoreDirectory(number int, options InitOptions) string {
	if options.KeystoreRoot == "" {
		return h.GetKeystoreDirectory(number)
	}
	return filepath.Join(options.KeystoreRoot, strconv.Itoa(number))
}

func (h Host) buildConfig(manifest *Manifest, number int, options InitOptions) node.Config {
	port := manifest.Nodes[number].Port
	listeners := Placement{Host: options.ListenHost, Port: port}.GetAddresses()
	return node.Config{
		Node:              number,
		PeerListen:        listeners.Peer,
		APIListen:         listeners.API,
		AdminListen:       Placement{Host: options.MetricsHost, Port: port}.GetAddresses().Metrics,
		EnablePprof:       options.EnablePprof,
		DataDirectory:     h.GetDataDirectory(number),
		KeystoreDirectory: h.getKeystoreDirectory(number, options),
		AllowCopyOnWrite:  options.AllowCopyOnWrite,
		OperatorPublicKey: manifest.OperatorKey,
		TopologyFile:      filepath.Join(h.Directory, topologyName),
		TLS: pki.Files{
			CAFile:          filepath.Join(h.Directory, caName),
			CertificateFile: h.getNodePath(number, certificateName),
			KeyFile:         h.getNodePath(number, tlsKeyName),
		},
	}
}

// buildSuccessorConfig keeps each setting of the node on this host that options do not change, except the paths of its TLS key and certificate.
func (h Host) buildSuccessorConfig(manifest *Manifest, number int, options InitOptions) node.Config {
	generated := h.buildConfig(manifest, number, options)
	config, err := node.LoadConfig(h.GetConfigPath(number))
	if err != nil || config.Node != number || config.OperatorPublicKey != manifest.OperatorKey {
		return generated
	}
	config.TLS.CertificateFile, config.TLS.KeyFile = generated.TLS.CertificateFile, generated.TLS.KeyFile
	config.AllowCopyOnWrite, config.EnablePprof = config.AllowCopyOnWrite || options.AllowCopyOnWrite, config.EnablePprof || options.EnablePprof
	// InstallManifest does not clear a log that may be another node's.
	if hasFile(filepath.Join(config.DataDirectory, "log.db")) && node.ListStoreNames(config.DataDirectory, manifest.ClusterID, number) == nil {
		config.DataDirectory = generated.DataDirectory
	}
	if options.KeystoreRoot != "" {
		config.KeystoreDirectory = generated.KeystoreDirectory
	}
	if options.ListenHost != "" {
		config.PeerListen, config.APIListen = generated.PeerListen, generated.APIListen
	}
	if options.MetricsHost != "" && options.MetricsHost != defaultMetricsHost {
		config.AdminListen = generated.AdminListen
	}
	return config
}

// saveConfig writes the paths inside h.Directory as relative ones, so that the directory can move.
func (h Host) saveConfig(config node.Config, subdirectory string) error {
	for _, path := range []*string{
		&config.DataDirectory, &config.KeystoreDirectory, &config.TopologyFile,
		&config.TLS.CAFile, &config.TLS.CertificateFile, &config.TLS.KeyFile,
	} {
		if inner, err := filepath.Rel(h.Directory, *path); err == nil && filepath.IsLocal(inner) {
			if *path, err = filepath.Rel(h.GetNodeDirectory(config.Node), *path); err != nil {
				return err
			}
		}
	}
	text, err := config.Marshal()
	if err != nil {
		return err
	}
	return writeFile(h.getNodePath(config.Node, subdirectory, configName), text, publicMode)
}
