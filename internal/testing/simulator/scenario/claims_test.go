package scenario

import (
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// A peer's claim counts again after each silence, and the 3 corrupt members are never silent together.
func TestPeersThatClaimALongerLogInTurnDoNotStopARestartedMember(t *testing.T) {
	const period, silence = 3600 * time.Millisecond, 1200 * time.Millisecond
	c := startCluster(t, onDemandSettings)
	corrupt, honest := getSeats(c.Nodes[:3]...), c.Nodes[3:]
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat == nil || !corrupt.Has(p.From.Seat) {
			return true
		}
		message.Heartbeat.Certified.Index += 1000
		return (c.GetTime()+time.Duration(p.From.Seat)*silence)%period >= silence
	})
	honest[0].Kill()
	c.AdvanceTime(heartbeatInterval)
	// The false claims arrive first.
	c.BlockTraffic(getSeats(honest...), getSeats(honest[0]))
	honest[0].Start()
	c.AdvanceTime(heartbeatInterval)
	c.HealPartitions()
	c.WaitUntil(time.Minute, "the restarted member to sign", honest[0].Ring.IsServing)
	c.requireSignatureBy(getSeats(honest...), c.keyID)
}

// Each tick advances the group's time by less than a jump. A corrupt leader could also log ticks at any rate.
func TestClocksThatRunFastExpireNoMemberBeforeTheLimit(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	followers := c.listFollowers()
	corrupt, observer, absent := []*simulator.Node{c.GetLeader(), followers[0], followers[1]}, followers[2], followers[3:]
	c.AdvanceTime(2 * time.Second)
	killNodes(absent...)
	for range maxAbsence * 3 / 4 / (100 * time.Millisecond) {
		for _, node := range corrupt {
			node.ClockOffset += 150 * time.Millisecond
		}
		c.requireNoExpiry(100 * time.Millisecond)
	}
	killNodes(corrupt...)
	startNodes(absent...)
	c.requireNoExpiry(3 * time.Second)
	c.requireSignatureBy(getSeats(absent...).With(observer.Seat), c.keyID)
}

// The member's clock hides its downtime, as a thief would.
func TestOutageAddsToTheAbsenceOfAMemberThatDeniesIt(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, others := c.Nodes[0], c.Nodes[1:]
	absent.Kill()
	c.AdvanceTime(maxAbsence * 2 / 3)
	killNodes(others...)
	c.AdvanceTime(maxAbsence * 2 / 3)
	startNodes(others...)
	c.waitForLeader(others...)
	absent.ClockOffset = -2 * maxAbsence
	absent.Start()
	c.requireExpired(absent)
}

// The fast clocks expire the absent members in the log, within the limit.
func TestClocksThatRunFastBarNoRejoin(t *testing.T) {
	c := startCluster(t, expirySettings)
	c.DisableChecker()
	followers := c.listFollowers()
	fast, absent := followers[:3], followers[3:]
	c.AdvanceTime(2 * time.Second)
	killNodes(absent...)
	for range maxAbsence * 3 / 4 / (100 * time.Millisecond) {
		for _, node := range fast {
			node.ClockOffset += 150 * time.Millisecond
		}
		c.AdvanceTime(100 * time.Millisecond)
	}
	absent[0].WipeDataDirectory()
	absent[0].Start()
	c.waitForState(absent[0], member.StateCurrent)
}
