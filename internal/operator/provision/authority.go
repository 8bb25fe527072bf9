package provision

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// loadAuthority returns the CA that issues certificates. Its key is whichever
// ca*.key matches, so that a proposed replacement overwrites no key in use.
func (o *Operator) loadAuthority() (*pki.Authority, error) {
	entries, err := os.ReadDir(o.directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if isKey, _ := filepath.Match("ca*.key", entry.Name()); !isKey {
			continue
		}
		keyPEM, err := inputfile.ReadText(filepath.Join(o.directory, entry.Name()), inputfile.MaxSize)
		if err != nil {
			return nil, err
		}
		authority, err := pki.ParseAuthority([]byte(o.GetIssuerCertificate()), keyPEM)
		if clear(keyPEM); err == nil {
			return authority, nil
		}
	}
	return nil, fmt.Errorf("no ca*.key in %s is the key of the cluster's CA; restore it, or run `dilmun fleet replace-ca`", o.directory)
}

// GetIssuerCertificate returns the PEM certificate of the CA that issues the nodes' certificates.
func (o *Operator) GetIssuerCertificate() string {
	block, _ := pem.Decode([]byte(o.Manifest.CACertificate))
	if block == nil {
		return ""
	}
	return string(pem.EncodeToMemory(block))
}

func (o *Operator) issueCertificate(node int, validity time.Duration) error {
	entry := &o.Manifest.Nodes[node]
	if entry.Request.CertificateRequest == "" {
		return o.Manifest.newMissingCertificateError(node)
	}
	authority, err := o.loadAuthority()
	if err != nil {
		return err
	}
	certificate, err := authority.IssueCertificate([]byte(entry.Request.CertificateRequest), node, []string{entry.Host}, validity)
	if err != nil {
		return fmt.Errorf("node %d: %w", node, err)
	}
	entry.Certificate = string(certificate)
	return nil
}

// isMachineKnown is false if another copy of the directory may have replaced the machine that the manifest has for node.
func (o *Operator) isMachineKnown(node int) bool {
	return o.Survey == nil || o.Survey.KnowsMachine(node)
}

// RenewCertificates issues a new certificate for the TLS key of every enrolled node. If some groups are silent, it saves the other certificates and fails.
func (o *Operator) RenewCertificates(validity time.Duration) error {
	if o.Topology == nil {
		return ErrNotEnrolled
	}
	var omittedNodes []int
	for node := range o.GetEnrolledCount() {
		if !o.isMachineKnown(node) {
			omittedNodes = append(omittedNodes, node)
		} else if err := o.issueCertificate(node, validity); err != nil {
			return err
		}
	}
	if err := o.saveFiles(); err != nil || len(omittedNodes) == 0 {
		return err
	}
	return fmt.Errorf("%s has a new certificate for every node except %v, which may have been replaced: fewer than %d members of their groups answer\n"+
		"Start those nodes, which run with an expired certificate, and repeat the command. If they cannot start, and this directory has every replacement, "+
		"add --without-quorum to certify the ones that answer", manifestName, omittedNodes, seat.Threshold)
}

// ReplaceAuthority makes a CA, orders that it is trusted beside the present ones,
// and has it certify every node whose machine is known. Each call makes a new one, because the key of the last may have leaked too.
func (o *Operator) ReplaceAuthority() error {
	return o.updateTopology(func(t *topology.Topology) error {
		caPEM, keyPEM, err := pki.CreateAuthority(o.Manifest.ClusterID)
		if err != nil {
			return err
		}
		defer clear(keyPEM)
		if err := writeFile(filepath.Join(o.directory, fmt.Sprintf("ca-%.8s.key", hashToHex(caPEM))), keyPEM, secretMode); err != nil {
			return err
		}
		o.Manifest.CACertificate = string(caPEM) + o.Manifest.CACertificate
		t.CACertificates = o.Manifest.CACertificate
		_, err = o.certifyKnownMachines()
		return err
	})
}

// ListUncertifiedNodes returns the enrolled nodes for which the manifest has no certificate of the issuing CA.
func (o *Operator) ListUncertifiedNodes() (nodes []int) {
	issuer := parseCertificate(o.Manifest.CACertificate)
	for node, entry := range o.Manifest.Nodes[:o.GetEnrolledCount()] {
		if certificate := parseCertificate(entry.Certificate); issuer == nil || certificate == nil || certificate.CheckSignatureFrom(issuer) != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// parseCertificate returns the first certificate of certificatesPEM, or nil.
func parseCertificate(certificatesPEM string) *x509.Certificate {
	block, _ := pem.Decode([]byte(certificatesPEM))
	if block == nil {
		return nil
	}
	certificate, _ := x509.ParseCertificate(block.Bytes) // After an error it is nil.
	return certificate
}

// certifyKnownMachines issues a certificate for each of ListUncertifiedNodes whose machine is known, and returns those nodes.
func (o *Operator) certifyKnownMachines() (nodes []int, err error) {
	for _, node := range o.ListUncertifiedNodes() {
		// A restored directory may lack the request of a dead node, whose replacement needs this CA.
		if o.Manifest.Nodes[node].Request == (Request{}) || !o.isMachineKnown(node) {
			continue
		}
		if err := o.issueCertificate(node, pki.DefaultValidity); err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// CompleteCertificates saves a certificate for each node that ReplaceAuthority has omitted and whose machine is known now, and returns those nodes.
func (o *Operator) CompleteCertificates() ([]int, error) {
	nodes, err := o.certifyKnownMachines()
	if len(nodes) == 0 {
		return nil, err
	}
	return nodes, o.saveFiles()
}

// RetireAuthorities orders that only the issuing CA is trusted.
func (o *Operator) RetireAuthorities() error {
	return o.updateTopology(func(t *topology.Topology) error {
		if t.CACertificates == "" {
			return errors.New("the cluster has only its first CA; complete `dilmun fleet replace-ca` first")
		}
		t.CACertificates = o.GetIssuerCertificate()
		return nil
	})
}

func splitCertificates(certificatesPEM string) (certificates []string) {
	for block, rest := pem.Decode([]byte(certificatesPEM)); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, string(pem.EncodeToMemory(block)))
	}
	return certificates
}

// IsRetirement reports whether next lacks a CA that previous lists.
func IsRetirement(previous, next *topology.Topology) bool {
	trusted := splitCertificates(next.CACertificates)
	return slices.ContainsFunc(splitCertificates(previous.CACertificates), func(certificate string) bool { return !slices.Contains(trusted, certificate) })
}
