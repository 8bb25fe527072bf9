package routing_test

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// fetchScripted asks members that attest the same answer unless getCode gives an error. attempt counts from 1 for each member.
func fetchScripted(t *testing.T, getCode func(member seat.Index, attempt int64) apierror.Code) (attemptCounts *[seat.Count]atomic.Int64, err error) {
	attemptCounts = new([seat.Count]atomic.Int64)
	synctest.Test(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
		defer router.Close()
		for index := range seat.Full.All() {
			current.Groups[0].Checkpoint.Keys[index] = roster.GetPublicKey(exchangetest.DeriveKey("member", index))
			router.GetNode(int(index)).Cluster = delayedProbe{}
		}
		_, _, err = routing.FetchAttested(t.Context(), router, routing.Call[routing.Vote[struct{}]]{
			Send: func(_ context.Context, node *routing.Node) (vote routing.Vote[struct{}], err error) {
				if code := getCode(node.GetSeat(), attemptCounts[node.GetSeat()].Add(1)); code != "" {
					return vote, apierror.New(code, "scripted")
				}
				vote.Attestation = &dilmunv1.Attestation{Signature: ed25519.Sign(exchangetest.DeriveKey("member", node.GetSeat()), vote.Digest[:])}
				return vote, nil
			},
		})
	})
	return attemptCounts, err
}

func TestAgreeingMembersAreNotAskedAgain(t *testing.T) {
	attemptCounts, err := fetchScripted(t, func(member seat.Index, attempt int64) apierror.Code {
		if member >= 3 && attempt < 5 {
			return apierror.RateLimited
		}
		return ""
	})
	require.NoError(t, err)
	for member := range 3 {
		require.LessOrEqual(t, attemptCounts[member].Load(), int64(1))
	}
}

func TestStaleMembersConfirmAFinalErrorLater(t *testing.T) {
	_, err := fetchScripted(t, func(member seat.Index, attempt int64) apierror.Code {
		if member > 3 {
			return apierror.Unavailable
		} else if member == 3 || attempt > 1 {
			return apierror.KeyDeleted
		}
		return ""
	})
	require.Equal(t, apierror.KeyDeleted, apierror.GetCode(err), err)
}
