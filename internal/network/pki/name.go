package pki

import (
	"crypto/x509"
	"errors"
	"strconv"
	"strings"
)

const (
	nodeNamePrefix = "node-"
	nodeNameSuffix = ".dilmun"
)

// GetNodeName returns the DNS name under which a node's certificate is valid,
// whatever its address. The name is never resolved.
func GetNodeName(node int) string { return nodeNamePrefix + strconv.Itoa(node) + nodeNameSuffix }

// GetNodeNumber returns the node that a certificate names. It does not verify the certificate.
func GetNodeNumber(certificate *x509.Certificate) (int, error) {
	for _, name := range certificate.DNSNames {
		node, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(name, nodeNamePrefix), nodeNameSuffix))
		if err == nil && node >= 0 && name == GetNodeName(node) {
			return node, nil
		}
	}
	return 0, errors.New("the certificate has no DNS name of the form node-N.dilmun")
}
