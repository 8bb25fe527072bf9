// Package auth defines the signed client request and its verification.
//
// A client signs a text statement of every field of a Request. The request
// is passed unchanged to each signer and into the log, and each member checks it
// for itself: Validate, VerifyCredential, CheckExpiry and package ownership. All
// errors are of type *apierror.Error.
package auth

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Limits on the fields of a Request.
const (
	MaxCreateCount      = 1024
	MaxPageSize         = 1024
	MaxBatchSize        = 256
	MaxMessageSize      = 64 << 10
	MaxIdentifierLength = 128
	// MaxLifetime bounds how far in the future a request may expire.
	MaxLifetime      = 5 * time.Minute
	MinDeletionDelay = 5 * time.Minute
	MaxDeletionDelay = 365 * 24 * time.Hour
)

// Request is one client request with its authorization. Fields that the
// operation does not use must be zero.
type Request struct {
	Operation Operation `cbor:"1,keyasint"`
	// KeyID is the key to operate on. For ListKeys it is the key after which the page starts.
	KeyID keyid.ID `cbor:"2,keyasint,omitzero"`
	// Group is the group addressed by CreateKey and ListKeys.
	Group  uint16       `cbor:"3,keyasint,omitempty"`
	Scheme keyid.Scheme `cbor:"4,keyasint,omitempty"`
	// Count is the number of keys to create, or the page size of ListKeys.
	Count uint32 `cbor:"5,keyasint,omitempty"`
	// AllowRedirect makes the Group of CreateKey a preference.
	AllowRedirect bool `cbor:"6,keyasint,omitempty"`
	// Owner is the owner of new keys, or the new owner of SetOwner and StartRecovery.
	Owner           Owner  `cbor:"7,keyasint,omitempty"`
	DeletionDelayMS int64  `cbor:"8,keyasint,omitempty"`
	Message         []byte `cbor:"9,keyasint,omitempty"`
	// Taproot selects the BIP-341 output key, with MerkleRoot if there is a script tree.
	Taproot    bool   `cbor:"10,keyasint,omitempty"`
	MerkleRoot []byte `cbor:"11,keyasint,omitempty"`
	// Path selects a non-hardened BIP-32 child key. It applies before Taproot.
	Path []uint32 `cbor:"12,keyasint,omitempty"`

	// RequestID is chosen by the client, and is unique per credential.
	RequestID    string `cbor:"13,keyasint"`
	ExpiresAtMS  int64  `cbor:"14,keyasint"`
	CredentialID string `cbor:"15,keyasint"`
	// Signature and OwnerSignature both sign the result of BuildStatement.
	Signature      []byte `cbor:"16,keyasint"`
	OwnerSignature []byte `cbor:"17,keyasint,omitempty"`
	// OwnerType is the type that the client states for Owner.
	OwnerType OwnerType `cbor:"18,keyasint,omitempty"`
	// NewOwnerSignatures holds the statement's signature by each public key or passkey that Owner adds to a key. In a creation, each is optional.
	NewOwnerSignatures [][]byte `cbor:"19,keyasint,omitempty"`

	// BatchSize, unless it is 0, makes CreateKey return only the batch BatchIndex of its Count keys.
	BatchSize  uint32 `cbor:"20,keyasint,omitempty"`
	BatchIndex uint32 `cbor:"21,keyasint,omitempty"`
	// HomeGroup replaces the home group of RequestID, and is then part of that ID.
	HomeGroup *uint16 `cbor:"22,keyasint,omitempty"`
	// Label, with Scheme, names the one key of a creation for every credential. See also SplitNames.
	Label string `cbor:"40,keyasint,omitempty"`
	// FindOnly makes a creation with a Label fail unless its key exists.
	FindOnly bool `cbor:"41,keyasint,omitempty"`
	// RemoveRecoveryOwner permits a SetOwner whose Owner lacks the recovery owner that the key has.
	RemoveRecoveryOwner bool `cbor:"42,keyasint,omitempty"`
	// Import is nil unless a creation adopts an existing key.
	Import *Import `cbor:"240,keyasint,omitempty"`
	// Recipient is the HPKE key to which the members encrypt their shares of the slots that ReserveImport takes, in a shard from MinShard on.
	Recipient []byte `cbor:"241,keyasint,omitempty"`
	MinShard  uint32 `cbor:"242,keyasint,omitempty"`
	// Namespace is that of a creation, or the only one that ListKeys returns. See also GetNamespace.
	Namespace string `cbor:"243,keyasint,omitempty"`
	// Node is the node of LeaseDrain and CancelDrain. It has no encoding, so a log of any format finds those requests invalid.
	Node *uint32 `cbor:"-"`
	// Route, StepOptions, HasGroup and KnownGroupCount are not signed. They affect where new keys go, never which keys an ID names.
	Route       *Route      `cbor:"23,keyasint,omitempty"`
	StepOptions StepOptions `cbor:"43,keyasint,omitzero"`
	// Endorsement holds members' signatures which state that the routes of a creation lead to this step. See groupstate.DigestStep.
	Endorsement *roster.Signatures `cbor:"170,keyasint,omitempty"`
	// EndorsementPath leads from the step's digest to the one that Endorsement signs, if that covers several steps.
	EndorsementPath [][32]byte `cbor:"280,keyasint,omitempty"`
	// HasGroup tells a Group of 0 from none.
	HasGroup bool `cbor:"-"`
	// KnownGroupCount is the number of groups in the client's topology, among which it chose any HomeGroup.
	KnownGroupCount uint16 `cbor:"-"`
}

// GetGroup returns the group that serves the request.
func (r *Request) GetGroup() uint16 {
	if r.Operation == CreateKey {
		return r.GetRoute().Group
	}
	if r.KeyID.IsZero() {
		return r.Group
	}
	return r.KeyID.Group
}

// fieldNames is indexed by bit position in a fieldSet.
var fieldNames = [...]string{
	"key_id", "group", "scheme", "count", "allow_redirect", "owner", "deletion_delay_ms", "message", "taproot", "merkle_root", "path", "owner_type",
	"batch_size", "batch_index", "home_group", "label", "find_only", "remove_recovery_owner", "node", "import", "recipient", "min_shard", "namespace",
}

func (s fieldSet) getFirstName() string { return fieldNames[bits.TrailingZeros32(uint32(s))] }

func (r *Request) getPresentFields() fieldSet {
	var present fieldSet
	for position, isPresent := range [len(fieldNames)]bool{
		!r.KeyID.IsZero(), r.Group != 0, r.Scheme != 0, r.Count != 0, r.AllowRedirect, len(r.Owner) > 0,
		r.DeletionDelayMS != 0, len(r.Message) > 0, r.Taproot, len(r.MerkleRoot) > 0, len(r.Path) > 0, r.OwnerType != "",
		r.BatchSize != 0, r.BatchIndex != 0, r.HomeGroup != nil, r.Label != "", r.FindOnly, r.RemoveRecoveryOwner, r.Node != nil,
		r.Import != nil, len(r.Recipient) > 0, r.MinShard != 0, r.Namespace != "",
	} {
		if isPresent {
			present |= 1 << position
		}
	}
	return present
}

func newInvalidArgument(format string, args ...any) error {
	return apierror.New(apierror.InvalidArgument, format, args...)
}

// Validate checks the presence, size and range of every field. It verifies no signature.
func (r *Request) Validate() error {
	return cmp.Or(r.ValidateBody(), r.validateAuthorization(), r.validateNewOwnerSignatures())
}

func (r *Request) validateAuthorization() error {
	if !isIdentifier(r.CredentialID) {
		return apierror.New(apierror.Unauthenticated,
			"credential_id must be 1 to %d printable ASCII characters without spaces", MaxIdentifierLength)
	}
	if len(r.Signature) > maxSignatureSize || len(r.OwnerSignature) > r.getMaxOwnerSignatureSize() {
		return newInvalidArgument("signature has %d bytes and owner_signature %d, expected at most %d and %d",
			len(r.Signature), len(r.OwnerSignature), maxSignatureSize, r.getMaxOwnerSignatureSize())
	}
	return nil
}

// ValidateBody is the part of Validate that applies before the request is signed.
func (r *Request) ValidateBody() error {
	if !r.Operation.IsValid() {
		return newInvalidArgument("unknown %v", r.Operation)
	}
	rule, present := operationRules[r.Operation], r.getPresentFields()
	if missing := rule.required &^ present; missing != 0 {
		return newInvalidArgument("%v requires the field %s", r.Operation, missing.getFirstName())
	}
	if unexpected := present &^ (rule.required | rule.optional); unexpected != 0 {
		return newInvalidArgument("%v does not accept the field %s", r.Operation, unexpected.getFirstName())
	}
	switch {
	case !isIdentifier(r.RequestID):
		return newInvalidArgument("request_id must be 1 to %d printable ASCII characters without spaces", MaxIdentifierLength)
	case !r.KeyID.IsZero() && !r.KeyID.Scheme.IsValid():
		return newInvalidArgument("key_id has the unknown %v", r.KeyID.Scheme)
	}
	switch r.Operation {
	case CreateKey:
		return cmp.Or(r.validateBatches(), r.validateOwner(), r.validateImport(), r.validateNamespace())
	case ReserveImport:
		return r.validateReservation()
	case ListKeys:
		return cmp.Or(r.validateList(), r.validateNamespace())
	case Sign:
		return r.validateSign()
	case ScheduleDeletion:
		if minimum, maximum := MinDeletionDelay.Milliseconds(), MaxDeletionDelay.Milliseconds(); r.DeletionDelayMS < minimum || r.DeletionDelayMS > maximum {
			return newInvalidArgument("deletion_delay_ms is %d, expected %d (5 minutes) to %d (365 days)", r.DeletionDelayMS, minimum, maximum)
		}
	case SetOwner, StartRecovery:
		return r.validateOwner()
	}
	return nil
}

func (r *Request) validateList() error {
	if r.Count > MaxPageSize {
		return newInvalidArgument("count is %d, expected at most %d", r.Count, MaxPageSize)
	}
	if !r.KeyID.IsZero() && r.KeyID.Group != r.Group {
		return newInvalidArgument("key_id is in group %d, but group is %d", r.KeyID.Group, r.Group)
	}
	return nil
}

func (r *Request) validateSign() error {
	switch scheme := r.KeyID.Scheme; {
	case len(r.Message) > MaxMessageSize:
		return newInvalidArgument("message has %d bytes, expected at most %d", len(r.Message), MaxMessageSize)
	case scheme != keyid.Ed25519 && len(r.Message) != sha256.Size:
		return newInvalidArgument("message has %d bytes, but scheme %v signs a digest of exactly %d bytes", len(r.Message), scheme, sha256.Size)
	}
	return ValidateDerivation(r.KeyID.Scheme, r.Path, r.Taproot, r.MerkleRoot)
}

// ValidateDerivation checks the options that select a derived or tweaked key.
func ValidateDerivation(scheme keyid.Scheme, path []uint32, taproot bool, merkleRoot []byte) error {
	switch {
	case taproot && scheme != keyid.BIP340:
		return newInvalidArgument("taproot requires a %v key, but the key's scheme is %v", keyid.BIP340, scheme)
	case len(merkleRoot) > 0 && !taproot:
		return newInvalidArgument("merkle_root requires taproot")
	case len(merkleRoot) > 0 && len(merkleRoot) != sha256.Size:
		return newInvalidArgument("merkle_root has %d bytes, expected %d", len(merkleRoot), sha256.Size)
	case len(path) > 0 && scheme == keyid.Ed25519:
		return newInvalidArgument("path requires a secp256k1 key, but the key's scheme is %v", scheme)
	}
	if err := bip32.ValidatePath(path); err != nil {
		return newInvalidArgument("%v", err)
	}
	return nil
}

// isIdentifier excludes line breaks, which keeps the statement unambiguous.
func isIdentifier(text string) bool {
	for i := range len(text) {
		if text[i] <= ' ' || text[i] > '~' {
			return false
		}
	}
	return len(text) > 0 && len(text) <= MaxIdentifierLength
}

// CheckExpiry checks that the request expires after now, and within MaxLifetime.
func (r *Request) CheckExpiry(now time.Time) error {
	nowMS := now.UnixMilli()
	if r.ExpiresAtMS <= nowMS {
		return apierror.New(apierror.RequestExpired,
			"expires_at_ms is %d and the node's clock is %d; sign the request again, and check the client's clock", r.ExpiresAtMS, nowMS)
	}
	if r.ExpiresAtMS > nowMS+MaxLifetime.Milliseconds() {
		return newInvalidArgument("expires_at_ms is %d, more than %v after the node's clock %d; use an earlier expiry, and check the client's clock",
			r.ExpiresAtMS, MaxLifetime, nowMS)
	}
	return nil
}
