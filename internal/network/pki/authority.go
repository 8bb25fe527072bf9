// Package pki issues and uses the cluster's TLS certificates.
//
// The operator holds one Authority. A node makes its TLS key with GenerateKey
// and sends the operator a certificate request; the certificate that comes back
// names the node's number. LoadIdentity serves it, and NewClientConfig verifies it.
// All keys are ECDSA P-256 and all files are PEM.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultValidity is the usual lifetime of a node's certificate.
	DefaultValidity = 365 * 24 * time.Hour

	authorityValidity = 20 * DefaultValidity
	// clockSkew is subtracted from the start of each validity period.
	clockSkew = 24 * time.Hour

	certificateBlock = "CERTIFICATE"
	requestBlock     = "CERTIFICATE REQUEST"
	privateKeyBlock  = "PRIVATE KEY"
)

// Authority is the operator's certificate authority.
type Authority struct {
	keyPair tls.Certificate
}

// CreateAuthority returns the certificate and the private key of a new authority.
func CreateAuthority(clusterID string) (certificatePEM, keyPEM []byte, err error) {
	key, keyPEM, err := generatePrivateKey()
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Dilmun Keyvault CA", Organization: []string{clusterID}},
		NotBefore:             time.Now().Add(-clockSkew),
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	if err != nil {
		return nil, nil, err
	}
	return encodePEM(certificateBlock, der), keyPEM, nil
}

// ParseAuthority loads the results of CreateAuthority.
func ParseAuthority(certificatePEM, keyPEM []byte) (*Authority, error) {
	keyPair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("invalid certificate authority: %w", err)
	}
	if !keyPair.Leaf.IsCA {
		return nil, errors.New("invalid certificate authority: the certificate is not a CA certificate")
	}
	return &Authority{keyPair: keyPair}, nil
}

// IssueCertificate certifies the key in requestPEM as that of a node. The certificate is
// valid for GetNodeName(node) and for hosts, which are DNS names or IP addresses.
// Names in the request are ignored.
func (a *Authority) IssueCertificate(requestPEM []byte, node int, hosts []string, validity time.Duration) (certificatePEM []byte, err error) {
	block, _ := pem.Decode(requestPEM)
	if block == nil || block.Type != requestBlock {
		return nil, fmt.Errorf("the certificate request is not a PEM block of type %q", requestBlock)
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid certificate request: %w", err)
	}
	if node < 0 || validity <= 0 {
		return nil, fmt.Errorf("node is %d and validity is %s, expected a node from 0 and a positive validity", node, validity)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: GetNodeName(node)},
		DNSNames:    []string{GetNodeName(node)},
		NotBefore:   time.Now().Add(-clockSkew),
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host == "" || strings.HasSuffix(strings.ToLower(strings.TrimSuffix(host, ".")), nodeNameSuffix) {
			return nil, fmt.Errorf("host %q is empty or ends in %q, which is reserved for node numbers", host, nodeNameSuffix)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.keyPair.Leaf, request.PublicKey, a.keyPair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("cannot issue the certificate of node %d: %w", node, err)
	}
	return encodePEM(certificateBlock, der), nil
}

// GenerateKey returns a node's new TLS key, which stays on the node, and the
// certificate request for it. The same request serves for every renewal.
func GenerateKey() (keyPEM, requestPEM []byte, err error) {
	key, keyPEM, err := generatePrivateKey()
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return nil, nil, err
	}
	return keyPEM, encodePEM(requestBlock, der), nil
}

func generatePrivateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	keyPEM, err := EncodePrivateKey(key)
	return key, keyPEM, err
}

// EncodePrivateKey returns key in PKCS #8 and PEM. The caller clears the result.
func EncodePrivateKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	defer clear(der)
	return encodePEM(privateKeyBlock, der), nil
}

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}
