package signer

import (
	"crypto/sha256"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// OutcomeSigned is the audit outcome of a request that the signer served.
const OutcomeSigned = "signed"

// AuditRecord describes one signer's answer in one attempt. A hedged or retried
// request gives several records with one RequestID.
type AuditRecord struct {
	// CredentialID and the other fields of the request are unverified claims
	// if the outcome is not OutcomeSigned.
	CredentialID string
	RequestID    string
	KeyID        keyid.ID
	// MessageHash is the SHA-256 hash of the message.
	MessageHash [32]byte
	// Path, Taproot and MerkleRoot select the derived key.
	Path        []uint32
	Taproot     bool
	MerkleRoot  []byte
	Epoch       uint64
	Coordinator wire.Origin
	// Owner has signed the request, or the certificate of SessionKey. Each is nil unless it is verified.
	Owner, SessionKey []byte
	// Outcome is OutcomeSigned or the API error code of a denial.
	Outcome string
}

// NewAuditRecord returns a record with the fields of request, and without an epoch or an owner.
func NewAuditRecord(request *auth.Request, coordinator wire.Origin, outcome string) AuditRecord {
	return AuditRecord{
		CredentialID: request.CredentialID, RequestID: request.RequestID, KeyID: request.KeyID,
		MessageHash: sha256.Sum256(request.Message), Coordinator: coordinator, Outcome: outcome,
		Path: request.Path, Taproot: request.Taproot, MerkleRoot: request.MerkleRoot,
	}
}
