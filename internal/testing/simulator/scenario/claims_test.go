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
