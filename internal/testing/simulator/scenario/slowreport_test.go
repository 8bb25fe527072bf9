package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestDistantMembersDelayNoCompaction(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 2 * time.Second} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			leader, distant := c.GetLeader(), getSeats(c.listFollowers()[:3]...)
			c.Intercept = func(p *simulator.Packet) bool {
				if distant.Has(p.From.Seat) || distant.Has(p.To.Seat) {
					p.Delay = roundTrip / 2
				}
				return true
			}
			c.AdvanceTime(time.Minute)
			before := leader.GetStatus()
			c.AdvanceTime(3 * time.Minute)
			require.Greater(t, c.GetCertifiedState().GetCompactionIndex(), before.CertifiedIndex)
			require.False(t, hasAlert(leader, member.AlertMemberOmitted))
			require.Equal(t, before.Term, leader.GetStatus().Term)
		})
	}
}

// A key lasts 12 s, and a tick comes every 30 s.
func TestMemberKeyWithALifetimeBelowTheTickPeriodIsNotReplacedEarly(t *testing.T) {
	const duration, lifetime = 2 * time.Minute, 12 * time.Second
	c := startCluster(t, topology.Settings{RefreshIntervalMS: (20 * lifetime).Milliseconds(), MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds()})
	leader := c.GetLeader()
	before := leader.GetStatus()
	keys := map[roster.Key]bool{}
	for range duration / time.Second {
		c.AdvanceTime(time.Second)
		keys[leader.GetStatus().Roster.Keys[0]] = true
		require.False(t, hasAlert(leader, member.AlertMemberOmitted))
	}
	// Each tick can end one lifetime early.
	require.GreaterOrEqual(t, len(keys), int(duration/lifetime))
	require.LessOrEqual(t, len(keys), int(duration/lifetime+duration/c.Topology.Settings.GetTickPeriod())+1)
	require.Equal(t, before.Term, leader.GetStatus().Term)
}
