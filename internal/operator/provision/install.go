package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/node"
)

// Installation is the result of InstallManifest for one node.
type Installation struct {
	Node       int    `json:"node"`
	ConfigPath string `json:"config"`
	// NeedsRestart is set if the node's ports changed. A running node picks up
	// a new certificate and topology by itself.
	NeedsRestart bool `json:"needs_restart"`
	// IsPending is set if the node was left alone, because its replacement is unconfirmed.
	IsPending bool `json:"-"`
}

// InstallManifest writes the manifest's certificates and topology for all nodes,
// and moves their listeners to the ports in the topology. It verifies the
// manifest against the operator key that InitNode recorded. It activates confirmed
// replacements, and writes nothing else unless every node is enrolled with the keys on this host.
func (h Host) InstallManifest(manifest *Manifest) ([]Installation, error) {
	numbers, err := h.listNodes()
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("%s holds no node; run `dilmun node init` with the same --dir first", h.Directory)
	}
	signed, err := manifest.GetTopology()
	if err != nil {
		return nil, err
	}
	if err := h.verifyTrustFiles(manifest, signed); err != nil {
		return nil, err
	}
	var pending []Installation
	for _, number := range slices.Clone(numbers) {
		if isPending, err := h.activateReplacement(manifest, number); err != nil {
			return nil, err
		} else if isPending {
			pending = append(pending, Installation{Node: number, IsPending: true})
			numbers = slices.DeleteFunc(numbers, func(other int) bool { return other == number })
		}
	}
	configs := make([]node.Config, len(numbers))
	for index, number := range numbers {
		if configs[index], err = h.verifyEnrollment(manifest, signed, number); err != nil {
			return nil, err
		}
	}
	if err := saveTrustFiles(h.Directory, manifest, signed); err != nil {
		return nil, err
	}
	installations := append(make([]Installation, len(numbers)), pending...)
	return installations, RunInParallel(len(numbers), func(index int) error {
		config := configs[index]
		hasMoved := moveListeners(&config, getPlacement(signed.GetMember(config.Node)).Port)
		installations[index] = Installation{Node: config.Node, ConfigPath: h.GetConfigPath(config.Node), NeedsRestart: hasMoved}
		if err := writeFile(config.TLS.CertificateFile, []byte(manifest.Nodes[config.Node].Certificate), publicMode); err != nil || !hasMoved {
			return err
		}
		return h.saveConfig(config, "")
	})
}

// verifyEnrollment returns the configuration of a node whose keys the manifest certifies.
func (h Host) verifyEnrollment(manifest *Manifest, signed *topology.Signed, number int) (node.Config, error) {
	if _, err := h.loadRequest(manifest, number, ""); errors.Is(err, fs.ErrNotExist) {
		return node.Config{}, fmt.Errorf("the manifest does not enroll the new node %d; run `dilmun node replace %[1]d --request FILE` and use the manifest that it writes", number)
	} else if err != nil {
		return node.Config{}, err
	}
	config, err := node.LoadConfig(h.GetConfigPath(number))
	if err != nil {
		return node.Config{}, err
	}
	if config.Node != number || config.OperatorPublicKey != manifest.OperatorKey {
		return node.Config{}, fmt.Errorf("%s has another node number than %d, or another operator_public_key than the manifest", h.GetConfigPath(number), number)
	}
	if number >= min(signed.GetNodeCount(), len(manifest.Nodes)) {
		return node.Config{}, fmt.Errorf("node %d is not enrolled in this manifest; run `dilmun fleet enroll` and use the manifest that it writes", number)
	}
	if _, err := pki.LoadKeyPair([]byte(manifest.Nodes[number].Certificate), config.TLS.KeyFile); err != nil {
		return node.Config{}, fmt.Errorf("the manifest does not certify %s (%w); run `dilmun node replace %d --request FILE` and use the manifest that it writes, "+
			"or remove %s if the seat has moved to another machine", config.TLS.KeyFile, err, number, h.GetNodeDirectory(number))
	}
	return config, nil
}

// verifyTrustFiles refuses a manifest that would change the host's CA without an order, or roll its topology back.
func (h Host) verifyTrustFiles(manifest *Manifest, signed *topology.Signed) error {
	caPath := filepath.Join(h.Directory, caName)
	expected, err := pki.ParseRoots([]byte(manifest.CACertificate))
	if err != nil {
		return err
	}
	trusted, err := pki.LoadRoots(caPath)
	if signed.CACertificates != "" {
		trusted, err = pki.ParseRoots([]byte(signed.CACertificates))
	}
	if err == nil && !trusted.IsEqual(expected) {
		return fmt.Errorf("the manifest's ca_certificate differs from %s, and no order has changed it; use the manifest of this cluster", caPath)
	}
	// A missing or damaged topology file is replaced.
	document, _ := inputfile.ReadText(filepath.Join(h.Directory, topologyName), topology.MaxDocumentSize)
	if installed, err := topology.Parse(document, manifest.OperatorKey); err == nil {
		if installed.Version > signed.Version {
			return fmt.Errorf("the manifest has topology version %d, but version %d is installed; copy the newest manifest", signed.Version, installed.Version)
		}
		return signed.CheckAuthority(installed.Authority)
	}
	return nil
}

// moveListeners gives config the ports from firstPort, and reports whether they differ.
func moveListeners(config *node.Config, firstPort int) bool {
	if _, port, _ := net.SplitHostPort(config.PeerListen); port == strconv.Itoa(firstPort) {
		return false
	}
	for offset, address := range [PortsPerNode]*string{&config.PeerListen, &config.APIListen, &config.AdminListen} {
		if host, _, err := net.SplitHostPort(*address); err == nil {
			*address = net.JoinHostPort(host, strconv.Itoa(firstPort+offset))
		}
	}
	return true
}
