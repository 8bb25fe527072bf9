package ownership_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// sessionCase is a request of a session key that a passkey has certified, and what a signer knows.
type sessionCase struct {
	t           testing.TB
	passkey     *exchangetest.Passkey
	sessionKey  crypto.Signer
	certificate auth.SessionCertificate
	request     auth.Request

	clusterID  string
	owner      auth.Owner
	generation []byte
	now        time.Time
}

func newSessionCase(t testing.TB, sessionKey crypto.Signer) *sessionCase {
	c := &sessionCase{
		t: t, passkey: exchangetest.NewPasskey(t, "example.com"), sessionKey: sessionKey, clusterID: "cluster", generation: bytes.Repeat([]byte{1}, 16), now: time.Unix(1_800_000_000, 0),
		request: auth.Request{Operation: auth.Sign, KeyID: keyid.ID{Scheme: keyid.Ed25519}, Message: []byte("transfer"), RequestID: "id", CredentialID: "bot"},
	}
	publicKey, err := auth.NewOwner(sessionKey.Public())
	require.NoError(t, err)
	c.owner, c.certificate = c.passkey.Owner, auth.SessionCertificate{ExpiresAtMS: c.now.Add(auth.MaxSessionLifetime).UnixMilli(), Generation: c.generation, PublicKey: publicKey}
	c.certificate.OwnerSignature, err = c.passkey.BuildAssertion(c.certificate.BuildStatement(c.clusterID, c.request.KeyID))
	require.NoError(t, err)
	c.signRequest()
	return c
}

func (c *sessionCase) signRequest() {
	require.NoError(c.t, c.request.SignAsOwner(c.clusterID, c.sessionKey))
	c.request.OwnerSignature = append(c.certificate.Encode(), c.request.OwnerSignature...)
}

func (c *sessionCase) verifyRequest(verifier *ownership.SessionVerifier) error {
	_, err := verifier.VerifySigner(&c.request, c.clusterID, c.owner, func(generation []byte) (auth.SessionLimits, bool) {
		return auth.SessionLimits{LastExpiryMS: math.MaxInt64}, bytes.Equal(generation, c.generation)
	}, c.now)
	return err
}

func listSessionKeys(t testing.TB) map[string]crypto.Signer {
	p256Key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return map[string]crypto.Signer{"ed25519": exchangetest.DeriveKey("session", 0), "p256": p256Key}
}

func TestSessionKeySignsOnlyWithinItsCertificate(t *testing.T) {
	otherKey := exchangetest.DeriveKey("other", 0)
	otherOwner := auth.Owner(otherKey.Public().(ed25519.PublicKey))
	for _, sessionKey := range listSessionKeys(t) {
		// The verifier has cached the certificate before each change.
		valid, verifier := newSessionCase(t, sessionKey), &ownership.SessionVerifier{}
		require.NoError(t, valid.request.Validate())
		require.NoError(t, valid.verifyRequest(verifier))
		for name, change := range map[string]func(*sessionCase){
			"expiry":          func(c *sessionCase) { c.now = time.UnixMilli(c.certificate.ExpiresAtMS) },
			"31 days":         func(c *sessionCase) { c.now = c.now.Add(-time.Millisecond) },
			"revocation":      func(c *sessionCase) { c.generation = bytes.Repeat([]byte{2}, 16) },
			"next generation": func(c *sessionCase) { c.generation, c.certificate.Generation = nil, nil },
			"later expiry": func(c *sessionCase) {
				c.now, c.certificate.ExpiresAtMS = c.now.Add(time.Hour), c.certificate.ExpiresAtMS+1
			},
			"other key":        func(c *sessionCase) { c.request.KeyID.Slot++ },
			"other cluster":    func(c *sessionCase) { c.clusterID = "other" },
			"other owner":      func(c *sessionCase) { c.owner = otherOwner },
			"other signer":     func(c *sessionCase) { c.sessionKey = otherKey },
			"other public key": func(c *sessionCase) { c.sessionKey, c.certificate.PublicKey = otherKey, otherOwner },
			"own certificate":  func(c *sessionCase) { _ = c.certificate.SignAsOwner(c.clusterID, c.request.KeyID, c.sessionKey) },
			"change":           func(c *sessionCase) { c.request.Operation = auth.ScheduleDeletion },
			"recovery owner": func(c *sessionCase) {
				c.owner, _ = auth.OwnerSet{Owners: [][]byte{otherOwner}, RecoveryOwner: c.owner, RecoveryDelay: time.Hour}.Encode()
			},
		} {
			changed := *valid
			change(&changed)
			changed.signRequest()
			require.Error(t, changed.verifyRequest(verifier), name)
		}
		valid.request.Message = []byte("another transfer")
		require.ErrorContains(t, valid.verifyRequest(verifier), "signature of this request")
	}
}

func FuzzVerifySigner(f *testing.F) {
	valid, verifier := newSessionCase(f, exchangetest.DeriveKey("session", 0)), &ownership.SessionVerifier{}
	f.Add(valid.request.OwnerSignature)
	f.Fuzz(func(t *testing.T, signature []byte) {
		changed := *valid
		if changed.request.OwnerSignature = signature; changed.verifyRequest(verifier) == nil {
			certificate, _, _ := auth.CutSessionCertificate(signature)
			require.Equal(t, valid.certificate.BuildStatement("", keyid.ID{}), certificate.BuildStatement("", keyid.ID{}))
		}
	})
}

func BenchmarkVerifySigner(b *testing.B) {
	runCase := func(name string, c *sessionCase) {
		verifier := &ownership.SessionVerifier{}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := c.verifyRequest(verifier); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	for name, sessionKey := range listSessionKeys(b) {
		runCase(name, newSessionCase(b, sessionKey))
	}
	direct := newSessionCase(b, exchangetest.DeriveKey("session", 0))
	direct.request.OwnerSignature, _ = direct.passkey.BuildAssertion(direct.request.BuildStatement(direct.clusterID))
	runCase("passkey", direct)
}
