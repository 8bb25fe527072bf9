package member

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/requests"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Submit runs a create, refresh or lifecycle request through the log. The caller
// has authenticated it. Submit calls done exactly once, in this or a later call: when
// 4 members have applied or rejected the request, within 2 s if fewer than 4 members run, and
// after at most 30 s otherwise. Only an error with apierror.OutcomeRejected is final.
// Once ctx has ended, the request takes effect only if the leader proposes it within requests.QueueTimeout.
// A ListKeys request bypasses the log, and gets an empty reply once Config.Ring has every acknowledged key.
func (m *Member) Submit(ctx context.Context, request *auth.Request, done func(Reply)) {
	if m.replica == nil || m.getRefusal() != "" {
		done(Reply{Err: apierror.New(apierror.Unavailable, "the node is %s; use another member of the group", m.getOwnStatus().State)})
		return
	}
	m.holdCancellation(request)
	m.requests.Submit(ctx, &requests.View{State: m.state, Topology: m.topology.Topology, Now: m.getUptime()}, request, done)
}

func (m *Member) buildRequestView() *requests.View {
	leader, hasLeader := m.log.GetLeader()
	view := &requests.View{
		RenewalTime: m.config.GetRenewalTime(), Running: m.getRunningSeats(), Stalled: m.getStalledPeers(), RunningIndexes: m.runningIndexes, RemoteLive: m.getRemoteLiveSeats(),
		Responsive: m.getResponsiveSeats(), State: m.state, Topology: m.topology.Topology, Now: m.getUptime(), Live: m.getLiveSeats(), Intact: m.authority.getIntactPeers().With(m.config.Seat),
		FilterHolders: m.filterHolders, SendCommand: m.sendCommand, HasLeader: hasLeader, HasAllKeys: m.config.Ring.HasAllKeys(),
		SendDemand: func(demand *refresh.Demand) { m.sendMessage(leader, &Message{RefreshDemand: demand}) },
	}
	sameBranch := (view.Intact & m.peers.seats).Filter(func(i seat.Index) bool { return !m.claimsOtherBranch(i) })
	view.IsCurrent = func(point *requests.ReadPoint) bool {
		return view.HasAllKeys && m.barrier.IsPassed(point, m.state, sameBranch)
	}
	for i := range view.Intact.All() {
		view.SettledIndexes[i] = m.peers.rows[i].advanceAcknowledgement(m.store)
	}
	view.SettledIndexes[m.config.Seat] = m.settledIndex
	return view
}

func (m *Member) hasQuorum() bool { return m.getLiveSeats().GetSize() >= seat.Threshold }

// sendCommand sends a command to the leader, or to every peer if none is known.
func (m *Member) sendCommand(command *groupstate.Command) {
	if leader, ok := m.log.GetLeader(); ok {
		m.sendMessage(leader, &Message{Command: command})
	} else {
		m.multicastMessage(m.authority.getIntactPeers(), &Message{Command: command})
	}
}

// ProposeCommand sends a command toward the log once. The caller reads the state to learn whether it took effect.
func (m *Member) ProposeCommand(command *groupstate.Command) {
	if m.replica != nil && m.getRefusal() == "" {
		m.sendCommand(command)
	}
}

// GetState returns the applied state, once that has its names and a topology. The caller must not keep or modify it.
func (m *Member) GetState() (*groupstate.State, error) {
	if m.replica == nil || !m.state.HasCurrentFormat() || m.state.GetTopologyVersion() == 0 {
		return nil, apierror.New(apierror.Unavailable, "this member has not yet applied a log entry of the current format")
	}
	return m.state, nil
}
