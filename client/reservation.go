package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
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

// reservationTimeout ends one attempt, and so the wait for a member that has stopped meanwhile.
const reservationTimeout = 5 * time.Second

// staleShardError is a member's statement that it has restarted since the generation of a shard.
type staleShardError struct {
	node  int
	shard uint32
}

func (e staleShardError) Error() string {
	return fmt.Sprintf("node %d has restarted since the generation of shard %d", e.node, e.shard)
}

// reservation is one ReserveImport request. The log applies its body once, however often it is sent or signed.
type reservation struct {
	client    *Client
	request   auth.Request
	recipient importshare.Recipient
	createdAt time.Time
	// signed is nil if the next attempt needs a new signature. attestations holds the members' last signatures of it.
	signed       *auth.Request
	attestations [][]byte
	// hasSlots is true once a member has answered.
	hasSlots atomic.Bool
}

func newReservation(c *Client, group uint16, scheme Scheme, count int, minShard uint32) *reservation {
	recipient := importshare.NewRecipient()
	return &reservation{client: c, recipient: recipient, createdAt: time.Now(), request: auth.Request{
		Operation: auth.ReserveImport, RequestID: rand.Text(), Group: group, Scheme: scheme, Count: uint32(count), MinShard: minShard, Recipient: recipient.PublicKey().Bytes(),
	}}
}

// fetchMasks returns the private keys of the reserved slots, which are fewer than request.Count at the end of a shard.
// It asks for the attestations, and with those for the shares. It asks again if a rotation or a refresh has come between.
func (r *reservation) fetchMasks(ctx context.Context) ([]importshare.Mask, error) {
	if r.signed == nil {
		signed := r.request
		if err := r.client.authorizeRequest(&signed, nil); err != nil {
			return nil, err
		}
		r.signed, r.attestations = &signed, nil
	}
	statement := r.signed.BuildStatement(r.client.topology.Load().ClusterID)
	timeoutErr := apierror.New(apierror.Overloaded, "group %d has not provided slots for imports within %v", r.request.Group, reservationTimeout)
	if r.hasSlots.Load() {
		timeoutErr = apierror.New(apierror.NoCapacity, "an import needs all 7 members of group %d, and not all answered within %v; check `dilmun status`", r.request.Group, reservationTimeout)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, reservationTimeout, timeoutErr)
	defer cancel()
	for {
		tally, err := r.askAllMembers(ctx, r.signed, statement, r.attestations)
		if err != nil {
			// The log's rejection holds for every copy of this signature.
			if code := apierror.GetCode(err); !r.hasSlots.Load() && (code == apierror.NoCapacity || !code.IsRetryable() && ctx.Err() == nil) {
				r.signed = nil
			}
			return nil, err
		}
		var releases [seat.Count]importshare.Release
		r.attestations = make([][]byte, seat.Count)
		for i, vote := range tally.Votes {
			releases[i], r.attestations[i] = vote.Answer, vote.Answer.Signature
		}
		masks, err := importshare.OpenMasks(r.request.Scheme.GetCurve(), statement, r.recipient, &releases)
		if err == nil {
			return masks, nil
		} else if !errors.Is(err, importshare.ErrTooFewShares) {
			return nil, apierror.New(apierror.Unavailable, "group %d: %v", r.request.Group, err)
		}
	}
}

// askAllMembers succeeds only if all 7 members attest the same slots under one roster, also for a result of WithNode.
func (r *reservation) askAllMembers(ctx context.Context, request *auth.Request, statement []byte, attestations [][]byte) (*routing.Tally[importshare.Release], error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := routing.Call[routing.Vote[importshare.Release]]{
		Group: request.Group, IsWrite: true, HasAlternative: true, InitialWidth: len(attestations),
		Send: func(ctx context.Context, node *routing.Node) (vote routing.Vote[importshare.Release], err error) {
			if vote.Answer, err = apiwire.SendReserveImport(ctx, node.Imports, request, attestations); err != nil {
				return vote, err
			}
			if r.hasSlots.Store(true); len(vote.Answer.Signature) == 0 {
				cancel(staleShardError{node.Number, vote.Answer.Shard})
				return vote, ctx.Err()
			}
			vote.Digest = vote.Answer.ComputeDigest(statement)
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
