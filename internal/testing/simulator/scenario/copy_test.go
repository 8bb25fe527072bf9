package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// In these tests, SaveMachine keeps an original with its witness, and a reboot turns the node into the copy on another machine.

const markOutdatedWitness = "log: a copy of this node has started since it last ran, so its witness proves nothing"

// rebootNodes waits until the nodes have passed the restart check without a witness.
func (c *cluster) rebootNodes(nodes ...*simulator.Node) {
	c.t.Helper()
	for _, node := range nodes {
		node.Reboot()
	}
	startNodes(nodes...)
	c.waitForProofs(nodes...)
}

func (c *cluster) waitForProofs(nodes ...*simulator.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.WaitUntil(recoveryTimeout, "the restart check", func() bool { return node.Member != nil && node.Member.IsProven() })
	}
}

// disableKeyWithCopy lets seats 3 to 6 disable the key, stops all nodes, and puts the original of seat 3 back.
func (c *cluster) disableKeyWithCopy(restoreOriginal func()) {
	c.t.Helper()
	killNodes(c.Nodes[:3]...)
	startNodes(c.Nodes[3:]...)
	c.waitForLeader(c.Nodes[3:]...).RequireCall(c.newDisableRequest())
	killNodes(c.Nodes[:]...)
	restoreOriginal()
}

func (c *cluster) requireConvergenceOfAll() {
	c.t.Helper()
	c.Intercept = nil
	c.HealPartitions()
	startNodes(c.Nodes[:]...)
	c.WaitForConvergence(recoveryTimeout)
}

// The copy passes the restart check with answers of seats 0 to 2, which therefore know that the original is outdated.
func TestRequestIDKeepsItsKeyAfterACopyOfANodeHasRun(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	request, restoreOriginal := c.newCreateRequest(keyid.Ed25519, 1), c.Nodes[3].SaveMachine()
	c.rebootNodes(c.Nodes[3])
	killNodes(c.Nodes[:3]...)
	created := c.waitForLeader(c.Nodes[3:]...).RequireCall(request).Keys[0]
	killNodes(c.Nodes[:]...)
	restoreOriginal()
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	require.Error(t, c.Nodes[0].RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err)
	require.Error(t, c.Nodes[0].RunCall(c.AuthorizeRequest(*request)).Err)
	c.requireRecovery()
	require.Equal(t, created.ID, c.Nodes[0].RequireCall(c.AuthorizeRequest(*request)).Keys[0].ID)
}

func TestOriginalDoesNotSignAgainstItsCopy(t *testing.T) {
	for name, startCopy := range map[string]func(*cluster){
		"one stale peer has answered the copy": func(c *cluster) {
			killNodes(c.Nodes[1:3]...)
			c.rebootNodes(c.Nodes[3])
		},
		"that peer is restored afterwards": func(c *cluster) {
			killNodes(c.Nodes[1:3]...)
			snapshot := c.Nodes[0].Disk.Clone()
			c.rebootNodes(c.Nodes[3])
			c.Nodes[0].RestoreBlocks(snapshot)
			c.rebootNodes(c.Nodes[0])
		},
		"all 7 lose power": func(c *cluster) {
			for _, node := range c.Nodes {
				node.CutPower()
			}
			c.rebootNodes(c.Nodes[:]...)
		},
		"the copy starts by a recovery order": func(c *cluster) {
			killNodes(c.Nodes[:4]...)
			c.Nodes[3].Reboot()
			c.Nodes[3].Start()
			c.requireUnproven(c.Nodes[3])
			c.abandonSeats(0, 1, 2)
			c.waitForLeader(c.Nodes[3:]...)
			// An abandoned peer returns, and its own check brings it the start.
			c.Nodes[0].Start()
			c.waitForState(c.Nodes[0], member.StateCurrent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			restoreOriginal := c.Nodes[3].SaveMachine()
			startCopy(c)
			c.disableKeyWithCopy(restoreOriginal)
			startNodes(c.Nodes[:3]...)
			c.AdvanceTime(2 * time.Second)
			c.Nodes[3].Start()
			require.Error(t, c.Nodes[0].RunCall(c.NewSignRequest(c.keyID)).Err)
			c.requireUnproven(c.Nodes[3])
			require.Equal(t, 1, c.Marks[markOutdatedWitness])
			require.True(t, c.Nodes[3].GetStatus().Recovery.IsRolledBack)
			c.requireConvergenceOfAll()
		})
	}
}

// Seats 1 and 2 accept the original, and one of them could lead it and seat 0, which never hears of it.
func TestOriginalDoesNotVoteWithoutALinkToTheInformedPeer(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	original, restoreOriginal := c.Nodes[3], c.Nodes[3].SaveMachine()
	c.IsolateSeats(seat.NewSet(1, 2))
	c.rebootNodes(original)
	c.IsolateSeats(seat.NewSet(0))
	c.waitForLeader(c.Nodes[3:]...).CreateKeys(keyid.Ed25519, 1)
	killNodes(c.Nodes[3:]...)
	restoreOriginal()
	c.HealPartitions()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		require.False(t, p.From == original && message.Log != nil, "the original sent %s", getKind(message))
		return getSeats(p.From, p.To) != seat.NewSet(0, original.Seat)
	})
	original.Start()
	c.AdvanceTime(5 * time.Second)
	require.Error(t, c.Nodes[1].RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err)
	status := original.GetStatus()
	require.Contains(t, status.WaitingFor, "a quorum")
	require.False(t, status.Recovery.AwaitsOrder())
	c.requireRecovery()
}

func TestOriginalDoesNotVoteAfterItsCopyHasRejoined(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	node := c.Nodes[3]
	// The wiped copy lacks this start, and must exceed its number.
	c.rebootNodes(node)
	c.WaitForConvergence(recoveryTimeout)
	restoreOriginal := node.SaveMachine()
	node.WipeDataDirectory()
	c.rebootNodes(node)
	c.WaitForConvergence(recoveryTimeout)
	c.disableKeyWithCopy(restoreOriginal)
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	require.Error(t, c.Nodes[0].RunCall(c.NewSignRequest(c.keyID)).Err)
	require.Equal(t, member.StateFenced, node.GetState())
}

func TestOriginalStaysOutdatedAfterAKillAtEveryWriteOfTheCopysStart(t *testing.T) {
	for _, victim := range []seat.Index{0, 3} {
		for step, hasFailed := 0, true; hasFailed; step += faultStride {
			c := startCluster(t, onDemandSettings)
			restoreOriginal := c.Nodes[3].SaveMachine()
			killNodes(c.Nodes[1:4]...)
			c.Nodes[3].Reboot()
			c.Nodes[victim].Disk.ScheduleKill(step)
			c.Nodes[3].Start()
			c.WaitUntil(recoveryTimeout, "the kill or the proof", func() bool {
				hasFailed = !c.Nodes[victim].IsRunning()
				return hasFailed || c.Nodes[3].Member != nil && c.Nodes[3].Member.IsProven()
			})
			c.Nodes[victim].Kill()
			c.Nodes[victim].Start()
			c.waitForProofs(c.Nodes[3])
			c.disableKeyWithCopy(restoreOriginal)
			startNodes(c.Nodes[:4]...)
			c.requireUnproven(c.Nodes[3])
			require.True(t, hasFailed || step > 0)
		}
	}
}

func TestCopyWithTooFewAnswersLeavesTheWitnessValid(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[4:]...)
	restoreOriginal := c.Nodes[3].SaveMachine()
	c.Nodes[3].Reboot()
	c.Nodes[3].Start()
	c.requireUnproven(c.Nodes[3])
	restoreOriginal()
	c.Nodes[3].Start()
	c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
	c.requireRecovery()
}

// Seat 0 has an earlier start of seat 3, and seat 6 is corrupt.
func TestFourRestartedMembersVoteDespiteEarlierAndInflatedStarts(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if answer := message.RestartAnswer; answer != nil && p.From.Seat == 6 {
			for i := range answer.Starts {
				answer.Starts[i].Number = math.MaxUint64
			}
		}
		return p.From.Seat != 6 || message.Heartbeat != nil || message.RestartAnswer != nil
	})
	c.rebootNodes(c.Nodes[2])
	c.IsolateSeats(seat.NewSet(0))
	c.rebootNodes(c.Nodes[3])
	killNodes(c.Nodes[:6]...)
	c.HealPartitions()
	startNodes(c.Nodes[:4]...)
	c.waitForLeader(c.Nodes[:4]...).CreateKeys(keyid.Ed25519, 1)
	require.Zero(t, c.Marks[markOutdatedWitness])
	c.requireRecovery()
}

func TestOrderRecoversTwoWitnessedAndTwoRebootedMembers(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:]...)
	c.Nodes[0].Reboot()
	c.Nodes[1].Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(c.Nodes[:2]...)
	require.False(t, new(c.Nodes[2].GetStatus().Recovery).AwaitsOrder())
	c.abandonSeats(4, 5, 6)
	require.Zero(t, c.Topology.Groups[0].Recovery.LostLogs)
	c.waitForLeader(c.Nodes[:4]...).RefreshKey(c.keyID)
	c.requireRecovery()
}

// Only the signing messages pass, so no peer tells the original of its copy.
func TestIsolatedOriginalDoesNotSignAgainstItsCopy(t *testing.T) {
	c := startUncheckedCluster(t)
	restoreOriginal := c.Nodes[3].SaveMachine()
	c.rebootNodes(c.Nodes[3])
	c.disableKeyWithCopy(restoreOriginal)
	c.interceptMessages(func(p *simulator.Packet, _ *member.Message) bool { return p.From.Seat != 3 && p.To.Seat != 3 })
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	require.Error(t, c.Nodes[0].RunCall(c.NewSignRequest(c.keyID)).Err, "the disabled key signs")
	require.False(t, c.Nodes[3].Ring.IsServing())
	receipt, err := c.Nodes[3].Member.SyncTopology()
	require.NoError(t, err)
	require.False(t, receipt.IsProven, "it confirms a topology that its copy may have replaced")
	_, err = c.Nodes[3].Member.CompareBranch(&groupstate.RestorePart{})
	require.Error(t, err)
}

func TestWitnessedMemberSignsWithThreeThatAreDeclaredIntact(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	killNodes(c.Nodes[:]...)
	rebooted := c.Nodes[1:4]
	for _, node := range rebooted {
		node.Reboot()
	}
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(rebooted...)
	require.False(t, c.Nodes[0].Ring.IsServing())
	c.declareIntact(rebooted...)
	c.Nodes[0].RequireCall(c.NewSignRequest(c.keyID))
}

// The copy's start reaches only the 3 other members that the order names.
func TestOriginalDoesNotSignWithTheMembersThatItsCopyAbandoned(t *testing.T) {
	c := startUncheckedCluster(t)
	restoreOriginal := c.Nodes[3].SaveMachine()
	killNodes(c.Nodes[:4]...)
	c.Nodes[3].Reboot()
	c.Nodes[3].Start()
	c.requireUnproven(c.Nodes[3])
	c.abandonSeats(0, 1, 2)
	c.disableKeyWithCopy(restoreOriginal)
	startNodes(c.Nodes[:4]...)
	c.AdvanceTime(5 * time.Second)
	err := c.Nodes[0].RunCall(c.NewSignRequest(c.keyID)).Err
	testenv.ExpectLimit(t, "A second machine of a seat can fork the log", func(t require.TestingT) { require.Error(t, err, "the disabled key signs") })
}
