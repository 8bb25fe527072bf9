package apiserver

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/server/placement"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	directserver "github.com/dilmun-keyvault/dilmun/internal/signing/direct/server"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Backend is the node behind the API. Its methods are called concurrently, and
// must return when ctx ends. An error without an apierror code reaches the
// client as Unavailable. Every request has passed VerifyCredential and CheckExpiry.
type Backend interface {
	placement.Backend
	// AdoptTopology adopts a newer document; GetTopology then returns it.
	AdoptTopology(ctx context.Context, document []byte) error
	// ProposeCandidate verifies a document for member.Member.ProposeCandidate.
	ProposeCandidate(ctx context.Context, document []byte) error
	// ProposeGroupStart is member.Member.ProposeGroupStart.
	ProposeGroupStart(ctx context.Context, group uint16) error
	// CompareBranch is member.Member.CompareBranch.
	CompareBranch(ctx context.Context, part *groupstate.RestorePart) (groupstate.RestoreComparison, error)
	// SyncTopology returns once the newest topology is durable.
	SyncTopology(ctx context.Context) (topology.Receipt, error)
	// Sign coordinates a signature with a key of this group. It returns
	// KeyDisabled or PermissionDenied only if 4 signers gave that code.
	Sign(ctx context.Context, request *auth.Request) (*signing.Result, error)
	// CheckCapacity is signing.Service.CheckCapacity. Its request is not yet verified.
	CheckCapacity(ctx context.Context, request *auth.Request) error
	// GetSignerTotals is signer.Signer.GetSignerTotals, and GetSignResults is signing.Service.GetTotals.
	GetSignerTotals() (count uint64, duration time.Duration)
	GetSignResults() wire.Outcomes
	// GetECDSASource returns the status field ecdsa_source.
	GetECDSASource() string
	// ListRosterLinks returns consecutive links after the given roster version.
	ListRosterLinks(ctx context.Context, afterVersion uint64) ([]roster.Link, error)
	// ProveRoster returns this member's part of a proof, for a verifier that trusts memberKey for its seat.
	ProveRoster(ctx context.Context, memberKey roster.Key) (*rosterproof.Part, error)
	// ReleaseShares is member.Member.ReleaseShares.
	ReleaseShares(ctx context.Context, request *auth.Request, attestations *roster.Signatures) (*importshare.Release, error)
	// Attest signs digest with the member key of the returned roster version.
	Attest(ctx context.Context, digest [32]byte) (rosterVersion uint64, signature []byte, err error)
}

// Config holds everything that a Server uses.
type Config struct {
	// Node is this node's number in the topology.
	Node    int
	Backend Backend
	Ring    *keyring.Ring
	// Direct serves the clients that coordinate for themselves. It may be nil.
	Direct *directserver.Server
	// Roots verifies the nodes to which requests are forwarded.
	Roots *pki.Roots
	// Dialer opens the connections to those nodes. It may be nil.
	Dialer *net.Dialer
	Logger *slog.Logger
	// DataDirectory is placement.Config.DataDirectory.
	DataDirectory string
	// OnSignDenial, unless it is nil, receives each admitted signing request that the node denies without asking a signer.
	OnSignDenial func(*auth.Request, apierror.Code)
	// OnUnreadRefusal, unless it is nil, counts a signing request that was refused before it was decoded, under the scheme of the last that was not.
	OnUnreadRefusal func(keyid.Scheme, error)
	// Registerer receives the request metrics. It may be nil.
	Registerer prometheus.Registerer
}
