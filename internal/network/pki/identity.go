package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// CertificateRemedy tells the operator what to do about a node whose certificate is refused.
const CertificateRemedy = "check the clocks; if they are right, run `dilmun fleet renew`, copy manifest.json to the node's machine, and run `dilmun node install` there"

const checkInterval = time.Second

// Files names the TLS files of one node.
type Files struct {
	CAFile          string `toml:"ca_file"`
	CertificateFile string `toml:"certificate_file"`
	KeyFile         string `toml:"key_file"`
}

// Identity is a node's certificate and key. It is safe for concurrent use.
type Identity struct {
	files   Files
	node    int
	roots   *Roots
	keyPair atomic.Pointer[tls.Certificate]

	// checkMutex guards the last result of CheckCertificate.
	checkMutex  sync.Mutex
	checkedLeaf *x509.Certificate
	checkTime   time.Time
	checkErr    error
}

// LoadKeyPair returns certificatePEM with the private key in a file, which it must certify.
func LoadKeyPair(certificatePEM []byte, keyPath string) (tls.Certificate, error) {
	key, err := inputfile.LoadPrivateKey(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPEM, err := EncodePrivateKey(key)
	if err != nil {
		return tls.Certificate{}, err
	}
	defer clear(keyPEM)
	return tls.X509KeyPair(certificatePEM, keyPEM)
}

func (f Files) loadKeyPair() (tls.Certificate, error) {
	certificates, err := inputfile.LoadCertificates(f.CertificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return LoadKeyPair(encodeCertificates(certificates), f.KeyFile)
}

// LoadIdentity reads files and checks that they are valid for node, or were until their expiry.
func LoadIdentity(files Files, node int) (*Identity, error) {
	roots, err := LoadRoots(files.CAFile)
	if err != nil {
		return nil, fmt.Errorf("cannot read tls.ca_file: %w", err)
	}
	identity := &Identity{files: files, node: node, roots: roots}
	if _, err := identity.ReloadCertificate(); err != nil {
		return nil, err
	}
	return identity, nil
}

// ReloadCertificate reads the certificate and key files again, and reports whether the
// certificate changed. New connections use it. After an error, the previous
// certificate stays in use.
func (i *Identity) ReloadCertificate() (bool, error) {
	keyPair, err := i.files.loadKeyPair()
	if err != nil {
		return false, fmt.Errorf("cannot load %s with %s: %w", i.files.CertificateFile, i.files.KeyFile, err)
	}
	verificationTime := time.Now()
	if previous := i.keyPair.Load(); previous != nil && previous.Leaf.Equal(keyPair.Leaf) {
		return false, nil
	} else if previous == nil && verificationTime.After(keyPair.Leaf.NotAfter) {
		// A renewal needs the node's answer, so it starts with an expired certificate.
		verificationTime = keyPair.Leaf.NotAfter
	}
	if err := i.roots.verifyNodeAt(keyPair.Leaf, i.node, verificationTime); err != nil {
		return false, fmt.Errorf("%s is not valid for node %d; have the operator issue a new certificate: %w", i.files.CertificateFile, i.node, err)
	}
	i.keyPair.Store(&keyPair)
	return true, nil
}

// VerifyNode returns an error unless a trusted CA has issued certificate for node, and it is valid now.
func (r *Roots) VerifyNode(certificate *x509.Certificate, node int) error {
	return r.verifyNodeAt(certificate, node, time.Now())
}

func (r *Roots) verifyNodeAt(certificate *x509.Certificate, node int, verificationTime time.Time) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: r.pool.Load(), DNSName: GetNodeName(node), CurrentTime: verificationTime})
	return err
}

// CheckCertificate returns the reason for which a client with the same roots and clock refuses the certificate
// in use, or nil. It verifies once per checkInterval, because callers without a credential cause it.
func (i *Identity) CheckCertificate() error {
	i.checkMutex.Lock()
	defer i.checkMutex.Unlock()
	if leaf := i.keyPair.Load().Leaf; leaf != i.checkedLeaf || time.Since(i.checkTime) >= checkInterval {
		i.checkedLeaf, i.checkTime, i.checkErr = leaf, time.Now(), i.roots.VerifyNode(leaf, i.node)
	}
	return i.checkErr
}

// GetRoots returns the trusted CA certificates.
func (i *Identity) GetRoots() *Roots { return i.roots }

// GetExpiry returns the end of the validity of the certificate in use.
func (i *Identity) GetExpiry() time.Time { return i.keyPair.Load().Leaf.NotAfter }

// NewAPIServerConfig returns the configuration of the API listener. Clients
// authenticate by signing each request, not with a certificate.
func (i *Identity) NewAPIServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.keyPair.Load(), nil },
	}
}

// NewPeerServerConfig returns the configuration of the peer listener, which
// requires a certificate of the same authority.
func (i *Identity) NewPeerServerConfig() *tls.Config {
	config := i.NewAPIServerConfig()
	config.ClientAuth = tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return i.roots.verifyHandshake(state, "", x509.ExtKeyUsageClientAuth, i.node)
	}
	// A ticket key would be a long-lived secret that authenticates peers.
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	return config
}

// NewPeerClientConfig returns the configuration for a connection to the peer listener of node.
func (i *Identity) NewPeerClientConfig(node int) *tls.Config {
	config := NewClientConfig(i.roots, node)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.keyPair.Load(), nil }
	config.DynamicRecordSizingDisabled = true
	return config
}
