package ownership_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
)

const clusterID = "cluster"

var encodeText = base64.RawURLEncoding.EncodeToString

// assertion holds what an authenticator signs.
type assertion struct {
	key            *ecdsa.PrivateKey
	relyingPartyID string
	flags          byte
	clientData     map[string]any
}

func generateKey(t testing.TB) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

// newAssertion returns a request, a valid assertion for it, and the passkey as an owner.
func newAssertion(t testing.TB) (*auth.Request, assertion, auth.Owner) {
	key, request := generateKey(t), &auth.Request{Operation: auth.Sign, RequestID: "r1"}
	owner, err := auth.NewOwner(auth.Passkey{PublicKey: &key.PublicKey, RelyingPartyID: "example.com", Origin: "https://wallet.example.com"})
	require.NoError(t, err)
	challenge := sha256.Sum256(request.BuildStatement(clusterID))
	const presentAndVerified = 0x05
	return request, assertion{key, "example.com", presentAndVerified, map[string]any{
		"type": "webauthn.get", "challenge": encodeText(challenge[:]), "origin": "https://wallet.example.com",
	}}, owner
}

func (a assertion) encodeResponse(t testing.TB) []byte {
	clientData, err := json.Marshal(a.clientData)
	require.NoError(t, err)
	relyingPartyHash, clientDataHash := sha256.Sum256([]byte(a.relyingPartyID)), sha256.Sum256(clientData)
	authenticatorData := append(relyingPartyHash[:], a.flags, 0, 0, 0, 0)
	digest := sha256.Sum256(slices.Concat(authenticatorData, clientDataHash[:]))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	require.NoError(t, err)
	response, err := json.Marshal(map[string]string{
		"clientDataJSON": encodeText(clientData), "authenticatorData": encodeText(authenticatorData), "signature": encodeText(signature),
	})
	require.NoError(t, err)
	return response
}

func TestSignedAssertionWithAWrongFieldIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*assertion){
		"challenge":           func(a *assertion) { a.clientData["challenge"] = encodeText(make([]byte, sha256.Size)) },
		"validating origin":   func(a *assertion) { a.clientData["origin"] = "https://other.example.com" },
		"cross origin":        func(a *assertion) { a.clientData["crossOrigin"] = true },
		"ceremony type":       func(a *assertion) { a.clientData["type"] = "webauthn.create" },
		"RP Hash":             func(a *assertion) { a.relyingPartyID = "wallet.example.com" },
		"User verification":   func(a *assertion) { a.flags = 0x01 },
		"User presence":       func(a *assertion) { a.flags = 0x04 },
		"assertion signature": func(a *assertion) { a.key = generateKey(t) },
	} {
		request, assertion, owner := newAssertion(t)
		request.OwnerSignature = assertion.encodeResponse(t)
		require.NoError(t, ownership.VerifyOwner(request, clusterID, owner))
		change(&assertion)
		request.OwnerSignature = assertion.encodeResponse(t)
		err := ownership.VerifyOwner(request, clusterID, owner)
		require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestPasskeyAcceptsNoPlainSignatureOfItsKey(t *testing.T) {
	request, assertion, owner := newAssertion(t)
	require.NoError(t, request.SignAsOwner(clusterID, assertion.key))
	require.ErrorContains(t, ownership.VerifyOwner(request, clusterID, owner), "JSON of an assertion response")
}

func TestOwnerThatCouldNeverSignIsRefused(t *testing.T) {
	key := &generateKey(t).PublicKey
	for origin, isValid := range map[string]bool{
		"https://example.com": true, "https://a.example.com:8443": true, "android:apk-key-hash:" + strings.Repeat("A", 43): true,
		"https://example.com/": false, "example.com": false, "http://example.com": false, "https://Example.com": false, "": false,
		"https://notexample.com": false, "https://user@example.com": false, "https://" + strings.Repeat("a", 160) + ".example.com": false,
	} {
		_, err := auth.NewOwner(auth.Passkey{PublicKey: key, RelyingPartyID: "example.com", Origin: origin})
		require.Equal(t, isValid, err == nil, "%q: %v", origin, err)
	}
	_, err := auth.NewOwner(auth.Passkey{RelyingPartyID: "example.com", Origin: "https://example.com"})
	require.ErrorContains(t, err, "ES256")

	_, _, passkey := newAssertion(t)
	set, err := auth.OwnerSet{Owners: [][]byte{passkey}, RecoveryOwner: passkey, RecoveryDelay: time.Hour}.Encode()
	require.NoError(t, err)
	for size := 1; size < len(set)-len(passkey); size++ {
		if truncated := auth.Owner(set[:size]); !truncated.IsPublicKey() {
			require.Error(t, truncated.Validate(), size)
		}
	}
	for expected, invalid := range map[string]auth.OwnerSet{
		"0 owners":          {RecoveryOwner: passkey, RecoveryDelay: time.Hour},
		"5 owners":          {Owners: slices.Repeat([][]byte{passkey}, 5)},
		"twice":             {Owners: [][]byte{passkey, passkey}},
		"or a set":          {Owners: [][]byte{passkey, set}},
		"is empty":          {Owners: [][]byte{passkey, nil}},
		"Ed25519":           {Owners: [][]byte{passkey, make([]byte, ed25519.PublicKeySize)}},
		"recovery delay is": {Owners: [][]byte{passkey}, RecoveryOwner: passkey},
		"no recovery owner": {Owners: [][]byte{passkey}, RecoveryDelay: time.Hour},
	} {
		_, err := invalid.Encode()
		require.ErrorContains(t, err, expected)
	}
}

func TestPasskeyForWhichNoBrowserSignsIsRefused(t *testing.T) {
	key := &generateKey(t).PublicKey
	for names, isValid := range map[string]bool{
		"com https://example.com": false, "co.uk https://example.co.uk": false, "uk https://example.co.uk": false, "github.io https://a.github.io": false,
		"192.0.2.1 https://192.0.2.1": false, "2.1 https://192.0.2.1": false, "com android:apk-key-hash:" + strings.Repeat("A", 43): false,
		"example.com https://example.com:": false, "example.com https://example.com:99999": false, "example.com https://example.com:0": false,
		"example.com https://example.com:08443": false, "example.com android:apk-key-hash:" + strings.Repeat("B", 43): false,
		"example.co.uk https://a.example.co.uk": true, "a.github.io https://a.github.io": true, "localhost http://localhost:8080": true, "intranet https://intranet": true,
	} {
		relyingPartyID, origin, _ := strings.Cut(names, " ")
		_, err := auth.NewOwner(auth.Passkey{PublicKey: key, RelyingPartyID: relyingPartyID, Origin: origin})
		require.Equal(t, isValid, err == nil, "%s: %v", names, err)
	}
}

// FuzzVerifyOwner requires that no owner or signature causes a panic, or verifies for another cluster.
func FuzzVerifyOwner(f *testing.F) {
	request, assertion, owner := newAssertion(f)
	set, err := auth.OwnerSet{Owners: [][]byte{owner}, RecoveryOwner: owner, RecoveryDelay: time.Hour}.Encode()
	require.NoError(f, err)
	f.Add([]byte(owner), assertion.encodeResponse(f))
	f.Add(set, assertion.encodeResponse(f))
	f.Fuzz(func(t *testing.T, owner, signature []byte) {
		if len(owner) > 0 && auth.Owner(owner).Validate() == nil {
			request.OwnerSignature = signature
			require.Error(t, ownership.VerifyOwner(request, "other", owner))
		}
	})
}

func BenchmarkVerifyOwner(b *testing.B) {
	request, assertion, passkey := newAssertion(b)
	p256, err := auth.NewOwner(assertion.key.Public())
	require.NoError(b, err)
	require.NoError(b, request.SignAsOwner(clusterID, assertion.key))
	for name, input := range map[string][2][]byte{"none": {}, "p256": {p256, request.OwnerSignature}, "passkey": {passkey, assertion.encodeResponse(b)}} {
		b.Run(name, func(b *testing.B) {
			request.OwnerSignature = input[1]
			for b.Loop() {
				if err := ownership.VerifyOwner(request, clusterID, input[0]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
