package topology

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
)

func proposeOrders(t *testing.T, base *Signed, change func(*Topology)) *Review {
	next := base.Clone()
	change(next)
	review, err := new(NewProposal(base.rootKey, base, nil, DeriveOrders(base.Topology, next)...)).Verify()
	require.NoError(t, err)
	return review
}

func applyOrders(t *testing.T, base *Signed, change func(*Topology), names ...string) *Signed {
	review := proposeOrders(t, base, change)
	orders, err := review.CompleteOrders(collectApprovals(t, review, names...))
	require.NoError(t, err)
	signed, err := base.AddOrders(orders...)
	require.NoError(t, err)
	return signed
}

func declareLost(next *Topology) { next.GetMember(3).Lost = true }

func readmitNode(next *Topology) {
	next.GetMember(3).ReadmitSerial, next.GetMember(3).Lost = next.GetMember(3).ReadmitSerial+1, false
}

func replaceNode(next *Topology) {
	member := next.GetMember(3)
	member.Replacement, member.Lost, member.PeerAddress = Replacement{Serial: member.Replacement.Serial + 1, MemberKey: roster.Key{1}}, false, "new:1"
}

func recoverGroup(index uint64, usesSnapshot bool) func(*Topology) {
	return func(next *Topology) {
		next.Groups[0].Recovery = Recovery{Serial: next.Groups[0].Recovery.Serial + 1, SharedIndex: index, UsesSnapshot: usesSnapshot}
	}
}

func resumeSigning(next *Topology) { next.Groups[0].IsSigningHeld = false }

// mergeBranches applies each list of orders to base, and merges the results in both directions, before and after a body has covered either.
func mergeBranches(t *testing.T, first, second []func(*Topology)) *Group {
	base := buildMigrated(t)
	branches := [2]*Signed{base, base}
	for i, changes := range [][]func(*Topology){first, second} {
		for _, change := range changes {
			branches[i] = applyOrders(t, branches[i], change, "a", "b")
		}
	}
	merged := mergeSuccessor(t, branches[0], branches[1])
	require.True(t, merged.IsEqual(mergeSuccessor(t, branches[1], branches[0])))
	published := applyChange(t, merged, func(*Topology) {}, "a", "b")
	require.Empty(t, mergeSuccessor(t, merged, published).Orders)
	require.Same(t, published, mergeSuccessor(t, mergeSuccessor(t, published, branches[0]), branches[1]), "a replayed order")
	return &merged.Groups[0]
}

func TestConcurrentAdmissionsConverge(t *testing.T) {
	type changes = []func(*Topology)
	withdrawReplacement := func(next *Topology) { next.GetMember(3).Replacement.IsWithdrawn = true }
	require.True(t, mergeBranches(t, changes{declareLost}, changes{readmitNode}).Members[3].Lost, "lost wins a tie")
	require.False(t, mergeBranches(t, changes{declareLost, readmitNode}, changes{declareLost}).Members[3].Lost, "the highest serial wins")
	require.False(t, mergeBranches(t, changes{declareLost}, changes{replaceNode}).Members[3].Lost, "the order concerns the former machine")
	require.True(t, mergeBranches(t, changes{declareLost}, changes{replaceNode, withdrawReplacement}).Members[3].Lost, "the former machine returns as lost")
	require.True(t, mergeBranches(t, changes{readmitNode, readmitNode, readmitNode}, changes{readmitNode, readmitNode, readmitNode, replaceNode, declareLost}).Members[3].Lost)
	require.True(t, mergeBranches(t, changes{readmitNode, readmitNode}, changes{replaceNode, declareLost}).Members[3].Lost, "a readmission of the former machine")
}

func TestConcurrentRecoveriesConverge(t *testing.T) {
	type changes = []func(*Topology)
	for _, index := range []uint64{1, 3} {
		group := mergeBranches(t, changes{recoverGroup(index, true), resumeSigning}, changes{recoverGroup(2, true)})
		require.True(t, group.Recovery.HasConflict && group.IsSigningHeld, "the hold of a conflicting order stays")
	}
	require.False(t, mergeBranches(t, changes{recoverGroup(1, true), resumeSigning}, changes{recoverGroup(1, true)}).IsSigningHeld)
	require.True(t, mergeBranches(t, changes{recoverGroup(1, true), resumeSigning}, changes{recoverGroup(1, true), recoverGroup(2, true)}).IsSigningHeld)
	recoverKeys := func(key byte) func(*Topology) {
		return func(next *Topology) {
			next.Groups[0].KeyRecoveries = []roster.KeyRecovery{{RosterDigest: roster.Key{key}}}
		}
	}
	require.Len(t, mergeBranches(t, changes{recoverKeys(1)}, changes{recoverKeys(2)}).KeyRecoveries, 2)
}

func TestRepeatedOrdersLeaveTheSet(t *testing.T) {
	signed := buildMigrated(t)
	for round := range 5 {
		for _, change := range []func(*Topology){declareLost, readmitNode, func(next *Topology) {
			next.GetMember(3).IntactBootID, next.Groups[0].KeyRestore = BootID(10-round), &KeyRestore{Data: []byte{byte(round)}}
		}} {
			signed = applyOrders(t, signed, change, "a", "b")
		}
	}
	require.Len(t, signed.Orders, 4)
	require.Equal(t, []any{false, BootID(6), []byte{4}}, []any{signed.GetMember(3).Lost, signed.GetMember(3).IntactBootID, signed.Groups[0].KeyRestore.Data})
}

func TestRestoreIsNotInEffectAfterAnotherWithItsSerial(t *testing.T) {
	restoreKeys := func(data byte) *Signed {
		return applyOrders(t, buildMigrated(t), func(next *Topology) { next.Groups[0].KeyRestore = &KeyRestore{Data: []byte{data}} }, "a", "b")
	}
	stale, other := restoreKeys(1), restoreKeys(2)
	require.True(t, stale.Orders[0].IsInEffect(stale.Topology))
	require.False(t, stale.Orders[0].IsInEffect(other.Topology))
	require.False(t, stale.Orders[0].IsInEffect(other.DraftSuccessor()))
}

func TestOrderForAGroupNeedsAQuorumOfThePresentOperators(t *testing.T) {
	base := buildMigrated(t)
	review := proposeOrders(t, base, replaceNode)
	_, err := review.CompleteOrders(append(collectApprovals(t, review, "a", "a"), collectApprovals(t, proposeOrders(t, base, declareLost), "b")...))
	require.ErrorContains(t, err, "1 valid approvals, expected 2")

	ordered, handover := applyOrders(t, base, replaceNode, "a", "b"), applyChange(t, base, setOperators("c", "d", "e"), "a", "c", "d")
	kept := mergeSuccessor(t, ordered, handover)
	require.Len(t, kept.Orders, 1, "the holder had the order before the handover")
	require.Same(t, handover, mergeSuccessor(t, handover, kept))
	require.Contains(t, strings.Join(proposeChange(t, kept, func(*Topology) {}).DescribeChanges(), "\n"), "REPLACE node 3", "the base hides a former operators' order")

	for offset := len(base.Document) - 1; offset < len(ordered.Document); offset++ {
		altered := bytes.Clone(ordered.Document)
		altered[offset] ^= 1
		if parsed, err := Parse(altered, operatorPublicKey); err == nil && len(parsed.Orders) > 0 {
			require.Equal(t, ordered.Topology, parsed.Topology, "offset %d", offset)
		}
	}
}

func TestVersionNeedsTheCertificateOfItsTerm(t *testing.T) {
	base := buildMigrated(t)
	review := proposeChange(t, base, addCredential)
	candidate, err := review.Complete(collectApprovals(t, review, "a", "b"))
	require.NoError(t, err)
	signature, other := signAsRoot(candidate.ComputeCertifiedDigest()), signAsRoot(base.ComputeCertifiedDigest())
	foreign, err := rosterproof.SignWithShare(candidate.ComputeCertifiedDigest(), append([]byte{8}, make([]byte, 31)...))
	require.NoError(t, err)
	for _, last := range []rosterproof.ShareSignature{{}, other, foreign} {
		signed, err := candidate.AddCertificate(&rosterproof.Certificate{signature, signature, signature, last})
		require.NoError(t, err)
		merged, err := base.Merge(signed)
		require.ErrorContains(t, err, "lacks the certificate")
		require.Same(t, base, merged)
	}
	_, err = new(NewProposal(base.rootKey, candidate, candidate.DraftSuccessor())).Verify()
	require.ErrorContains(t, err, "invalid base")

	certified := certifyTopology(t, candidate)
	require.Same(t, certified, mergeSuccessor(t, base, certified))
	_, err = certified.Merge(moveRoot(t, base, base, func(*Topology) {}, "a", "b"))
	require.ErrorIs(t, err, ErrConflict, "a move of the root that was approved before the present version")
}

func TestCheckpointDropsTheDetailsOfAnAppliedReplacement(t *testing.T) {
	base := applyChange(t, buildMigrated(t), func(next *Topology) {
		for node := range 2 {
			next.GetMember(node).Replacement = Replacement{Serial: 1, MemberKey: roster.Key{1}, Roster: roster.Roster{Version: 5}}
		}
		next.Groups[0].Checkpoint.Serials[0] = 1
	}, "a", "b")
	review := proposeChange(t, base, (*Topology).DropAppliedReplacements)
	require.Equal(t, []uint64{0, 5}, []uint64{review.Draft.GetMember(0).Replacement.Roster.Version, review.Draft.GetMember(1).Replacement.Roster.Version})
	require.Equal(t, []string{"Drop the details of the replace orders that the present checkpoints include."}, review.DescribeChanges())
}

func TestProposalCannotExhaustASerial(t *testing.T) {
	base := buildMigrated(t)
	for name, order := range map[string]Order{
		"admission":             {Kind: OrderAdmission, Serial: math.MaxUint64, Lost: true},
		"admission's machine":   {Kind: OrderAdmission, Serial: 1, Lost: true, Replacement: Replacement{Serial: math.MaxUint64}},
		"replacement":           {Kind: OrderReplacement, Serial: math.MaxUint64, Replacement: Replacement{Serial: math.MaxUint64}, PeerAddress: "a:1", APIAddress: "a:2"},
		"revision":              {Kind: OrderReplacement, Serial: 1, Replacement: Replacement{Serial: 1, Revision: math.MaxUint64}, PeerAddress: "a:1", APIAddress: "a:2"},
		"intact":                {Kind: OrderIntact, Serial: math.MaxUint64},
		"recovery":              {Kind: OrderRecovery, Serial: math.MaxUint64, Recovery: Recovery{Serial: math.MaxUint64}},
		"resumption of signing": {Kind: OrderResumeSigning, Serial: math.MaxUint64},
		"erasure":               {Kind: OrderResumeErasure, Serial: math.MaxUint64},
		"key recovery":          {Kind: OrderKeyRecovery, Serial: math.MaxUint64},
		"key restore":           {Kind: OrderKeyRestore, Serial: math.MaxUint64},
	} {
		_, err := new(NewProposal(base.rootKey, base, nil, order)).Verify()
		require.ErrorContains(t, err, "serial", name)
	}
	draft := base.DraftSuccessor()
	draft.GetMember(3).IntactSerial = math.MaxUint64
	_, err := new(NewProposal(base.rootKey, base, draft)).Verify()
	require.ErrorContains(t, err, "a serial rises")
}
