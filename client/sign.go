package client

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"slices"
	"time"

	"gitlab.com/yawning/secp256k1-voi/secec"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
)

// SignOptions are the optional parameters of Sign.
type SignOptions struct {
	// Derivation selects a child or Taproot key.
	Derivation
	// Owner is the private key of the key's owner, if the key has one.
	Owner crypto.Signer
	// RequestID appears in the signers' audit logs. The default is random.
	RequestID string
}

// Signature is the result of Sign.
type Signature struct {
	Scheme Scheme
	// Bytes has 64 bytes. For ECDSA it is r || s, with low s.
	Bytes []byte
	// RecoveryID is set for ECDSA.
	RecoveryID byte
	// PublicKey is the key, after derivation, under which Bytes verifies.
	PublicKey []byte
	// Epoch is the epoch of the shares that signed, and Signers are the numbers
	// of the 4 nodes that held them, as the signers or their coordinator report them.
	Epoch   uint64
	Signers []int
}

// EncodeDER returns an ECDSA signature in ASN.1 DER.
func (s *Signature) EncodeDER() ([]byte, error) {
	if s == nil {
		return nil, apierror.New(apierror.InvalidArgument, "the signature is nil")
	}
	r, lowS, err := secec.ParseCompactSignature(s.Bytes)
	if s.Scheme != ECDSA || err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "DER requires a valid %v signature, but the scheme is %v", ECDSA, s.Scheme)
	}
	return secec.BuildASN1Signature(r, lowS), nil
}

// Sign signs message with a key. Ed25519 signs the whole message; the other
// schemes sign a digest of 32 bytes. The signature has been verified under the
// public key to which keyID is bound.
func (c *Client) Sign(ctx context.Context, keyID string, message []byte, options SignOptions) (*Signature, error) {
	processors.ReserveStack()
	request, err := c.newSignRequest(keyID, message, options)
	start := time.Now()
	if err == nil {
		err = c.checkKeyGroup(ctx, request.KeyID)
	}
	if err != nil {
		return nil, err
	}
	return c.deductTime(start).obtainSignature(ctx, request)
}

// newSignRequest returns a request that lacks only the credential's signature.
func (c *Client) newSignRequest(keyID string, message []byte, options SignOptions) (*auth.Request, error) {
	id, err := keyid.Parse(keyID)
	if err != nil {
		return nil, err
	}
	// An attempt that lost a hedge may read the request after Sign has returned.
	request := &auth.Request{
		Operation: auth.Sign, KeyID: id, RequestID: options.RequestID, Message: slices.Clone(message),
		Path: slices.Clone(options.Path), Taproot: options.Taproot, MerkleRoot: slices.Clone(options.MerkleRoot),
	}
	return request, c.completeRequest(request, options.Owner)
}

func (c *Client) isDirect() bool { return c.onlyNode == nil && !c.options.DisableDirectSigning }

// obtainSignature asks the signers. A member as coordinator costs the group 4 times as much, so it is asked
// only if the signers are up and not yet connected or refuse the connection, or as the policy's fallback.
func (c *Client) obtainSignature(ctx context.Context, request *auth.Request) (*Signature, error) {
	timeout, group := c.getTimeout(), request.KeyID.Group
	if dialStart := time.Now(); c.isDirect() {
		c.direct.AwaitFirstDials(ctx, group, timeout/4)
		timeout -= time.Since(dialStart).Truncate(time.Millisecond)
	}
	if !c.isDirect() || !c.direct.PrepareSignature(group) {
		return c.signThroughMember(ctx, *request, timeout, 0, func() {})
	}
	signature, err := c.signDirectly(ctx, request, timeout)
	c.pollAfterError(err, group)
	if deadline, hasDeadline := ctx.Deadline(); err != nil && (ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0) {
		return nil, cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	return signature, err
}

// signDirectly returns the first signature or denial of the signers or of the fallback. A refusal needs both to fail.
func (c *Client) signDirectly(ctx context.Context, request *auth.Request, timeout time.Duration) (*Signature, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fallback chan SignResult
	group, deadline := request.KeyID.Group, time.Now().Add(timeout)
	// The refusal leaves the caller as much of the timeout as that of a member does.
	result, err := c.direct.Sign(ctx, request, max(timeout-routing.DefaultQuorumTimeout+coordinator.RequestTimeout, timeout/2), func() {
		fallback = make(chan SignResult, 1)
		go func() {
			var member SignResult
			member.Err = c.router.GetBudget(group).RunFallback(func(recordDenial func()) (err error) {
				member.Signature, err = c.signThroughMember(ctx, *request, max(time.Until(deadline), time.Millisecond), c.direct.GetUnresponsiveSeats(group), recordDenial)
				return err
			})
			// One corrupt member can cause any retryable error. The router returns another only after 4 have reported it.
			if fallback <- member; !apierror.GetCode(member.Err).IsRetryable() {
				cancel()
			}
		}()
	})
	if err == nil {
		return newSignature(request.KeyID, result), nil
	}
	if fallback == nil || apierror.IsShardLost(err) || !admission.IsGroupRefusal(err) && apierror.GetCode(err) != apierror.Unavailable {
		return nil, cmp.Or(c.router.CheckOpen(), err)
	}
	// A member that was asked late cannot tell silent peers from busy ones, and one that is cut off knows nothing about its group.
	member := <-fallback
	if apierror.GetCode(member.Err) == apierror.Overloaded || apierror.HasMemberCause(member.Err) && admission.IsGroupRefusal(err) {
		return nil, err
	}
	return member.Signature, member.Err
}

func newSignature(id keyid.ID, result *coordinator.Result) *Signature {
	signature := &Signature{
		Scheme: id.Scheme, Bytes: result.Signature, RecoveryID: result.RecoveryID,
		PublicKey: result.PublicKey, Epoch: result.Epoch, Signers: make([]int, 0, seat.Threshold),
	}
	for index := range result.Signers.All() {
		signature.Signers = append(signature.Signers, topology.GetNodeNumber(id.Group, index))
	}
	return signature
}

// signThroughMember takes a copy of the request, because it adds the credential's signature. It calls recordDenial for each member that denies the request.
func (c *Client) signThroughMember(ctx context.Context, unsigned auth.Request, timeout time.Duration, excluded seat.Set, recordDenial func()) (*Signature, error) {
	request := &unsigned
	c.signRequest(request)
	return runCall(ctx, c, request, routing.Call[*Signature]{
		Request: request, QuorumTimeout: timeout, Excluded: excluded,
		Send: func(ctx context.Context, node *routing.Node) (*Signature, error) {
			response, err := apiwire.SendSign(ctx, node.Keys, request)
			if err != nil {
				if code := apiwire.DecodeError(err).Code; !code.IsRetryable() && code != apierror.Internal {
					recordDenial()
				}
				return nil, err
			}
			signature := &Signature{
				Scheme: request.KeyID.Scheme, Bytes: response.GetSignature(), RecoveryID: byte(response.GetRecoveryId()),
				PublicKey: response.GetPublicKey(), Epoch: response.GetEpoch(),
			}
			for _, signer := range response.GetSigners() {
				signature.Signers = append(signature.Signers, int(signer))
			}
			if c.options.SkipSignatureVerification {
				return signature, nil
			}
			return signature, verifySignature(request, response, signature)
		},
	})
}

// verifySignature needs no confirmed chain code: the signers derive the child
// key themselves, so a coordinator has no signature under any other child.
func verifySignature(request *auth.Request, response *dilmunv1.SignResponse, signature *Signature) error {
	if !request.KeyID.MatchesPublicKey(response.GetRootPublicKey()) {
		return errors.New("the public key in the response does not match the key ID")
	}
	root := walletkey.Root{Scheme: signature.Scheme, PublicKey: response.GetRootPublicKey(), ChainCode: response.GetChainCode()}
	publicKey, err := root.DerivePublicKey(walletkey.Derivation{Path: request.Path, Taproot: request.Taproot, MerkleRoot: request.MerkleRoot})
	if err != nil || !walletkey.VerifySignature(signature.Scheme, publicKey, request.Message, signature.Bytes, signature.RecoveryID) {
		return errors.New("the signature in the response is invalid")
	}
	signature.PublicKey = publicKey
	return nil
}
