package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func (c *cluster) findCertified(candidate *topology.Signed) *topology.Signed {
	if logged := c.GetCertifiedState().GetLoggedTopology(); logged.ApprovedID == candidate.ApprovedID {
		return logged
	}
	return nil
}

// certifyTopology repeats the candidate as the operator's command does.
func (c *cluster) certifyTopology(seats seat.Set, change func(*topology.Topology)) {
	candidate := c.ProposeTopology(seats, change)
	c.WaitUntil(recoveryTimeout, "the certificate", func() bool { return c.findCertified(candidate) != nil })
	c.Topology = c.findCertified(candidate)
}

func setSpareShards(count int) func(*topology.Topology) {
	return func(next *topology.Topology) { next.Settings.SpareShards = count }
}

func TestRootCertifiesOneOfTwoCandidates(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	killNodes(followers[3:]...)
	c.AdvanceTime(3 * time.Second)
	for round := range 3 {
		first := c.ProposeTopology(getSeats(followers[0]), setSpareShards(2))
		second := c.ProposeTopology(getSeats(followers[1]), setSpareShards(3))
		c.AdvanceTime(3 * time.Second)
		winner, loser := c.findCertified(first), second
		if winner == nil {
			winner, loser = c.findCertified(second), first
		}
		require.NotNil(t, winner, "round %d", round)
		c.Topology = winner
		for _, node := range followers[:3] {
			node.Member.ProposeCandidate(loser)
			_ = node.Member.AdoptTopology(loser.Document) // It is refused, or ignored for its higher digest.
		}
		c.AdvanceTime(3 * time.Second)
		require.True(t, c.IsTopologyLogged())
	}
	startNodes(followers[3:]...)
	c.requireRecovery()
}

func TestMemberActsOnNoUncertifiedVersion(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	killNodes(followers[2:]...)
	candidate := c.ProposeTopology(seat.Full, func(next *topology.Topology) { next.Credentials = nil })
	require.ErrorContains(t, followers[0].Member.AdoptTopology(candidate.Document), "lacks the certificate")
	c.AdvanceTime(5 * time.Second)
	require.True(t, c.HasTopology(new(followers[0].GetStatus())))
}

// The operator's command ends before the certificate, and every member restarts.
func TestAcceptedCandidateIsCertifiedWithoutTheOperator(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.CandidateSignature == nil })
	candidate := c.ProposeTopology(seat.Full, setSpareShards(2))
	c.WaitUntil(recoveryTimeout, "the candidate's entry", func() bool { return c.GetCertifiedState().GetCandidate() != nil })
	c.GetLeader().AdvanceEpoch(c.keyID)
	killNodes(c.Nodes[:]...)
	c.Intercept = nil
	startNodes(c.Nodes[:]...)
	c.WaitUntil(recoveryTimeout, "the certificate", func() bool { return c.findCertified(candidate) != nil })
	c.Topology = c.findCertified(candidate)
	c.certifyTopology(seat.Full, setSpareShards(3))
	c.requireRecovery()
}

// signConflictingOrders returns two documents that continue the present one.
func (c *cluster) signConflictingOrders(first, second func()) (documents [2]*topology.Signed) {
	base := c.Topology
	for i, sign := range []func(){first, second} {
		c.Topology = base
		sign()
		documents[i] = c.Topology
	}
	return documents
}

// Each side of the group gets another directory's replacement of one seat.
func TestLogDecidesBetweenTwoReplacements(t *testing.T) {
	c := startUncheckedCluster(t)
	followers := c.listFollowers()
	index := followers[0].Seat
	var machines []*simulator.Node
	replaceMachine := func() {
		c.ReplaceMachine(index).Kill()
		machines = append(machines, c.Nodes[index])
	}
	documents := c.signConflictingOrders(replaceMachine, replaceMachine)
	for i, document := range documents {
		require.NoError(t, followers[1+i].Member.AdoptTopology(document.Document))
	}
	c.AdvanceTime(5 * time.Second)
	winner := slices.IndexFunc(documents[:], func(signed *topology.Signed) bool {
		return signed.GetMember(int(index)).Replacement.MemberKey == c.GetCertifiedState().Roster.Keys[index]
	})
	c.Topology, c.Nodes[index] = c.GetCertifiedState().GetLoggedTopology(), machines[winner]
	require.Equal(t, documents[winner].GetMember(int(index)).Replacement, c.Topology.GetMember(int(index)).Replacement)
	require.NoError(t, followers[3].Member.AdoptTopology(documents[1-winner].Document))
	machines[winner].Start()
	c.requireRecovery()
}

func TestLateOrderOfADecidedSerialHasNoEffect(t *testing.T) {
	for name, isWithdrawnFirst := range map[string]bool{"withdrawal first": true, "replacement first": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			former := c.ReplaceMachine(c.listFollowers()[0].Seat)
			former.Kill()
			replaced := c.Topology
			c.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(former.Seat)).Replacement.IsWithdrawn = true })
			withdrawn, err := c.Topology.FilterOrders(func(order *topology.SignedOrder) bool { return order.Replacement.IsWithdrawn })
			require.NoError(t, err)
			first, late := replaced, withdrawn
			if isWithdrawnFirst {
				first, late, c.Nodes[former.Seat] = withdrawn, replaced, former
			}
			c.Topology = first
			c.PushTopology(seat.Full)
			c.WaitUntil(recoveryTimeout, "the first order", c.IsTopologyLogged)
			c.Nodes[former.Seat].Start()
			c.Topology = late
			c.PushTopology(seat.Full)
			c.AdvanceTime(5 * time.Second)
			require.Equal(t, first.GetMember(int(former.Seat)), c.GetCertifiedState().GetLoggedTopology().GetMember(int(former.Seat)))
			c.Topology = c.GetCertifiedState().GetLoggedTopology()
			c.requireRecovery()
			require.Equal(t, isWithdrawnFirst, c.GetCertifiedState().Roster.Serials[former.Seat] == 0)
		})
	}
}

func TestWaitingReplacementDelaysNoOtherOrder(t *testing.T) {
	c := startUncheckedCluster(t)
	followers := c.listFollowers()
	killNodes(followers[:2]...)
	for _, node := range followers[2:4] {
		node.Kill()
		require.True(t, node.DamageShard(c.keyID.Shard))
		node.Start()
	}
	c.waitForState(followers[2], member.StateRepairing)
	c.waitForState(followers[3], member.StateRepairing)
	c.ReplaceMachine(followers[0].Seat)
	c.DeclareLost(followers[1].Seat)
	c.PushTopology(seat.Full)
	c.WaitUntil(recoveryTimeout, "the declaration", func() bool {
		return c.GetCertifiedState().GetLoggedTopology().GetMember(int(followers[1].Seat)).Lost
	})
	require.Zero(t, c.GetCertifiedState().Roster.Serials[followers[0].Seat])
}

// Three members of an earlier release hold each of two conflicting versions, and the seventh is lost.
func TestLogEndsATieOfAnEarlierRelease(t *testing.T) {
	c := startUncheckedCluster(t)
	killNodes(c.Nodes[:]...)
	for side := range 2 {
		next := c.Topology.Clone()
		next.Version, next.Ancestors, next.Settings.SpareShards = next.Version+1+uint64(side), []topology.ID{c.Topology.ID}, 2+side
		signed, err := topology.Sign(next, c.OperatorKey)
		require.NoError(t, err)
		for _, node := range c.Nodes[3*side:][:3] {
			node.StartWithTopology(signed)
		}
	}
	c.AdvanceTime(10 * time.Second)
	c.Topology = c.GetCertifiedState().GetLoggedTopology()
	require.NotEqual(t, onDemandSettings.SpareShards, c.Topology.Settings.SpareShards)
	c.certifyTopology(seat.Full, setSpareShards(4))
	c.AdvanceTime(time.Second)
	for _, node := range c.Nodes[:6] {
		require.True(t, c.HasTopology(new(node.GetStatus())), "seat %d", node.Seat)
	}
}
