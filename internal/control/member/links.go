package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file moves the leadership to a member with more links. Only the leader can refresh a member or log its rejoin.

const (
	// linkTimeout is the silence after which a link counts as lost. It outlasts the reconnection after a rotation.
	linkTimeout = 3 * time.Second
	// minLinkAge gives a returning peer time to connect to the leader too.
	minLinkAge = 5 * time.Second
	// linkCampaignTimeout ends the campaigns of a member whose links win no election.
	linkCampaignTimeout = 10 * time.Second
	// linkBackoff follows that timeout and each leadership, so that a leader that resigned or was distrusted does not return at once.
	linkBackoff = time.Minute
)

// linkTable holds the two-way links to authorized peers, which may be rejoining. All times are uptimes.
type linkTable struct {
	// Each link has existed since startedAt, and ends at expiresAt.
	startedAt, expiresAt [seat.Count]time.Duration
	// backoffEnds holds the time before which a seat's links do not make it a better leader.
	backoffEnds [seat.Count]time.Duration
	// campaignEnd is 0 unless this member has more links than the leader.
	campaignEnd time.Duration
}

func (t *linkTable) recordLink(peer seat.Index, now time.Duration) {
	if now >= t.expiresAt[peer] {
		t.startedAt[peer] = now
	}
	t.expiresAt[peer] = now + linkTimeout
}

// countLinks also counts the links that have minLinkAge and a recent heartbeat.
func (t *linkTable) countLinks(now time.Duration) (count, stableCount int) {
	linked := seat.Full.Filter(func(i seat.Index) bool { return now < t.expiresAt[i] })
	stable := linked.Filter(func(i seat.Index) bool {
		return now-t.startedAt[i] >= minLinkAge && t.expiresAt[i]-now > linkTimeout-reachableTimeout
	})
	return linked.GetSize(), stable.GetSize()
}

func (m *Member) hasMoreLinks(candidate, leader seat.Index) bool {
	return m.getUptime() >= m.peers.links.backoffEnds[candidate] &&
		min(m.getConnectivity(candidate).StableLinkCount, seat.Count-1) > m.getConnectivity(leader).LinkCount
}

func (m *Member) advanceLinkBackoffs() {
	links, now := &m.peers.links, m.getUptime()
	leader, hasLeader := m.log.GetLeader()
	if !hasLeader {
		return
	}
	links.backoffEnds[leader] = now + linkBackoff
	switch {
	case !m.hasMoreLinks(m.config.Seat, leader):
		links.campaignEnd = 0
	case links.campaignEnd == 0:
		links.campaignEnd = now + linkCampaignTimeout
	case now >= links.campaignEnd:
		links.backoffEnds[m.config.Seat] = now + linkBackoff
	}
}
