package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The target is cut off, and 4 connections with its peers' TLS keys claim a compaction. A corrupt leader later logs the rejoin that it signs.
func TestTLSKeysCannotFenceAnIntactMember(t *testing.T) {
	c := startUncheckedCluster(t)
	followers := c.listFollowers()
	target, foreignKey := followers[0], ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var signed *groupstate.Rejoin
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == target && message.Command != nil && message.Command.Rejoin != nil {
			signed = message.Command.Rejoin
		}
		return p.From != target && p.To != target
	})
	c.AdvanceTime(2 * time.Second)
	status := target.GetStatus()
	for sequence := range uint64(10) {
		claim := &member.Heartbeat{BootID: 1, Sequence: sequence + 1, IsIntact: true, BaseIndex: status.CertifiedIndex + 100, ReceiverKey: status.Roster.Keys[target.Seat]}
		claim.Certified.Index = claim.BaseIndex
		for _, peer := range followers[1:5] {
			c.ForgeMessage(peer, target, foreignKey, member.Message{Heartbeat: claim})
		}
		c.AdvanceTime(heartbeatInterval)
	}
	c.AdvanceTime(10 * time.Second)
	c.Intercept = nil
	c.waitForState(target, member.StateCurrent)
	c.AdvanceTime(5 * time.Second)
	if signed != nil {
		c.commitAsLeader(groupstate.Command{Rejoin: signed})
		c.AdvanceTime(10 * time.Second)
	}
	state := target.GetState()
	testenv.ExpectFailure(t, "Stolen TLS keys help a corrupt leader to freeze a seat", func(t require.TestingT) { require.Equal(t, member.StateCurrent, state) })
}
