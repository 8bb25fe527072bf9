package provision

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// reconcileGroups gives the directory own, and all members of each group one of groupTopologies.
func reconcileGroups(t *testing.T, operator *Operator, own *topology.Signed, groupTopologies ...*topology.Signed) {
	require.NoError(t, operator.adoptTopology(own))
	var held []*topology.Signed
	for _, signed := range groupTopologies {
		held = append(held, slices.Repeat([]*topology.Signed{signed}, seat.Count)...)
	}
	_, err := operator.Reconcile(held, slices.Repeat([]bool{true}, len(held)))
	require.NoError(t, err)
	requireAcceptedBy(t, operator.Topology, groupTopologies...)
}

func changeSettings(next *topology.Topology) { next.Settings.SpareShards++ }

func TestResolutionRevokesOnlyTheCredentialsThatTheRivalRevoked(t *testing.T) {
	const id = "client"
	addUnversioned := func(next *topology.Topology) {
		next.Credentials = append(next.Credentials, topology.Credential{ID: id, PublicKey: roster.Key{byte(next.Version)}})
	}
	add := func(next *topology.Topology) {
		addUnversioned(next)
		next.FindCredential(id).AddedVersion = next.Version
	}
	revoke := func(next *topology.Topology) { next.RemoveCredentials(id) }
	type orders []func(*topology.Topology)
	for name, test := range map[string]struct {
		shared, kept, rival    orders
		isRivalHeld, isRevoked bool
	}{
		"revoked before a later order":       {shared: orders{add}, kept: orders{changeSettings}, rival: orders{revoke, changeSettings}, isRevoked: true},
		"rotated by the rival":               {shared: orders{add}, kept: orders{changeSettings}, rival: orders{revoke, add}, isRevoked: true},
		"rotated by the kept orders":         {shared: orders{add}, kept: orders{changeSettings, revoke, add}, rival: orders{revoke}, isRivalHeld: true},
		"added by the kept orders":           {kept: orders{add}, rival: orders{changeSettings, changeSettings}, isRivalHeld: true},
		"added by a release after a backup":  {kept: orders{addUnversioned}, rival: orders{changeSettings, changeSettings}},
		"added by a release and now refused": {shared: orders{addUnversioned}, kept: orders{changeSettings}, rival: orders{revoke}, isRivalHeld: true, isRevoked: true},
	} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			signOrders := func(signed *topology.Signed, changes orders) *topology.Signed {
				for _, change := range changes {
					signed = signSuccessor(t, operator, signed, change)
				}
				return signed
			}
			base := signOrders(operator.Topology, append(test.shared, newGroupAddition(1, true)))
			kept, rival := signOrders(base, test.kept), signOrders(base, test.rival)
			if test.isRivalHeld {
				reconcileGroups(t, operator, kept, kept, rival)
			} else {
				reconcileGroups(t, operator, rival, kept, kept)
			}
			require.Equal(t, kept.Settings, operator.Topology.Settings)
			require.Equal(t, test.isRevoked, operator.Topology.FindCredential(id) == nil)
		})
	}
}

// newGroupAddition returns an order that adds a group, whose addresses and keys depend on hostNumber.
func newGroupAddition(hostNumber byte, recordsStart bool) func(*topology.Topology) {
	return func(next *topology.Topology) {
		group := topology.Group{Generation: next.GetNextGeneration(), RecordsStart: recordsStart}
		for index := range group.Members {
			Placement{Host: fmt.Sprintf("added-%d-%d", hostNumber, index), Port: DefaultPort}.applyTo(&group.Members[index])
			group.Checkpoint.Keys[index] = roster.Key{hostNumber, byte(index)}
		}
		next.Groups = append(next.Groups, group)
	}
}

func TestResolutionKeepsTheConfirmedOfTwoAddedGroups(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	confirmed := signSuccessor(t, operator, operator.Topology, newGroupAddition(1, true))
	own := signSuccessor(t, operator, operator.Topology, newGroupAddition(2, true))
	own = signSuccessor(t, operator, own, func(next *topology.Topology) { next.Groups[1].Checkpoint.Version = 5 })
	require.NoError(t, operator.adoptTopology(own))
	operator.Manifest.Nodes[seat.Count].Request = Request{Node: seat.Count, MemberKey: own.Groups[1].Checkpoint.Keys[0]}

	reconcileGroups(t, operator, own, confirmed, own)
	require.Equal(t, confirmed.Groups, operator.Topology.Groups)
	require.Zero(t, operator.Manifest.Nodes[seat.Count].Request, "`fleet renew` would certify a machine of the discarded group")
	require.Contains(t, operator.DiscardedAddresses, own.GetMember(seat.Count).APIAddress)
}

// Each of the two groups may have keys.
func TestResolutionDiscardsNoGroupThatAnEarlierReleaseAdded(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	confirmed := signSuccessor(t, operator, operator.Topology, newGroupAddition(1, false))
	own := signSuccessor(t, operator, operator.Topology, newGroupAddition(2, false))
	require.NoError(t, operator.adoptTopology(own))
	held := append(slices.Repeat([]*topology.Signed{confirmed}, seat.Count), slices.Repeat([]*topology.Signed{own}, seat.Count)...)
	_, err := operator.Reconcile(held, slices.Repeat([]bool{true}, len(held)))
	require.ErrorContains(t, err, "may have keys")
	require.Equal(t, own.ID, operator.Topology.ID)
}

func TestResolutionKeepsADiscardedAuthorityButNoRetiredOne(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	confirmed := signSuccessor(t, operator, operator.Topology, changeSettings)
	require.NoError(t, operator.ReplaceAuthority())
	replaced := operator.Topology
	reconcileGroups(t, operator, replaced, confirmed)
	require.Equal(t, replaced.CACertificates, operator.Topology.CACertificates)
	_, err := host.InstallManifest(operator.Manifest)
	require.NoError(t, err)

	retired := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.CACertificates = operator.GetIssuerCertificate() })
	reconcileGroups(t, operator, signSuccessor(t, operator, operator.Topology, changeSettings), retired)
	require.Equal(t, retired.CACertificates, operator.Topology.CACertificates)
}

// Nodes 0 to 2 hold the directory's order. Nodes 3 to 5 and an added group hold a confirmed one, and node 6 is lost.
func TestResolutionKeepsTheConfirmedOrderOfAnEvenlySplitGroup(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signSuccessor(t, operator, operator.Topology, newGroupAddition(1, true))
	own, confirmed := signSuccessor(t, operator, base, func(*topology.Topology) {}), signSuccessor(t, operator, base, changeSettings)
	held, isProven := slices.Repeat([]*topology.Signed{confirmed}, 2*seat.Count), slices.Repeat([]bool{true}, 2*seat.Count)
	held[0], held[1], held[2], held[6], isProven[6] = own, own, own, nil, false
	resolveConflict := func(report NodeReport) error {
		require.NoError(t, operator.adoptTopology(own))
		operator.NodeReports = slices.Repeat([]NodeReport{report}, len(held))
		_, err := operator.Reconcile(held, isProven)
		if err == nil {
			require.Equal(t, confirmed.Settings, operator.Topology.Settings)
			requireAcceptedBy(t, operator.Topology, own, confirmed)
		}
		return err
	}
	require.NoError(t, resolveConflict(NodeReport{HasKeys: true}))
	require.Empty(t, operator.Confirmation.UnconfirmedIDs)

	require.NoError(t, resolveConflict(NodeReport{UnloggedID: own.ID}))
	clear(operator.NodeReports)
	require.ErrorContains(t, operator.CheckUnconfirmed(operator.Confirmation.UnconfirmedIDs, held, isProven), "may have been confirmed")

	err := resolveConflict(NodeReport{})
	testenv.ExpectFailure(t, "A tie between conflicting orders blocks every order", func(t require.TestingT) { require.NoError(t, err) })
}

// Each initial group has applied one order, so either may be discarded.
func TestResolutionPrefersTheOrderWithAReplacement(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	order := topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	rival := signSuccessor(t, operator, base, func(next *topology.Topology) { next.GetMember(1).Replacement = order })
	own := signSuccessor(t, operator, base, changeSettings)
	reconcileGroups(t, operator, own, rival, own)
	require.Equal(t, order, operator.Topology.GetMember(1).Replacement)
}

// Group 0 has applied the rival's replacement, so the kept one needs a higher serial.
func TestResolutionRepeatsAReplacementWhoseSerialTheRivalUsed(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	own, rival := signSuccessor(t, operator, base, newReplacement(1)), signSuccessor(t, operator, base, newReplacement(2))
	reconcileGroups(t, operator, own, rival, own)
	require.Equal(t, topology.Replacement{Serial: 2, MemberKey: roster.Key{1}}, operator.Topology.GetMember(1).Replacement)
}

// Only nodes 0 to 3 of group 0 run. A member refuses a machine whose seat has a pending order, and the leader waits for 4 other holders.
func TestResolutionLeavesTheFourthShareInService(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	own, rival := signSuccessor(t, operator, base, newReplacement(1)), signSuccessor(t, operator, base, newReplacement(2))
	require.NoError(t, operator.adoptTopology(own))
	held, isProven := make([]*topology.Signed, 2*seat.Count), make([]bool, 2*seat.Count)
	for index := range seat.Threshold {
		held[index], held[seat.Count+index], isProven[index], isProven[seat.Count+index] = rival, own, true, true
	}
	_, err := operator.Reconcile(held, isProven)
	require.NoError(t, err)
	isRefused := operator.Topology.GetMember(1).Replacement.IsPending(rival.GetMember(1).Replacement.Serial)
	testenv.ExpectFailure(t, "A resolution freezes the fourth member", func(t require.TestingT) { require.False(t, isRefused) })
}

// newReplacement returns an order that replaces node 1.
func newReplacement(keyByte byte) func(*topology.Topology) {
	return func(next *topology.Topology) {
		member := next.GetMember(1)
		member.Replacement = topology.Replacement{Serial: member.Replacement.Serial + 1, MemberKey: roster.Key{keyByte}}
	}
}

func TestResolutionKeepsAConfirmedReplacementBesideTwoUnsentOnes(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	confirmed, own := signSuccessor(t, operator, operator.Topology, newReplacement(1)), signSuccessor(t, operator, operator.Topology, newReplacement(2))
	reconcileGroups(t, operator, signSuccessor(t, operator, own, newReplacement(3)), confirmed)
	require.Equal(t, roster.Key{1}, operator.Topology.GetMember(1).Replacement.MemberKey)
}

// The members merge their revocation into the waiting order, so that can still be confirmed.
func TestRevocationByOneOperatorIsNoConflictWithAWaitingOrder(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	waiting := signSuccessor(t, operator, operator.Topology, changeSettings)
	revoked := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.RemoveCredentials(AdminCredentialID) })
	revoked.ApprovedID = operator.Topology.ID
	require.False(t, canSupersede(revoked, waiting, slices.Repeat([]*topology.Signed{revoked}, seat.Count), slices.Repeat([]bool{true}, seat.Count)))
}
