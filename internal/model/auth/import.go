package auth

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/possession"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const chainCodeSize, recipientSize = 32, 32

// Import makes a creation adopt an existing key. A lookup has only PublicKey, ChainCode and Origin.
type Import struct {
	// PublicKey is the compressed point.
	PublicKey []byte `cbor:"1,keyasint"`
	// ChainCode is empty if the group derives one, as for a created key.
	ChainCode []byte `cbor:"2,keyasint,omitempty"`
	// Shard and Slot locate a reserved slot in Request.Group.
	Shard uint32 `cbor:"3,keyasint,omitempty"`
	Slot  uint32 `cbor:"4,keyasint,omitempty"`
	// Tweak is the private key minus that of the slot.
	Tweak []byte `cbor:"5,keyasint,omitempty"`
	// Proof shows that the request is by a holder of the private key. Whoever sees Tweak could otherwise
	// import the key with other owners, on a branch of the log that lacks this request.
	Proof []byte `cbor:"6,keyasint,omitempty"`
	// Origin needs ChainCode, unless it is zero.
	Origin ImportOrigin `cbor:"7,keyasint,omitzero"`
}

// ImportOrigin is a bip32.Origin in a request.
type ImportOrigin bip32.Origin

// UnmarshalCBOR treats a malformed value as zero. Log format 5 ignores it whatever its type, and a stored entry must decode as it did then.
func (o *ImportOrigin) UnmarshalCBOR(data []byte) error {
	if codec.Unmarshal(data, (*bip32.Origin)(o)) != nil {
		*o = ImportOrigin{}
	}
	return nil
}

func (i *Import) appendFields(body []byte) []byte {
	body = appendHex(body, "import_public_key", i.PublicKey)
	if len(i.ChainCode) > 0 {
		body = appendHex(body, "import_chain_code", i.ChainCode)
	}
	if origin := i.Origin; origin != (ImportOrigin{}) {
		body = appendHex(appendNumber(body, "import_depth", int64(origin.Depth)), "import_parent_fingerprint", origin.ParentFingerprint[:])
		body = appendNumber(body, "import_child_index", int64(origin.ChildIndex))
	}
	if len(i.Tweak) > 0 {
		body = appendNumber(appendNumber(body, "import_shard", int64(i.Shard)), "import_slot", int64(i.Slot))
		body = appendHex(appendHex(body, "import_tweak", i.Tweak), "import_proof", i.Proof)
	}
	return body
}

func (r *Request) validateImport() error {
	switch imported := r.Import; {
	case imported == nil || !r.Scheme.IsValid():
	case r.Label == "" || r.AllowRedirect:
		return newInvalidArgument("an import needs a label, and takes no allow_redirect")
	case len(imported.PublicKey) != r.Scheme.GetCurve().GetPointSize():
		return newInvalidArgument("the imported public_key has %d bytes, expected a compressed point of %d", len(imported.PublicKey), r.Scheme.GetCurve().GetPointSize())
	case len(imported.ChainCode) > 0 && (r.Scheme == keyid.Ed25519 || len(imported.ChainCode) != chainCodeSize || [chainCodeSize]byte(imported.ChainCode) == [chainCodeSize]byte{}):
		return newInvalidArgument("the imported chain_code has %d bytes, expected none, or for a secp256k1 key %d that are not all 0", len(imported.ChainCode), chainCodeSize)
	case imported.Origin != ImportOrigin{} && (imported.Origin.Depth == 0 || len(imported.ChainCode) == 0):
		return newInvalidArgument("the import has depth %d and a chain_code of %d bytes; a depth, parent_fingerprint or child_index needs a chain_code and a depth above 0",
			imported.Origin.Depth, len(imported.ChainCode))
	case r.FindOnly && (imported.Shard != 0 || imported.Slot != 0 || len(imported.Tweak)+len(imported.Proof) > 0):
		return newInvalidArgument("find_only takes no shard, slot, tweak or proof of an import")
	case !r.FindOnly && (len(imported.Tweak) != curve.ScalarSize || len(imported.Proof) != possession.GetProofSize(r.Scheme.GetCurve())):
		return newInvalidArgument("the import's tweak has %d bytes and its proof %d, expected %d and %d",
			len(imported.Tweak), len(imported.Proof), curve.ScalarSize, possession.GetProofSize(r.Scheme.GetCurve()))
	}
	return nil
}

func (r *Request) validateReservation() error {
	switch {
	case !r.Scheme.IsValid():
		return newInvalidArgument("unknown %v, expected one of %v", r.Scheme, keyid.Schemes)
	case r.Count > MaxCreateCount:
		return newInvalidArgument("count is %d, expected 1 to %d", r.Count, MaxCreateCount)
	case len(r.Recipient) != recipientSize:
		return newInvalidArgument("recipient has %d bytes, expected an X25519 public key of %d", len(r.Recipient), recipientSize)
	}
	return nil
}

// digestImport covers the whole body but the proof. It omits the expiry, so that a retry keeps its proof.
func (r *Request) digestImport(clusterID string) [32]byte {
	body, imported := *r, *r.Import
	body.Import, imported.Proof = &imported, nil
	return codec.ComputeDigest("import", clusterID, body.GetBodyDigest())
}

// ProveImport sets Import.Proof. All other fields of the body must be final, CredentialID too.
func (r *Request) ProveImport(clusterID string, privateKey *curve.Scalar) {
	r.Import.Proof = possession.Prove(privateKey, r.Import.PublicKey, r.digestImport(clusterID))
}

// VerifyImport checks the tweak and the proof of a valid import into the slot whose generated key is slotKey.
func (r *Request) VerifyImport(clusterID string, slotKey []byte) error {
	var tweak curve.Scalar
	var sum curve.Point
	keyCurve := r.Scheme.GetCurve()
	if tweak.Decode(keyCurve, r.Import.Tweak) != nil || tweak.IsZero() || sum.Decode(keyCurve, slotKey) != nil ||
		string(sum.Add(&sum, new(curve.Point).MultiplyBaseVarTime(&tweak)).Encode()) != string(r.Import.PublicKey) {
		return newInvalidArgument("the tweak does not lead from the key of slot %d in shard %d to the imported public_key", r.Import.Slot, r.Import.Shard)
	}
	if !possession.Verify(keyCurve, r.Import.PublicKey, r.digestImport(clusterID), r.Import.Proof) {
		return newInvalidArgument("the import's proof is not one of this request by the holder of public_key")
	}
	return nil
}
