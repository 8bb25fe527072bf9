package simulator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxExposedCount is the number of members that may be copied or corrupt in one window.
	maxExposedCount = seat.Threshold - 1
	// A refresh counts as stalled once a shard is older than stalledAgePercent of the interval, and a rotation
	// once its new key has been pending for stalledRotationAge. The members' own alerts come later, by margins
	// that only a long interval has room for. Neither limit follows a constant of the code under test.
	stalledAgePercent  = 80
	stalledRotationAge = 1500 * time.Millisecond
	// stallAlertTimeout is the time within which an honest member must raise the alert for a stall.
	stallAlertTimeout = 40 * time.Second
)

// window accounts for the threat model of docs/security.md: in every window of
// one refresh interval, at most 3 members are copied or corrupt.
type window struct {
	// clock is the simulated time without the stalls of refresh and rotation. All times below are its readings.
	clock     time.Duration
	updatedAt time.Duration
	// silentStall is the simulated time for which a stall has lasted without an alert.
	silentStall time.Duration
	exposures   [seat.Count]exposure
}

// exposure is what a window knows of one seat.
type exposure struct {
	// countsUntil is one interval after the seat was last copied or corrupt, or 0.
	countsUntil time.Duration
	// process is the one that ran at the last update, and pendingKeyAge the age of its uncertified member key.
	process       *process
	pendingKeyAge time.Duration
	isPresent     bool
	// hasLostData is true until a wiped or displaced member is whole. One that needs repair because of a deviation stays present.
	hasLostData bool
	// absence is nil unless the member is absent, or has not healed since its return.
	absence *absence
}

// absence lasts from a member's departure until its rotation, and a refresh of every shard with it after that.
type absence struct {
	departedAt  time.Duration
	keyAtReturn roster.Key
	hasRotated  bool
	// healedShards holds the shards that were refreshed with the member after the rotation.
	healedShards map[uint32]bool
}

// filterExposed returns the seats that were copied or corrupt less than one interval before since, or later.
func (w *window) filterExposed(since time.Duration) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return w.exposures[i].countsUntil > since })
}

// getExposed returns the seats that count now.
func (w *window) getExposed() seat.Set { return w.filterExposed(w.clock) }

func (w *window) getAbsent() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return !w.exposures[i].isPresent })
}

// canExpose reports whether the model allows a copy of a seat now. That of an absent member counts from its departure.
func (w *window) canExpose(index seat.Index) bool {
	since := w.clock
	if absence := w.exposures[index].absence; absence != nil {
		since = absence.departedAt
	}
	return w.filterExposed(since).With(index).GetSize() <= maxExposedCount
}

func (t *thief) exposeSeat(index seat.Index) {
	t.exposures[index].countsUntil = t.clock + t.Topology.Settings.GetRefreshInterval()
}

// updateWindow advances the clock, and extends the exposure of the members that are corrupt or absent.
func (t *thief) updateWindow() {
	elapsed := t.now - t.updatedAt
	t.updatedAt = t.now
	for index, node := range t.Nodes {
		e := &t.exposures[index]
		isConnected, logged := node.process == e.process && t.isConnected(node), &t.checker.state.Seats[index]
		if e.process = node.process; !isConnected {
			t.connectedSince = t.now
		}
		// A member that a leader leaves out is present.
		e.hasLostData = e.hasLostData && t.seats[index].isDegraded
		e.isPresent = isConnected && !e.hasLostData && !logged.IsExpired && !logged.IsFenced
		if e.pendingKeyAge += elapsed; !e.isPresent || !t.hasPendingKey(node) {
			e.pendingKeyAge = 0
		}
		if !e.isPresent {
			if e.absence == nil {
				e.absence = &absence{departedAt: t.clock}
			}
			e.absence.keyAtReturn, e.absence.healedShards = t.checker.state.Roster.Keys[index], map[uint32]bool{}
		}
		if e.absence != nil {
			e.absence.hasRotated = t.checker.state.Roster.Keys[index] != e.absence.keyAtReturn
		}
		if t.getExposed().Has(node.Seat) && (e.absence != nil || t.isCorrupt(node)) {
			t.exposeSeat(node.Seat)
		}
	}
	switch isStalled := t.isStalled(); {
	case t.hasStallAlert():
		t.silentStall = 0
	case !isStalled:
		t.silentStall, t.clock = 0, t.clock+elapsed
	case t.silentStall > stallAlertTimeout:
		t.checker.reportViolation("P7: a refresh or a rotation has been stalled for %s without an alert", t.silentStall)
	default:
		t.silentStall += elapsed
	}
}

// isConnected reports whether a member runs, and reaches enough others for a quorum.
func (t *thief) isConnected(node *Node) bool {
	connected := seat.Full.Filter(func(i seat.Index) bool {
		peer := t.Nodes[i]
		return peer.Member != nil && !peer.process.isPaused && !t.Blocked[i].Has(node.Seat) && !t.Blocked[node.Seat].Has(i)
	})
	return connected.Has(node.Seat) && connected.GetSize() >= seat.Threshold
}

func (t *thief) hasPendingKey(node *Node) bool {
	return len(node.provenKeys) == 2 && node.provenKeys[0] == t.checker.state.Roster.Keys[node.Seat]
}

func (t *thief) isStalled() bool {
	limit := t.GetWallTime().Add(-t.Topology.Settings.GetRefreshInterval() / 100 * stalledAgePercent)
	return slices.ContainsFunc(t.checker.state.Shards, func(shard *groupstate.Shard) bool { return shard.RefreshedAtMS < limit.UnixMilli() }) ||
		slices.ContainsFunc(t.exposures[:], func(e exposure) bool { return e.pendingKeyAge > stalledRotationAge })
}

// hasStallAlert asks one random honest member. The alert of an absent one shows no stall of the others.
func (t *thief) hasStallAlert() bool {
	honest := seat.Full &^ t.getCorruptSeats()
	if present := honest &^ t.getAbsent(); present != 0 {
		honest = present
	}
	return slices.ContainsFunc(t.drawNode(honest).GetStatus().Alerts, func(alert member.Alert) bool {
		return alert.Name == member.AlertMemberOmitted || alert.Name == member.AlertRefreshOverdue
	})
}

// observeHealing ends the absences for which record is the last missing refresh.
func (t *thief) observeHealing(record *groupstate.Record) {
	for index := range record.Plan.Participants.All() {
		e := &t.exposures[index]
		if e.absence == nil || !e.isPresent || !e.absence.hasRotated {
			continue
		}
		if e.absence.healedShards[record.Plan.Subject.Shard] = true; len(e.absence.healedShards) == len(t.checker.state.Shards) {
			e.absence = nil
		}
	}
}
