// Package requests admits clients' changes at one member, repeats them until the log has
// decided them, and answers once 4 members have applied that entry. Start with Tracker. It is passive.
package requests

import (
	"bytes"
	"context"
	"errors"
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
	// MaxPendingCount bounds the reads that wait at one member's barrier, and separately its other requests.
	MaxPendingCount = 4096
	// QueueTimeout is the time after which the leader drops a command that its sender no longer repeats.
	QueueTimeout = 8 * deadline.ResendInterval
	// A request fails once it is noQuorumTimeout old and has seen no quorum for
	// quorumGrace, so that a member that stalls briefly fails no request.
	noQuorumTimeout = 1300 * time.Millisecond
	quorumGrace     = 500 * time.Millisecond
	requestTimeout  = 30 * time.Second
	// lookupTimeout ends the wait of a member that cannot tell whether a label is unused, or its list of keys is complete.
	lookupTimeout = 5 * time.Second
	// restrictionWait is how long a change that restricts a key waits for more than 4 acknowledgements. An SDK
	// asks one member and then the others, and both waits must fit into its quorum timeout of 1.75 s.
	restrictionWait = 500 * time.Millisecond
)

type pendingRequest struct {
	// ctx ends when the caller leaves.
	ctx                           context.Context
	request                       *auth.Request
	done                          func(Reply)
	submittedAt, sendAt, quorumAt time.Duration
	// isCopy is true if a request with the same signature was pending at the submission.
	isCopy bool
	// undecidedIndex is the last index of the state at which the request had no decision, or 0.
	undecidedIndex uint64
	// awaitedIndex is the entry that 4 members must acknowledge, or 0 while it is unknown.
	awaitedIndex uint64
	// reply is fixed together with awaitedIndex, so it shows nothing unacknowledged.
	reply Reply
	// slots holds the keys whose shares an acknowledger must hold.
	slots []groupstate.SlotRange
	// unhealed holds the live members that a refresh request waits for.
	unhealed seat.Set
	// replyBy ends the wait for further acknowledgements. It is 0 until there are 4.
	replyBy time.Duration
	// awaitsBarrier is true while the state refuses the request, but may be outdated as of readPoint.
	awaitsBarrier bool
	readPoint     ReadPoint
}

// Reply is the outcome of a submitted request.
type Reply struct {
	// Keys holds the created keys, or the one key that the request names.
	Keys []keyring.Key
	// BatchSize is that of a creation's request ID. A step of a creation that gives no Keys continues at NextGroup.
	BatchSize uint32
	NextGroup uint16
	Flags     groupstate.StepFlags
	// Unhealed holds the seats that a requested refresh has not healed, and UnhealedRunning those of them that are in View.Responsive.
	Unhealed, UnhealedRunning seat.Set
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
	// Running holds those, and the members whose disk may have stalled.
	Running seat.Set
	// Stalled holds the running peers that are known to wait for their disk or CPU. A request waits for them.
	Stalled seat.Set
	// Responsive holds the members that are not refused, and whose process responds, whatever their disk does.
	Responsive seat.Set
	// RunningIndexes holds the index of State at which each peer was last in Running, or 0 if it has stopped or failed since.
	RunningIndexes [seat.Count]uint64
	// RemoteLive holds the members that are live only by the reports of live peers.
	RemoteLive seat.Set
	// SettledIndexes holds the entry that each member has acknowledged. It counts only for the Intact members.
	Intact         seat.Set
	SettledIndexes [seat.Count]uint64
	// FilterHolders returns the seats that do not report the shard as missing.
	FilterHolders func(seats seat.Set, shard uint32) seat.Set
	SendCommand   func(*groupstate.Command)
	// SendDemand addresses the leader. It is called only if HasLeader is true.
	SendDemand func(*refresh.Demand)
	HasLeader  bool
	// HasAllKeys is false outside service, and for a member that signs only by declare-intact.
	HasAllKeys bool
	// IsCurrent is Barrier.IsPassed, and false unless HasAllKeys. A refusal that the log does not decide needs it.
	IsCurrent func(*ReadPoint) bool
}

func (v *View) hasQuorum() bool { return v.Live.GetSize() >= seat.Threshold }

func (v *View) expectsQuorum() bool { return (v.Live | v.Stalled).GetSize() >= seat.Threshold }

// Tracker holds the pending requests. Its zero value is ready for use.
type Tracker struct {
	requests []*pendingRequest
	// Cancellations outlive the calls that brought them.
	Cancellations Cancellations
}

// IsEmpty reports whether no request is pending.
func (t *Tracker) IsEmpty() bool { return len(t.requests) == 0 }

// Submit refuses a request at once if the backlog is too large. Otherwise Advance or FailAll calls done.
// It reads only State, Topology and Now of view. Once ctx has ended, the request is no longer sent to the leader.
func (t *Tracker) Submit(ctx context.Context, view *View, request *auth.Request, done func(Reply)) {
	isCopy := slices.ContainsFunc(t.requests, func(pending *pendingRequest) bool { return bytes.Equal(pending.request.Signature, request.Signature) })
	if t.exceedsPendingLimit(view, request) || !isCopy && t.exceedsCreationLimit(view, request) {
		done(Reply{Err: apierror.New(apierror.Overloaded, "%d requests are waiting for the group's log", len(t.requests))})
		return
	}
	t.requests = append(t.requests, &pendingRequest{ctx: ctx, request: request, done: done, submittedAt: view.Now, isCopy: isCopy})
}

// exceedsPendingLimit counts reads and other requests separately. A read needs no log entry, and one follows each
// change through a single node, so a backlog of changes must not refuse it. Lookups get half, so that they displace no change.
func (t *Tracker) exceedsPendingLimit(view *View, request *auth.Request) bool {
	count := 0
	for _, pending := range t.requests {
		if (pending.request.Operation == auth.ListKeys) == (request.Operation == auth.ListKeys) {
			count++
		}
	}
	return count >= MaxPendingCount || count >= MaxPendingCount/2 && request.FindOnly && view.State.FindOutcome(request) == nil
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
	t.dropAbandoned(view)
	t.requests = slices.DeleteFunc(t.requests, func(pending *pendingRequest) bool {
		if view.hasQuorum() {
			pending.quorumAt = now
		}
		switch age := now - pending.submittedAt; {
		case pending.ctx.Err() != nil:
			return false
		case pending.advanceReply(view):
			pending.done(pending.reply)
		case pending.replyBy != 0:
			return false
		case pending.checkLostShards(view) != nil:
			pending.done(Reply{Err: pending.checkLostShards(view)})
		case age > noQuorumTimeout && now-pending.quorumAt > quorumGrace && !view.expectsQuorum():
			pending.done(Reply{Err: apierror.New(apierror.NoQuorum,
				"%d members of group %d are voting, and %d are needed",
				view.Live.GetSize(), view.State.Scope.Group, seat.Threshold)})
		case age > lookupTimeout && pending.awaitsBarrier && pending.request.FindOnly:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable, "this member has not caught up with 3 peers within %s, so it may lack label %q", lookupTimeout, pending.request.Label)})
		case age > lookupTimeout && pending.request.Operation == auth.ListKeys:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable, "this member has not caught up with 3 peers within %s, so its list of keys may be incomplete", lookupTimeout)})
		case age > requestTimeout && pending.unhealed != 0:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable,
				"seats %v of group %d are live, but took part in no refresh with new keys within %s; check their links and repeat the request, or stop or replace those nodes",
				pending.unhealed, view.State.Scope.Group, requestTimeout)})
		case age > requestTimeout:
			pending.done(Reply{Err: apierror.New(apierror.Unavailable, "the request was not acknowledged within %s", requestTimeout)})
		default:
			return false
		}
		return true
	})
}

// dropAbandoned removes the requests whose callers have left. One that the leader may still propose stays in the backlog
// until then, so that callers that leave early cannot exceed its limit.
func (t *Tracker) dropAbandoned(view *View) {
	countedSignatures := map[string]bool{}
	t.requests = slices.DeleteFunc(t.requests, func(pending *pendingRequest) bool {
		if pending.ctx.Err() == nil {
			// This repetition takes the place of a dropped request in the backlog.
			if signature := pending.request.Signature; pending.isCopy && countedSignatures[string(signature)] {
				pending.isCopy, countedSignatures[string(signature)] = false, false
			}
			return false
		}
		if !pending.isCopy && pending.sendAt != 0 && view.Now < pending.sendAt-deadline.ResendInterval+QueueTimeout && pending.findDecision(view.State) == nil {
			return false
		}
		if !pending.isCopy {
			countedSignatures[string(pending.request.Signature)] = true
		}
		pending.done(Reply{Err: apierror.New(apierror.Unavailable, "the caller has left before the request was acknowledged")})
		return true
	})
}

// checkLostShards returns an error if the request waits for 4 holders of a shard that is declared lost, and fewer are live.
func (pending *pendingRequest) checkLostShards(view *View) error {
	for _, slots := range pending.slots {
		if view.State.IsShardLost(slots.Shard) && view.FilterHolders(view.Live, slots.Shard).GetSize() < seat.Threshold {
			return apierror.NewShardLost(view.State.Scope.Group, slots.Shard)
		}
	}
	return nil
}

// findDecision is State.FindDecision. Only an entry can decide a request.
func (pending *pendingRequest) findDecision(state *groupstate.State) *groupstate.Decision {
	if pending.undecidedIndex == state.Index && state.Index > 0 {
		return nil
	}
	decision := state.FindDecision(pending.request)
	if decision == nil {
		pending.undecidedIndex = state.Index
	}
	return decision
}

// advanceReply reports whether pending.reply can be sent.
func (pending *pendingRequest) advanceReply(view *View) bool {
	if pending.request.Operation == auth.ListKeys {
		return view.IsCurrent(&pending.readPoint)
	}
	// The entry of a recovery order can withdraw a creation of log format 2. A state of an earlier format has no decisions.
	if pending.request.Operation == auth.CreateKey && view.State.HasUnloggedRecovery(view.Topology) || !view.State.HasCurrentFormat() {
		return false
	}
	if pending.awaitsBarrier && view.IsCurrent(&pending.readPoint) {
		pending.awaitsBarrier, pending.sendAt = false, 0
	} else if pending.awaitsBarrier && pending.request.FindOnly && view.HasAllKeys {
		return false
	}
	if pending.awaitedIndex == 0 {
		switch decision := pending.findDecision(view.State); {
		case decision == nil:
			// The log cannot decide every request, such as one whose credential has been revoked since.
			if deadline.AdvanceIfDue(&pending.sendAt, view.Now, deadline.ResendInterval) {
				if view.State.NeedsEndorsement(pending.request) {
					pending.reply = Reply{Flags: groupstate.StepFlags{NeedsEndorsement: true}}
					return true
				}
				pending.reply.Err = pending.checkUndecided(view)
				if pending.reply.Err == nil {
					view.SendCommand(&groupstate.Command{Request: pending.request})
				}
			}
			return pending.reply.Err != nil
		case decision.Flags.IsOpen && pending.request.FindOnly && !view.HasAllKeys:
			pending.reply = Reply{Err: apierror.New(apierror.Unavailable, "this member is unproven or not in service, so it may lack label %q", pending.request.Label)}
			return true
		case decision.Flags.IsOpen && pending.request.FindOnly:
			pending.reply, pending.awaitsBarrier = Reply{Flags: decision.Flags}, !view.IsCurrent(&pending.readPoint)
			return !pending.awaitsBarrier
		case decision.Flags.IsOpen && !view.hasQuorum():
			// No route may pass to this group on the strength of this answer.
			return false
		case decision.Outcome == nil:
			pending.awaitedIndex, pending.reply = decision.Index, Reply{BatchSize: decision.BatchSize, Flags: decision.Flags}
			if decision.Err != nil {
				pending.reply.Err = decision.Err
			}
		case pending.checkAccess(view, decision.Outcome) != nil:
			// The request has taken effect, but its credential may no longer see the keys.
			pending.reply = Reply{Err: pending.checkAccess(view, decision.Outcome)}
			return true
		case !pending.buildReply(view, decision):
			return false
		}
	}
	acknowledgers := pending.getAcknowledgers(view)
	if pending.replyBy == 0 && acknowledgers.GetSize() >= seat.Threshold {
		pending.replyBy = view.Now + restrictionWait
	}
	// One corrupt acknowledger and 3 members that lack the change could sign against it.
	return pending.replyBy != 0 && (!pending.isRestriction() || acknowledgers == view.Intact || view.Now >= pending.replyBy)
}

// checkAccess checks the credential's present roles and namespaces. All keys of an outcome have one namespace.
func (pending *pendingRequest) checkAccess(view *View, outcome *groupstate.Outcome) error {
	if err := pending.request.CheckRole(view.Topology); err != nil || len(outcome.Slots) == 0 {
		return err
	}
	first := outcome.Slots[0]
	return pending.request.CheckNamespace(view.Topology, view.State.Shards[first.Shard].Slots.Get(int(first.FirstSlot)).Namespace)
}

// checkUndecided returns the reason for which the log will not decide the request, or nil.
func (pending *pendingRequest) checkUndecided(view *View) error {
	operation := pending.request.Operation
	// The log decides any other request whose credential has signed its owners' signatures.
	checksOwners := operation.RequiresOwner() || operation == auth.CreateKey && len(pending.request.NewOwnerSignatures) > 0
	mayBeDenied := operation.ProtectsOwner() || checksOwners && !pending.request.CoversOwnerSignatures(view.Topology)
	if err := pending.request.Authenticate(view.Topology); err != nil || !mayBeDenied {
		return err
	}
	unlogged, isDenied := errors.AsType[*groupstate.UnloggedDenialError](view.State.CheckCommand(&groupstate.Command{Request: pending.request}))
	if isDenied && view.IsCurrent(&pending.readPoint) {
		return unlogged.Denial
	}
	pending.awaitsBarrier = isDenied
	return nil
}

// isRestriction reports whether the request has taken effect, and takes a use of a key from somebody.
func (pending *pendingRequest) isRestriction() bool {
	operations := []auth.Operation{auth.DisableKey, auth.ScheduleDeletion, auth.SetOwner, auth.CancelRecovery, auth.CancelDeletion, auth.RevokeSessions}
	return pending.reply.Err == nil && slices.Contains(operations, pending.request.Operation)
}

// buildReply sets the reply and the awaited index, unless a requested refresh is still to come.
func (pending *pendingRequest) buildReply(view *View, decision *groupstate.Decision) bool {
	outcome := decision.Outcome
	if operation := pending.request.Operation; operation == auth.CreateKey || operation == auth.RefreshKey {
		pending.slots = outcome.Slots
	}
	awaitedIndex := outcome.Index
	if outcome.Epoch != 0 {
		shard := view.State.Shards[outcome.Slots[0].Shard]
		if !pending.advanceHealing(view, outcome) {
			return false
		}
		awaitedIndex = max(awaitedIndex, shard.RecordIndex)
	}
	pending.awaitedIndex, pending.reply = awaitedIndex, Reply{Keys: view.State.ListReplyKeys(outcome), BatchSize: decision.BatchSize, NextGroup: decision.NextGroup, Flags: decision.Flags}
	if outcome.Epoch != 0 {
		pending.reply.Unhealed = findUnhealed(view.State, outcome)
		pending.reply.UnhealedRunning = pending.reply.Unhealed & view.Responsive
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
