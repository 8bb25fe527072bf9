package history

import (
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const neverUS = math.MaxInt64

// interval is a closed range of trace time.
type interval struct{ startUS, endUS int64 }

// availability holds, per node, the intervals in which the trace allows it not to serve.
type availability map[int][]interval

// nodeState is the effect of the faults so far on one node.
type nodeState struct {
	killed, paused, isolated bool
	// needsRepair holds from a wipe or a restore until an outage starts after recoveredUS.
	needsRepair bool
	// absentSinceUS is the start of the present or the last outage.
	absentSinceUS int64
	// recoveredUS is the end of the grace period of the last outage.
	recoveredUS int64
}

func (n *nodeState) isAbsent() bool { return n.killed || n.paused || n.isolated }

func (n *nodeState) applyAction(action Action) {
	switch action {
	case ActionKill:
		n.killed, n.paused = true, false
	case ActionStart:
		n.killed = false
	case ActionPause:
		n.paused = !n.killed
	case ActionResume:
		n.paused = false
	case ActionIsolate, ActionHeal:
		n.isolated = action == ActionIsolate
	case ActionWipeDisk, ActionRestoreDisk:
		// Both kill a running node.
		n.killed, n.paused, n.needsRepair = true, false, true
	case ActionSnapshotDisk:
	}
}

// newAvailability replays the faults of trace.
func newAvailability(trace *Trace, options Options) availability {
	outages := availability{}
	states := map[int]*nodeState{}
	maxAbsenceUS := int64(trace.Header.MaxAbsenceS * 1e6)
	for _, event := range trace.Events {
		if event.Operation != OperationFault {
			continue
		}
		for _, node := range event.Nodes {
			if states[node] == nil {
				states[node] = &nodeState{}
			}
			state := states[node]
			wasAbsent := state.isAbsent()
			// An outage that interrupts a recovery continues the previous outage.
			if !wasAbsent && event.AtUS >= state.recoveredUS {
				state.absentSinceUS, state.needsRepair = event.AtUS, false
			}
			state.applyAction(event.Action)
			switch {
			case !wasAbsent && state.isAbsent():
				outages[node] = append(outages[node], interval{event.AtUS, neverUS})
			case wasAbsent && !state.isAbsent():
				grace := options.ReturnGrace
				if state.needsRepair {
					grace = options.RepairGrace
				}
				state.recoveredUS = event.AtUS + grace.Microseconds()
				if expired := maxAbsenceUS > 0 && event.AtUS-state.absentSinceUS > maxAbsenceUS; !expired {
					outages[node][len(outages[node])-1].endUS = state.recoveredUS
				}
			}
		}
	}
	return outages
}

// countMembers returns how many members of group had to serve during all of window.
func (a availability) countMembers(group uint16, window interval) int {
	return seat.Full.Filter(func(index seat.Index) bool {
		return !slices.ContainsFunc(a[topology.GetNodeNumber(group, index)], func(outage interval) bool {
			return outage.startUS <= window.endUS && window.startUS <= outage.endUS
		})
	}).GetSize()
}
