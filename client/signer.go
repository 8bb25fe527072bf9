package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"io"
	"slices"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// SchnorrPublicKey is the 32-byte public key of BIP-340.
type SchnorrPublicKey []byte

// Signer is a crypto.Signer whose private key is in the cluster.
//
//	scheme   Public               input of Sign   output of Sign
//	Ed25519  ed25519.PublicKey    the message     64 bytes
//	ECDSA    *ecdsa.PublicKey     32-byte digest  ASN.1 DER
//	BIP340   SchnorrPublicKey     32 bytes        64 bytes
type Signer struct {
	client    *Client
	keyID     string
	scheme    Scheme
	options   SignOptions
	publicKey crypto.PublicKey
}

var _ crypto.Signer = (*Signer)(nil)

// NewSigner returns a signer for key, a result of CreateKey or GetKey. Every
// signature uses options. It refuses a deleted key with CodeKeyDeleted.
func (c *Client) NewSigner(key *Key, options SignOptions) (*Signer, error) {
	if err := key.checkReceivable(false); err != nil {
		return nil, err
	}
	encoded, err := key.DerivePublicKey(options.Derivation)
	if err != nil {
		return nil, err
	}
	if _, err := getSignerOwner(options.Owner); err != nil {
		return nil, err
	}
	// The public key must keep matching the derivation if the caller reuses its slices.
	options.Path, options.MerkleRoot = slices.Clone(options.Path), slices.Clone(options.MerkleRoot)
	signer := &Signer{client: c, keyID: key.ID, scheme: key.Scheme, options: options}
	switch key.Scheme {
	case Ed25519:
		signer.publicKey = ed25519.PublicKey(encoded)
	case BIP340:
		signer.publicKey = SchnorrPublicKey(encoded)
	case ECDSA:
		publicKey, err := secp256k1.ParsePubKey(encoded)
		if err != nil {
			return nil, err
		}
		signer.publicKey = publicKey.ToECDSA()
	}
	return signer, nil
}

// Public implements crypto.Signer.
func (s *Signer) Public() crypto.PublicKey { return s.publicKey }

// Sign implements crypto.Signer. It ignores the source of randomness, and is
// bounded by the client's timeout.
func (s *Signer) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.scheme == Ed25519 && !isAbsent(options) {
		if variant, ok := options.(*ed25519.Options); options.HashFunc() != 0 || ok && variant.Context != "" {
			return nil, apierror.New(apierror.InvalidArgument, "Ed25519ph and Ed25519ctx are not supported; pass the whole message with crypto.Hash(0)")
		}
	}
	signature, err := s.client.Sign(context.Background(), s.keyID, digest, s.options)
	if err != nil {
		return nil, err
	}
	if s.scheme == ECDSA {
		return signature.EncodeDER()
	}
	return signature.Bytes, nil
}
