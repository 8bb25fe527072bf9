package auth

import (
	"crypto/ecdsa"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// maxPasskeySize lets an OwnerSet hold its greatest number of passkeys in MaxOwnerSize.
const maxPasskeySize = 200

var (
	domainPattern        = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)*$`)
	androidOriginPattern = regexp.MustCompile(`^android:apk-key-hash:[A-Za-z0-9_-]{43}$`)
)

// Passkey is a WebAuthn credential with the algorithm ES256. As an Owner it is
//
//	| 0x01 | compressed public key 33 | relying party ID | 0x20 | origin |
type Passkey struct {
	PublicKey *ecdsa.PublicKey
	// RelyingPartyID is the domain for which the credential was created, such as "example.com".
	RelyingPartyID string
	// Origin is the only origin whose assertions count, such as "https://wallet.example.com".
	Origin string
}

func (p Passkey) encodeOwner() (Owner, error) {
	point, err := NewOwner(p.PublicKey)
	if err != nil {
		return nil, newInvalidArgument("the passkey's public key is not on P-256; create the credential with the algorithm ES256 (-7)")
	}
	if err := p.validateNames(); err != nil {
		return nil, err
	}
	return slices.Concat(Owner{passkeyTag}, point, Owner(p.RelyingPartyID+" "+p.Origin)), nil
}

// validateNames refuses names that no client would put into an assertion, because they would lock the key.
func (p Passkey) validateNames() error {
	const maxNamesSize = maxPasskeySize - p256OwnerSize - 2
	if size := len(p.RelyingPartyID) + len(p.Origin); size > maxNamesSize {
		return newInvalidArgument("the passkey's relying party ID and origin have %d bytes together, expected at most %d", size, maxNamesSize)
	}
	if !domainPattern.MatchString(p.RelyingPartyID) {
		return newInvalidArgument(`the passkey's relying party ID is %q, expected a domain in lower case, such as "example.com"`, p.RelyingPartyID)
	}
	if androidOriginPattern.MatchString(p.Origin) {
		return nil
	}
	origin, err := url.Parse(p.Origin)
	if err != nil || p.Origin != origin.Scheme+"://"+origin.Host || !domainPattern.MatchString(origin.Hostname()) ||
		origin.Scheme != "https" && (origin.Scheme != "http" || !strings.HasSuffix("."+origin.Hostname(), ".localhost")) {
		return newInvalidArgument("the passkey's origin is %q, expected https://HOST[:PORT] in lower case without a path, http://localhost[:PORT] or android:apk-key-hash:HASH", p.Origin)
	}
	if !strings.HasSuffix("."+origin.Hostname(), "."+p.RelyingPartyID) {
		return newInvalidArgument("the passkey's origin %q is not in the domain of its relying party ID %q", p.Origin, p.RelyingPartyID)
	}
	return nil
}

// DecodePasskey decodes an owner of the type OwnerPasskey. Validate checks its names.
func (o Owner) DecodePasskey() (Passkey, error) {
	const namesOffset = 1 + p256OwnerSize
	if o.GetType() != OwnerPasskey {
		return Passkey{}, newInvalidArgument("owner has the type %q, expected %q", o.GetType(), OwnerPasskey)
	}
	publicKey, err := o[1:namesOffset].parseP256()
	if err != nil {
		return Passkey{}, newInvalidArgument("the passkey does not start with a valid compressed P-256 public key")
	}
	relyingPartyID, origin, _ := strings.Cut(string(o[namesOffset:]), " ")
	return Passkey{PublicKey: publicKey, RelyingPartyID: relyingPartyID, Origin: origin}, nil
}
