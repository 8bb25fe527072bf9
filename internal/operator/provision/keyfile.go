package provision

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// The PEM types of private keys in PKCS #8 and in SEC 1.
const (
	pkcs8Block = "PRIVATE KEY"
	sec1Block  = "EC PRIVATE KEY"
)

// ReadPEM returns the first block in a file that has one of blockTypes.
func ReadPEM(path string, blockTypes ...string) (*pem.Block, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	defer clear(text)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if slices.Contains(blockTypes, block.Type) {
			return block, nil
		}
	}
	return nil, fmt.Errorf("%s has no PEM block of type %q", path, blockTypes[0])
}

// LoadPrivateKey reads an unencrypted private key as openssl writes it.
func LoadPrivateKey(path string) (crypto.Signer, error) {
	block, err := ReadPEM(path, pkcs8Block, sec1Block)
	if err != nil {
		return nil, err
	}
	defer clear(block.Bytes)
	var key any
	if block.Type == sec1Block {
		key, err = x509.ParseECPrivateKey(block.Bytes)
	} else {
		key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
	}
	if signer, isSigner := key.(crypto.Signer); isSigner && err == nil {
		return signer, nil
	}
	return nil, fmt.Errorf("%s does not hold an Ed25519 or P-256 private key", path)
}

func loadKeyFile(path string) (ed25519.PrivateKey, error) {
	signer, err := LoadPrivateKey(path)
	key, isEd25519 := signer.(ed25519.PrivateKey)
	if err == nil && !isEd25519 {
		err = fmt.Errorf("%s does not hold an Ed25519 private key", path)
	}
	return key, err
}

// createKeyFile writes a new Ed25519 key in PKCS #8.
func createKeyFile(path string) (roster.Key, error) {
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
	text := pem.EncodeToMemory(&pem.Block{Type: pkcs8Block, Bytes: der})
	defer clear(text)
	return roster.GetPublicKey(key), writeFile(path, text, secretMode)
}
