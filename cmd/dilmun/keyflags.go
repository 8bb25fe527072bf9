package main

import (
	"crypto"
	"fmt"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// publicKeyFlag is an owner: in hex, or as the name of a PEM file or of a passkey file.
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
	if strings.HasPrefix(string(text), passkeyPrefix) {
		var passkey privateKeyFlag
		err := passkey.UnmarshalText(text)
		f.encoded, f.ownerType = passkey.encoded, client.OwnerPasskey
		return err
	}
	publicKey, err := inputfile.LoadPublicKey(string(text))
	if err != nil {
		return fmt.Errorf("expected hex, or a file that `openssl pkey -pubout` wrote: %w", err)
	}
	f.encoded, err = client.EncodeOwner(publicKey)
	f.ownerType = auth.Owner(f.encoded).GetType()
	return err
}

// privateKeyFlag is the name of a PEM file with an Ed25519 or P-256 private key, or of a passkey file.
type privateKeyFlag struct {
	signer crypto.Signer
	// encoded is the signer as an owner.
	encoded []byte
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *privateKeyFlag) UnmarshalText(text []byte) (err error) {
	if path, isPasskey := strings.CutPrefix(string(text), passkeyPrefix); isPasskey {
		f.signer, err = loadPasskey(path)
	} else {
		f.signer, err = inputfile.LoadPrivateKey(path)
	}
	if err == nil {
		f.encoded, err = client.EncodeOwner(f.signer.Public())
	}
	return err
}

type ownerKeyFlags struct {
	OwnerKey privateKeyFlag `placeholder:"FILE|passkey:FILE" help:"Private key of a current owner of the key, in PEM."`
}

type namespaceFlag struct {
	Namespace string `placeholder:"N" help:"The keys' namespace. A credential with one namespace uses that by default."`
}

func (f namespaceFlag) selectNamespace(sdk *client.Client) *client.Client {
	if f.Namespace == "" {
		return sdk
	}
	return sdk.WithNamespace(f.Namespace)
}
