package auth

import (
	"bytes"
	"crypto"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// MaxSessionLifetime bounds how far in the future a session certificate may expire.
	MaxSessionLifetime = 30 * 24 * time.Hour
	// SessionBeaconPeriod is the time for which a key's record has one session generation.
	SessionBeaconPeriod = 50 * time.Minute
	// SessionGenerationSize is the size of a key's session generation, unless that is empty.
	SessionGenerationSize = 16

	// sessionHeader differs from statementHeader, so neither signature is valid as the other.
	sessionHeader = "dilmun-session-v1\n"
	// maxSessionSignatureSize bounds the owner_signature of a session key.
	maxSessionSignatureSize = len(sessionHeader) + 8 + 1 + SessionGenerationSize + 1 + p256OwnerSize + 2 + maxAssertionSize + maxSignatureSize
)

// SessionCertificate lets a session key sign with one key in place of an owner. The owner_signature of
// such a request is the certificate, followed by the session key's signature of the request's statement:
//
//	| sessionHeader | ExpiresAtMS 8 | size 1 | Generation | size 1 | PublicKey | size 2 | OwnerSignature |
type SessionCertificate struct {
	ExpiresAtMS int64
	// Generation is the key's session generation when the owner signed.
	Generation []byte
	// PublicKey is the session key: Ed25519 or P-256.
	PublicKey Owner
	// OwnerSignature signs the result of BuildStatement.
	OwnerSignature []byte
}

// BuildStatement returns the text that an owner signs. docs/api.md specifies it.
func (c *SessionCertificate) BuildStatement(clusterID string, id keyid.ID) []byte {
	statement := appendText(append(make([]byte, 0, statementCapacity), sessionHeader...), "cluster_id", clusterID)
	statement = appendHex(appendText(statement, "key_id", id.String()), "session_public_key", c.PublicKey)
	return appendHex(appendNumber(statement, "expires_at_ms", c.ExpiresAtMS), "session_generation", c.Generation)
}

// SignAsOwner sets OwnerSignature. All other fields must be final.
func (c *SessionCertificate) SignAsOwner(clusterID string, id keyid.ID, owner crypto.Signer) (err error) {
	c.OwnerSignature, err = signStatement(owner, c.BuildStatement(clusterID, id))
	return err
}

// Validate checks the sizes of the fields, and that PublicKey is one.
func (c *SessionCertificate) Validate() error {
	switch {
	case !c.PublicKey.IsPublicKey() || c.PublicKey.Validate() != nil:
		return newInvalidArgument("the session key has %d bytes, and is no Ed25519 or compressed P-256 public key", len(c.PublicKey))
	case len(c.Generation) > SessionGenerationSize || len(c.OwnerSignature) > maxAssertionSize:
		return newInvalidArgument("the session generation has %d bytes and the owner's signature %d, expected at most %d and %d",
			len(c.Generation), len(c.OwnerSignature), SessionGenerationSize, maxAssertionSize)
	}
	return nil
}

// Encode returns the bytes of a valid certificate.
func (c *SessionCertificate) Encode() []byte {
	builder := cryptobyte.NewBuilder([]byte(sessionHeader))
	builder.AddUint64(uint64(c.ExpiresAtMS))
	builder.AddUint8LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(c.Generation) })
	builder.AddUint8LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(c.PublicKey) })
	builder.AddUint16LengthPrefixed(func(field *cryptobyte.Builder) { field.AddBytes(c.OwnerSignature) })
	return builder.BytesOrPanic()
}

// CutSessionCertificate returns the certificate at the start of data, which shares its bytes, and what follows it. It validates no field.
func CutSessionCertificate(data []byte) (c SessionCertificate, rest []byte, isFound bool) {
	rest, isFound = bytes.CutPrefix(data, []byte(sessionHeader))
	input := cryptobyte.String(rest)
	var expiresAtMS uint64
	isFound = isFound && input.ReadUint64(&expiresAtMS) && input.ReadUint8LengthPrefixed((*cryptobyte.String)(&c.Generation)) &&
		input.ReadUint8LengthPrefixed((*cryptobyte.String)(&c.PublicKey)) && input.ReadUint16LengthPrefixed((*cryptobyte.String)(&c.OwnerSignature))
	c.ExpiresAtMS = int64(expiresAtMS)
	return c, input, isFound
}

// HasSessionCertificate reports whether OwnerSignature claims to be that of a session key.
func (r *Request) HasSessionCertificate() bool {
	return bytes.HasPrefix(r.OwnerSignature, []byte(sessionHeader))
}

// getMaxOwnerSignatureSize allows for a session certificate only where one counts.
func (r *Request) getMaxOwnerSignatureSize() int {
	if r.Operation == Sign {
		return maxSessionSignatureSize
	}
	return maxAssertionSize
}

// SessionLimits holds the Unix times that follow from the generation of a certificate.
type SessionLimits struct {
	// LastExpiryMS is the latest expiry that is not postdated.
	LastExpiryMS int64
	// PreviousGeneration holds, in PreviousSize bytes, the generation that the key had one beacon earlier. It is set only with HasPrevious.
	PreviousGeneration [SessionGenerationSize]byte
	PreviousSize       int
	HasPrevious        bool
}
