package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// windowInterval is the shortest refresh interval in which a cycle and two member keys fit.
const windowInterval = 90 * time.Second

func startWindowCluster(t *testing.T) *cluster {
	settings := pacedSettings
	settings.RefreshIntervalMS, settings.MaxAbsenceMS = windowInterval.Milliseconds(), time.Hour.Milliseconds()
	return startCluster(t, settings)
}

// askForRepair reports whether helper starts a repair of the test key's shard for a holder of memberKey.
func (c *cluster) askForRepair(recipient, helper *simulator.Node, memberKey []byte, epoch uint64) (isServed bool) {
	defer c.dropMessages(func(_ *simulator.Packet, message *member.Message) bool {
		isServed = isServed || message.RepairResponse != nil && !message.RepairResponse.IsRefusal
		return false
	})()
	session := repair.Session{Shard: c.keyID.Shard, Epoch: epoch, Recipient: recipient.Seat, Helpers: seat.NewSet(helper.Seat), RecipientKey: upke.GenerateKey().GetPublicKey()}
	c.ForgeMessage(recipient, helper, memberKey, member.Message{RepairRequest: &repair.Request{Round: repair.RoundKeys, Session: session}})
	c.AdvanceTime(100 * time.Millisecond)
	return isServed
}

// The copies that give shares of one epoch are made between the first member key that obtains its repair,
// and the last key of any roster in it, which a helper that was cut off with that roster still serves.
func TestCopiesThatObtainRepairOfOneEpochLieInOneInterval(t *testing.T) {
	c := startWindowCluster(t)
	followers := c.listFollowers()
	recipient, helper := followers[0], followers[1]
	waitForRotation := func() {
		key := c.GetCertifiedState().Roster.Keys[recipient.Seat]
		c.WaitUntil(windowInterval, "a rotation", func() bool { return c.GetCertifiedState().Roster.Keys[recipient.Seat] != key })
		c.AdvanceTime(time.Second)
	}
	// The thief copies every new key, and keeps the last one from before the epoch.
	var firstKey []byte
	var firstCopyTime time.Duration
	epoch := c.getEpoch() + 2
	for c.getEpoch() < epoch {
		if key := getMemberKey(recipient); string(key) != string(firstKey) {
			firstKey, firstCopyTime = key, c.GetTime()
		}
		// A step ends at a rotation, which can precede the epoch by a few milliseconds.
		rosterKey := recipient.GetStatus().Roster.Keys[recipient.Seat]
		c.WaitUntil(windowInterval, "a rotation or the epoch", func() bool {
			return c.getEpoch() >= epoch || recipient.GetStatus().Roster.Keys[recipient.Seat] != rosterKey
		})
	}
	c.AdvanceTime(100 * time.Millisecond)
	require.True(t, c.askForRepair(recipient, helper, firstKey, epoch), "the last key from before the epoch")

	stop := c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		if request := message.ExchangeRequest; request != nil && request.Subject != nil && request.Subject.Shard == c.keyID.Shard {
			c.IsolateSeats(getSeats(helper))
		}
		return false
	})
	c.WaitUntil(windowInterval, "the next epoch", func() bool { return c.getEpoch() > epoch })
	stop()
	lastKey := getMemberKey(recipient)
	waitForRotation()
	require.LessOrEqual(t, c.GetTime()-firstCopyTime, windowInterval, "the time between the first and the last copy that obtain epoch %d", epoch)
	require.False(t, c.askForRepair(recipient, followers[2], lastKey, epoch+1), "a replaced key")
}

func TestEachServedRepairIsCounted(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	wiped := c.listFollowers()[0]
	wiped.WipeDataDirectory()
	wiped.Start()
	c.WaitForConvergence(recoveryTimeout)
	var servedCount uint64
	for _, node := range c.Nodes {
		servedCount += node.GetStatus().Counters.ServedRepairs
	}
	require.NotZero(t, servedCount)
	require.Equal(t, seat.Threshold*wiped.GetStatus().Counters.RepairedShards, servedCount)
}
