package main

import (
	"math"
	"slices"
	"strings"
	"time"
)

const endOfTime = time.Duration(math.MaxInt64)

type interval struct{ start, end time.Duration }

// intervalSet is ordered by time. Only its last interval may be open, with the end endOfTime.
type intervalSet []interval

func (s intervalSet) isOpen() bool { return len(s) > 0 && s[len(s)-1].end == endOfTime }

// setState opens or closes the last interval at the given time.
func (s *intervalSet) setState(isOpen bool, at time.Duration) {
	if isOpen && !s.isOpen() {
		*s = append(*s, interval{at, endOfTime})
	} else if !isOpen && s.isOpen() {
		(*s)[len(*s)-1].end = at
	}
}

func (s intervalSet) coversRange(start, end time.Duration) bool {
	return slices.ContainsFunc(s, func(i interval) bool { return i.start <= start && end <= i.end })
}

func (s intervalSet) overlapsRange(start, end time.Duration) bool {
	return slices.ContainsFunc(s, func(i interval) bool { return i.start <= end && start <= i.end })
}

func (s intervalSet) sumOverlap(start, end time.Duration) (sum time.Duration) {
	for _, i := range s {
		sum += max(0, min(end, i.end)-max(start, i.start))
	}
	return sum
}

// nodeTimeline is what the faults and a node's own status say about it.
type nodeTimeline struct {
	absent    intervalSet // certainly dead or paused
	disturbed intervalSet // possibly dead, paused or cut off
	current   intervalSet // undisturbed, and reports itself as current
	voting    intervalSet // current, and waits for nothing
	unproven  intervalSet // certainly without a proof that its disk was not restored
	expired   intervalSet // certainly absent beyond max_absence, and not readmitted
	// declaredIntact means that the member has no proof, but may have an order that permits signing.
	declaredIntact intervalSet
	// signingPermitted means that a true declare-intact has succeeded.
	signingPermitted intervalSet
	// falseDeclarations last from a false declare-intact until a member with the missed changes has returned.
	falseDeclarations intervalSet
	crashes           intervalSet
	diskChanges       intervalSet
	// The fields below are for a fleet whose faults the history does not record.
	outages     intervalSet   // does not answer, or reaches fewer than 3 peers
	lastHealthy time.Duration // the start of the last status request outside an outage
}

type timeline struct {
	nodes     [nodeCount]nodeTimeline
	stalls    intervalSet
	overloads intervalSet
	// groupOutages are the times in which fewer than 4 members of each group voted.
	groupOutages [groupCount]intervalSet
	// abandonments are the scenarios in which a recovery order ends an outage of each group.
	abandonments [groupCount]intervalSet
	// suspensions are the scenarios in which a recovery order only suspends the pending delays, because no log is lost.
	suspensions [groupCount]intervalSet
	// In signingHolds each group certainly awaits `fleet resume-signing`, and in possibleHolds it may.
	signingHolds, possibleHolds [groupCount]intervalSet
	// lostBranches are the times whose log entries each group has lost.
	lostBranches [groupCount]intervalSet
	// lostShards are the times from the loss of a shard's files on 4 members until its next refresh.
	lostShards map[shardID]intervalSet
	// recoveryOrders are the attempts at `fleet recover`.
	recoveryOrders []event
	// growthStart is when the command that adds groups started, or endOfTime.
	growthStart time.Duration
	// isExternal means that only the status answers show the faults.
	isExternal bool
}

// peerTimeout bounds the time after which a member reports a silent peer as unreachable: 1 s and a heartbeat.
const peerTimeout = 1500 * time.Millisecond

// inferOutage treats a node as faulty from its last healthy status answer until the next one, and reports whether e shows a fault.
func (n *nodeTimeline) inferOutage(e event) (isFaulty bool) {
	since := n.lastHealthy
	if e.Code == codeTransport {
		n.disturbed.setState(true, since)
	} else {
		n.disturbed.setState(false, e.End) // a paused node answers a request that was sent during its pause
		since -= peerTimeout
	}
	reachable := slices.DeleteFunc(slices.Clone(e.SeatStates), func(state string) bool { return state == "unreachable" })
	if isFaulty = len(reachable) < quorumSize; isFaulty {
		n.outages.setState(true, since)
		n.current.setState(false, since)
		n.voting.setState(false, since)
	} else {
		n.outages.setState(false, e.End)
		n.lastHealthy = e.Start
	}
	return isFaulty
}

// buildTimeline needs events in the order of their start.
func buildTimeline(events []event) *timeline {
	t := &timeline{growthStart: endOfTime, lostShards: map[shardID]intervalSet{}}
	for _, e := range events {
		node := &t.nodes[e.Node]
		switch {
		case e.Op == "external":
			t.isExternal = true
		case e.Op == "get_status" && t.isExternal && node.inferOutage(e):
		case e.Op == "stall":
			t.stalls = append(t.stalls, interval{e.Start, e.End})
		case e.Op == "overload":
			t.overloads = append(t.overloads, interval{e.Start, e.End})
		case e.Op == "scenario" && e.Label == "reboot_and_recover":
			t.suspensions[e.Group] = append(t.suspensions[e.Group], interval{e.Start, e.End})
		case e.Op == "scenario" && slices.Contains([]string{"reboot_and_replace", "recover_from_snapshots", "restore_keys"}, e.Label):
			t.abandonments[e.Group] = append(t.abandonments[e.Group], interval{e.Start, e.End})
		case e.Op == "order" && strings.HasPrefix(e.Label, "fleet recover"):
			t.recoveryOrders = append(t.recoveryOrders, e)
		case e.Op == "signing_held":
			t.signingHolds[e.Group] = append(t.signingHolds[e.Group], interval{e.Start, e.End})
		case e.Op == "signing_may_be_held":
			t.possibleHolds[e.Group] = append(t.possibleHolds[e.Group], interval{e.Start, e.End})
		case e.Op == "lost_branch":
			t.lostBranches[e.Group] = append(t.lostBranches[e.Group], interval{e.Start, e.End})
		case e.Op == "lost_shard":
			t.lostShards[getShardID(e.KeyID)] = append(t.lostShards[getShardID(e.KeyID)], interval{e.Start, e.End})
		case e.Op == "add_groups":
			t.growthStart = e.Start
		case e.Op == "unproven":
			node.unproven = append(node.unproven, interval{e.Start, e.End})
		case e.Op == "expired":
			node.expired = append(node.expired, interval{e.Start, e.End})
		case e.Op == "declared_intact":
			node.declaredIntact = append(node.declaredIntact, interval{e.Start, e.End})
		case e.Op == "signing_permitted":
			node.signingPermitted = append(node.signingPermitted, interval{e.Start, e.End})
		case e.Op == "false_declaration":
			node.falseDeclarations = append(node.falseDeclarations, interval{e.Start, e.End})
		case e.Op == "fault" && e.Label == "reboot":
		case e.Op == "fault" && e.Label == "change_disk":
			node.diskChanges = append(node.diskChanges, interval{e.Start, e.End})
		case e.Op == "fault" && (e.Label == "start" || e.Label == "resume" || e.Label == "reconnect"):
			node.absent.setState(false, e.Start)
			node.disturbed.setState(false, e.End)
		case e.Op == "fault":
			// SIGSTOP takes effect some time after the system call returns. A member that is cut off may still sign.
			node.absent.setState(e.Label != "cut_off", e.End+100*time.Millisecond)
			node.disturbed.setState(true, e.Start)
			node.current.setState(false, e.Start)
			node.voting.setState(false, e.Start)
			if e.Label == "kill" {
				node.crashes = append(node.crashes, interval{e.Start, e.End})
			}
		case e.Op == "get_status" && len(e.SeatStates) == groupSize && (t.isExternal || !node.disturbed.overlapsRange(e.Start, e.Start)):
			isCurrent := e.SeatStates[e.Node%groupSize] == "current"
			node.current.setState(isCurrent, e.End)
			node.voting.setState(isCurrent && !e.IsWaiting, e.End)
		}
	}
	for group := range groupCount {
		t.groupOutages[group] = t.findOutages(group)
	}
	return t
}

// findOutages returns the times in which fewer than 4 members of group voted.
func (t *timeline) findOutages(group int) (outages intervalSet) {
	var boundaries []time.Duration
	for _, node := range listMembers(group) {
		for _, voting := range t.nodes[node].voting {
			boundaries = append(boundaries, voting.start)
			if voting.end != endOfTime {
				boundaries = append(boundaries, voting.end+time.Nanosecond) // an interval includes its end
			}
		}
	}
	slices.Sort(boundaries)
	for _, at := range boundaries {
		outages.setState(!t.canRefresh(group, at, at), at)
	}
	return outages
}

func (t *timeline) countMembers(group int, isCounted func(*nodeTimeline) bool) (count int) {
	for _, node := range listMembers(group) {
		if isCounted(&t.nodes[node]) {
			count++
		}
	}
	return count
}

// canRefresh reports whether 4 members, not always the same, voted at each time in the range.
func (t *timeline) canRefresh(group int, start, end time.Duration) bool {
	for at := start; at <= end; at += 50 * time.Millisecond {
		if t.countMembers(group, func(node *nodeTimeline) bool { return node.voting.coversRange(at, at) }) < quorumSize {
			return false
		}
	}
	return true
}

// countCurrent counts the members that were current, or had a true declare-intact, during the whole range.
func (t *timeline) countCurrent(group int, start, end time.Duration) int {
	return t.countMembers(group, func(node *nodeTimeline) bool {
		return node.current.coversRange(start, end) || node.signingPermitted.coversRange(start, end)
	})
}

// lacksQuorum reports whether the same 4 members were certainly unable to vote during the whole range.
func (t *timeline) lacksQuorum(group int, start, end time.Duration) bool {
	return t.countMembers(group, func(node *nodeTimeline) bool {
		return !slices.ContainsFunc([]intervalSet{node.absent, node.unproven, node.declaredIntact, node.expired},
			func(s intervalSet) bool { return s.coversRange(start, end) })
	}) < quorumSize
}

// mayBeHeld reports whether e is the refusal of a Sign request by a group that may await `fleet resume-signing`.
func (t *timeline) mayBeHeld(e event) bool {
	return e.Op == "sign" && e.Code == "key_disabled" && t.possibleHolds[getShardID(e.KeyID).group].overlapsRange(e.Start, e.End)
}

// mayMissChanges reports whether e is a Sign request under the one exception to P2 and P8, a false declare-intact.
func (t *timeline) mayMissChanges(e event) bool {
	if e.Op != "sign" || e.ExpectedCode == "invalid_argument" {
		return false
	}
	return t.countMembers(getShardID(e.KeyID).group, func(node *nodeTimeline) bool {
		return node.falseDeclarations.overlapsRange(e.Start, e.End) && (e.Code != "" || slices.ContainsFunc(e.Signers, func(signer int) bool {
			return signer < nodeCount && node == &t.nodes[signer]
		}))
	}) > 0
}
