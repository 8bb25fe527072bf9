package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// No log has the declaration, so no receipt of a former machine reports it.
func TestWithdrawalForASilentGroupKeepsALostMachine(t *testing.T) {
	d := createQuorumDirectory(t)
	base := d.Topology
	d.addOrder(func(group *topology.Group) { group.Members[6].Lost = true })
	declared := d.Topology
	d.Topology = base
	d.followRoot()
	request, err := d.host.StageReplacement(d.Manifest, 6, InitOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, d.ReplaceLostGroups(func() error {
		return d.ReplaceNode(request, d.Manifest.Nodes[6].Placement, false, true, roster.Roster{})
	}), ErrNeedsApproval)
	require.NoError(t, d.loadFiles())
	require.NoError(t, d.submitProposal())
	d.followRoot()
	require.ErrorIs(t, d.WithdrawReplacement(6), ErrNeedsApproval)
	require.NoError(t, d.loadFiles())
	require.NoError(t, d.submitProposal())
	merged, _ := d.Topology.Merge(declared) // Its body is outdated.
	require.True(t, merged.GetMember(6).Replacement.IsWithdrawn)
	testenv.ExpectFailure(t, "A withdrawn `--lost-group` readmits a lost machine", func(t require.TestingT) { require.True(t, merged.GetMember(6).Lost) })
}
