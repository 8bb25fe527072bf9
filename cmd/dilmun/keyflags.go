package main

import (
	"crypto"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// publicKeyFlag is an Ed25519 or P-256 public key, in hex or as the name of a PEM file.
type publicKeyFlag struct {
	encoded []byte
	// ownerType is empty for hex, which names no algorithm.
	ownerType client.OwnerType
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *publicKeyFlag) UnmarshalText(text []byte) error {
	var decoded hexBytes
	if decoded.UnmarshalText(text) == nil && len(decoded) > 0 {
		f.encoded = decoded
		return auth.Owner(decoded).Validate()
	}
	publicKey, err := inputfile.LoadPublicKey(string(text))
	if err != nil {
		return fmt.Errorf("expected hex, or a file that `openssl pkey -pubout` wrote: %w", err)
	}
	f.encoded, err = client.EncodeOwner(publicKey)
	f.ownerType = auth.Owner(f.encoded).GetType()
	return err
}

// privateKeyFlag is the name of a PEM file with an Ed25519 or P-256 private key.
type privateKeyFlag struct{ signer crypto.Signer }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *privateKeyFlag) UnmarshalText(path []byte) (err error) {
	if f.signer, err = inputfile.LoadPrivateKey(string(path)); err == nil {
		_, err = client.EncodeOwner(f.signer.Public())
	}
	return err
}

type ownerKeyFlags struct {
	OwnerKey privateKeyFlag `placeholder:"FILE" help:"Private key of the key's current owner, in PEM."`
}
