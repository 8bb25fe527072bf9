package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The fifth member's only quorum includes the sixth, whose boot ID the other voters dispute.
func TestCandidateWithDisputedVotesBlocksNoElection(t *testing.T) {
	for offset := range 4 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			leader, followers := c.GetLeader(), c.listFollowers()
			fifth, sixth := followers[4], followers[5]
			c.cutLinksTo(fifth, getSeats(followers[2:4]...))
			c.cutLinksTo(sixth, seat.Full&^getSeats(fifth))
			sixth.Kill()
			sixth.Start()
			c.AdvanceTime(11*time.Second + time.Duration(offset)*300*time.Millisecond)
			require.Equal(t, leader, c.GetLeader())

			c.cutLinksTo(leader, getSeats(followers[1:4]...))
			leader.StartCall(c.newCreateRequest(keyid.Ed25519, 1))
			c.AdvanceTime(300 * time.Millisecond)
			leader.Kill()
			require.True(t, c.RunUntil(10*time.Second, func() bool { return c.GetLeader() != nil }))
			followers[2].CreateKeys(keyid.Ed25519, 1)
		})
	}
}
