package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	maxPendingRequests = 4096
	// A request fails once it is noQuorumTimeout old and has seen no quorum for
	// quorumGrace, so that a member that stalls briefly fails no request.
	noQuorumTimeout = 1300 * time.Millisecond
	quorumGrace     = 500 * time.Millisecond
	requestTimeout  = 30 * time.Second
)

type pendingRequest struct {
	request                       *auth.Request
	done                          func(Reply)
	submittedAt, sendAt, quorumAt time.Duration
	// awaitedIndex is the entry that 4 members must acknowledge, or 0 while it is unknown.
	awaitedIndex uint64
	// reply is fixed together with awaitedIndex, so it shows nothing unacknowledged.
	reply Reply
	// slots holds the keys whose shares an acknowledger must hold.
	slots []groupstate.SlotRange
	// unhealed holds the live members that a refresh request waits for.
	unhealed seat.Set
}

// Submit runs a create, refresh or lifecycle request through the log. The caller
// has authenticated it. Submit calls done exactly once, in this or a later call: when
// 4 members have applied or rejected the request, within 2 s if there is no quorum, and
// after at most 30 s otherwise. Only an error with apierror.OutcomeRejected is final.
func (m *Member) Submit(request *auth.Request, done func(Reply)) {
	switch {
	case m.replica == nil || m.getRefusal() != "":
		done(Reply{Err: apierror.New(apierror.Unavailable, "the node is %s; use another member of the group", m.getOwnStatus().State)})
	case len(m.requests) >= maxPendingRequests || m.exceedsCreationLimit(request):
		done(Reply{Err: apierror.New(apierror.Overloaded, "%d requests are waiting for the group's log", len(m.requests))})
	default:
		m.requests = append(m.requests, &pendingRequest{request: request, done: done, submittedAt: m.getUptime()})
	}
}

func (m *Member) hasQuorum() bool { return m.getLiveSeats().GetSize() >= seat.Threshold }

// sendCommand sends a command to the leader, or to every peer if none is known.
func (m *Member) sendCommand(command *groupstate.Command) {
	if leader, ok := m.log.GetLeader(); ok {
		m.sendMessage(leader, &Message{Command: command})
	} else {
		m.multicastMessage(m.getIntactPeers(), &Message{Command: command})
	}
}

func (m *Member) advanceRequests() {
	if len(m.requests) == 0 {
		return
	}
	hasQuorum := m.hasQuorum()
	m.requests = slices.DeleteFunc(m.requests, func(pending *pendingRequest) bool {
		now := m.getUptime()
		if hasQuorum {
			pending.quorumAt = now
		}
		switch age := now - pending.submittedAt; {
		case m.advanceRequest(pending):
			pending.done(pending.reply)
		case age > noQuorumTimeout && now-pending.quorumAt > quorumGrace:
			pending.done(Reply{Err: apierror.New(apierror.NoQuorum,
				"%d members of group %d are voting, and %d are needed",
				m.getLiveSeats().GetSize(), m.config.Group, seat.Threshold)})
		case age > requestTimeout && pending.unhealed != 0:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable,
				"seats %v of group %d are live, but took part in no refresh with new keys within %s; repeat the request, or stop or replace those nodes",
				pending.unhealed, m.config.Group, requestTimeout)})
		case age > requestTimeout:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable, "the request was not acknowledged within %s", requestTimeout)})
		default:
			return false
		}
		return true
	})
}

// advanceRequest reports whether pending.reply can be sent.
func (m *Member) advanceRequest(pending *pendingRequest) bool {
	if pending.awaitedIndex == 0 {
		// The order's entry withdraws the spare keys, and the creations since the adopted state.
		if _, isAdopting := m.state.FindUnloggedAdoption(m.topology.Topology); isAdopting && pending.request.Operation == auth.CreateKey {
			return false
		}
		switch decision := m.state.FindDecision(pending.request); {
		case decision == nil:
			// The log cannot decide a request whose credential has been revoked since.
			if m.isDue(&pending.sendAt, resendInterval) {
				pending.reply.Err = pending.request.Authenticate(m.topology.Topology)
				if pending.reply.Err == nil {
					m.sendCommand(&groupstate.Command{Request: pending.request})
				}
			}
			return pending.reply.Err != nil
		case decision.Err != nil:
			pending.awaitedIndex, pending.reply = decision.Index, Reply{Err: decision.Err}
		case !m.buildReply(pending, decision):
			return false
		}
	}
	return m.getAcknowledgers(pending).GetSize() >= seat.Threshold
}

// buildReply sets the reply and the awaited index, unless a requested refresh is still to come.
func (m *Member) buildReply(pending *pendingRequest, decision *groupstate.Decision) bool {
	outcome := decision.Outcome
	awaitedIndex := outcome.Index
	if outcome.Epoch != 0 {
		shard := m.state.Shards[outcome.Slots[0].Shard]
		if !m.advanceHealing(pending, outcome) {
			return false
		}
		awaitedIndex = max(awaitedIndex, shard.RecordIndex)
	}
	pending.awaitedIndex, pending.reply = awaitedIndex, Reply{Keys: m.state.ListKeys(outcome), BatchSize: decision.BatchSize, NextGroup: decision.NextGroup}
	if operation := pending.request.Operation; operation == auth.CreateKey || operation == auth.RefreshKey {
		pending.slots = outcome.Slots
	}
	return true
}

// getAcknowledgers returns the members that have applied the awaited entry, and
// that hold the shares if the request creates or refreshes any.
func (m *Member) getAcknowledgers(pending *pendingRequest) seat.Set {
	acknowledgers := m.getIntactPeers().Filter(func(i seat.Index) bool { return m.peers[i].SettledIndex >= pending.awaitedIndex })
	if m.settledIndex >= pending.awaitedIndex {
		acknowledgers = acknowledgers.With(m.config.Seat)
	}
	for _, slots := range pending.slots {
		acknowledgers = m.filterHolders(acknowledgers, slots.Shard)
	}
	return acknowledgers
}
