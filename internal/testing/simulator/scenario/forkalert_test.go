package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Each RefreshKey rotates the member keys, so that no member of the other branch is authorized.
func TestBothBranchesOfAForkRaiseAnAlert(t *testing.T) {
	for _, refreshCounts := range [][2]int{{0, 0}, {4, 2}, {2, 4}} {
		t.Run(fmt.Sprint(refreshCounts), func(t *testing.T) {
			c := startUncheckedCluster(t)
			buildWorkload := func(refreshCount int) func(*simulator.Node) {
				return func(honest *simulator.Node) {
					honest.CreateKeys(keyid.Ed25519, 1)
					for range refreshCount {
						honest.RefreshKey(c.keyID)
					}
				}
			}
			if refreshCounts == [2]int{} {
				// TestConflictThatHaltsTheLogStartsAnErasureHold has the other case.
				c.forkWithLongerBranch(c.Nodes[6], buildWorkload(0))
			} else {
				c.runOnBothSides(buildWorkload(refreshCounts[0]), buildWorkload(refreshCounts[1]))
			}
			c.HealPartitions()
			c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
			for _, node := range c.Nodes {
				require.True(t, hasAlert(node, member.AlertLogConflict), "seat %d", node.Seat)
				require.NotRegexp(t, "^run `dilmun node replace", node.GetStatus().Remedy)
			}
			require.True(t, c.readStoredState(c.Nodes[6]).IsErasureHeld())
		})
	}
}

func TestMemberStopsSigningOnceFourPeersAreOnAnotherBranch(t *testing.T) {
	c := startUncheckedCluster(t)
	c.runOnBothSides(func(honest *simulator.Node) { honest.CreateKeys(keyid.Ed25519, 1) }, func(honest *simulator.Node) { honest.RequireCall(c.newDisableRequest()) })
	c.HealPartitions()
	c.AdvanceTime(2 * time.Second)
	for _, node := range c.Nodes {
		require.Equal(t, node.Seat >= 3, node.Ring.IsServing(), "seat %d", node.Seat)
	}
}

func TestThreeFalseClaimsOfAForkStopNoSigning(t *testing.T) {
	c := startUncheckedCluster(t)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From.Seat < 3 && message.Heartbeat != nil {
			message.Heartbeat.Certified.Hash = [32]byte{1}
		}
		return true
	})
	c.AdvanceTime(2 * time.Second)
	for _, node := range c.Nodes[3:] {
		require.True(t, hasAlert(node, member.AlertLogConflict))
		require.True(t, node.Ring.IsServing())
	}
}

// Commands count a current member as a holder of every share.
func TestMemberOfABranchWithoutAQuorumIsNotCurrent(t *testing.T) {
	c := startUncheckedCluster(t)
	c.runOnBothSides(func(honest *simulator.Node) {
		for range 30 {
			honest.RequireCall(c.newDisableRequest())
		}
	}, func(honest *simulator.Node) { honest.CreateKeys(keyid.Ed25519, 1) })
	c.HealPartitions()
	c.AdvanceTime(10 * time.Second)
	for _, node := range c.Nodes {
		require.Equal(t, node.Seat >= 3, node.GetState() == member.StateCurrent, "seat %d", node.Seat)
	}
}
