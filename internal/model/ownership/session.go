package ownership

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// cacheGenerationSize bounds each of a SessionVerifier's two sets, which together take about 3 MiB.
const cacheGenerationSize = 1 << 15

// SessionVerifier checks the signing requests of owners and of their session keys. The log has none, so a
// session key changes nothing. Its zero value is ready, and it is safe for concurrent use.
type SessionVerifier struct {
	mutex sync.Mutex
	// recent and older hold the hashes of the certificates whose signatures are valid, each with all that the verification has read.
	recent, older map[[32]byte]struct{}
}

// VerifySigner is VerifyOwner for a Sign request, and also accepts a session key. owner and getGeneration belong to the signer's own record.
func (v *SessionVerifier) VerifySigner(r *auth.Request, clusterID string, owner auth.Owner, getGeneration func() []byte, now time.Time) error {
	certificate, signature, isSession := auth.CutSessionCertificate(r.OwnerSignature)
	if !isSession || len(owner) == 0 || r.Operation != auth.Sign {
		return VerifyOwner(r, clusterID, owner)
	}
	switch nowMS := now.UnixMilli(); {
	case certificate.ExpiresAtMS <= nowMS:
		return newDenial("the session certificate expired at %d ms, and the node's clock is %d ms; an owner must delegate again", certificate.ExpiresAtMS, nowMS)
	case certificate.ExpiresAtMS > nowMS+auth.MaxSessionLifetime.Milliseconds():
		return newDenial("the session certificate expires at %d ms, more than 30 days after the node's clock %d ms", certificate.ExpiresAtMS, nowMS)
	case !bytes.Equal(certificate.Generation, getGeneration()):
		return newDenial("the sessions of key %v have ended since the certificate was made, or it is for another key; an owner must delegate again", r.KeyID)
	}
	if err := v.verifyCertificate(&certificate, certificate.BuildStatement(clusterID, r.KeyID), owner); err != nil {
		return newDenial("the session certificate is not one for key %v by a current owner: %v", r.KeyID, err)
	}
	if !certificate.PublicKey.VerifySignature(r.BuildStatement(clusterID), signature) {
		return newDenial("owner_signature does not end with a signature of this request by the certificate's session key")
	}
	return nil
}

func (v *SessionVerifier) verifyCertificate(certificate *auth.SessionCertificate, statement []byte, owner auth.Owner) error {
	var partHashes [3 * sha256.Size]byte
	for index, part := range [...][]byte{statement, owner, certificate.OwnerSignature} {
		*(*[sha256.Size]byte)(partHashes[index*sha256.Size:]) = sha256.Sum256(part)
	}
	digest := sha256.Sum256(partHashes[:])
	if v.findDigest(digest) {
		return nil
	}
	set, err := owner.DecodeSet()
	if err == nil {
		err = certificate.Validate()
	}
	if err == nil {
		err = Rules{}.checkAnySigner(set.Owners, statement, certificate.OwnerSignature)
	}
	if err == nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.addDigest(digest)
	}
	return err
}

func (v *SessionVerifier) findDigest(digest [32]byte) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, isRecent := v.recent[digest]
	_, isOlder := v.older[digest]
	if isOlder && !isRecent {
		v.addDigest(digest)
	}
	return isRecent || isOlder
}

// addDigest requires the mutex.
func (v *SessionVerifier) addDigest(digest [32]byte) {
	if v.recent == nil || len(v.recent) >= cacheGenerationSize {
		v.recent, v.older = map[[32]byte]struct{}{}, v.recent
	}
	v.recent[digest] = struct{}{}
}
