package provision

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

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
	// IsFormer is set if the node was left alone, because another machine has its seat.
	IsFormer bool `json:"former,omitempty"`
	// Warning names a configured topology_file that could not be updated.
	Warning string `json:"warning,omitempty"`
}

// InstallManifest writes the manifest's certificates and topology for all nodes,
// and moves their listeners to the ports in the topology. It verifies the
// manifest against the operator key that InitNode recorded. It activates confirmed
// replacements, and writes nothing else if it certifies other keys than a node has. A node of which it knows nothing does not keep the others from their certificates.
func (h Host) InstallManifest(manifest *Manifest) ([]Installation, error) {
	numbers, err := h.listNodes()
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("%s holds no node; run `dilmun node init` with the same --dir first", h.Directory)
	}
	lock, err := h.lockNodes()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	signed, err := manifest.GetTopology()
	if err != nil {
		return nil, err
	}
	if err := h.verifyTrustFiles(manifest, signed); err != nil {
		return nil, err
	}
	var skipped []Installation
	var unknownErr error
	for _, number := range slices.Clone(numbers) {
		isPending, err := h.activateReplacement(manifest, number)
		switch {
		case err != nil:
			return nil, err
		case number >= min(signed.GetNodeCount(), len(manifest.Nodes)):
			unknownErr = errors.Join(unknownErr, newUnenrolledError(number))
		case isPending || h.isBeingReplaced(manifest, number):
			skipped = append(skipped, Installation{Node: number, IsPending: true})
		case h.isSeatElsewhere(manifest, signed.GetMember(number).Replacement, number):
			skipped = append(skipped, Installation{Node: number, IsFormer: true})
		case manifest.Nodes[number].Request == Request{} && hasFile(h.getNodePath(number, requestName)):
			unknownErr = errors.Join(unknownErr, manifest.newMissingCertificateError(number))
		default:
			continue
		}
		numbers = slices.DeleteFunc(numbers, func(other int) bool { return other == number })
	}
	if unknownErr != nil && len(numbers) == 0 {
		return nil, unknownErr
	} else if unknownErr != nil {
		unknownErr = fmt.Errorf("nodes %v are installed, but %w", numbers, unknownErr)
	}
	configs, certificates := make([]node.Config, len(numbers)), make([][]byte, len(numbers))
	for index, number := range numbers {
		if configs[index], err = h.verifyEnrollment(manifest, number); err != nil {
			return nil, err
		}
		if certificates[index], err = selectCertificate(manifest, configs[index]); err != nil {
			return nil, err
		}
	}
	hasMoved := make([]bool, len(configs))
	if err := RunInParallel(len(configs), func(index int) (err error) {
		hasMoved[index], err = h.followTopologyPort(manifest, signed, configs[index])
		return err
	}); err != nil {
		return nil, err
	}
	if err := saveTrustFiles(h.Directory, manifest, signed); err != nil {
		return nil, err
	}
	warnings := make([]string, len(configs))
	for index, config := range configs {
		if warnings[index], err = h.saveConfiguredTrustFiles(config, manifest, signed); err != nil {
			return nil, err
		}
	}
	installations := append(make([]Installation, len(numbers)), skipped...)
	err = RunInParallel(len(numbers), func(index int) error {
		config := configs[index]
		installations[index] = Installation{Node: config.Node, ConfigPath: h.GetConfigPath(config.Node), NeedsRestart: hasMoved[index], Warning: warnings[index]}
		return writeFile(config.TLS.CertificateFile, certificates[index], publicMode)
	})
	return installations, cmp.Or(err, unknownErr)
}

// isSeatElsewhere reports whether order, the last one for a seat, shows that no machine of this host has the seat or awaits it.
func (h Host) isSeatElsewhere(manifest *Manifest, order topology.Replacement, number int) bool {
	present, err := h.loadRequest(manifest, number, "")
	if errors.Is(err, fs.ErrNotExist) {
		staged, err := h.loadRequest(manifest, number, stagingName)
		return err == nil && order.Serial >= max(1, staged.ReplacementSerial) && (order.MemberKey != staged.MemberKey || order.IsWithdrawn)
	}
	if err != nil || manifest.Nodes[number].Request != (Request{}) {
		return err == nil && manifest.isFormerMachine(present)
	}
	// Another copy of the operator directory gave the order. A reversal skips the share check, and follows the order that displaced its machine.
	mayBeReversal := order.SkipsShareCheck && order.Serial > present.ReplacementSerial+1
	return order.Serial >= max(1, present.ReplacementSerial) && order.MemberKey != present.MemberKey && !order.IsWithdrawn && !mayBeReversal
}

// saveConfiguredTrustFiles updates a node's topology_file and tls.ca_file if they are not the host's. It keeps a newer topology, and its CA.
// Only a ca_file that needs a change must be writable, because the node would refuse its new certificate. Its peers send it the topology.
func (h Host) saveConfiguredTrustFiles(config node.Config, manifest *Manifest, signed *topology.Signed) (warning string, err error) {
	// A missing or damaged topology file is replaced.
	document, _ := inputfile.ReadText(config.TopologyFile, topology.MaxDocumentSize)
	installed, _ := topology.Parse(document, manifest.OperatorKey)
	if installed != nil && (installed.Version > signed.Version || !signed.HasOperatorsOf(installed)) && !installed.MayBeRefusedTerm(signed) {
		return "", nil
	}
	if config.TLS.CAFile != filepath.Join(h.Directory, caName) && signed.CACertificates != "" && !hasRoots(config.TLS.CAFile, signed.CACertificates) {
		if err := writeFile(config.TLS.CAFile, []byte(signed.CACertificates), publicMode); err != nil {
			return "", fmt.Errorf("an order has changed the CA, but the ca_file of node %d cannot be updated; copy %s to it and repeat the command: %w", config.Node, filepath.Join(h.Directory, caName), err)
		}
	}
	if config.TopologyFile == filepath.Join(h.Directory, topologyName) || installed != nil && installed.ID == signed.ID {
		return "", nil
	}
	if err := writeFile(config.TopologyFile, signed.Document, publicMode); err != nil {
		return fmt.Sprintf("the topology_file %s is not updated (%v); copy %s to it", config.TopologyFile, err, filepath.Join(h.Directory, topologyName)), nil
	}
	return "", nil
}

// hasRoots reports whether the file at path holds exactly the CAs of certificatesPEM.
func hasRoots(path, certificatesPEM string) bool {
	actual, loadErr := pki.LoadRoots(path)
	expected, parseErr := pki.ParseRoots([]byte(certificatesPEM))
	return loadErr == nil && parseErr == nil && actual.IsEqual(expected)
}

// selectCertificate returns the manifest's certificate, which the node must accept, or the installed one if that is valid and
// either alone names the node's host or was issued later.
func selectCertificate(manifest *Manifest, config node.Config) ([]byte, error) {
	roots, err := pki.ParseRoots([]byte(manifest.CACertificate))
	if err != nil {
		return nil, err
	}
	verifyCertificate := func(certificatePEM []byte) (*x509.Certificate, error) {
		keyPair, err := pki.LoadKeyPair(certificatePEM, config.TLS.KeyFile)
		if err != nil {
			return nil, err
		}
		return keyPair.Leaf, roots.VerifyNode(keyPair.Leaf, config.Node)
	}
	offered := []byte(manifest.Nodes[config.Node].Certificate)
	offeredLeaf, err := verifyCertificate(offered)
	if err != nil {
		return nil, fmt.Errorf("node %d would refuse the manifest's certificate (%w); copy the newest manifest, or run `dilmun fleet renew` and use the manifest that it writes", config.Node, err)
	}
	// A missing or damaged file is replaced.
	installed, _ := inputfile.ReadText(config.TLS.CertificateFile, inputfile.MaxSize)
	// After a discarded set-address, the manifest has the certificate for that order's host.
	hasHost := func(leaf *x509.Certificate) bool { return leaf.VerifyHostname(manifest.Nodes[config.Node].Host) == nil }
	if leaf, err := verifyCertificate(installed); err == nil && (leaf.NotBefore.After(offeredLeaf.NotBefore) || hasHost(leaf) && !hasHost(offeredLeaf)) {
		return installed, nil
	}
	return offered, nil
}

func (m *Manifest) newMissingCertificateError(number int) error {
	if m.Nodes[number].Request == (Request{}) {
		return fmt.Errorf("%s lacks the request of node %d, which was enrolled after this copy of the operator directory was made; restore the newest copy, "+
			"or pass nodes/%[2]d/%[3]s of its running machine to `dilmun node replace %[2]d --request FILE`, which then only records it", manifestName, number, requestName)
	}
	return fmt.Errorf("%s has no certificate of node %d; run `dilmun fleet renew` and use the manifest that it writes", manifestName, number)
}

func newUnenrolledError(number int) error {
	return fmt.Errorf("node %d is not enrolled in this manifest; run `dilmun fleet enroll` and use the manifest that it writes", number)
}

// verifyEnrollment returns the configuration of a node whose keys the manifest certifies.
func (h Host) verifyEnrollment(manifest *Manifest, number int) (node.Config, error) {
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
	if manifest.Nodes[number].Certificate == "" {
		return node.Config{}, manifest.newMissingCertificateError(number)
	}
	if _, err := pki.LoadKeyPair([]byte(manifest.Nodes[number].Certificate), config.TLS.KeyFile); err != nil {
		return node.Config{}, fmt.Errorf("the manifest does not certify %s (%w); if that key was lost, pass the request of `dilmun node init` to `dilmun fleet enroll`; otherwise run `dilmun node replace %d --request FILE` and use the manifest that it writes, "+
			"or remove %s if the seat has moved to another machine that `dilmun status` shows as current", config.TLS.KeyFile, err, number, h.GetNodeDirectory(number))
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
	// A missing or damaged topology file is replaced.
	document, _ := inputfile.ReadText(filepath.Join(h.Directory, topologyName), topology.MaxDocumentSize)
	installed, installedErr := topology.Parse(document, manifest.OperatorKey)
	trusted, err := pki.LoadRoots(caPath)
	if signed.CACertificates != "" {
		trusted, err = pki.ParseRoots([]byte(signed.CACertificates))
	} else if err == nil && installedErr == nil && installed.CACertificates != "" {
		// The nodes may have refused the order that added a CA. A manifest that only removes one makes the host trust nothing new.
		if extended, _ := pki.ParseRoots([]byte(installed.CACertificates + "\n" + manifest.CACertificate)); trusted.IsEqual(extended) {
			trusted = expected
		}
	}
	if err == nil && !trusted.IsEqual(expected) {
		return fmt.Errorf("the manifest's ca_certificate differs from %s, and no order has changed it; use the manifest of this cluster", caPath)
	}
	if installedErr == nil && !installed.MayBeRefusedTerm(signed) {
		if installed.Version > signed.Version {
			return fmt.Errorf("the manifest has topology version %d, but version %d is installed; copy the newest manifest", signed.Version, installed.Version)
		}
		return signed.CheckAuthority(installed.Authority)
	}
	return nil
}
