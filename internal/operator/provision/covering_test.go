package provision

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

// quorumDirectory is an operator directory with 3 operators, whose root has logged the body and none of the orders.
type quorumDirectory struct {
	*Operator
	t    *testing.T
	host Host
	keys []ed25519.PrivateKey
}

func createQuorumDirectory(t *testing.T) *quorumDirectory {
	d := &quorumDirectory{t: t}
	d.Operator, d.host = createEnrolledCluster(t)
	operators := topology.OperatorSet{Threshold: 2}
	for index := range 3 {
		name := fmt.Sprint("operator", index)
		d.keys = append(d.keys, exchangetest.DeriveKey(name))
		operators.Members = append(operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(d.keys[index])})
	}
	followGroups(t, d.Operator, d.Topology)
	require.ErrorIs(t, d.SetOperators(operators), ErrNeedsApproval)
	require.NoError(t, d.submitProposal())
	d.followRoot()
	return d
}

func (d *quorumDirectory) followRoot() {
	logged, err := d.Topology.FilterOrders(func(*topology.SignedOrder) bool { return false })
	require.NoError(d.t, err)
	d.Confirmation = ordering.Confirmation{}
	followWaitingGroup(d.t, d.Operator, d.Topology, logged)
}

func (d *quorumDirectory) addOrder(change func(*topology.Group)) {
	d.Topology = ordertest.ApproveOrders(d.t, d.Topology, func(next *topology.Topology) { change(&next.Groups[0]) }, d.keys...)
	d.followRoot()
}

func (d *quorumDirectory) submitProposal() error {
	review, err := LoadProposal(filepath.Join(d.directory, proposalName))
	require.NoError(d.t, err)
	var paths []string
	for _, approval := range ordertest.CollectApprovals(review, d.keys...) {
		paths = append(paths, filepath.Join(d.t.TempDir(), "approval.json"))
		require.NoError(d.t, SaveApproval(paths[len(paths)-1], approval))
	}
	_, err = d.SubmitApprovals(paths, func(*topology.Review) error { return nil })
	return err
}

func (d *quorumDirectory) proposeRecovery() {
	require.ErrorIs(d.t, d.RecoverGroups(map[uint16]topology.Recovery{0: {SharedIndex: 9}}, nil), ErrNeedsApproval)
}

func holdSigning(group *topology.Group) {
	group.Recovery, group.IsSigningHeld = topology.Recovery{Serial: 1, UsesSnapshot: true}, true
}

func resumeSigning(group *topology.Group) { group.IsSigningHeld = false }

// createHeldDirectory returns a directory whose body has a signing hold.
func createHeldDirectory(t *testing.T) *quorumDirectory {
	d := createQuorumDirectory(t)
	d.Topology = ordertest.ApproveChange(t, d.Topology, func(next *topology.Topology) { holdSigning(&next.Groups[0]) }, d.keys...)
	d.followRoot()
	return d
}

func TestSecondRecoveryKeepsTheSigningHoldAndItsEnd(t *testing.T) {
	held, resumed := createQuorumDirectory(t), createHeldDirectory(t)
	held.addOrder(holdSigning)
	resumed.addOrder(resumeSigning)
	for _, d := range []*quorumDirectory{held, resumed} {
		d.proposeRecovery()
		require.NoError(t, d.submitProposal())
		require.True(t, d.CanPublish())
		require.NoError(t, d.PublishOrders())
		require.Empty(t, d.Topology.Orders)
		require.Equal(t, d == held, d.Topology.Groups[0].IsSigningHeld)
	}
}

func TestRecoveryPublishesNoBodyThatLacksAConcurrentOrder(t *testing.T) {
	d := createHeldDirectory(t)
	d.proposeRecovery()
	d.addOrder(resumeSigning)
	require.NoError(t, d.submitProposal())
	require.False(t, d.CanPublish())
	require.False(t, d.Topology.Groups[0].IsSigningHeld)
}

func TestReplacementOfALostGroupKeepsALostMachine(t *testing.T) {
	d := createQuorumDirectory(t)
	request, err := d.host.StageReplacement(d.Manifest, 6, InitOptions{})
	require.NoError(t, err)
	proposeReplacement := func() {
		require.ErrorIs(t, d.ReplaceLostGroups(func() error {
			return d.ReplaceNode(request, d.Manifest.Nodes[6].Placement, false, true, roster.Roster{})
		}), ErrNeedsApproval)
		require.NoError(t, d.loadFiles())
	}
	proposeReplacement()
	d.addOrder(func(group *topology.Group) { group.Members[6].Lost = true })
	require.ErrorContains(t, d.submitProposal(), "has changed since the proposal")

	proposeReplacement()
	require.NoError(t, d.submitProposal())
	require.True(t, d.Topology.GetMember(6).Replacement.WasLost)
	require.True(t, d.Manifest.Nodes[6].Replaced.WasLost)
}
