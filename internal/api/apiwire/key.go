package apiwire

import (
	"fmt"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// The first byte of a compressed secp256k1 point (SEC 1, section 2.3.3).
const evenYPrefix, oddYPrefix = 2, 3

// StateDeleted is the field state of a deleted key.
const StateDeleted = "deleted"

// The values of the status field ecdsa_source.
const (
	SourceHelpers     = "helpers"
	SourceFilling     = "filling"
	SourceReserveOrOT = "reserve_or_ot"
)

// HasOddY returns the field has_odd_y of a key with the given compressed public key.
func HasOddY(scheme keyid.Scheme, compressed []byte) bool {
	return scheme == keyid.BIP340 && compressed[0] == oddYPrefix
}

// DecodePublicKey returns the ID and the compressed public key of an untrusted
// record, after checking that the ID is bound to that public key.
func DecodePublicKey(key *dilmunv1.Key) (keyid.ID, []byte, error) {
	id, err := keyid.Parse(key.GetKeyId())
	if err != nil {
		return keyid.ID{}, nil, fmt.Errorf("the key record has the invalid ID %.64q", key.GetKeyId())
	}
	compressed := key.GetPublicKey()
	if id.Scheme == keyid.BIP340 {
		compressed = append([]byte{evenYPrefix}, compressed...)
		if key.GetHasOddY() {
			compressed[0] = oddYPrefix
		}
	}
	if len(compressed) != id.Scheme.GetCurve().GetPointSize() || !id.MatchesPublicKey(compressed) {
		return keyid.ID{}, nil, fmt.Errorf("the public key in the record does not match key ID %v", id)
	}
	return id, compressed, nil
}

// DigestKeys returns what a member signs to attest that keys answer the request
// with the given statement. The key IDs bind the public keys. The epoch is
// left out, because members apply a refresh at different times.
func DigestKeys(statement []byte, keys []*dilmunv1.Key) [32]byte {
	rows := make([][]any, len(keys))
	for i, key := range keys {
		rows[i] = []any{key.GetKeyId(), key.GetChainCode(), key.GetOwner(), key.GetState(), key.GetDeleteAtMs()}
		// Without a pending recovery, the row is the one that the first release's SDKs verify.
		if len(key.GetPendingOwner()) > 0 || key.GetRecoverAtMs() != 0 {
			rows[i] = append(rows[i], key.GetPendingOwner(), key.GetRecoverAtMs())
		}
	}
	return codec.ComputeDigest("key-attestation", statement, rows)
}

// DigestUnattested covers the fields of keys that DigestKeys omits, because the SDK of release 9fe3d9d verifies that digest.
func DigestUnattested(keys []*dilmunv1.Key) [32]byte {
	rows := make([][]any, len(keys))
	for i, key := range keys {
		origin := key.GetOrigin()
		rows[i] = []any{key.GetIsImported(), key.GetSessionGeneration(), key.GetNamespace(), origin.GetDepth(), origin.GetParentFingerprint(), origin.GetChildIndex()}
	}
	return codec.ComputeDigest("unattested-fields", rows)
}
