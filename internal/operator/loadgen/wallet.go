package loadgen

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// OwnerType is the type of a benchmark key's owner. Its text form is its name.
type OwnerType uint8

// The owner types.
const (
	OwnerNone OwnerType = iota
	OwnerP256
	OwnerPasskey
)

var ownerTypeNames = []string{"none", "p256", "passkey"}

func (t OwnerType) String() string { return ownerTypeNames[t] }

// MarshalText implements encoding.TextMarshaler.
func (t OwnerType) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *OwnerType) UnmarshalText(text []byte) error {
	index := slices.Index(ownerTypeNames, string(text))
	if index < 0 {
		return fmt.Errorf("the owner type is %.32q, expected one of %v", text, ownerTypeNames)
	}
	*t = OwnerType(index)
	return nil
}

// WalletOptions say what each new key gets. With the zero value, keys are created in batches.
type WalletOptions struct {
	Owner OwnerType `json:"bench_owner,omitzero"`
	// HasLabel and HasRequestID select the names that the creation carries.
	HasLabel     bool `json:"bench_label,omitzero"`
	HasRequestID bool `json:"-"`
}

// wallet determines the owner and the names of one key.
type wallet struct {
	// Seed is random, so that no run repeats the creations of another.
	Seed uint64 `json:"bench_seed,omitzero,string"`
	WalletOptions
}

func (o WalletOptions) newWallet() wallet {
	if o == (WalletOptions{}) {
		return wallet{}
	}
	return wallet{rand.Uint64(), o}
}

func (w wallet) getName() string { return fmt.Sprintf("bench-%016x", w.Seed) }

// deriveOwner returns nil for a key without an owner.
func (w wallet) deriveOwner() crypto.Signer {
	if w.Owner == OwnerNone {
		return nil
	}
	scalar := sha256.Sum256([]byte(w.getName()))
	scalar[0] = scalar[0]>>2 | 0x40 // This makes it positive, and less than the order of P-256.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		panic(err)
	}
	if w.Owner == OwnerP256 {
		return key
	}
	return NewPasskeySigner(key)
}

// NewPasskeySigner returns a software authenticator, whose assertions have the size of a browser's.
func NewPasskeySigner(key *ecdsa.PrivateKey) client.PasskeySigner {
	const relyingPartyID, origin, presentAndVerified = "example.com", "https://wallet.example.com", 0x05
	return client.PasskeySigner{
		Passkey: client.Passkey{PublicKey: &key.PublicKey, RelyingPartyID: relyingPartyID, Origin: origin},
		GetAssertion: func(statement []byte) ([]byte, error) {
			encode, challenge := base64.RawURLEncoding.EncodeToString, sha256.Sum256(statement)
			clientData := fmt.Appendf(nil, `{"type":"webauthn.get","challenge":%q,"origin":%q,"crossOrigin":false}`, encode(challenge[:]), origin)
			relyingPartyHash, clientDataHash := sha256.Sum256([]byte(relyingPartyID)), sha256.Sum256(clientData)
			authenticatorData := append(relyingPartyHash[:], presentAndVerified, 0, 0, 0, 0)
			digest := sha256.Sum256(slices.Concat(authenticatorData, clientDataHash[:]))
			signature, err := ecdsa.SignASN1(cryptorand.Reader, key, digest[:])
			return fmt.Appendf(nil, `{"clientDataJSON":%q,"authenticatorData":%q,"signature":%q}`, encode(clientData), encode(authenticatorData), encode(signature)), err
		},
	}
}

// createKey creates the wallet's key in one request, which its owner signs.
func (w wallet) createKey(ctx context.Context, service Service, scheme keyid.Scheme) (Key, error) {
	var options client.CreateOptions
	if w.HasLabel {
		options.Label = w.getName()
	}
	if w.HasRequestID {
		options.RequestID = w.getName()
	}
	if owner := w.deriveOwner(); owner != nil {
		options.OwnerSigners = []crypto.Signer{owner}
	}
	created, err := service.CreateKeys(ctx, scheme, 1, options)
	if err != nil {
		return Key{}, err
	}
	key, err := NewKey(created[0].ID, created[0].PublicKey)
	key.wallet = w
	return key, err
}

// checkRecord returns an error if a record of the service differs from the acknowledged key.
func (k *Key) checkRecord(record *client.Key) (err error) {
	var owner []byte
	if signer := k.wallet.deriveOwner(); signer != nil {
		if owner, err = client.EncodeOwner(signer.Public()); err != nil {
			return err
		}
	}
	if record.ID != k.ID.String() || !bytes.Equal(record.PublicKey, k.GetPublicKey()) || !bytes.Equal(record.Owner, owner) {
		return fmt.Errorf("the record has the ID %s, public key %x and owner %x, expected %s, %x and %x",
			record.ID, record.PublicKey, record.Owner, k.ID, k.GetPublicKey(), owner)
	}
	return nil
}
