package client

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// EncodeOwner returns the owner encoding of an ed25519.PublicKey, an *ecdsa.PublicKey on P-256, or a Passkey.
func EncodeOwner(publicKey crypto.PublicKey) ([]byte, error) { return auth.NewOwner(publicKey) }

// OwnerType names the kind of an owner.
type OwnerType = auth.OwnerType

// The owner types.
const (
	OwnerEd25519 = auth.OwnerEd25519
	OwnerP256    = auth.OwnerP256
	OwnerPasskey = auth.OwnerPasskey
	OwnerTypeSet = auth.OwnerTypeSet
)

// Passkey is a WebAuthn credential with the algorithm ES256. Its fields are PublicKey,
// an *ecdsa.PublicKey, and the RelyingPartyID and Origin to which assertions are bound.
type Passkey = auth.Passkey

// OwnerSet has the fields Owners, of which any one signs, RecoveryOwner, RecoveryDelay and RemoveRecoveryOwner.
// Each element is a result of EncodeOwner. Its method Encode returns the value for CreateOptions.Owner.
type OwnerSet = auth.OwnerSet

// DecodeOwnerSet returns an owner of any type, such as Key.Owner, as a set.
func DecodeOwnerSet(owner []byte) (OwnerSet, error) { return auth.Owner(owner).DecodeSet() }

// DecodePasskey returns the fields of an owner of the type OwnerPasskey.
func DecodePasskey(owner []byte) (Passkey, error) { return auth.Owner(owner).DecodePasskey() }

// PasskeySigner signs as a passkey wherever the Client takes an owner's crypto.Signer.
type PasskeySigner struct {
	Passkey Passkey
	// GetAssertion has the user's device call navigator.credentials.get with the SHA-256 hash of statement as
	// the challenge, and returns JSON.stringify(credential.toJSON().response). The statement expires after 150 s.
	GetAssertion func(statement []byte) ([]byte, error)
}

// Public implements crypto.Signer.
func (s PasskeySigner) Public() crypto.PublicKey { return s.Passkey }

// SignMessage implements crypto.MessageSigner.
func (s PasskeySigner) SignMessage(_ io.Reader, statement []byte, _ crypto.SignerOpts) ([]byte, error) {
	if s.GetAssertion == nil {
		return nil, apierror.New(apierror.InvalidArgument, "PasskeySigner.GetAssertion is nil")
	}
	return s.GetAssertion(statement)
}

// Sign implements crypto.Signer. It fails, because GetAssertion needs the whole statement.
func (PasskeySigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, apierror.New(apierror.InvalidArgument, "a PasskeySigner signs no digest; call SignMessage")
}

// Recovery is a pending replacement of a key's owners.
type Recovery struct {
	// Owner is the value that Key.Owner gets.
	Owner []byte
	// RecoverAt is the earliest time of the replacement.
	RecoverAt time.Time
}

// SetOwner makes newOwner the only owner of a key. It fails for a key with a recovery owner: use SetOwners.
// newOwner signs the request to prove that it has its private key. currentOwner is nil for a key without
// an owner; the credential then needs the operate role as well as the sign role.
func (c *Client) SetOwner(ctx context.Context, keyID string, newOwner, currentOwner crypto.Signer) (*Key, error) {
	return c.changeOwners(ctx, auth.SetOwner, keyID, nil, currentOwner, []crypto.Signer{newOwner})
}

// SetOwners is SetOwner for a set. newOwners holds a signer for each element that the
// key does not have yet, and for one of set.Owners unless currentOwner is among them.
// If the key has a recovery owner, set needs RecoveryOwner or RemoveRecoveryOwner.
func (c *Client) SetOwners(ctx context.Context, keyID string, set OwnerSet, currentOwner crypto.Signer, newOwners ...crypto.Signer) (*Key, error) {
	return c.changeOwners(ctx, auth.SetOwner, keyID, &set, currentOwner, newOwners)
}

// StartRecovery makes newOwners the key's owners after its recovery delay, unless an owner
// cancels that. The recovery owner and the delay stay. It replaces a pending recovery.
func (c *Client) StartRecovery(ctx context.Context, keyID string, recoveryOwner crypto.Signer, newOwners ...crypto.Signer) (*Key, error) {
	return c.changeOwners(ctx, auth.StartRecovery, keyID, nil, recoveryOwner, newOwners)
}

// CancelRecovery ends a pending recovery. owner is any of the key's current owners.
func (c *Client) CancelRecovery(ctx context.Context, keyID string, owner crypto.Signer) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.CancelRecovery}, owner)
}

// encodeNewOwner returns the encoding of set, or of the set of signers if that is nil.
func encodeNewOwner(set *OwnerSet, signers []crypto.Signer) (auth.Owner, error) {
	var signerSet OwnerSet
	for _, signer := range signers {
		if isAbsent(signer) {
			return nil, apierror.New(apierror.InvalidArgument, "newOwner is nil; an owner can be replaced, but not removed")
		}
		owner, err := getSignerOwner(signer)
		if err != nil {
			return nil, err
		}
		signerSet.Owners = append(signerSet.Owners, owner)
	}
	if set == nil {
		set = &signerSet
	}
	return set.Encode()
}

func (c *Client) changeOwners(ctx context.Context, operation auth.Operation, keyID string, set *OwnerSet, approver crypto.Signer, newOwners []crypto.Signer) (*Key, error) {
	owner, err := encodeNewOwner(set, newOwners)
	request := &auth.Request{Operation: operation, Owner: owner, OwnerType: owner.GetType(), RemoveRecoveryOwner: set != nil && set.RemoveRecoveryOwner}
	if err == nil {
		err = c.authorizeForKey(ctx, keyID, request, approver)
	}
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	if err := c.signAsNewOwners(request, newOwners); err != nil {
		return nil, err
	}
	return c.fetchKey(ctx, request)
}

func (c *Client) signAsNewOwners(request *auth.Request, signers []crypto.Signer) error {
	for _, signer := range signers {
		if err := request.SignAsNewOwner(c.topology.Load().ClusterID, signer); err != nil {
			return fmt.Errorf("the new owner key did not sign the request: %w", err)
		}
	}
	return nil
}

// selectOwner returns the owner of a creation that signers sign: stated if it contains them all, or their set if it is empty.
func selectOwner(stated auth.Owner, signers []crypto.Signer) (auth.Owner, error) {
	if slices.ContainsFunc(signers, func(signer crypto.Signer) bool { return isAbsent(signer) }) {
		return nil, apierror.New(apierror.InvalidArgument, "OwnerSigners has a nil element")
	}
	if len(stated) == 0 {
		return encodeNewOwner(nil, signers)
	}
	set, err := stated.DecodeSet()
	if err != nil {
		return nil, err
	}
	for _, signer := range signers {
		element, err := getSignerOwner(signer)
		if err != nil {
			return nil, err
		}
		if !auth.ContainsOwner(set.ListSigners(), element) {
			return nil, apierror.New(apierror.InvalidArgument, "the signer %.34x is no owner or recovery owner of the new keys, which are %.34x", []byte(element), set.ListSigners())
		}
	}
	return stated, nil
}
