package absence

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Record is the durable part of a Tracker.
type Record struct {
	Seats    [seat.Count]SeatRecord `cbor:"1,keyasint"`
	Ticks    tickTimes              `cbor:"2,keyasint"`
	Receipts [seat.Count]*Receipt   `cbor:"3,keyasint"`
}

// SeatRecord is the stored evidence of one seat.
type SeatRecord struct {
	_ struct{} `cbor:",toarray"`
	// PresenceMS is a wall time at which the seat was present, or 0.
	PresenceMS int64
	// MinAge is this member's uptime since the evidence arrived.
	MinAge, Limit          time.Duration
	TickIndex, OrderSerial uint64
}

// NewTracker continues a record. One without ticks starts at the tick with tickIndex and timeMS.
func NewTracker(self seat.Index, clock Clock, settings topology.Settings, stored Record, tickIndex uint64, timeMS int64) *Tracker {
	now := clock.GetUptime()
	t := &Tracker{
		self: self, clock: wallClock{Clock: clock}, ticks: stored.Ticks, receipts: stored.Receipts,
		advancedAt: now, settledAt: now + settleTime, isUrgent: true,
	}
	if len(t.ticks) == 0 {
		t.ticks = tickTimes{{Index: tickIndex, TimeMS: timeMS}}
	}
	for i, r := range stored.Seats {
		t.seats[i] = evidence{
			presentAt: -unknownAge, clockMS: r.PresenceMS, receivedAt: now - r.MinAge, tickIndex: r.TickIndex, limit: r.Limit, orderSerial: r.OrderSerial,
		}
	}
	t.Advance(settings)
	return t
}

// TakeRecord returns the encoded record if it must be stored: once per tick period, and at once after a jump of the clock or a seat's return.
func (t *Tracker) TakeRecord() []byte {
	now, offsetMS := t.clock.GetUptime(), t.clock.getOffsetMS()
	hasJumped := max(offsetMS-t.savedOffsetMS, t.savedOffsetMS-offsetMS) > t.clock.tolerance.Milliseconds()
	if !t.isUrgent && !hasJumped && now-t.savedAt < t.settings.GetTickPeriod() {
		return nil
	}
	t.savedAt, t.savedOffsetMS, t.isUrgent = now, offsetMS, false
	record := Record{Ticks: t.ticks, Receipts: t.receipts}
	for i := range seat.Full.All() {
		e := &t.seats[i]
		record.Seats[i] = SeatRecord{PresenceMS: t.getPresenceMS(i), MinAge: now - e.receivedAt, Limit: e.limit, TickIndex: e.tickIndex, OrderSerial: e.orderSerial}
	}
	return codec.Marshal(record)
}
