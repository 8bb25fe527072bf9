package provision

import (
	"crypto/ed25519"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// CreateKeyFile writes a new Ed25519 key in PKCS #8. It replaces a file at path.
func CreateKeyFile(path string) (roster.Key, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(key)
	text, err := pki.EncodePrivateKey(key)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(text)
	return roster.GetPublicKey(key), writeFile(path, text, secretMode)
}
