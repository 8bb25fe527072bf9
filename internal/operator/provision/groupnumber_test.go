package provision

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Group 0 is cut off, and still certifies the enrollments of another directory.
func TestMovedRootEnrollsNoGroupUntilGroup0HasLeftTheFormerTerm(t *testing.T) {
	for name, test := range map[string]struct{ hasLoggedMove, isSilent, isForced bool }{
		"group 0 is silent": {isSilent: true},
		"it lags":           {},
		"it has the move":   {hasLoggedMove: true},
		"--force":           {isSilent: true, isForced: true},
	} {
		t.Run(name, func(t *testing.T) {
			operator, host := createEnrolledCluster(t)
			require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
				return manifest.ComputePlacements(listHosts("second", 1), DefaultPort)
			}))
			require.NoError(t, operator.EnrollNodes(initPlannedNodes(t, operator, host)))
			logged := operator.Topology
			followGroups(t, operator, logged, logged)
			require.NoError(t, operator.MoveRoot(1))
			if operator.NextRootGroup = nil; test.hasLoggedMove {
				logged = operator.Topology
			}
			survey := followGroups(t, operator, logged, operator.Topology)
			for node := range seat.Count {
				if test.isSilent {
					survey.Receipts[node] = client.TopologyReceipt{Err: context.DeadlineExceeded}
				}
			}
			require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
				return manifest.ComputePlacements(listHosts("third", 1), DefaultPort)
			}))
			operator.Confirmation.IsForced = test.isForced
			err := operator.EnrollNodes(initPlannedNodes(t, operator, host))
			if test.hasLoggedMove || test.isForced {
				require.NoError(t, err)
				require.Len(t, operator.Topology.Groups, 3)
				return
			}
			require.ErrorContains(t, err, "another root may use the same group numbers")
			require.Empty(t, loadSavedManifest(t, operator).Nodes[2*seat.Count].Certificate)
		})
	}
}

func initPlannedNodes(t *testing.T, operator *Operator, host Host) (requests []Request) {
	for node := operator.GetEnrolledCount(); node < len(operator.Manifest.Nodes); node++ {
		request, err := host.InitNode(operator.Manifest, node, InitOptions{})
		require.NoError(t, err)
		requests = append(requests, request)
	}
	return requests
}
