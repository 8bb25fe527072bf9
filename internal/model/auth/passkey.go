package auth

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/base64"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/publicsuffix"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/p256"
)

// maxPasskeySize lets an OwnerSet hold its greatest number of passkeys in MaxOwnerSize.
const maxPasskeySize = 200

var (
	domainPattern = regexp.MustCompile(`^[a-z0-9-]+(\.[a-z0-9-]+)*$`)
	// numericHostPattern matches what the URL standard parses as an IPv4 address.
	numericHostPattern   = regexp.MustCompile(`(^|\.)([0-9]+|0x[0-9a-f]*)$`)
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
	if err := cmp.Or(p.validateNames(), p.checkBrowserRules()); err != nil {
		return nil, err
	}
	return slices.Concat(Owner{passkeyTag}, point, Owner(p.RelyingPartyID+" "+p.Origin)), nil
}

// validateNames refuses names that no client would put into an assertion, because they would lock the key.
// It is a rule of the log, so new cases go into checkBrowserRules.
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

// checkBrowserRules refuses further names for which no client signs (WebAuthn Level 3, section 5.1.3). The
// list of public suffixes changes with its library, so the log does not apply this function.
func (p Passkey) checkBrowserRules() error {
	host := p.RelyingPartyID
	if hash, isAndroid := strings.CutPrefix(p.Origin, "android:apk-key-hash:"); isAndroid {
		if _, err := base64.RawURLEncoding.Strict().DecodeString(hash); err != nil {
			return newInvalidArgument("the passkey's origin is %q, whose hash is not 32 bytes in base64url", p.Origin)
		}
	} else if origin, err := url.Parse(p.Origin); err == nil {
		host = origin.Hostname()
		if port, _ := strconv.ParseUint(origin.Port(), 10, 64); origin.Host != host && (port < 1 || port > 65535 || origin.Port()[0] == '0') {
			return newInvalidArgument("the passkey's origin is %q, expected a port from 1 to 65535 without a leading 0, or none", p.Origin)
		}
	}
	if numericHostPattern.MatchString(host) {
		return newInvalidArgument("the passkey's relying party ID %q is an IP address, expected a domain", p.RelyingPartyID)
	}
	if suffix, isICANN := publicsuffix.PublicSuffix(host); len(p.RelyingPartyID) <= len(suffix) && (isICANN || host != p.RelyingPartyID) && suffix != "localhost" {
		return newInvalidArgument("the passkey's relying party ID %q is a public suffix, expected a domain below %q", p.RelyingPartyID, suffix)
	}
	return nil
}

// CheckPasskeys applies checkBrowserRules to each passkey in a valid owner.
func (o Owner) CheckPasskeys() error {
	set, err := o.DecodeSet()
	for _, signer := range set.ListSigners() {
		if _, passkey, decodeErr := Owner(signer).SplitPasskey(); decodeErr == nil {
			err = cmp.Or(err, passkey.checkBrowserRules())
		}
	}
	return err
}

// DecodePasskey decodes an owner of the type OwnerPasskey. Validate checks its names.
func (o Owner) DecodePasskey() (Passkey, error) {
	publicKey, passkey, err := o.SplitPasskey()
	if err == nil {
		passkey.PublicKey, err = ecdsa.ParseUncompressedPublicKey(elliptic.P256(), publicKey.EncodeUncompressed())
	}
	return passkey, err
}

// SplitPasskey is DecodePasskey for a verifier. names lacks its PublicKey, which costs an inversion.
func (o Owner) SplitPasskey() (publicKey *p256.PublicKey, names Passkey, err error) {
	const namesOffset = 1 + p256OwnerSize
	if o.GetType() != OwnerPasskey {
		return nil, names, newInvalidArgument("owner has the type %q, expected %q", o.GetType(), OwnerPasskey)
	}
	if publicKey, err = p256.ParsePublicKey(o[1:namesOffset]); err != nil {
		return nil, names, newInvalidArgument("the passkey does not start with a valid compressed P-256 public key")
	}
	names.RelyingPartyID, names.Origin, _ = strings.Cut(string(o[namesOffset:]), " ")
	return publicKey, names, nil
}
