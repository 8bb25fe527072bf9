package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The restored keystore lacks the new key, so a certified rotation would freeze the seat.
func TestLeaderDropsTheQueuedRotationOfARestoredMember(t *testing.T) {
	c := startCluster(t, pacedSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	restored, stalled := followers[0], followers[1]
	c.AdvanceTime(pacedCycle / 3)

	// A rotation stays in the leader's queue while an exchange runs.
	isExchangeRunning := false
	stopDropping := c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		isDropped := p.From == stalled && message.ExchangeResponse != nil
		isExchangeRunning = isExchangeRunning || isDropped
		return isDropped
	})
	c.WaitUntil(pacedCycle, "an exchange", func() bool { return isExchangeRunning })

	snapshot, memberKey := restored.Disk.Clone(), getMemberKey(restored)
	_, lostKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	rotation := &groupstate.Rotation{Seat: restored.Seat, NewKey: roster.GetPublicKey(lostKey)}
	digest := rotation.ComputeDigest(c.GetScope())
	rotation.Signature = ed25519.Sign(memberKey, digest[:])
	c.forgeMessage(restored, leader, memberKey, member.Message{Command: &groupstate.Command{Rotation: rotation}})
	c.AdvanceTime(10 * time.Millisecond)
	restored.RestoreBlocks(snapshot)
	restored.Start()
	c.AdvanceTime(heartbeatInterval)
	stopDropping()

	c.AdvanceTime(2 * time.Second)
	require.NotEqual(t, rotation.NewKey, c.GetCertifiedState().Roster.Keys[restored.Seat])
	c.requireRecovery()
	require.Zero(t, c.Marks[markFreeze])
}
