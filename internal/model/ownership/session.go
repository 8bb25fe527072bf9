package ownership

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// cacheGenerationSize bounds each of a SessionVerifier's two sets, which together take about 3 MiB.
const cacheGenerationSize = 1 << 15

// SessionVerifier checks the signing requests of owners and of their session keys. The log has none, so a
// session key changes nothing. Its zero value is ready, and it is safe for concurrent use.
type SessionVerifier struct {
	mutex sync.Mutex
	// recent and older hold the hashes of the certificates whose signatures are valid, each with all
	// that the verification has read. A value is the index of the owner that has signed.
	recent, older map[[32]byte]uint8
}

// VerifySigner is VerifyOwner for a Sign request, and also accepts a session key. It returns the owner
// that has signed the request or the certificate, or nil for a key without one. owner and findLimits belong to the signer's own record.
func (v *SessionVerifier) VerifySigner(r *auth.Request, clusterID string, owner auth.Owner, findLimits func(generation []byte) (auth.SessionLimits, bool), now time.Time) (auth.Owner, error) {
	certificate, signature, isSession := auth.CutSessionCertificate(r.OwnerSignature)
	if !isSession || len(owner) == 0 || r.Operation != auth.Sign {
		return Rules{}.findOwner(r, clusterID, owner)
	}
	limits, err := checkSessionLimits(&certificate, r.KeyID, findLimits, now)
	if err != nil {
		return nil, err
	}
	signer, err := v.verifyCertificate(&certificate, certificate.BuildStatement(clusterID, r.KeyID), owner)
	if err != nil && limits.HasPrevious {
		// A beacon can fall between the two calls of an agent's Delegate. The signed generation then passes all checks in place of the named one.
		certificate.Generation = append([]byte(nil), limits.PreviousGeneration[:limits.PreviousSize]...)
		if previousSigner, previousErr := v.verifyCertificate(&certificate, certificate.BuildStatement(clusterID, r.KeyID), owner); previousErr == nil {
			if _, err := checkSessionLimits(&certificate, r.KeyID, findLimits, now); err != nil {
				return nil, err
			}
			signer, err = previousSigner, nil
		}
	}
	if err != nil {
		return nil, newDenial("the session certificate is not one for key %v by a current owner: %v", r.KeyID, err)
	}
	if !certificate.PublicKey.VerifySignature(r.BuildStatement(clusterID), signature) {
		return nil, newDenial("owner_signature does not end with a signature of this request by the certificate's session key")
	}
	return signer, nil
}

// checkSessionLimits checks the expiry and the generation of a certificate.
func checkSessionLimits(certificate *auth.SessionCertificate, id keyid.ID, findLimits func([]byte) (auth.SessionLimits, bool), now time.Time) (auth.SessionLimits, error) {
	limits, isCurrent := findLimits(certificate.Generation)
	switch nowMS := now.UnixMilli(); {
	case certificate.ExpiresAtMS <= nowMS:
		return limits, newDenial("the session certificate expired at %d ms, and the node's clock is %d ms; an owner must delegate again", certificate.ExpiresAtMS, nowMS)
	case certificate.ExpiresAtMS > nowMS+auth.MaxSessionLifetime.Milliseconds():
		return limits, newDenial("the session certificate expires at %d ms, more than 30 days after the node's clock %d ms", certificate.ExpiresAtMS, nowMS)
	case !isCurrent:
		return limits, newDenial("the sessions of key %v have ended since the certificate was made, or it is for another key; an owner must delegate again", id)
	case certificate.ExpiresAtMS > limits.LastExpiryMS:
		return limits, newDenial("the session certificate expires at %d ms, more than 30 days after key %v had its session_generation; an owner must delegate again, with the key's present record", certificate.ExpiresAtMS, id)
	}
	return limits, nil
}

func (v *SessionVerifier) verifyCertificate(certificate *auth.SessionCertificate, statement []byte, owner auth.Owner) (auth.Owner, error) {
	var partHashes [3 * sha256.Size]byte
	for index, part := range [...][]byte{statement, owner, certificate.OwnerSignature} {
		*(*[sha256.Size]byte)(partHashes[index*sha256.Size:]) = sha256.Sum256(part)
	}
	digest := sha256.Sum256(partHashes[:])
	set, err := owner.DecodeSet()
	if err != nil {
		return nil, err
	}
	if index, isValid := v.findDigest(digest); isValid {
		return set.Owners[index], nil
	}
	if err := certificate.Validate(); err != nil {
		return nil, err
	}
	signer, err := Rules{}.findSigner(set.Owners, statement, certificate.OwnerSignature)
	if err == nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.addDigest(digest, uint8(slices.IndexFunc(set.Owners, func(member []byte) bool { return bytes.Equal(member, signer) })))
	}
	return signer, err
}

func (v *SessionVerifier) findDigest(digest [32]byte) (ownerIndex uint8, isFound bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if ownerIndex, isFound = v.recent[digest]; isFound {
		return ownerIndex, true
	}
	if ownerIndex, isFound = v.older[digest]; isFound {
		v.addDigest(digest, ownerIndex)
	}
	return ownerIndex, isFound
}

// addDigest requires the mutex.
func (v *SessionVerifier) addDigest(digest [32]byte, ownerIndex uint8) {
	if v.recent == nil || len(v.recent) >= cacheGenerationSize {
		v.recent, v.older = map[[32]byte]uint8{}, v.recent
	}
	v.recent[digest] = ownerIndex
}
