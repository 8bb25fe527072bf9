package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file moves the leadership to a member with more links, or in turn to members with other links. Only the leader can refresh a member or log its rejoin.

const (
	// linkTimeout is the silence after which a link counts as lost. It outlasts the reconnection after a rotation.
	linkTimeout = 3 * time.Second
	// minLinkAge gives a returning peer time to connect to the leader too.
	minLinkAge = 5 * time.Second
	// linkCampaignTimeout ends the campaigns of a member whose links win no election.
	linkCampaignTimeout = 10 * time.Second
	// linkBackoff follows that timeout and each leadership, so that a leader that resigned or was distrusted does not return at once.
	linkBackoff = time.Minute
	// A turn of a leader is this fraction of the refresh interval, in which it can repeat the refresh of every shard, or minTurn.
	turnDivisor = 8
	minTurn     = 10 * time.Second
)

// linkTable holds the two-way links to authorized peers, which may be rejoining. All times are uptimes.
type linkTable struct {
	// Each link has existed since startedAt, and ends at expiresAt.
	startedAt, expiresAt [seat.Count]time.Duration
	// backoffEnds holds the time before which a seat's links do not make it a better leader.
	backoffEnds [seat.Count]time.Duration
	// campaignEnd is 0 unless this member has better links than the leader.
	campaignEnd time.Duration
	// leader has led since ledSince. coveredAt holds when a leader last had a link to each seat.
	leader    seat.Index
	ledSince  time.Duration
	coveredAt [seat.Count]time.Duration
}

func (t *linkTable) recordLink(peer seat.Index, now time.Duration) {
	if now >= t.expiresAt[peer] {
		t.startedAt[peer] = now
	}
	t.expiresAt[peer] = now + linkTimeout
}

// getLinks also returns the links that have minLinkAge and a recent heartbeat.
func (t *linkTable) getLinks(now time.Duration) (linked, stable seat.Set) {
	linked = seat.Full.Filter(func(i seat.Index) bool { return now < t.expiresAt[i] })
	return linked, linked.Filter(func(i seat.Index) bool {
		return now-t.startedAt[i] >= minLinkAge && t.expiresAt[i]-now > linkTimeout-reachableTimeout
	})
}

func (m *Member) getTurn() time.Duration {
	return max(m.topology.Settings.GetRefreshInterval()/turnDivisor, minTurn)
}

// hasBetterLinks reports whether candidate has a link that leader lacks. Unless it has the leader's links too, it waits for
// 1 to 1.6 turns. That wait is shortest for the seat that no leader has reached for the longest time, so that each seat gets a turn.
func (m *Member) hasBetterLinks(candidate, leader seat.Index) bool {
	links, now := &m.peers.links, m.getUptime()
	offered, covered := m.getConnectivity(candidate).StableLinks.With(candidate)&seat.Full, m.getConnectivity(leader).Links.With(leader)&seat.Full
	turn := m.getTurn().Seconds()
	return now >= links.backoffEnds[candidate] && (offered&^covered).Filter(func(i seat.Index) bool {
		return covered&^offered == 0 || leader == links.leader && (now-links.ledSince).Seconds() >= turn+turn*turn/(now-links.coveredAt[i]).Seconds()
	}) != 0
}

func (m *Member) advanceLinkBackoffs() {
	links, now := &m.peers.links, m.getUptime()
	leader, hasLeader := m.log.GetLeader()
	if !hasLeader {
		return
	}
	if links.backoffEnds[leader] = now + linkBackoff; leader != links.leader {
		links.leader, links.ledSince = leader, now
	}
	for i := range m.getConnectivity(leader).Links.With(leader).All() {
		// Two members may campaign at once, and the first then leads only for a moment.
		if now-links.ledSince >= m.getTurn()/2 {
			links.coveredAt[i] = now
		}
	}
	switch {
	case !m.hasBetterLinks(m.config.Seat, leader):
		links.campaignEnd = 0
	case links.campaignEnd == 0:
		links.campaignEnd = now + linkCampaignTimeout
	case now >= links.campaignEnd:
		links.backoffEnds[m.config.Seat] = now + linkBackoff
	}
}
