package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// reservationTimeout covers the generation of a shard. It ends the wait for a member that has stopped meanwhile.
	reservationTimeout = 5 * time.Second
	// Once the reservations that a group has wasted exceed its successful ones by maxWastedCount, it gets one per wasteInterval.
	// A corrupt member can spoil each, and a group has only so many shards.
	maxWastedCount = 32
	wasteInterval  = time.Minute
)

// reservationFailures counts the reservations that took slots and gave no masks. Its zero value is ready for use.
type reservationFailures struct {
	mutex   sync.Mutex
	byGroup map[uint16]groupFailures
}

type groupFailures struct {
	count    int
	lastTime time.Time
	lastErr  error
}

func (f *reservationFailures) checkLimit(group uint16) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if failures := f.byGroup[group]; failures.count >= maxWastedCount && time.Since(failures.lastTime) < wasteInterval {
		return apierror.New(apierror.NoCapacity, "%d reservations have wasted slots of group %d, which now gets one per %v; the last failed with: %v", failures.count, group, wasteInterval, failures.lastErr)
	}
	return nil
}

func (f *reservationFailures) recordResult(group uint16, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byGroup == nil {
		f.byGroup = map[uint16]groupFailures{}
	}
	if count := min(f.byGroup[group].count, maxWastedCount); err == nil {
		f.byGroup[group] = groupFailures{count: max(count-1, 0)}
	} else {
		f.byGroup[group] = groupFailures{count: count + 1, lastTime: time.Now(), lastErr: err}
	}
}

// staleShardError is a member's statement that it has restarted since the generation of a shard.
type staleShardError struct {
	node  int
	shard uint32
}

func (e staleShardError) Error() string {
	return fmt.Sprintf("node %d has restarted since the generation of shard %d", e.node, e.shard)
}

// reservation is one ReserveImport request.
type reservation struct {
	client    *Client
	request   *auth.Request
	statement []byte
	// hasSlots is true once a member has answered.
	hasSlots atomic.Bool
}

// reserveMasks returns the private keys of 1 to count new slots of a group.
func (c *Client) reserveMasks(ctx context.Context, group uint16, scheme Scheme, count int) ([]importshare.Mask, error) {
	for minShard := uint32(0); ; {
		if err := c.reservationFailures.checkLimit(group); err != nil {
			return nil, err
		}
		r := &reservation{client: c, request: &auth.Request{Operation: auth.ReserveImport, Group: group, Scheme: scheme, Count: uint32(count), MinShard: minShard}}
		masks, err := r.fetchMasks(ctx)
		if r.hasSlots.Load() {
			c.reservationFailures.recordResult(group, err)
		}
		stale, isStale := errors.AsType[staleShardError](err)
		if !isStale {
			return masks, err
		}
		minShard = stale.shard + 1
	}
}

// fetchMasks asks for the attestations, and with those for the shares. It asks again if a rotation or a refresh has come between.
func (r *reservation) fetchMasks(ctx context.Context) ([]importshare.Mask, error) {
	recipient := importshare.NewRecipient()
	r.request.Recipient = recipient.PublicKey().Bytes()
	if err := r.client.authorizeRequest(r.request, nil); err != nil {
		return nil, err
	}
	r.statement = r.request.BuildStatement(r.client.topology.Load().ClusterID)
	ctx, cancel := context.WithTimeoutCause(ctx, reservationTimeout, apierror.New(apierror.NoCapacity,
		"an import needs all 7 members of group %d, and not all answered within %v; check `dilmun status`", r.request.Group, reservationTimeout))
	defer cancel()
	var attestations [][]byte
	for {
		tally, err := r.askAllMembers(ctx, attestations)
		if err != nil {
			return nil, err
		}
		var releases [seat.Count]importshare.Release
		attestations = make([][]byte, seat.Count)
		for i, vote := range tally.Votes {
			releases[i], attestations[i] = vote.Answer, vote.Answer.Signature
		}
		masks, err := importshare.OpenMasks(r.request.Scheme.GetCurve(), r.statement, recipient, &releases)
		if err == nil {
			return masks, nil
		} else if !errors.Is(err, importshare.ErrTooFewShares) {
			return nil, apierror.New(apierror.Unavailable, "group %d: %v", r.request.Group, err)
		}
	}
}

// askAllMembers succeeds only if all 7 members attest the same slots under one roster, also for a result of WithNode.
func (r *reservation) askAllMembers(ctx context.Context, attestations [][]byte) (*routing.Tally[importshare.Release], error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := routing.Call[routing.Vote[importshare.Release]]{
		Group: r.request.Group, IsWrite: true, HasAlternative: true, InitialWidth: len(attestations),
		Send: func(ctx context.Context, node *routing.Node) (vote routing.Vote[importshare.Release], err error) {
			if vote.Answer, err = apiwire.SendReserveImport(ctx, node.Imports, r.request, attestations); err != nil {
				return vote, err
			}
			if r.hasSlots.Store(true); len(vote.Answer.Signature) == 0 {
				cancel(staleShardError{node.Number, vote.Answer.Shard})
				return vote, ctx.Err()
			}
			vote.Digest = vote.Answer.ComputeDigest(r.statement)
			vote.Attestation = &dilmunv1.Attestation{RosterVersion: vote.Answer.RosterVersion, Signature: vote.Answer.Signature}
			return vote, nil
		},
	}
	tally := &routing.Tally[importshare.Release]{IsUnanimous: true}
	tally.RequireAgreement(r.client.router, &call)
	_, err := routing.Run(ctx, r.client.router, call)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return tally, err
}
