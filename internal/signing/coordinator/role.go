package coordinator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	minHedgeDelay = 5 * time.Millisecond
	// minClientHedgeDelay is lower because a client's hedge is not itself hedged by a caller.
	minClientHedgeDelay = 2 * time.Millisecond
	// One client may send all of a group's requests, so its bursts exceed a member's.
	minClientPoolSize = 6
	// clientFreeLoad lets a request wait behind 4 others, or about 0.4 ms, on a preferred signer.
	clientFreeLoad = 4
)

// limits are the parameters that depend on the role.
type limits struct {
	minHedgeDelay time.Duration
	// minPoolSize is the size of a noncePool below which commitments are requested.
	minPoolSize int
	// hasRenewedConnections means that a replaced connection may still deliver offers.
	hasRenewedConnections bool
}

// role is the behavior in which a client and a member differ as coordinators.
type role interface {
	// readLocalEpoch updates c.local, and returns the highest epoch that is known without a signer's claim.
	readLocalEpoch(c *coordination) uint64
	getActiveGeneration() uint64
	allowsLaterEpoch(c *coordination) bool
	// getRotation returns the offset of the order among equal members, and the load
	// that they take before others are preferred.
	getRotation(c *coordination, now time.Time) (rotation uint64, freeLoad int)
}

// LocalKey is the public part of what a member knows about a key.
type LocalKey struct {
	// PublicKey is nil if the member does not know the key.
	PublicKey []byte
	// ChainCode is set only for a request with a path.
	ChainCode [32]byte
	// KeyEpoch is the epoch in the log, and ShareEpoch that of the member's share, if HasShare is set.
	KeyEpoch, ShareEpoch uint64
	HasShare             bool
	// SwitchGeneration is the member's active generation if the key's shard
	// started it, and otherwise 0. Signers may still be about to follow.
	SwitchGeneration uint64
}

// LocalSigner is the signer on the member that coordinates.
type LocalSigner interface {
	DescribeKey(request *auth.Request) LocalKey
	GetActiveGeneration() uint64
}

type memberRole struct {
	seat  seat.Index
	local LocalSigner
}

// NewForMember returns the Coordinator of the member in ownSeat. It needs neither a share nor the key's record.
func NewForMember(config Config, ownSeat seat.Index, local LocalSigner) *Coordinator {
	return newCoordinator(config, memberRole{ownSeat, local}, limits{minHedgeDelay: minHedgeDelay, minPoolSize: 1}, seat.NewSet(ownSeat))
}

func (r memberRole) readLocalEpoch(c *coordination) uint64 {
	local := r.local.DescribeKey(c.request)
	if local.PublicKey != nil {
		c.local = local
	}
	c.candidates[r.seat].epoch, c.candidates[r.seat].hasEpoch = local.ShareEpoch, local.HasShare
	return max(c.signedEpoch, local.KeyEpoch, local.ShareEpoch)
}

func (r memberRole) getActiveGeneration() uint64 { return r.local.GetActiveGeneration() }

func (memberRole) allowsLaterEpoch(*coordination) bool { return false }

func (memberRole) getRotation(c *coordination, _ time.Time) (rotation uint64, freeLoad int) {
	return c.id, 0
}

type clientRole struct {
	// rotationOffset is random, so that clients prefer different signers.
	rotationOffset uint64
}

// NewForClient returns a Coordinator that learns keys and epochs from the signers, and reports its results to them.
func NewForClient(config Config) *Coordinator {
	s := newCoordinator(config, clientRole{wire.GenerateID() >> 1}, limits{minHedgeDelay: minClientHedgeDelay, minPoolSize: minClientPoolSize, hasRenewedConnections: true}, 0)
	s.config.OnResult = (&reporter{owner: s}).recordResult
	return s
}

func (clientRole) readLocalEpoch(c *coordination) uint64 { return c.signedEpoch }

func (clientRole) getActiveGeneration() uint64 { return 0 }

// A client has no log, so its epoch is a lower bound until a member has claimed one.
func (clientRole) allowsLaterEpoch(c *coordination) bool {
	return !slices.ContainsFunc(c.candidates[:], func(member candidate) bool { return member.hasEpoch })
}

// A client keeps its Schnorr signers for a second, so that their caches stay warm
// and replies share writes (journal/one-machine.md).
func (r clientRole) getRotation(c *coordination, now time.Time) (rotation uint64, freeLoad int) {
	if c.hasRounds() {
		return c.id, 0
	}
	return r.rotationOffset + uint64(now.Unix()), clientFreeLoad
}
