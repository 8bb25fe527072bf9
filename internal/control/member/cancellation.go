package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// A member that holds an omitted cancellation passes it to all peers, and sends no report. Without
// 4 reports there is no tick, so the request does not expire, and no deletion or recovery completes.

// isApplicableCancellation holds only for a request that an honest leader would log.
func (m *Member) isApplicableCancellation(request *auth.Request) bool {
	// A request that has expired during an outage must not take effect at its end.
	return (request.ExpiresAtMS > m.getClockMS() || m.hasQuorum()) && m.state.IsApplicableCancellation(request) &&
		proposal.FitsQueue(&groupstate.Command{Request: request}) && request.Authenticate(m.topology.Topology) == nil
}

func (m *Member) holdCancellation(request *auth.Request) (isAdded bool) {
	return m.requests.Cancellations.AddRequest(request, m.isApplicableCancellation, m.getUptime())
}

func (m *Member) listOmittedCancellations() []*auth.Request {
	return m.requests.Cancellations.ListOmitted(m.isApplicableCancellation, m.getUptime())
}

func (m *Member) resendCancellations() {
	if !m.requests.Cancellations.IsCheckDue(m.getUptime()) {
		return
	}
	omitted := m.listOmittedCancellations()
	for _, request := range omitted {
		m.multicastMessage(m.authority.getIntactPeers().With(m.config.Seat), &Message{Command: &groupstate.Command{Request: request}})
	}
	var oldest *auth.Request
	if len(omitted) > 0 && m.hasQuorum() && !m.hasUnloggedRecovery() {
		oldest = omitted[0]
	}
	m.supervisor.ObserveCancellation(oldest, m.store.GetTerm(), m.getUptime())
}
