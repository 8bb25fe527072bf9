package client

import (
	"bytes"
	"context"
	"crypto"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// MaxSessionLifetime bounds the time from Delegate to the expiry of its certificate.
const MaxSessionLifetime = auth.MaxSessionLifetime

// sessionMargin covers the offset between the client's clock and those by which members apply MaxSessionLifetime.
const sessionMargin = 5 * time.Minute

// Delegate returns a certificate with which a session key signs in place of owner, until expiresAt or RevokeSessions. The session
// key can change nothing. sessionPublicKey is a result of EncodeOwner for an Ed25519 or P-256 key. The call needs the role read, and stores nothing.
// The certificate ends at least 5 minutes before MaxSessionLifetime has passed.
func (c *Client) Delegate(ctx context.Context, keyID string, owner crypto.Signer, sessionPublicKey []byte, expiresAt time.Time) ([]byte, error) {
	element, err := getSignerOwner(owner)
	if err != nil {
		return nil, err
	}
	key, certificate, err := c.draftCertificate(ctx, keyID, sessionPublicKey, expiresAt)
	if err != nil {
		return nil, err
	}
	if set, _ := DecodeOwnerSet(key.Owner); !auth.ContainsOwner(set.Owners, element) {
		return nil, apierror.New(apierror.PermissionDenied, "the signer is missing, or is no current owner of key %s", keyID)
	}
	certificate.ExpiresAtMS = min(certificate.ExpiresAtMS, time.Now().Add(MaxSessionLifetime-sessionMargin).UnixMilli())
	id, _ := keyid.Parse(keyID) // draftCertificate has parsed it.
	if err := certificate.SignAsOwner(c.topology.Load().ClusterID, id, owner); err != nil {
		return nil, fmt.Errorf("the owner key did not sign the certificate: %w", err)
	}
	if err := certificate.Validate(); err != nil {
		return nil, err
	}
	return certificate.Encode(), nil
}

// draftCertificate returns the confirmed record of a key, and a certificate that lacks only an owner's signature.
func (c *Client) draftCertificate(ctx context.Context, keyID string, sessionPublicKey []byte, expiresAt time.Time) (*Key, *auth.SessionCertificate, error) {
	certificate := &auth.SessionCertificate{ExpiresAtMS: expiresAt.UnixMilli(), PublicKey: sessionPublicKey}
	if lifetime := time.Until(expiresAt); lifetime <= 0 || lifetime > MaxSessionLifetime {
		return nil, nil, apierror.New(apierror.InvalidArgument, "the session expires in %v, expected a positive time of at most 30 days", lifetime.Round(time.Second))
	} else if err := certificate.Validate(); err != nil {
		return nil, nil, err
	}
	request := &auth.Request{Operation: auth.GetKey}
	if err := c.authorizeForKey(ctx, keyID, request, nil); err != nil {
		return nil, nil, err
	}
	key, err := c.fetchKey(ctx, request)
	switch {
	case err != nil:
		return nil, nil, err
	case key.State == KeyDeleted:
		return nil, nil, apierror.New(apierror.KeyDeleted, "key %s is deleted", keyID)
	case len(key.Owner) == 0:
		return nil, nil, apierror.New(apierror.Conflict, "key %s has no owner, so the credential alone signs with it", keyID)
	}
	certificate.Generation = key.sessionGeneration
	return key, certificate, certificate.Validate()
}

// RevokeSessions ends all sessions of a key, and changes nothing else. owner is any of its current owners.
func (c *Client) RevokeSessions(ctx context.Context, keyID string, owner crypto.Signer) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.RevokeSessions}, owner)
}

// NewSessionSigner returns the value for SignOptions.Owner, from a result of Delegate and the private key of its session key.
func NewSessionSigner(certificate []byte, sessionKey crypto.Signer) (crypto.Signer, error) {
	publicKey, err := getSignerOwner(sessionKey)
	if err != nil {
		return nil, err
	}
	if decoded, rest, isFound := auth.CutSessionCertificate(certificate); !isFound || len(rest) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "the %d bytes are no session certificate", len(certificate))
	} else if len(publicKey) == 0 || !bytes.Equal(decoded.PublicKey, publicKey) {
		return nil, apierror.New(apierror.InvalidArgument, "the certificate is for the session key %x, but the private key is that of %x", []byte(decoded.PublicKey), []byte(publicKey))
	}
	return sessionSigner{sessionKey, slices.Clone(certificate)}, nil
}

type sessionSigner struct {
	crypto.Signer
	certificate []byte
}

// SignMessage implements crypto.MessageSigner.
func (s sessionSigner) SignMessage(random io.Reader, statement []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := crypto.SignMessage(s.Signer, random, statement, options)
	return slices.Concat(s.certificate, signature), err
}
