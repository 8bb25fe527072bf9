package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxRelayCount bounds the requests of one peer that a follower relays per deadline.ResendInterval. The leader drops a command
// after 8 intervals without a repetition, so 3 corrupt peers occupy less than half of the follower's share of its queue.
const maxRelayCount = 64

// relayRequest passes a client's request to the leader, for a peer that has sent it here because it lacks the link to the leader.
// The log verifies a request whoever has sent it, and the leader queues each once.
func (m *Member) relayRequest(from seat.Index, request *auth.Request) {
	leader, hasLeader := m.log.GetLeader()
	if !hasLeader || leader == m.config.Seat || leader == from || !m.authority.isPeerAuthorized(from) {
		return
	}
	p := &m.peers.rows[from]
	if m.isDue(&p.relayResetAt, deadline.ResendInterval) {
		p.relayCount = 0
	}
	p.relayCount++
	if command := (&groupstate.Command{Request: request}); p.relayCount <= maxRelayCount && proposal.FitsQueue(command) {
		m.sendMessage(leader, &Message{Command: command})
	}
}
