package fleetstatus

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// leaseCluster is a cluster whose nodes answer one by one, each after a random delay.
type leaseCluster struct {
	mutex  sync.Mutex
	random *rand.Rand
	states []client.NodeState
	// leases maps the ID of each lease to its node.
	leases map[string]int
}

func newLeaseCluster(seed uint64, states ...client.NodeState) *leaseCluster {
	for len(states) < 7 {
		states = append(states, current)
	}
	return &leaseCluster{random: rand.New(rand.NewPCG(seed, 0)), states: states, leases: map[string]int{}}
}

func (c *leaseCluster) runAfterDelay(action func()) {
	c.mutex.Lock()
	delay := time.Duration(c.random.Int64N(int64(50 * time.Millisecond)))
	c.mutex.Unlock()
	time.Sleep(delay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

func (c *leaseCluster) GetStatus(context.Context) (*client.FleetStatus, error) {
	fleet := newFleet()
	for node := range 7 {
		c.runAfterDelay(func() {
			fleet.Nodes[node] = newFleet(c.states...).Nodes[node]
			for _, leasedNode := range c.leases {
				fleet.Nodes[node].IsDraining = fleet.Nodes[node].IsDraining || leasedNode == node && c.states[node] != unreachable
			}
		})
	}
	return fleet, nil
}

func (c *leaseCluster) LeaseDrain(_ context.Context, node int, leaseID string) error {
	c.runAfterDelay(func() { c.leases[leaseID] = node })
	return nil
}

func (c *leaseCluster) CancelDrain(_ context.Context, _ int, leaseID string) error {
	c.runAfterDelay(func() { delete(c.leases, leaseID) })
	return nil
}

func TestConcurrentDrainsLeaveExactlyFiveMembers(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			cluster, isStopping, expectedCount := newLeaseCluster(seed), seed%3 == 0, 2
			if seed%2 == 0 {
				cluster.states[6], expectedCount = unreachable, 1
			}
			var calls sync.WaitGroup
			var drainedCount int
			for node := range 6 {
				calls.Go(func() {
					if hasLease, err := DrainNode(t.Context(), cluster, node, 30*time.Second); hasLease && err == nil {
						cluster.runAfterDelay(func() {
							if drainedCount++; isStopping {
								cluster.states[node] = unreachable
							}
						})
					}
				})
			}
			calls.Wait()
			require.Equal(t, expectedCount, drainedCount, "seed %d", seed)
			require.Len(t, cluster.leases, expectedCount, "seed %d", seed)
		})
	}
}

// restartingCluster loses its first lease.
type restartingCluster struct {
	*leaseCluster
	hasRestarted bool
}

func (c *restartingCluster) LeaseDrain(ctx context.Context, node int, leaseID string) error {
	if !c.hasRestarted {
		c.hasRestarted = true
		return nil
	}
	return c.leaseCluster.LeaseDrain(ctx, node, leaseID)
}

func TestDrainRepeatsALeaseThatARestartHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &restartingCluster{leaseCluster: newLeaseCluster(1)}
		hasLease, err := DrainNode(t.Context(), cluster, 0, time.Minute)
		require.NoError(t, err)
		require.True(t, hasLease)
		require.Len(t, cluster.leases, 1)
	})
}

type refusingCluster struct{ *leaseCluster }

func (refusingCluster) LeaseDrain(context.Context, int, string) error {
	return errors.New("404 Not Found")
}

func TestDrainFailsSoonIfItsNodeGivesNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := DrainNode(t.Context(), refusingCluster{newLeaseCluster(1)}, 0, time.Hour)
		require.ErrorContains(t, err, "cannot take the lease: 404 Not Found")
		require.NotErrorIs(t, err, ErrTimeout)
	})
}

func TestNodeThatOnlyItsPeersHearIsNotDrained(t *testing.T) {
	fleet := newFleet(unreachable)
	require.NoError(t, NewReport(fleet).CheckDrain(0))
	fleet.Nodes[0].Err = errors.New("i/o timeout")
	fleet.Nodes[1].Seats[0].State, fleet.Nodes[2].Seats[0].State = current, current
	require.ErrorContains(t, NewReport(fleet).CheckDrain(0), "can get no lease: i/o timeout")
}
