// Package absence measures the absences that the log cannot: those during which a
// member misses no entry, because its group has no quorum. Start with Tracker. It is passive.
//
// A member measures the silence of a peer with its monotonic clock, while it runs itself. The
// wall clock measures only its own downtime, and any peer that has heard it since overrules that.
package absence

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// pauseTimeout is the time between two calls of AdvanceClock that shows a pause. For as
	// long after a pause, heartbeats do not count, because they may have waited in a socket.
	pauseTimeout = time.Second
	// unknownAge exceeds every maximum absence, and leaves room for additions.
	unknownAge = 100 * 365 * 24 * time.Hour
)

// Record is the durable part of a Tracker.
type Record struct {
	// ClockMS is the wall clock when the record was stored.
	ClockMS int64                  `cbor:"1,keyasint"`
	Seats   [seat.Count]seatRecord `cbor:"2,keyasint"`
	// Unseen holds the seats, this one included, that no member has reported as seen since this
	// member was last stopped or paused for longer than the limit. An order removes a peer.
	Unseen seat.Set `cbor:"3,keyasint"`
	// Evidence is what shows that stop, until an order or a peer admits this member.
	Evidence evidence `cbor:"4,keyasint"`
	// Doubted holds the peers whose silence began before this member's last order, and so may be its own absence.
	Doubted seat.Set `cbor:"5,keyasint"`
	// StopIndex is the last tick or record before that stop, and so is older than the limit.
	StopIndex uint64 `cbor:"6,keyasint"`
	// Lags bounds the absences that the log measures.
	Lags [seat.Count]lagRecord `cbor:"7,keyasint"`
	// MayClockLag is true unless 3 peers confirmed that ClockMS was not behind. If it was, the next downtime is overstated.
	MayClockLag bool `cbor:"8,keyasint,omitempty"`
	// Limit is the maximum absence at the last ObserveLimit. SeatLimits holds an earlier, lower one that a seat has exceeded, or 0.
	Limit      time.Duration             `cbor:"9,keyasint,omitempty"`
	SeatLimits [seat.Count]time.Duration `cbor:"10,keyasint,omitzero"`
}

// lagRecord has times that include this member's pauses and downtime.
type lagRecord struct {
	_ struct{} `cbor:",toarray"`
	// BehindIndex is the oldest entry that the seat lacks by the log, or 0. MinAge is the time since this member learned of it.
	BehindIndex uint64
	MinAge      time.Duration
	// MaxAge is the time since this member last reported for a tick while the seat lacked nothing.
	MaxAge time.Duration
}

type evidence int

const (
	evidenceNone evidence = iota
	evidenceOwnClock
	evidencePeers
	// evidencePause is from the monotonic clock, so no peer overrules it.
	evidencePause
)

type seatRecord struct {
	_ struct{} `cbor:",toarray"`
	// OrderSerial changes with each order that admits the seat.
	OrderSerial uint64
	// Silence is this member's running time since the seat was last present or admitted,
	// and LogIndex this member's certified index at that time.
	Silence  time.Duration
	LogIndex uint64
	// HeartbeatAge also includes this member's pauses and downtime, and no order resets it.
	HeartbeatAge time.Duration
}

// Tracker is one member's measurement of its own absence and of its peers' silence.
type Tracker struct {
	record Record
	self   seat.Index
	// isUrgent is true while the record has a change that must not wait for the next period.
	isUrgent                       bool
	advancedAt, savedAt, trustedAt time.Duration
	// reportedAt is when this member last made a report or applied a tick. The reports in the last tick are not older than tickReportedAt.
	reportedAt, tickReportedAt time.Duration
	// hasReported is true from a report of this process until the next tick, and isTickRecent if that tick followed it promptly.
	hasReported, isTickRecent bool
}

// NewTracker continues a stored record, which is zero at the first start.
func NewTracker(self seat.Index, stored Record, settings topology.Settings, uptime time.Duration, clockMS int64) *Tracker {
	t := &Tracker{record: stored, self: self, advancedAt: uptime, reportedAt: uptime, isUrgent: true}
	if stored.ClockMS == 0 || clockMS < stored.ClockMS {
		t.addToAges(unknownAge)
		t.reduceMinLags(unknownAge)
		return t
	}
	downtime := time.Duration(min(clockMS-stored.ClockMS, unknownAge.Milliseconds())) * time.Millisecond
	t.addToAges(downtime)
	// The member may have run for a tick period after it stored the record.
	if downtime-settings.GetTickPeriod() > t.GetLimit(self, settings.GetMaxAbsence()) {
		t.record.Unseen, t.record.Evidence = seat.Full, max(stored.Evidence, evidenceOwnClock)
		// StopIndex covers this downtime, unless a peer overrules it.
		t.reduceMinLags(downtime)
	} else if stored.MayClockLag {
		t.reduceMinLags(downtime)
	}
	return t
}

func (t *Tracker) reduceMinLags(excess time.Duration) {
	for i := range t.record.Lags {
		t.record.Lags[i].MinAge = max(t.record.Lags[i].MinAge-excess, 0)
	}
}

// ObserveLag records the oldest entry that a seat lacks by the log, or 0. isReporting is true if this member is reporting for the next tick.
func (t *Tracker) ObserveLag(index seat.Index, behindIndex uint64, isReporting bool) {
	lag := &t.record.Lags[index]
	if lag.BehindIndex != behindIndex {
		lag.BehindIndex, lag.MinAge = behindIndex, 0
	}
	if isReporting {
		if t.reportedAt, t.hasReported = t.advancedAt, true; behindIndex == 0 {
			lag.MaxAge = 0
		}
	}
}

// ObserveTick follows each tick that this member applies. hasOwnReport is true if the tick contains its report.
func (t *Tracker) ObserveTick(hasOwnReport bool) {
	t.isTickRecent, t.hasReported = hasOwnReport && t.hasReported && t.advancedAt-t.reportedAt <= 2*pauseTimeout, false
	t.tickReportedAt, t.reportedAt = t.reportedAt, t.advancedAt
}

// CanDateTick reports whether the uptime since the last tick is that tick's age. It is not after a restart or a catch-up.
func (t *Tracker) CanDateTick() bool { return t.isTickRecent }

// GetLimit returns the maximum absence of a seat, given the topology's.
func (t *Tracker) GetLimit(index seat.Index, limit time.Duration) time.Duration {
	return min(limit, cmp.Or(t.record.SeatLimits[index], t.record.Limit, limit))
}

// ObserveLimit adopts the topology's maximum absence. A seat for which isOverdue holds, or that was not heard within the previous limit, keeps that one until it is present.
func (t *Tracker) ObserveLimit(limit time.Duration, isOverdue func(seat.Index) bool) {
	if previous := t.record.Limit; previous != 0 && previous < limit {
		for i := range seat.Full.Without(t.self).All() {
			if age := t.record.Seats[i].HeartbeatAge; isOverdue(i) || previous < age && age < unknownAge {
				t.record.SeatLimits[i] = t.GetLimit(i, limit)
			}
		}
	}
	t.isUrgent, t.record.Limit = t.isUrgent || t.record.Limit != limit, limit
}

// ObserveReport is ObservePresence for a seat that has reported in the last tick. An outage can separate a report from its tick by any time.
// tickAge dates a tick in which this member took no part, and is otherwise 0.
func (t *Tracker) ObserveReport(index seat.Index, logIndex uint64, tickAge time.Duration) {
	silence := min(t.record.Seats[index].Silence, max(t.advancedAt-t.tickReportedAt, tickAge))
	t.ObservePresence(index, logIndex)
	t.record.Seats[index].Silence = silence
}

// ObservePastLimit reports that limit was in effect age ago. It replaces the earlier limit of each seat that was then within that one.
func (t *Tracker) ObservePastLimit(limit, age time.Duration) {
	for i, earlier := range t.record.SeatLimits {
		if earlier != 0 && earlier < limit && t.record.Seats[i].HeartbeatAge-age <= earlier {
			t.record.SeatLimits[i], t.isUrgent = 0, true
		}
	}
}

// GetLagBounds returns the least and the greatest time for which a seat can have lacked the entry at behindIndex, if this member's wall clock is right.
func (t *Tracker) GetLagBounds(index seat.Index, behindIndex uint64) (minAge, maxAge time.Duration) {
	if lag := &t.record.Lags[index]; lag.BehindIndex == behindIndex {
		minAge = lag.MinAge
	}
	return minAge, t.record.Lags[index].MaxAge
}

func (t *Tracker) addToAges(elapsed time.Duration) {
	for i := range t.record.Seats {
		t.record.Seats[i].HeartbeatAge = min(t.record.Seats[i].HeartbeatAge+elapsed, unknownAge)
		lag := &t.record.Lags[i]
		lag.MinAge, lag.MaxAge = min(lag.MinAge+elapsed, unknownAge), min(lag.MaxAge+elapsed, unknownAge)
	}
}

// AdvanceClock must precede all input, so that a member notices its pause before it acts.
func (t *Tracker) AdvanceClock(uptime, maxAbsence time.Duration) {
	elapsed := uptime - t.advancedAt
	t.advancedAt = uptime
	t.addToAges(elapsed)
	if elapsed > pauseTimeout {
		t.trustedAt = uptime + pauseTimeout
		if elapsed > maxAbsence {
			t.record.Unseen, t.record.Evidence, t.isUrgent = seat.Full, evidencePause, true
		}
		return
	}
	for i := range seat.Full.Without(t.self).All() {
		t.record.Seats[i].Silence += elapsed
	}
}

// ObserveHeartbeat records the sender's GetSeenSeats. isAdmitted is true if this member admits the sender, and that is not away.
func (t *Tracker) ObserveHeartbeat(from seat.Index, seen seat.Set, isAdmitted bool) {
	if t.advancedAt < t.trustedAt {
		return
	}
	if seen.Has(from) || isAdmitted {
		// After a crash, an outdated age would deny that the peer was heard.
		t.isUrgent = t.isUrgent || t.record.Seats[from].HeartbeatAge > 2*pauseTimeout
		t.record.Seats[from].HeartbeatAge = 0
	}
	if t.record.Evidence == evidencePause {
		seen = seen.Without(t.self)
	} else if seen.Has(t.self) && t.IsAway() {
		// The clock was wrong, or the disk was restored.
		seen, t.record.Evidence, t.record.StopIndex = seat.Full, evidenceNone, 0
	}
	t.isUrgent = t.isUrgent || t.record.Unseen&seen != 0
	t.record.Unseen &^= seen
}

// ObservePresence ends the silence of an admitted seat. logIndex is this member's certified index.
func (t *Tracker) ObservePresence(index seat.Index, logIndex uint64) {
	r := &t.record.Seats[index]
	t.isUrgent = t.isUrgent || r.Silence > 2*pauseTimeout
	r.Silence, r.LogIndex, t.record.Doubted = 0, logIndex, t.record.Doubted.Without(index)
	t.record.SeatLimits[index] = 0
}

// ObserveOrderSerial starts the seat's absence anew if the serial has changed.
func (t *Tracker) ObserveOrderSerial(index seat.Index, serial, logIndex uint64) {
	if t.record.Seats[index].OrderSerial == serial {
		return
	}
	t.record.Seats[index].OrderSerial, t.isUrgent = serial, true
	if index != t.self {
		t.record.Unseen = t.record.Unseen.Without(index)
		t.ObservePresence(index, logIndex)
		return
	}
	// This member stays unseen, so a peer that has been away since the same order requires another.
	t.record.Evidence, t.record.Doubted = evidenceNone, seat.Full.Without(t.self)
}

// GetDoubtedPeers returns the peers for whose presence this member accepts another member's word.
func (t *Tracker) GetDoubtedPeers() seat.Set { return t.record.Doubted }

// ObserveLog records the index of the last tick or record. The log does not grow while this member is away.
func (t *Tracker) ObserveLog(timedIndex uint64) {
	if t.IsAway() {
		t.record.StopIndex = timedIndex
	}
}

// GetStopIndex returns an entry that is older than the limit by a confirmed stop of this member, or 0.
func (t *Tracker) GetStopIndex() uint64 {
	if t.record.Evidence == evidenceOwnClock {
		return 0
	}
	return t.record.StopIndex
}

// ConfirmDowntime reports that the peers agree with this member's wall clock.
func (t *Tracker) ConfirmDowntime() {
	if t.record.Evidence == evidenceOwnClock {
		t.record.Evidence = evidencePeers
	}
}

// IsAway reports whether this member was stopped or paused for longer than the limit, as far as it knows.
func (t *Tracker) IsAway() bool { return t.record.Evidence != evidenceNone }

// GetSeenSeats returns the peers with a heartbeat within the limit, and this member unless it is unseen.
func (t *Tracker) GetSeenSeats(maxAbsence time.Duration) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		if i == t.self {
			return !t.record.Unseen.Has(i)
		}
		return t.record.Seats[i].HeartbeatAge <= t.GetLimit(i, maxAbsence)
	})
}

// GetAbsence returns the absence of a seat that holds the log through heldIndex.
// A seat with an entry that this member cannot have sent has been present elsewhere.
func (t *Tracker) GetAbsence(index seat.Index, heldIndex uint64) time.Duration {
	if r := &t.record.Seats[index]; heldIndex <= r.LogIndex {
		return r.Silence
	}
	return 0
}

// IsUnseen reports whether a seat has been absent throughout a confirmed stop of this member beyond the limit.
func (t *Tracker) IsUnseen(index seat.Index) bool {
	return t.record.Unseen.Has(index) && t.record.Evidence != evidenceOwnClock && (index != t.self || t.IsAway())
}

// TakeRecord returns the encoded record if it must be stored: once per period, and at once after a jump of the wall clock.
func (t *Tracker) TakeRecord(period time.Duration, clockMS int64, mayClockLag bool) []byte {
	clockChangeMS := clockMS - t.record.ClockMS
	if !t.isUrgent && t.advancedAt-t.savedAt < period && clockChangeMS >= 0 && clockChangeMS < period.Milliseconds() {
		return nil
	}
	// A clock that is set back may have overstated the last downtime.
	t.reduceMinLags(time.Duration(min(max(-clockChangeMS, 0), unknownAge.Milliseconds())) * time.Millisecond)
	t.record.ClockMS, t.record.MayClockLag, t.savedAt, t.isUrgent = clockMS, mayClockLag, t.advancedAt, false
	return codec.Marshal(t.record)
}
