package provision

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// CreateKeyFile writes a new Ed25519 key in PKCS #8. It replaces a file at path.
func CreateKeyFile(path string) (roster.Key, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(key)
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(der)
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	defer clear(text)
	return roster.GetPublicKey(key), writeFile(path, text, secretMode)
}
