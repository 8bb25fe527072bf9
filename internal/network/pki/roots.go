package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// Roots is the set of trusted CA certificates. It starts from a file, and then
// follows the topology. It is safe for concurrent use.
type Roots struct {
	// OnUnknownAuthority, if set, is called during a handshake with a node whose
	// certificate has another CA. It may call ReplaceCertificates, and the handshake then continues.
	// A peer listener passes the number of its own node.
	OnUnknownAuthority func(node int)

	pool atomic.Pointer[x509.CertPool]
}

// ParseRoots returns the CA certificates in caPEM.
func ParseRoots(caPEM []byte) (*Roots, error) {
	roots := &Roots{}
	if !roots.ReplaceCertificates(string(caPEM)) {
		return nil, errors.New("the CA certificate is not valid PEM")
	}
	return roots, nil
}

// LoadRoots returns the CA certificates in a file.
func LoadRoots(path string) (*Roots, error) {
	certificates, err := inputfile.LoadCertificates(path)
	if err != nil {
		return nil, err
	}
	return ParseRoots(encodeCertificates(certificates))
}

func encodeCertificates(certificates []*x509.Certificate) (chainPEM []byte) {
	for _, certificate := range certificates {
		chainPEM = append(chainPEM, encodePEM(certificateBlock, certificate.Raw)...)
	}
	return chainPEM
}

// ReplaceCertificates makes later handshakes trust exactly the certificates in
// caPEM. If caPEM holds none, it changes nothing and returns false.
func (r *Roots) ReplaceCertificates(caPEM string) bool {
	pool := x509.NewCertPool()
	hasCertificate := pool.AppendCertsFromPEM([]byte(caPEM))
	if hasCertificate {
		r.pool.Store(pool)
	}
	return hasCertificate
}

// IsEqual reports whether both hold the same certificates.
func (r *Roots) IsEqual(other *Roots) bool { return r.pool.Load().Equal(other.pool.Load()) }

// verifyPeer is the check of crypto/tls, against the present certificates. Nodes send no intermediate certificate.
func (r *Roots) verifyPeer(state tls.ConnectionState, name string, usage x509.ExtKeyUsage) error {
	_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: r.pool.Load(), DNSName: name, KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}

// verifyHandshake is verifyPeer with the call of OnUnknownAuthority for node.
func (r *Roots) verifyHandshake(state tls.ConnectionState, name string, usage x509.ExtKeyUsage, node int) error {
	err := r.verifyPeer(state, name, usage)
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); !isUnknown || r.OnUnknownAuthority == nil {
		return err
	}
	r.OnUnknownAuthority(node)
	return r.verifyPeer(state, name, usage)
}

// AnyAuthority makes NewClientConfig accept every server. It is only for fetching
// a topology, which is public and proves itself.
var AnyAuthority = &Roots{}

// keyExchanges replaces Go's default hybrid, whose X25519 takes a third of a handshake's CPU time. Go has assembly for P-256.
var keyExchanges = []tls.CurveID{tls.SecP256r1MLKEM768, tls.CurveP256}

// NewClientConfig returns the configuration of an API client that accepts only the given node.
func NewClientConfig(roots *Roots, node int) *tls.Config {
	name := GetNodeName(node)
	// VerifyConnection replaces the built-in check, whose roots cannot change.
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: name, CurvePreferences: keyExchanges, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if roots == AnyAuthority {
			return nil
		}
		return roots.verifyHandshake(state, name, x509.ExtKeyUsageServerAuth, node)
	}}
}
