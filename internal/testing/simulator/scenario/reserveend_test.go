package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// enterReserve stops absentCount members until all others are within their reserve. It returns the stopped and the running ones.
func (c *cluster) enterReserve(absentCount int, freeBytes int64) (absent, running []*simulator.Node) {
	followers := c.listFollowers()
	absent, running = followers[:absentCount], append(slices.Clone(followers[absentCount:]), c.GetLeader())
	killNodes(absent...)
	for range 2 {
		c.certifyTopology(getSeats(running...), addFiller(200<<10))
	}
	for _, node := range running {
		node.GetFreeBytes = func() int64 { return freeBytes }
	}
	c.WaitUntil(recoveryTimeout, "the reserve", func() bool { return countReserveAlerts(running) == len(running) })
	c.AdvanceTime(2 * heartbeatInterval)
	return absent, running
}

func countReserveAlerts(nodes []*simulator.Node) (count int) {
	for _, node := range nodes {
		if hasAlert(node, member.AlertDiskReserve) {
			count++
		}
	}
	return count
}

func (c *cluster) requireEndOfReserve(running []*simulator.Node) {
	c.WaitUntil(10*time.Minute, "the end of the reserve", func() bool { return countReserveAlerts(running) == 0 })
	running[0].RefreshKey(c.keyID)
	c.requireRecovery()
}

func TestCancellationWithinTheReserveApplies(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	deleted := c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: deleted, DeletionDelayMS: auth.MaxDeletionDelay.Milliseconds()}))
	absent, running := c.enterReserve(1, 1<<10)
	call := running[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: deleted}))
	require.Equal(t, keyring.KeyDisabled, call.Keys[0].State)
	startNodes(absent...)
	c.requireEndOfReserve(running)
}

// With 3 absent members, each entry needs every member that is within its reserve. The returned members have free space, and may lead.
func TestMembersWithoutTheirDisksEndTheReserve(t *testing.T) {
	for name, test := range map[string]struct {
		freeBytes int64
		timeout   time.Duration
	}{"in a burst": {1 << 20, recoveryTimeout}, "at the followers' rate": {1 << 10, 10 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			for range 100 {
				c.Nodes[0].CreateKeys(keyid.Ed25519, c.Topology.Settings.ShardSize)
			}
			absent, running := c.enterReserve(3, test.freeBytes)
			for _, node := range absent {
				node.WipeDataDirectory()
				node.Start()
				c.WaitUntil(test.timeout, "the repair", func() bool { return node.GetState() == member.StateCurrent })
			}
			c.requireEndOfReserve(running)
			for _, node := range running {
				require.Zero(t, node.GetStatus().Counters.RejectedMessages, "seat %d has refused an entry of the leader", node.Seat)
			}
		})
	}
}

func TestRootCertifiesVersionsWithinItsReserve(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	absent, running := c.enterReserve(3, 1<<10)
	for range 3 {
		c.certifyTopology(getSeats(running...), addFiller(100))
	}
	require.Equal(t, len(running), countReserveAlerts(running))
	startNodes(absent...)
	c.requireEndOfReserve(running)
}

func TestReserveTakesNoOtherChange(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	_, running := c.enterReserve(1, 1<<10)
	epoch := c.getEpoch()
	require.Error(t, running[0].RunCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID})).Err)
	require.Equal(t, epoch, c.getEpoch())
}
