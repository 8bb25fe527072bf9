package routing_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// branchMember serves the last link of its log's branch, and proves the roster of that link.
type branchMember struct {
	dilmunv1connect.ClusterServiceClient
	index      seat.Index
	link       *atomic.Pointer[roster.Link]
	proofCount *atomic.Int64
}

func (m branchMember) ListRosterLinks(context.Context, *dilmunv1.ListRosterLinksRequest) (*dilmunv1.ListRosterLinksResponse, error) {
	return &dilmunv1.ListRosterLinksResponse{Links: [][]byte{codec.Marshal(m.link.Load())}}, nil
}

// ProveRoster uses a sharing of degree 0, so each share is the group's private key.
func (m branchMember) ProveRoster(context.Context, *dilmunv1.ProveRosterRequest) (*dilmunv1.ProveRosterResponse, error) {
	m.proofCount.Add(1)
	share := new(curve.Scalar).SetInt64(curve.Ed25519, 7)
	part := &rosterproof.Part{Roster: m.link.Load().Roster, GroupKey: roster.Key(new(curve.Point).MultiplyBase(share).Encode())}
	digest, encodedShare := rosterproof.ComputeEndorsementDigest(roster.Scope{}, part.GroupKey), share.Encode()
	part.Endorsement = ed25519.Sign(exchangetest.DeriveKey("member", m.index), digest[:])
	err := part.Sign(roster.Scope{}, encodedShare[:])
	return &dilmunv1.ProveRosterResponse{Part: codec.Marshal(part)}, err
}

func TestRosterOfAnAbandonedBranchIsReplaced(t *testing.T) {
	// The abandoned branch ends at version 2.
	for _, adoptedVersion := range []uint64{1, 2, 3} {
		var checkpoint roster.Roster
		for index := range seat.Full.All() {
			checkpoint.Keys[index] = roster.GetPublicKey(exchangetest.DeriveKey("member", index))
		}
		var link atomic.Pointer[roster.Link]
		var proofCount atomic.Int64
		current := &topology.Signed{Topology: &topology.Topology{Groups: []topology.Group{{Checkpoint: checkpoint}}}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
		t.Cleanup(router.Close)
		for index := range seat.Full.All() {
			router.GetNode(int(index)).Cluster = branchMember{index: index, link: &link, proofCount: &proofCount}
		}
		verifyBranch := func(name string, version uint64, certifiers seat.Set) error {
			next, key := &roster.Link{Roster: checkpoint}, exchangetest.DeriveKey(name)
			next.Roster.Version, next.Roster.Keys[0] = version, roster.GetPublicKey(key)
			next.Certificate.Position.RosterDigest = next.Roster.ComputeDigest()
			digest := next.Certificate.Position.ComputeDigest(roster.Scope{})
			for index := range certifiers.All() {
				next.Certificate.Signatures[index] = ed25519.Sign(exchangetest.DeriveKey("member", index), digest[:])
			}
			link.Store(next)
			attestedBy, err := router.VerifyAttestation(t.Context(), router.GetNode(0), digest, &dilmunv1.Attestation{RosterVersion: version, Signature: ed25519.Sign(key, digest[:])})
			if err == nil && attestedBy != next.Roster.Keys[0] {
				return errors.New("the attestation does not count")
			}
			return err
		}
		require.NoError(t, verifyBranch("abandoned", 1, seat.NewSet(3, 4, 5, 6)))
		require.NoError(t, verifyBranch("abandoned again", 2, seat.NewSet(3, 4, 5, 6)))
		require.Zero(t, proofCount.Load())
		if adoptedVersion < 2 {
			require.Error(t, verifyBranch("adopted", adoptedVersion, 0), "an earlier version needs a recovery order")
			current.Groups[0].Recovery.Serial = 1
			require.NoError(t, verifyBranch("adopted", adoptedVersion, 0))
			current.Groups[0].Recovery = topology.Recovery{}
			require.Equal(t, adoptedVersion, router.GetRoster(0).Version)
		}
		require.NoError(t, verifyBranch("adopted", adoptedVersion, 0))
	}
}
