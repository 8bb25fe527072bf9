//go:build goexperiment.simd && amd64

package curve

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// pinWorkspace makes the returned workspace the only one of pool.
func pinWorkspace[Workspace any](t *testing.T, pool *sync.Pool) *Workspace {
	workspace, allocate := new(Workspace), pool.New
	*pool = sync.Pool{New: func() any { return workspace }}
	t.Cleanup(func() { *pool = sync.Pool{New: allocate} })
	return workspace
}

func TestWorkspacesKeepNoSecret(t *testing.T) {
	bases, products := pinWorkspace[laneWorkspace](t, &laneWorkspaces), pinWorkspace[productWorkspace](t, &productWorkspaces)
	sets := lanes.ListInstructionSets()
	for i, set := range sets {
		RunWithLanes(sets[i:], func() {
			var point Point
			for _, c := range IDs {
				point.MultiplyBase(new(Scalar).SetRandom(c))
				require.True(t, *bases == laneWorkspace{}, "%s, %v", set.Name, c)
			}
			point.SumProducts([]Scalar{*new(Scalar).SetRandom(Secp256k1)}, []Point{point}, 0)
			require.NotZero(t, products.tables, set.Name)
			require.Zero(t, products.secrets, set.Name)
			require.Zero(t, products.scratch, set.Name)
		})
	}
}
