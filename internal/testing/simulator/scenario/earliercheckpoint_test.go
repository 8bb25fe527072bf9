package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// signCheckpoint makes the roster of node 0 the checkpoint, in a topology that lists the one before.
func (c *cluster) signCheckpoint() {
	c.UpdateTopology(func(next *topology.Topology) {
		next.Groups[0].Checkpoint = c.Nodes[0].GetStatus().Roster
		next.RecordEarlierCheckpoints(c.Topology.Topology)
	})
}

func (c *cluster) moveCheckpoint() {
	c.Nodes[0].RefreshKey(c.keyID)
	c.signCheckpoint()
	c.PushTopology(seat.Full)
}

// The checkpoint passes the roster of the last signed snapshot.
func TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint(t *testing.T) {
	for name, forge := range map[string]func(*forgery, *snapshot.Description){
		"unsigned snapshot": func(f *forgery, d *snapshot.Description) {
			f.describeForgedSnapshot(d)
			d.Signatures = roster.Signatures{}
		},
		"signatures of another snapshot": (*forgery).describeForgedSnapshot,
		"further entry":                  (*forgery).describeForgedEntry,
	} {
		t.Run(name, func(t *testing.T) {
			c := startUncheckedCluster(t)
			owner := auth.Owner(exchangetest.DeriveKey("owner", 0).Public().(ed25519.PublicKey))
			key := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner, OwnerType: owner.GetType()})).Keys[0]
			c.AdvanceTime(onDemandSettings.GetTickPeriod())
			c.moveCheckpoint()
			c.WaitForConvergence(recoveryTimeout)
			lost := c.Nodes[:6]
			c.deleteLogs(lost...)
			c.Nodes[6].Kill()
			c.Nodes[6].Start()
			c.AdvanceTime(12 * time.Second)
			_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
			require.ErrorContains(t, err, "--allow-earlier-checkpoint")
			plan, err := c.PlanRecovery(fleetstatus.RecoveryOptions{AllowsEarlierCheckpoint: true})
			require.NoError(t, err)
			require.False(t, plan.Order.AllowsUnsigned)

			f := &forgery{cluster: c, ownedKey: key.ID, corrupt: c.Nodes[6], snapshot: c.forgeSnapshot(key)}
			f.forgeDescription(func(d *snapshot.Description) { forge(f, d) })
			plan.Order.State = c.findStateID(lost[0])
			c.SignRecovery(plan)
			c.PushTopology(seat.Full)
			c.AdvanceTime(recoveryTimeout)
			for _, node := range lost {
				require.False(t, node.GetStatus().Recovery.HasLog, "seat %d has adopted a forged state", node.Seat)
			}

			c.Intercept = nil
			c.AdvanceTime(recoveryTimeout)
			if !lost[0].GetStatus().Recovery.HasLog {
				c.recoverGroup(fleetstatus.RecoveryOptions{AllowsEarlierCheckpoint: true})
			}
			f.requireOwnerCheck()
			lost[0].RequireSignature(c.keyID)
		})
	}
}

func TestMemberKeepsAnEarlierCheckpointOnlyUntilItsNextSignedSnapshot(t *testing.T) {
	c := startUncheckedCluster(t)
	c.moveCheckpoint()
	c.AdvanceTime(3 * onDemandSettings.GetTickPeriod())
	c.deleteLogs(c.Nodes[:6]...)
	plan, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
	require.NoError(t, err)
	require.Zero(t, plan.Order.EarlierCheckpoint)
}

// A survivor that names none tells the operator that the present checkpoint suffices, and that order would have no effect.
func TestSurvivorNamesItsEarlierCheckpointBeforeItHearsAPeer(t *testing.T) {
	c := startUncheckedCluster(t)
	killNodes(c.Nodes[4:]...)
	c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
	c.signCheckpoint()
	c.loseRotations(c.Nodes[:4]...)
	c.orderKeyRecovery(c.buildKeyRecovery(c.Nodes[0]))
	c.IsolateSeats(seat.NewSet(6))
	c.Nodes[6].Kill()
	c.Nodes[6].Start()
	c.AdvanceTime(10 * time.Millisecond)
	require.NotEmpty(t, c.Nodes[5].GetStatus().Recovery.SnapshotTopology)
	require.Equal(t, c.Nodes[5].GetStatus().Recovery.SnapshotTopology, c.Nodes[6].GetStatus().Recovery.SnapshotTopology)
}
