package grouplog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
)

var quorum = seat.NewSet(0, 1, 2, 3)

func TestFourMembersCertifyAcrossAChangeOfRoster(t *testing.T) {
	n := newNetwork(t, quorum)
	leader := n.electLeader(1)
	n.certifyEntries(leader, []byte("first"), rotationData, []byte("last"))
	for i := range quorum.All() {
		require.Equal(t, leader.getCertified(), n.nodes[i].getCertified())
	}
	require.EqualValues(t, 4, leader.Store.GetCertifiedIndex())
	final, err := genesis.FollowChain(testScope, leader.Store.ListRosterLinks(0, 10))
	require.NoError(t, err)
	require.Equal(t, leader.Roster, final)
	require.NotEqual(t, genesis, final)

	n.live = quorum.Without(3)
	leader.ProposeEntry([]byte("without a quorum"))
	n.runTicks(2 * int(stallTimeout/tickInterval))
	require.EqualValues(t, 4, leader.Store.GetCertifiedIndex())
	require.False(t, leader.IsLeader())
}

func TestMembersCertifyOnlyAnUnboundHandoverThatTheyHold(t *testing.T) {
	n := newNetwork(t, quorum)
	leader := n.electLeader(1)
	leader.ProposeEntry([]byte("handover"))
	for i := range quorum.All() {
		n.runTicks(2)
		require.Zero(t, leader.Roster.Authority)
		n.nodes[i].holdsHandover = true
	}
	n.runTicks(2)
	require.NotZero(t, leader.Roster.Authority)
}

func TestPeerThatIgnoresChecksDelaysOneEntryUntilItAnswersAgain(t *testing.T) {
	const peer = 6
	n := newNetwork(t, seat.NewSet(0, 1, 2, 3))
	leader := n.electLeader(1)
	measureDelay := func() time.Duration {
		start := n.uptime
		leader.ProposeEntry([]byte("entry"))
		leader.flushLog()
		for n.deliverAll(); !leader.CanPropose(); {
			n.runTicks(1)
		}
		return n.uptime - start
	}
	n.unresponsive = seat.NewSet(peer)
	require.GreaterOrEqual(t, measureDelay(), checkTimeout)
	n.runTicks(int(resendInterval / tickInterval))
	require.Zero(t, measureDelay())

	n.deliverPacket(packet{peer, leader.Seat, &Message{Check: &roster.Position{}}})
	require.GreaterOrEqual(t, measureDelay(), checkTimeout)
}

// forkAttack is a corrupt leader in seat 6. It commits one log on seats 0 to 2 and
// another on seats 3 to 5, and then sends any certificate that it can complete to any member.
type forkAttack struct {
	*network
	random *rand.Rand
	logs   [2][]Entry
	// votes holds the signatures that the leader has seen, by side and index.
	votes [2]map[uint64]*roster.Certificate
}

const corruptSeat = seat.Count - 1

func (a *forkAttack) extendLog(side int) {
	a.logs[side] = append(a.logs[side], Entry{Term: 1, Data: []byte{byte(side)}})
	message := &Message{Raft: &RaftMessage{Type: raftpb.MsgApp, Term: 1, Entries: a.logs[side], Commit: uint64(len(a.logs[side]))}}
	for i := range seat.Index(3) {
		a.deliverPacket(packet{corruptSeat, seat.Index(3*side) + i, message})
	}
	for _, p := range a.packets {
		if vote := p.message.Vote; vote != nil {
			certificates := a.votes[p.from/3]
			if certificates[vote.Position.Index] == nil {
				certificates[vote.Position.Index] = &roster.Certificate{Position: vote.Position}
				certificates[vote.Position.Index].Signatures[corruptSeat] = a.nodes[0].SignWith(genesis.Keys[corruptSeat], vote.Position.ComputeDigest(testScope))
			}
			certificates[vote.Position.Index].Signatures[p.from] = vote.Signature
		}
	}
}

func (a *forkAttack) sendCertificate(side int, to seat.Index) {
	index := uint64(1 + a.random.IntN(len(a.logs[side])))
	certificate, node := a.votes[side][index], a.nodes[to]
	if certificate == nil {
		return
	}
	if a.random.IntN(2) == 0 {
		node.Receive(corruptSeat, &Message{Vote: &Vote{Position: certificate.Position, Signature: certificate.Signatures[corruptSeat]}})
	} else {
		// A member that has certified the other log rejects the page.
		_ = node.ReceivePage(&Page{Entries: a.logs[side][:index], Certificates: []roster.Certificate{*certificate}})
	}
	node.flushLog()
}

// runStep sends a certificate, ticks a member, or delivers some packets in random order.
func (a *forkAttack) runStep() {
	side, target := a.random.IntN(2), seat.Index(a.random.IntN(corruptSeat))
	switch choice := a.random.IntN(8); {
	case choice == 0 && len(a.logs[side]) < 3:
		a.extendLog(side)
	case choice <= 3:
		a.sendCertificate(side, target)
	case choice == 4 && a.nodes[target].HasCandidate():
		a.nodes[target].sendChecks()
	default:
		for count := a.random.IntN(24); count > 0 && len(a.packets) > 0; count-- {
			i := a.random.IntN(len(a.packets))
			next := a.packets[i]
			a.packets = slices.Delete(a.packets, i, i+1)
			a.deliverPacket(next)
		}
	}
}

func TestCorruptLeaderCertifiesAtMostOneLog(t *testing.T) {
	var certifiedCount, haltedCount int
	for seed := range uint64(150) {
		a := &forkAttack{network: newNetwork(t, seat.Full.Without(corruptSeat)), random: rand.New(rand.NewPCG(seed, 0))}
		for side := range a.logs {
			a.votes[side] = map[uint64]*roster.Certificate{}
			a.extendLog(side)
		}
		for range 40 {
			a.runStep()
		}
		hashes := map[[32]byte]bool{}
		for _, node := range a.nodes {
			if node.Store.GetCertifiedIndex() > 0 {
				hashes[node.Store.GetAnchor(1).Hash] = true
			}
			haltedCount += node.GetConflicts().GetSize()
		}
		require.LessOrEqual(t, len(hashes), 1, "seed %d: both logs are certified", seed)
		certifiedCount += len(hashes)
	}
	require.Positive(t, certifiedCount)
	require.Positive(t, haltedCount)
}

func TestCertificateOfFiveEndsAHalt(t *testing.T) {
	n := newNetwork(t, quorum.With(4))
	leader, late := n.electLeader(0), n.nodes[4]
	n.live = quorum
	n.certifyEntries(leader, []byte("signed by 4"))
	require.NoError(t, late.ReceivePage(leader.Store.ReadPageAfter(late.Store.GetCertifiedIndex())))
	late.Receive(5, &Message{CheckReply: &CheckReply{Position: late.candidate.getCertificate().Position, HasConflict: true}})
	n.live = quorum.With(4)
	n.packets = nil
	late.sendChecks()
	n.deliverAll()
	require.Equal(t, seat.NewSet(5), late.GetConflicts())
	require.Less(t, late.Store.GetCertifiedIndex(), leader.Store.GetCertifiedIndex())

	n.runTicks(10)
	n.certifyEntries(leader, []byte("signed by 5"))
	require.Equal(t, leader.getCertified(), late.getCertified())
	require.Zero(t, late.GetConflicts())
}

// Seat 1 voted, was restored, and may vote again. Seat 2 answered its restart check before it voted.
func TestVoteFromAnEarlierBootElectsNobody(t *testing.T) {
	n := newNetwork(t, quorum)
	n.nodes[2].bootIDs[1]++
	candidate := n.startCampaign(0)
	n.deliverAll()
	require.False(t, candidate.IsLeader())

	// One more vote makes a quorum without the disputed pair.
	n.live = quorum.With(4)
	n.nodes[4].StartVoting(nil)
	n.electLeader(0)
}

func TestBootIDOfASeatThatHasNotVotedBlocksNoElection(t *testing.T) {
	n := newNetwork(t, quorum)
	n.nodes[2].bootIDs[6]++
	require.True(t, n.electLeader(0).IsLeader())
}

func TestRestartedMemberHasVotedInTheHighestTermAndAdoptsTheMostRecentLog(t *testing.T) {
	n := newNetwork(t, 0)
	node := n.nodes[0]
	node.Store.putEntry(1, Entry{Term: 1, Data: []byte("replaced")})
	recent := []Entry{{Term: 3, Data: []byte("acknowledged before the restore")}}
	node.StartVoting([]Tail{
		{Term: 7}, {Term: 3, Entries: recent}, {Term: 2, Entries: []Entry{{Term: 2}, {Term: 2}}},
		// These prove nothing.
		{Term: math.MaxUint64}, {Term: 4, Entries: []Entry{{Term: 5}}}, {Term: 6, Certified: Anchor{Hash: [32]byte{1}}, Entries: []Entry{{Term: 6}}},
	})
	require.EqualValues(t, 1, node.Store.GetLastIndex())
	require.Equal(t, recent[0], node.Store.GetEntry(1))

	n.live = seat.Full
	isGranted := func(term, logTerm uint64) bool {
		n.packets = nil
		n.deliverPacket(packet{1, 0, &Message{Raft: &RaftMessage{Type: raftpb.MsgVote, Term: term, LogTerm: logTerm, Index: 1}}})
		return len(n.packets) > 0 && !n.packets[0].message.Raft.Reject
	}
	term := node.Store.GetTerm()
	require.GreaterOrEqual(t, term, uint64(7))
	require.False(t, isGranted(term, 3))
	require.False(t, isGranted(term+1, 2))
	require.True(t, isGranted(term+2, 3))
}

func TestLogIgnoresRaftBeforeStartVoting(t *testing.T) {
	n := newNetwork(t, quorum)
	n.live = quorum.With(4)
	n.runTicks(100)
	require.Positive(t, n.nodes[0].Store.GetCertifiedIndex())
	require.Zero(t, n.nodes[4].Store.GetLastIndex())
	require.Zero(t, n.nodes[4].Store.GetTerm())
}

func TestGroupRecoversFromTermsAtTheLimit(t *testing.T) {
	n := newNetwork(t, quorum)
	n.electLeader(0)
	for i := range quorum.All() {
		node := n.nodes[i]
		for _, term := range []uint64{math.MaxUint64, node.getTermLimit() + 1, node.getTermLimit() - uint64(i)} {
			n.deliverPacket(packet{corruptSeat, i, &Message{Raft: &RaftMessage{Type: raftpb.MsgHeartbeat, Term: term}}})
		}
		require.Equal(t, node.getTermLimit()-uint64(i), node.Store.GetTerm())
	}
	n.runTicks(100)
	require.Greater(t, n.nodes[0].Store.GetCertifiedIndex(), uint64(1))
}

func TestPageNeedsAValidCertificateAtEachChangeOfRoster(t *testing.T) {
	n := newNetwork(t, quorum)
	leader := n.electLeader(1)
	n.certifyEntries(leader, rotationData, []byte("last"))
	n.live = 0
	rejectedCount := 0
	for index, count := 0, 1; index < count; index++ {
		page, node := leader.Store.ReadPageAfter(0), newNetwork(t, 0).nodes[6]
		count = codectest.MutateValue(page, index)
		if node.ReceivePage(page) != nil {
			rejectedCount++
		}
		// A mutation may leave a valid page, such as a shorter one.
		node.flushLog()
		require.True(t, leader.Store.ContainsAnchor(node.getCertified()), "mutation %d", index)
	}
	require.Positive(t, rejectedCount)

	node, page := n.nodes[6], leader.Store.ReadPageAfter(0)
	page.Certificates = slices.DeleteFunc(page.Certificates, func(c roster.Certificate) bool { return c.Position.Index == 2 })
	require.ErrorContains(t, node.ReceivePage(page), "lacks a certificate for index 2")
	node.Scope.Group++
	require.ErrorContains(t, node.ReceivePage(leader.Store.ReadPageAfter(0)), "invalid signature")
	node.Scope.Group--
	require.NoError(t, node.ReceivePage(leader.Store.ReadPageAfter(0)))
	node.flushLog()
	require.Equal(t, leader.getCertified(), node.getCertified())
	require.Equal(t, leader.Roster, node.Roster)
}
