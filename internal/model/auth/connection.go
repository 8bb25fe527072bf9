package auth

import (
	"crypto/ed25519"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/edverify"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// connectionHeader differs from statementHeader, so neither signature is valid as the other.
const connectionHeader = "dilmun-connection-v1\n"

// ConnectionClaim is what a credential signs once per TLS connection. Requests
// on that connection then need no signature, and no other node can check them.
type ConnectionClaim struct {
	ClusterID string
	// Node is the number of the node at the other end.
	Node         int
	CredentialID string
	// Exporter is keying material that only the two ends of the connection know.
	Exporter []byte
}

func (c ConnectionClaim) buildStatement() []byte {
	statement := appendText([]byte(connectionHeader), "cluster_id", c.ClusterID)
	statement = appendText(appendNumber(statement, "node", int64(c.Node)), "credential_id", c.CredentialID)
	return appendHex(statement, "exporter", c.Exporter)
}

// Sign returns the proof of the claim.
func (c ConnectionClaim) Sign(key ed25519.PrivateKey) []byte {
	return ed25519.Sign(key, c.buildStatement())
}

// Verify checks the proof, and that the credential may sign.
func (c ConnectionClaim) Verify(t *topology.Topology, signature []byte) (ProvenCredential, error) {
	credential, err := findCredential(t, c.CredentialID)
	if err != nil {
		return ProvenCredential{}, err
	}
	if !edverify.Verify(credential.PublicKey, c.buildStatement(), signature) {
		return ProvenCredential{}, apierror.New(apierror.Unauthenticated,
			"the signature of credential %q does not match this connection; check the private key and the cluster ID", c.CredentialID)
	}
	return ProvenCredential{credential.ID, credential.PublicKey}, checkRole(credential, Sign)
}

// ProvenCredential is a credential whose key has signed a ConnectionClaim.
type ProvenCredential struct {
	id        string
	publicKey roster.Key
}

// GetID returns the credential's ID.
func (p ProvenCredential) GetID() string { return p.id }

// FindCredential returns the credential's record, or an error if it is revoked,
// has another key or may no longer sign.
func (p ProvenCredential) FindCredential(t *topology.Topology) (*topology.Credential, error) {
	credential, err := findCredential(t, p.id)
	if err != nil {
		return nil, err
	}
	if credential.PublicKey != p.publicKey {
		return nil, apierror.New(apierror.Unauthenticated, "credential %q has another key in topology version %d than this connection proved", p.id, t.Version)
	}
	return credential, checkRole(credential, Sign)
}

// VerifyRequest is Request.VerifyCredential for a Sign request that arrived on the proven connection.
func (p ProvenCredential) VerifyRequest(t *topology.Topology, r *Request) (*topology.Credential, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	if r.CredentialID != p.id || r.Operation != Sign {
		return nil, apierror.New(apierror.Unauthenticated, "this connection authorizes %v for credential %q, not %v for %q", Sign, p.id, r.Operation, r.CredentialID)
	}
	return p.FindCredential(t)
}
