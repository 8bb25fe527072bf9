// Package requests admits clients' changes at one member, repeats them until the log has
// decided them, and answers once 4 members have applied that entry. Start with Tracker. It is passive.
package requests

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxPendingCount bounds the requests that wait at one member.
	MaxPendingCount = 4096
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

// Reply is the outcome of a submitted request.
type Reply struct {
	// Keys holds the created keys, or the one key that the request names.
	Keys []keyring.Key
	// BatchSize is that of a creation's request ID. A step of a creation that gives no Keys continues at NextGroup.
	BatchSize uint32
	NextGroup uint16
	// Err is an *apierror.Error.
	Err error
}

// View is a member's knowledge of its group at one time.
type View struct {
	// RenewalTime is the time for which a rotation waits for the clients' new connections.
	RenewalTime time.Duration
	State       *groupstate.State
	Topology    *topology.Topology
	Now         time.Duration
	// Live holds the reachable members that vote.
	Live seat.Set
	// SettledIndexes holds the entry that each member has acknowledged. It counts only for the Intact members.
	Intact         seat.Set
	SettledIndexes [seat.Count]uint64
	// FilterHolders returns the seats that do not report the shard as missing.
	FilterHolders func(seats seat.Set, shard uint32) seat.Set
	SendCommand   func(*groupstate.Command)
	// SendDemand addresses the leader. It is called only if HasLeader is true.
	SendDemand func(*refresh.Demand)
	HasLeader  bool
}

func (v *View) hasQuorum() bool { return v.Live.GetSize() >= seat.Threshold }

// Tracker holds the pending requests. Its zero value is ready for use.
type Tracker struct{ requests []*pendingRequest }

// IsEmpty reports whether no request is pending.
func (t *Tracker) IsEmpty() bool { return len(t.requests) == 0 }

// Submit refuses a request at once if the backlog is too large. Otherwise Advance or FailAll calls done.
func (t *Tracker) Submit(view *View, request *auth.Request, done func(Reply)) {
	if len(t.requests) >= MaxPendingCount || t.exceedsCreationLimit(view, request) {
		done(Reply{Err: apierror.New(apierror.Overloaded, "%d requests are waiting for the group's log", len(t.requests))})
		return
	}
	t.requests = append(t.requests, &pendingRequest{request: request, done: done, submittedAt: view.Now})
}

// FailAll answers every pending request with err.
func (t *Tracker) FailAll(err error) {
	for _, pending := range t.requests {
		pending.done(Reply{Err: err})
	}
	t.requests = nil
}

// Advance sends what is due, and answers the requests that are complete or have timed out.
func (t *Tracker) Advance(view *View) {
	now := view.Now
	t.requests = slices.DeleteFunc(t.requests, func(pending *pendingRequest) bool {
		if view.hasQuorum() {
			pending.quorumAt = now
		}
		switch age := now - pending.submittedAt; {
		case pending.advanceReply(view):
			pending.done(pending.reply)
		case age > noQuorumTimeout && now-pending.quorumAt > quorumGrace:
			pending.done(Reply{Err: apierror.New(apierror.NoQuorum,
				"%d members of group %d are voting, and %d are needed",
				view.Live.GetSize(), view.State.Scope.Group, seat.Threshold)})
		case age > requestTimeout && pending.unhealed != 0:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable,
				"seats %v of group %d are live, but took part in no refresh with new keys within %s; repeat the request, or stop or replace those nodes",
				pending.unhealed, view.State.Scope.Group, requestTimeout)})
		case age > requestTimeout:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable, "the request was not acknowledged within %s", requestTimeout)})
		default:
			return false
		}
		return true
	})
}

// advanceReply reports whether pending.reply can be sent.
func (pending *pendingRequest) advanceReply(view *View) bool {
	// An adoption's entry can withdraw a creation of log format 2.
	if _, isAdopting := view.State.FindUnloggedAdoption(view.Topology); isAdopting && pending.request.Operation == auth.CreateKey {
		return false
	}
	if pending.awaitedIndex == 0 {
		switch decision := view.State.FindDecision(pending.request); {
		case decision == nil:
			// The log cannot decide a request whose credential has been revoked since.
			if deadline.AdvanceIfDue(&pending.sendAt, view.Now, deadline.ResendInterval) {
				pending.reply.Err = pending.request.Authenticate(view.Topology)
				if pending.reply.Err == nil {
					view.SendCommand(&groupstate.Command{Request: pending.request})
				}
			}
			return pending.reply.Err != nil
		case decision.Err != nil:
			pending.awaitedIndex, pending.reply = decision.Index, Reply{Err: decision.Err}
		case !pending.buildReply(view, decision):
			return false
		}
	}
	return pending.getAcknowledgers(view).GetSize() >= seat.Threshold
}

// buildReply sets the reply and the awaited index, unless a requested refresh is still to come.
func (pending *pendingRequest) buildReply(view *View, decision *groupstate.Decision) bool {
	outcome := decision.Outcome
	awaitedIndex := outcome.Index
	if outcome.Epoch != 0 {
		shard := view.State.Shards[outcome.Slots[0].Shard]
		if !pending.advanceHealing(view, outcome) {
			return false
		}
		awaitedIndex = max(awaitedIndex, shard.RecordIndex)
	}
	pending.awaitedIndex, pending.reply = awaitedIndex, Reply{Keys: view.State.ListKeys(outcome), BatchSize: decision.BatchSize, NextGroup: decision.NextGroup}
	if operation := pending.request.Operation; operation == auth.CreateKey || operation == auth.RefreshKey {
		pending.slots = outcome.Slots
	}
	return true
}

// getAcknowledgers returns the members that have applied the awaited entry, and
// that hold the shares if the request creates or refreshes any.
func (pending *pendingRequest) getAcknowledgers(view *View) seat.Set {
	acknowledgers := view.Intact.Filter(func(i seat.Index) bool { return view.SettledIndexes[i] >= pending.awaitedIndex })
	for _, slots := range pending.slots {
		acknowledgers = view.FilterHolders(acknowledgers, slots.Shard)
	}
	return acknowledgers
}
