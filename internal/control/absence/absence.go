// Package absence decides which seats a member admits. Start with Tracker. It is passive.
//
// There is one rule: a seat is admitted while the newest evidence of its presence is within the limit.
// Evidence is an order, a heartbeat of a seat that is still admitted, a peer's Statement or Receipt about
// another seat, or a report in the log. A seat's word about itself is none. No evidence is younger than
// the first tick that its source lacks, so members that are cut off from the log cannot renew each other.
package absence

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// unknownAge exceeds every maximum absence, and leaves room for additions.
	unknownAge = 100 * 365 * 24 * time.Hour
	// settleTime is the time in which every running peer sends a heartbeat.
	settleTime = time.Second
)

// Clock supplies a wall clock, which may be wrong, and a monotonic uptime, which includes pauses.
type Clock interface {
	GetWallTime() time.Time
	GetUptime() time.Duration
}

// evidence is the newest that a member has of one seat. The younger of its two dates counts.
type evidence struct {
	// presentAt is an uptime at or after which the seat was present.
	presentAt time.Duration
	// clockMS is a wall time at which it was present, or 0. It becomes presentAt once the clocks agree.
	clockMS int64
	// receivedAt is the uptime at which the evidence arrived, without this member's downtime. No clock makes it younger.
	receivedAt time.Duration
	// tickIndex is the last tick that the seat and its witness both held.
	tickIndex uint64
	// limit is the maximum absence under which the seat was last admitted, so that a raised one ends no expiry.
	limit time.Duration
	// orderSerial is the highest that has counted.
	orderSerial uint64
}

// Statement is the part of a heartbeat that carries evidence.
type Statement struct {
	_ struct{} `cbor:",toarray"`
	// AgreedClockMS is 0 unless the sender has seen 4 clocks agree.
	AgreedClockMS int64
	// TickIndex is the sender's last tick.
	TickIndex uint64
	// Admitted holds the seats that the sender admits. Of each, AgesMS has the age of the evidence, and TickLags how far its tick index is below TickIndex.
	Admitted         seat.Set
	AgesMS, TickLags [seat.Count]uint64
}

// Tracker holds one member's evidence of all 7 seats.
type Tracker struct {
	self     seat.Index
	clock    wallClock
	settings topology.Settings
	seats    [seat.Count]evidence
	ticks    tickTimes
	// receipts holds, by signer, the last receipt for this member.
	receipts [seat.Count]*Receipt
	// settledAt is the uptime by which the peers have sent the evidence that this member missed.
	settledAt, advancedAt time.Duration
	// savedAt and savedOffsetMS describe the last record. isUrgent is true if the next must not wait for the period.
	savedAt       time.Duration
	savedOffsetMS int64
	isUrgent      bool
}

// GetAge returns the age of the newest evidence of a seat. Without any, it returns the time for which this member has had none.
func (t *Tracker) GetAge(index seat.Index) time.Duration {
	if age := t.computeAge(index); age < unknownAge {
		return age
	}
	return t.clock.GetUptime() - t.seats[index].receivedAt
}

func (t *Tracker) computeAge(index seat.Index) time.Duration {
	e, now := &t.seats[index], t.clock.GetUptime()
	if e.clockMS == 0 {
		return now - e.presentAt
	}
	return min(now-e.presentAt, max(now-e.receivedAt, t.clock.computeAge(e.clockMS)))
}

// isWithin allows for a tick period, which is the resolution of reports, receipts and the stored record.
// That period depends only on limit, so that an order which lengthens the present one ends no expiry. A seat without evidence has no limit.
func (t *Tracker) isWithin(age, limit time.Duration) bool {
	if limit == 0 {
		return age <= t.settings.GetTickPeriod()
	}
	limit = min(limit, t.settings.GetMaxAbsence())
	return age <= limit+topology.GetMaxTickPeriod(limit)
}

// IsAdmitted reports whether the evidence of a seat is within the limit.
func (t *Tracker) IsAdmitted(index seat.Index) bool {
	return t.isWithin(t.computeAge(index), t.seats[index].limit)
}

// HasEvidence reports whether there is evidence of a seat, of any age.
func (t *Tracker) HasEvidence(index seat.Index) bool {
	return t.seats[index].clockMS != 0 || t.computeAge(index) < unknownAge
}

// IsSettled reports whether the peers have had the time to send the evidence that this member missed in a stop, a pause or a catch-up.
func (t *Tracker) IsSettled() bool {
	now := t.clock.GetUptime()
	return now >= t.settledAt && now-t.advancedAt <= settleTime
}

// IsExpired reports whether a seat is not admitted, and neither a wrong clock nor a late heartbeat can be the cause.
func (t *Tracker) IsExpired(index seat.Index) bool {
	now := t.clock.GetUptime()
	if t.IsAdmitted(index) || !t.IsSettled() {
		return false
	}
	if t.clock.isAgreed || !t.isWithin(now-t.seats[index].receivedAt, t.seats[index].limit) {
		return true
	}
	// Up to 3 wrong clocks are unanimous too. They then put the evidence in the future, or measure a downtime beyond the limit.
	downtime := t.computeAge(t.self) - (now - t.seats[t.self].receivedAt)
	return t.clock.isUnanimous() && t.computeAge(index) < unknownAge && t.isWithin(downtime, t.seats[t.self].limit)
}

// Advance adopts the settings, and dates the evidence once the clocks agree. Call it at least every settleTime.
func (t *Tracker) Advance(settings topology.Settings) {
	now, wasAgreed := t.clock.GetUptime(), t.clock.isAgreed
	t.settings = settings
	t.clock.advance(settings)
	if now-t.advancedAt > settleTime || t.clock.isAgreed != wasAgreed {
		t.settledAt = now + settleTime
	}
	t.advancedAt = now
	for i := range seat.Full.All() {
		e := &t.seats[i]
		if t.clock.isAgreed && e.clockMS != 0 {
			e.presentAt, e.clockMS = now-t.computeAge(i), 0
		}
		if limit := settings.GetMaxAbsence(); e.limit != limit && (limit < e.limit || t.IsAdmitted(i)) {
			e.limit, t.isUrgent = limit, true
		}
	}
}

// addAge records that a seat was admitted and present age ago, and held no tick after tickIndex.
func (t *Tracker) addAge(index seat.Index, age time.Duration, tickIndex uint64) {
	e, now, previous := &t.seats[index], t.clock.GetUptime(), t.computeAge(index)
	if timeMS, isBehind := t.ticks.findNext(tickIndex); isBehind {
		age = max(age, t.clock.computeAge(timeMS))
	}
	if !t.isWithin(age, unknownAge) {
		return
	}
	if e.limit = t.settings.GetMaxAbsence(); now-age > e.presentAt {
		e.presentAt, e.receivedAt, e.tickIndex = now-age, max(e.receivedAt, now-age), tickIndex
		t.isUrgent = t.isUrgent || previous-age > t.settings.GetTickPeriod()+settleTime
	}
}

// addTime is addAge for evidence that only a wall clock dates, and that was made under limit.
func (t *Tracker) addTime(index seat.Index, clockMS int64, tickIndex uint64, limit time.Duration) {
	if t.clock.computeAge(clockMS) == unknownAge {
		return
	}
	if timeMS, isBehind := t.ticks.findNext(tickIndex); isBehind {
		clockMS = min(clockMS, timeMS)
	}
	e, age, previous := &t.seats[index], t.clock.computeAge(clockMS), t.computeAge(index)
	// Until the clocks agree, the later time is the better one whatever they show.
	isNewer := age < previous || e.clockMS != 0 && clockMS > e.clockMS && age < unknownAge
	if clockMS == e.clockMS || !isNewer || t.IsAdmitted(index) && !t.isWithin(age, limit) {
		return
	}
	e.clockMS, e.receivedAt, e.tickIndex, e.limit = clockMS, t.clock.GetUptime(), tickIndex, limit
	t.isUrgent = t.isUrgent || previous-age > t.settings.GetTickPeriod()+settleTime
}

// AddOrder counts an order for a seat once. serial grows with each order.
func (t *Tracker) AddOrder(index seat.Index, serial uint64) {
	if e := &t.seats[index]; serial > e.orderSerial {
		e.orderSerial, t.isUrgent = serial, true
		t.AddPresence(index)
	}
}

// AddLoggedOrder keeps an order that the log already has from counting. It may be of any age.
func (t *Tracker) AddLoggedOrder(index seat.Index, serial uint64) {
	t.seats[index].orderSerial = max(t.seats[index].orderSerial, serial)
}

// AddPresence admits a seat that needs no evidence now.
func (t *Tracker) AddPresence(index seat.Index) { t.addAge(index, 0, t.ticks.getLastIndex()) }

// AddContact records a heartbeat that took at most delay, of a peer that holds the tick at tickIndex.
// That needs no proof, because an admitted peer may fetch the log.
func (t *Tracker) AddContact(from seat.Index, delay time.Duration, tickIndex uint64) {
	if t.IsAdmitted(from) && t.ticks.covers(tickIndex) {
		t.addAge(from, delay, tickIndex)
	}
}

// AddStatement records what a peer says about subjects. Its heartbeat took at most delay, and it holds no tick after tickIndex.
func (t *Tracker) AddStatement(from seat.Index, statement *Statement, subjects seat.Set, delay time.Duration, tickIndex uint64) {
	if !t.ticks.covers(tickIndex) {
		return
	}
	for i := range (statement.Admitted & subjects & seat.Full).Without(from).All() {
		// The age was rounded down, and must not shrink on its way around the group.
		ageMS := min(statement.AgesMS[i], uint64(unknownAge.Milliseconds())) + 1
		t.addAge(i, time.Duration(ageMS)*time.Millisecond+delay, min(tickIndex, statement.TickIndex-min(statement.TickLags[i], statement.TickIndex)))
	}
}

// AddClock records the clocks in a peer's heartbeat, which took at most delay if isDated.
func (t *Tracker) AddClock(from seat.Index, clockMS int64, statement *Statement, delay time.Duration, isDated bool) {
	t.clock.addReading(from, clockMS, statement.AgreedClockMS, isDated && delay <= t.clock.tolerance)
}

// AddLoggedReport records the last report of a seat that has been behind since the entry at behindIndex.
func (t *Tracker) AddLoggedReport(index seat.Index, timeMS int64, behindIndex uint64, limit time.Duration) {
	t.addTime(index, timeMS, behindIndex-1, limit)
}

// AddTick records a tick that this member has applied, and that was made under limit.
// oldestIndex is the oldest entry that any seat lacks by the log.
func (t *Tracker) AddTick(index uint64, timeMS int64, reporters seat.Set, limit time.Duration, oldestIndex uint64) {
	for i := range reporters.All() {
		t.addTime(i, timeMS, index, limit)
	}
	if index <= t.ticks.getLastIndex() {
		return
	}
	if !reporters.Has(t.self) {
		t.ticks.boundLast(timeMS)
	}
	t.ticks.add(index, max(timeMS, t.clock.getClockMS()), t.settings.GetMaxAbsence(), oldestIndex)
	if reporters.Has(t.self) {
		t.receipts = [seat.Count]*Receipt{}
		return
	}
	// This member lacked the tick, so its own evidence is capped like that of any witness.
	if t.clock.computeAge(timeMS) > t.settings.GetTickPeriod()+settleTime {
		t.settledAt = t.clock.GetUptime() + settleTime
	}
	for i := range (seat.Full &^ reporters).Without(t.self).All() {
		nextMS, isBehind := t.ticks.findNext(t.seats[i].tickIndex)
		if age := t.clock.computeAge(nextMS); isBehind && t.computeAge(i) < age && age < unknownAge {
			t.seats[i].presentAt, t.seats[i].clockMS = -unknownAge, nextMS
		}
	}
}

// BuildStatement returns this member's evidence for its heartbeats.
func (t *Tracker) BuildStatement() Statement {
	statement := Statement{TickIndex: t.ticks.getLastIndex(), Admitted: seat.Full.Filter(t.IsAdmitted)}
	if t.clock.isAgreed {
		statement.AgreedClockMS = t.clock.getClockMS()
	}
	for i := range statement.Admitted.All() {
		statement.AgesMS[i] = uint64(t.computeAge(i).Milliseconds())
		statement.TickLags[i] = statement.TickIndex - min(t.seats[i].tickIndex, statement.TickIndex)
	}
	return statement
}

// getPresenceMS returns the wall time of a seat's newest evidence, or 0.
func (t *Tracker) getPresenceMS(index seat.Index) int64 {
	e := &t.seats[index]
	age := t.clock.GetUptime() - e.presentAt
	if age >= unknownAge || t.computeAge(index) < age {
		return e.clockMS
	}
	return t.clock.getClockMS() - age.Milliseconds()
}
