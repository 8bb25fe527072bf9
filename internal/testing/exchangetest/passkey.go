package exchangetest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// Passkey is a software authenticator, which also signs for a relying party that no browser accepts.
type Passkey struct {
	Owner auth.Owner
	// ClientDataPrefix precedes the JSON of the client data.
	ClientDataPrefix, UserHandle string
	// Flags is added to the flags for the presence and the verification of the user.
	Flags byte

	key            *ecdsa.PrivateKey
	relyingPartyID string
}

// NewPasskey returns a passkey whose origin is "https://" and relyingPartyID.
func NewPasskey(t testing.TB, relyingPartyID string) *Passkey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	point, err := auth.NewOwner(&key.PublicKey)
	require.NoError(t, err)
	return &Passkey{Owner: slices.Concat(auth.Owner{1}, point, auth.Owner(relyingPartyID+" https://"+relyingPartyID)), key: key, relyingPartyID: relyingPartyID}
}

// BuildAssertion returns the passkey's signature of statement.
func (p *Passkey) BuildAssertion(statement []byte) ([]byte, error) {
	const presentAndVerified = 0x05
	encode, challenge := base64.RawURLEncoding.EncodeToString, sha256.Sum256(statement)
	clientData := fmt.Appendf(nil, `%s{"type":"webauthn.get","challenge":%q,"origin":"https://%s"}`, p.ClientDataPrefix, encode(challenge[:]), p.relyingPartyID)
	relyingPartyHash, clientDataHash := sha256.Sum256([]byte(p.relyingPartyID)), sha256.Sum256(clientData)
	authenticatorData := append(relyingPartyHash[:], presentAndVerified|p.Flags, 0, 0, 0, 0)
	digest := sha256.Sum256(slices.Concat(authenticatorData, clientDataHash[:]))
	signature, err := ecdsa.SignASN1(rand.Reader, p.key, digest[:])
	return fmt.Appendf(nil, `{"clientDataJSON":%q,"authenticatorData":%q,"signature":%q,"userHandle":%q}`,
		encode(clientData), encode(authenticatorData), encode(signature), p.UserHandle), err
}
