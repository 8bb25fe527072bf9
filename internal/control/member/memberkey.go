package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (m *Member) signAsMember(digest [32]byte) []byte {
	return m.keys.SignDigest(m.state.Roster.Keys[m.config.Seat], digest)
}

func (m *Member) rotateMemberKey() {
	m.keys.ObserveRoster(m.state.Roster)
	self, renewalTime := m.config.Seat, m.config.GetRenewalTime()
	// Lifetimes that differ by seat keep the members from asking all clients for new connections at the same time.
	lifetime := memberkey.GetLifetime(m.topology.Settings)
	lifetime -= min(renewalTime, lifetime/(2*seat.Count)) * time.Duration(self)
	commands, err := m.keys.Advance(m.state, self, memberkey.Conditions{
		IsVoting: m.log.IsVoting(), HasQuorum: m.hasQuorum() || m.hasLeaderWithQuorum(), RenewalTime: renewalTime,
		IsOld: m.filterKeysOlderThan(lifetime - renewalTime).Has(self),
	})
	m.store.RecordError(err)
	for _, command := range commands {
		m.sendCommand(command)
	}
}

// hasLeaderWithQuorum can hold for a member that reaches no quorum itself. The leader can still log its rotation.
func (m *Member) hasLeaderWithQuorum() bool {
	leader, hasLeader := m.log.GetLeader()
	return hasLeader && m.getLiveSeats().Has(leader) && m.getConnectivity(leader).LiveCount >= seat.Threshold
}

func (m *Member) filterKeysOlderThan(age time.Duration) seat.Set {
	return m.keys.FilterOlderThan(age, m.state, m.groupClock.EstimateTimeMS(m.getUptime()))
}

// Attest signs a digest of key records with the member key of the returned roster version.
func (m *Member) Attest(digest [32]byte) (rosterVersion uint64, signature []byte, err error) {
	if m.maySign() {
		if signature := m.signAsMember(digest); signature != nil {
			return m.state.Roster.Version, signature, nil
		}
	}
	return 0, nil, apierror.New(apierror.Unavailable, "the node does not hold its seat's current member key, or is unproven or rejoining")
}

// ListRosterLinks returns up to 1,024 consecutive links after the given roster version.
func (m *Member) ListRosterLinks(afterVersion uint64) ([]roster.Link, error) {
	return m.store.ListRosterLinks(afterVersion, rejoin.MaxLinkCount), nil
}
