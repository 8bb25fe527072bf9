package keyid

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// Scheme is the signature scheme of a key, fixed when the key is created.
type Scheme uint8

// The supported schemes. Their numbers are stored in key IDs.
const (
	Ed25519 Scheme = 1
	BIP340  Scheme = 2
	ECDSA   Scheme = 3
)

// Schemes lists every scheme.
var Schemes = []Scheme{Ed25519, BIP340, ECDSA}

var schemeNames = [...]string{Ed25519: "ed25519", BIP340: "bip340", ECDSA: "ecdsa-secp256k1"}

// ParseScheme returns the scheme with the given name, or an InvalidArgument error.
func ParseScheme(name string) (Scheme, error) {
	for _, scheme := range Schemes {
		if name == scheme.String() {
			return scheme, nil
		}
	}
	return 0, apierror.New(apierror.InvalidArgument, "unknown scheme %.40q, expected one of %v", name, Schemes)
}

// IsValid reports whether s is one of Schemes.
func (s Scheme) IsValid() bool { return s >= Ed25519 && s <= ECDSA }

// String returns the name of the scheme in the API and on the command line.
func (s Scheme) String() string {
	if !s.IsValid() {
		return fmt.Sprintf("scheme(%d)", uint8(s))
	}
	return schemeNames[s]
}

// GetCurve returns the curve of a valid scheme.
func (s Scheme) GetCurve() curve.ID {
	if s == Ed25519 {
		return curve.Ed25519
	}
	return curve.Secp256k1
}

// FormatPublicKey converts a compressed point to the scheme's own public key
// format: BIP-340 omits the parity byte. The result aliases compressed.
func (s Scheme) FormatPublicKey(compressed []byte) []byte {
	if s == BIP340 && len(compressed) == curve.Secp256k1.GetPointSize() {
		return compressed[1:]
	}
	return compressed
}

// MarshalText implements encoding.TextMarshaler.
func (s Scheme) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scheme) UnmarshalText(text []byte) error {
	parsed, err := ParseScheme(string(text))
	if err == nil {
		*s = parsed
	}
	return err
}
