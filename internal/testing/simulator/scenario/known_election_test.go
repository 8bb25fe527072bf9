package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const slowElectionIssue = "Very slow links prevent or cause elections"

// At a round trip of 520 ms that member leads after 10 s.
func TestOnlyFullyLinkedMemberIsElectedAtALongRoundTrip(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	c.Latency = 400 * time.Millisecond
	c.AdvanceTime(10 * time.Second)
	followers := c.listFollowers()
	c.cutLinksTo(followers[0], seat.Full&^getSeats(followers[1]))
	c.AdvanceTime(30 * time.Second)
	testenv.ExpectFailure(t, slowElectionIssue, func(t require.TestingT) { require.True(t, c.GetLeader() == followers[1]) })
}

// No other leader has a faster link to that member.
func TestFollowerWithARoundTripOfThreeSecondsCausesNoElection(t *testing.T) {
	c := startCluster(t, linkSettings)
	slow, term := c.listFollowers()[0], c.GetLeader().GetStatus().Term
	c.Intercept = func(p *simulator.Packet) bool {
		if p.From == slow || p.To == slow {
			p.Delay = 1500 * time.Millisecond
		}
		return true
	}
	c.AdvanceTime(time.Minute)
	testenv.ExpectFailure(t, slowElectionIssue, func(t require.TestingT) { require.Equal(t, term, slow.GetStatus().Term) })
}
