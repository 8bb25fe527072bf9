package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// dropMessages drops the control messages that isDropped selects, until the result is called.
func (c *cluster) dropMessages(isDropped func(*simulator.Packet, *member.Message) bool) (stop func()) {
	previous := c.Intercept
	c.Intercept = func(p *simulator.Packet) bool {
		return (p.IsSigning || !isDropped(p, p.DecodeMessage())) && (previous == nil || previous(p))
	}
	return func() { c.Intercept = previous }
}

func isExchangeResponse(message *member.Message, round exchange.Round) bool {
	return message.ExchangeResponse != nil && message.ExchangeResponse.Round == round
}

func (h *theft) copyAllMembers() {
	for _, node := range h.Nodes {
		h.copyMember(node)
	}
}

// requireCopiesAreUseless requires that no copy derives a share of epoch or a later one, or obtains repair.
func (h *theft) requireCopiesAreUseless(epoch uint64) {
	h.t.Helper()
	for _, stolen := range h.copies {
		holder := stolen.machine.Seat
		require.Less(h.t, slices.Max(h.deriveSecrets(stolen).ListEpochs(holder, h.keyID.Shard)), epoch, "the last epoch that the copy of seat %d derives", holder)
	}
	for _, stolen := range h.copies {
		for _, key := range stolen.memberKeys {
			require.NotContains(h.t, h.GetCertifiedState().Roster.Keys, roster.GetPublicKey(key))
			require.Zero(h.t, h.countRepairResponses(stolen.machine, key))
		}
	}
}

func TestRequestedRefreshMakesEarlierCopiesUseless(t *testing.T) {
	// failAttempts leaves each member with an offered key, and the first request without a reply.
	failAttempts := func(h *theft) {
		hasSealed := false
		stop := h.dropMessages(func(_ *simulator.Packet, message *member.Message) bool {
			hasSealed = hasSealed || isExchangeResponse(message, exchange.RoundSeal)
			return isExchangeResponse(message, exchange.RoundSeal)
		})
		h.GetLeader().StartCall(h.newRefreshRequest())
		require.True(h.t, h.RunUntil(recoveryTimeout, func() bool { return hasSealed }))
		stop()
	}
	for name, prepareCopies := range map[string]func(*theft){
		"of idle members": (*theft).copyAllMembers,
		"with the offers of a running attempt": func(h *theft) {
			failAttempts(h)
			h.copyAllMembers()
		},
		"with offers from before a restart": func(h *theft) {
			failAttempts(h)
			h.copyAllMembers()
			killNodes(h.Nodes[:]...)
			startNodes(h.Nodes[:]...)
			h.waitForLeader(h.Nodes[:]...)
		},
		"with the pending member keys of an earlier request": func(h *theft) {
			h.GetLeader().StartCall(h.newRefreshRequest())
			h.AdvanceTime(300 * time.Millisecond)
			h.copyAllMembers()
		},
		"of a member that answers no invitation for 5 s": func(h *theft) {
			h.copyAllMembers()
			slow, end := h.listFollowers()[1], h.GetTime()+5*time.Second
			h.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
				return p.From == slow && message.ExchangeResponse != nil && h.GetTime() < end
			})
		},
		"of a member that the leader has excluded": func(h *theft) {
			h.copyAllMembers()
			suspect, end := h.listFollowers()[1], h.GetTime()+3*time.Second
			h.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
				return p.From == suspect && isExchangeResponse(message, exchange.RoundSeal) && h.GetTime() < end
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startTheftWith(t, onDemandSettings)
			prepareCopies(h)
			epoch := h.listFollowers()[0].RefreshKey(h.keyID)
			h.AdvanceTime(50 * time.Millisecond)
			h.requireCopiesAreUseless(epoch)
			require.Zero(t, h.Marks[markMissingShard])
		})
	}
}

func TestRequestedRefreshNamesALiveMemberThatDoesNotHeal(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	epoch, followers := c.getEpoch(), c.listFollowers()
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		return p.From == followers[0] && message.Command != nil
	})
	request := c.newRefreshRequest()
	err := followers[1].RunCall(request).Err
	require.Equal(t, apierror.Unavailable, apierror.GetCode(err))
	require.ErrorContains(t, err, fmt.Sprintf("seats [%d]", followers[0].Seat))
	require.Equal(t, epoch+1, c.getEpoch(), "the others refresh once without waiting for it")

	followers[0].Kill()
	followers[1].RequireCall(request)
}

func TestContinuousRefreshRequestsAllComplete(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var calls []*simulator.Call
	for i := range 100 {
		calls = append(calls, c.Nodes[i%seat.Count].StartCall(c.newRefreshRequest()))
		c.AdvanceTime(100 * time.Millisecond)
	}
	c.waitForCalls(calls)
	for _, call := range calls {
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 3*time.Second)
	}
}
