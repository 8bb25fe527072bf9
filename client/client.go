// Package client is the Go SDK of Dilmun Keyvault.
//
// Start with LoadProfile and New. A Client signs each request with its
// credential, sends it to a member of the key's group, and hedges, fails over
// and retries by itself. For a signature it asks 4 signers directly, which takes
// one round trip. It trusts no single server: it verifies
// every signature against the key ID, and has 4 members confirm every key.
package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct/dialer"
)

// requestLifetime covers the longest call, and leaves a margin on both sides of
// auth.MaxLifetime for a clock error of about 2 minutes.
const requestLifetime = auth.MaxLifetime / 2

// Options configure a Client. The zero value is the recommended configuration.
type Options struct {
	// Timeout bounds a signature or a read, retries included. It also bounds
	// the time for which a change waits for a quorum; with a quorum, a change
	// may take 35 s. The default is 1.75 s.
	Timeout time.Duration
	// DisableDirectSigning has a member coordinate every signature. That costs a
	// second round trip, about twice the CPU and goodput under overload, but needs one
	// connection instead of 7 per group. Turn it on in a process that signs only once.
	// See journal/sdk-coordinator.md and journal/member-path.md.
	DisableDirectSigning bool
	// SkipSignatureVerification saves one signature verification of CPU when a
	// member coordinates. It is off by default, because a corrupt coordinator could then
	// return an invalid signature. Turn it on only if the caller verifies every
	// signature itself. See journal/authorization.md.
	SkipSignatureVerification bool
	// Protocol carries every request but direct signing. The default is the
	// fastest; the others are for comparisons.
	Protocol Protocol
	// Dialer opens the connections. It may be nil.
	Dialer *net.Dialer
	// OnTopology, unless it is nil, receives the topology with which the client starts, and each newer one in order. Store
	// the document for Profile.LastTopology, so that a restart trusts no retired operator or CA again.
	OnTopology func(document []byte)
}

// Protocol is the protocol and the encoding of API requests.
type Protocol = routing.Protocol

// The values of Options.Protocol.
const (
	ProtocolConnect = routing.ConnectProtobuf
	ProtocolGRPC    = routing.GRPC
	ProtocolJSON    = routing.ConnectJSON
)

// Client is safe for concurrent use. One is enough for a process.
type Client struct {
	*session
	// onlyNode, if set, is the number of the node that receives every request.
	onlyNode *int
	// spentTime is the part of Options.Timeout that the earlier steps of a call have used.
	spentTime time.Duration
	// namespace is that of WithNamespace, or nil.
	namespace *string
}

// session is the state that a Client shares with the results of WithNode.
type session struct {
	options          Options
	operatorKey      roster.Key
	credentialID     string
	credentialKey    ed25519.PrivateKey
	seeds            []Seed
	roots            *pki.Roots
	router           *routing.Router
	direct           *dialer.Pool
	topology         atomic.Pointer[topology.Signed]
	adoptionMutex    sync.Mutex
	rootSurvey       rootSurvey
	imports          sharedImports
	affinities       affinities
	defaultNamespace defaultNamespace
	// requestQueues maps a requestQueueID to its *requestQueue.
	requestQueues sync.Map
	// queuedCount is the number of requests in all requestQueues, which is bounded if hasAgent.
	queuedCount atomic.Int64
	hasAgent    atomic.Bool
}

// New returns a client for the cluster in profile. It uses the network only if
// the profile has no topology.
func New(ctx context.Context, profile *Profile, options Options) (*Client, error) {
	if err := validateConfiguration(profile, options); err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, routing.DefaultQuorumTimeout)
	c := &Client{session: &session{options: options, credentialID: profile.CredentialID, seeds: profile.Seeds}}
	if err := c.operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey)); err != nil {
		return nil, fmt.Errorf("operator_public_key in the profile: %w", err)
	}
	roots, err := profile.loadRoots()
	if err != nil {
		return nil, fmt.Errorf("ca_certificate_file in the profile: %w", err)
	}
	if c.credentialKey, err = profile.loadCredentialKey(); err != nil {
		return nil, fmt.Errorf("credential_key_file in the profile: %w", err)
	}
	c.roots, roots.OnUnknownAuthority = roots, c.fetchAuthorities
	c.router = routing.NewRouter(routing.Config{
		Roots: roots, Dialer: options.Dialer, Protocol: options.Protocol, GetTopology: c.topology.Load, AdoptTopology: c.adoptTopology,
		NeedsDocument: c.needsDocument, CompareTopology: c.compareTopology, OnUnreachableGroup: c.pollForNewAddresses,
		GetDegradedSeats: func(group uint16) seat.Set { return c.direct.GetDegradedSeats(group) },
	})
	c.direct = dialer.NewPool(dialer.Config{
		GetBudget: c.router.GetBudget, Roots: roots, Dialer: options.Dialer, CredentialID: c.credentialID, CredentialKey: c.credentialKey, GetTopology: c.topology.Load,
		OnTopologyVersion: func(node int, version uint64) { c.router.ObserveVersion(c.router.GetNode(node), version) },
	})
	if err := c.loadTopology(ctx, profile); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close closes the connections. The calls in flight and all later ones fail with
// CodeInvalidArgument, also those of a result of WithNode. A change in flight may still take effect.
func (c *Client) Close() {
	// The router is first, so that a failed direct signature reports the closed client.
	c.router.Close()
	c.direct.Close()
}

// WithNode returns a client that sends its requests to one node only, without
// failover. The node forwards those for another group. Its keys are that node's
// own records, which no other member confirms, but which need a quorum. It is meant for diagnosis and
// tests, and shares its connections with c.
func (c *Client) WithNode(node int) *Client {
	return &Client{session: c.session, onlyNode: &node, namespace: c.namespace}
}

// deductTime returns the client for the remaining steps of a call whose current step began at start.
func (c *Client) deductTime(start time.Time) *Client {
	return &Client{session: c.session, onlyNode: c.onlyNode, namespace: c.namespace, spentTime: c.spentTime + time.Since(start)}
}

// getTimeout returns what remains of Options.Timeout. It is positive, because zero selects a default.
func (c *Client) getTimeout() time.Duration {
	return max(c.options.Timeout-c.spentTime, time.Millisecond)
}

func (c *Client) getNode(number int) (*routing.Node, error) {
	if nodeCount := c.GetNodeCount(); number < 0 || number >= nodeCount {
		return nil, apierror.New(apierror.InvalidArgument, "node is %d, expected 0 to %d", number, nodeCount-1)
	}
	return c.router.GetNode(number), nil
}

// parseKeyID also makes sure that the client's topology has the key's group.
func (c *Client) parseKeyID(ctx context.Context, keyID string) (keyid.ID, error) {
	id, err := keyid.Parse(keyID)
	if err != nil {
		return id, err
	}
	return id, c.checkKeyGroup(ctx, id)
}

func (c *Client) checkKeyGroup(ctx context.Context, id keyid.ID) error {
	_, err := c.findGroup(ctx, int(id.Group), c.getTimeout())
	return c.explainMissingGroup(id, err)
}

// explainMissingGroup returns nil if the topology has the key's group. lookupErr is the error of findGroup for that group or a higher one.
func (c *Client) explainMissingGroup(id keyid.ID, lookupErr error) error {
	if groupCount := c.GetGroupCount(); int(id.Group) >= groupCount {
		return cmp.Or[error](lookupErr, apierror.New(apierror.KeyNotFound, "key %v is in group %d, but the cluster has %d groups; check the profile", id, id.Group, groupCount))
	}
	return nil
}

// authorizeRequest completes, validates and signs request. owner may be nil.
func (c *Client) authorizeRequest(request *auth.Request, owner crypto.Signer) error {
	err := c.completeRequest(request, owner)
	if err == nil {
		c.signRequest(request)
	}
	return err
}

func (c *Client) signRequest(request *auth.Request) {
	request.Sign(c.topology.Load().ClusterID, c.credentialID, c.credentialKey)
}

// coverOwnerSignatures replaces the credential's signature of a change, so that no member can alter the owners' signatures.
func (c *Client) coverOwnerSignatures(request *auth.Request) {
	if request.IsChangeWithOwnerSignatures() {
		request.SignWithOwnerSignatures(c.topology.Load().ClusterID, c.credentialKey)
	}
}

// completeRequest is authorizeRequest without the credential's signature.
func (c *Client) completeRequest(request *auth.Request, owner crypto.Signer) error {
	if err := c.router.CheckOpen(); err != nil {
		return err
	}
	if request.RequestID == "" {
		request.RequestID = rand.Text()
	}
	if err := request.ValidateBody(); err != nil {
		return err
	}
	request.CredentialID, request.ExpiresAtMS = c.credentialID, cmp.Or(request.ExpiresAtMS, time.Now().Add(requestLifetime).UnixMilli())
	if publicKey, err := getSignerOwner(owner); err != nil || len(publicKey) == 0 {
		return err
	}
	if err := request.SignAsOwner(c.topology.Load().ClusterID, owner); err != nil {
		return fmt.Errorf("the owner key did not sign the request: %w", err)
	}
	return nil
}

// mayChangeState is false for a read, and for a lookup, although that has the operation of a creation.
func mayChangeState(request *auth.Request) bool {
	return request.Operation.IsChange() && !request.FindOnly
}

// runCall sends an authorized request to its group. call needs only Send and
// Collect; its QuorumTimeout defaults to what remains of Options.Timeout.
func runCall[Response any](ctx context.Context, c *Client, request *auth.Request, call routing.Call[Response]) (response Response, err error) {
	call.Group, call.IsWrite, call.QuorumTimeout = request.GetGroup(), mayChangeState(request), cmp.Or(call.QuorumTimeout, c.getTimeout())
	if c.onlyNode != nil {
		if call.OnlyNode, err = c.getNode(*c.onlyNode); err != nil {
			return response, err
		}
		if group, _ := topology.LocateNode(*c.onlyNode); group != call.Group {
			ctx = routing.AllowForwarding(ctx)
		}
	}
	response, err = routing.Run(ctx, c.router, call)
	c.pollAfterError(err, call.Group)
	return response, c.explainSignatureMismatch(request, err)
}

// explainSignatureMismatch corrects the message of a node that drops the fields of a later release, and so verifies another statement.
func (c *Client) explainSignatureMismatch(request *auth.Request, err error) error {
	failure, hasCode := errors.AsType[*apierror.Error](err)
	if !hasCode || failure.Code != apierror.Unauthenticated || !strings.Contains(failure.Message, "does not match the request") ||
		request.Authenticate(c.topology.Load().Topology) != nil {
		return err
	}
	return apierror.New(apierror.Unauthenticated, "the nodes refuse a signature that is valid for credential %q in topology version %d; "+
		"they run an earlier release that lacks a field of this request, so upgrade them, or the credential was replaced since", c.credentialID, c.topology.Load().Version).WithOutcome(failure.Outcome)
}
