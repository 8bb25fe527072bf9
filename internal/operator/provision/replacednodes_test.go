package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestOnlyTheVersionThatReplacesALostGroupListsItsNodes(t *testing.T) {
	d := createQuorumDirectory(t)
	request, err := d.host.StageReplacement(d.Manifest, 5, InitOptions{})
	require.NoError(t, err)
	replaceNode := func() error {
		return d.ReplaceNode(request, d.Manifest.Nodes[5].Placement, false, true, roster.Roster{})
	}
	require.ErrorIs(t, d.ReplaceLostGroups(replaceNode), ErrNeedsApproval)
	require.NoError(t, d.loadFiles())
	require.NoError(t, d.submitProposal())
	require.Equal(t, []int{5}, d.Topology.ReplacedNodes)
	require.Empty(t, d.Topology.DraftSuccessor().ReplacedNodes)
}
