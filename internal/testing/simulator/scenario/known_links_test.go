package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRequestedRefreshHealsMembersThatNoLeaderReachesTogether(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.cutLinksOfTwoFollowers()
	c.AdvanceTime(15 * time.Second)
	err := followers[4].RunCall(c.newRefreshRequest()).Err
	testenv.ExpectFailure(t, "Only the leader heals a member", func(t require.TestingT) { require.NoError(t, err) })
}

// No peer has the roster links before the checkpoint, as after one of release 9fe3d9d.
func TestLogRebuiltWithoutRosterLinksServesACatchUp(t *testing.T) {
	isServed := func(omitsCertificates bool) bool {
		c := startUncheckedCluster(t)
		absent, wiped, source := c.Nodes[1], c.Nodes[2], c.Nodes[3]
		absent.Kill()
		for range 2 {
			c.moveCheckpoint()
			c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
		}
		c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
			response := message.TransferResponse
			if response != nil && response.Request.Kind == rejoin.TransferRosterLinks && response.Request.Position < c.Topology.Groups[0].Checkpoint.Version {
				response.Links = nil
			}
			if !isRetainedPage(message) {
				return true
			}
			if page := response.Page; omitsCertificates {
				page.Certificates = page.Certificates[len(page.Certificates)-1:]
			}
			return p.From == source
		})
		wiped.WipeDataDirectory()
		wiped.Start()
		c.waitForState(wiped, member.StateCurrent)
		c.Intercept = nil
		certifiedIndex := wiped.GetStatus().CertifiedIndex
		c.IsolateSeats(getSeats(absent, wiped))
		absent.Start()
		return c.RunUntil(recoveryTimeout, func() bool { return absent.GetStatus().CertifiedIndex >= certifiedIndex })
	}
	require.True(t, isServed(false))
	isServedWithoutCertificates := isServed(true)
	testenv.ExpectFailure(t, "A rejoin cannot verify certificates without their rosters", func(t require.TestingT) { require.True(t, isServedWithoutCertificates) })
}
