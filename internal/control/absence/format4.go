package absence

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Format4Record is what Convert needs of the record of log formats 3 and 4.
type Format4Record struct {
	ClockMS int64 `cbor:"1,keyasint"`
	Seats   [seat.Count]struct {
		_           struct{} `cbor:",toarray"`
		OrderSerial uint64
		// Silence is the running time since the seat was admitted and present. HeartbeatAge includes downtime, and no order resets it.
		Silence      time.Duration
		LogIndex     uint64
		HeartbeatAge time.Duration
	} `cbor:"2,keyasint"`
	// Unseen holds the seats that nobody has seen since a stop beyond the limit.
	Unseen     seat.Set                  `cbor:"3,keyasint"`
	Limit      time.Duration             `cbor:"9,keyasint,omitempty"`
	SeatLimits [seat.Count]time.Duration `cbor:"10,keyasint,omitzero"`
}

// Convert returns the evidence in the record. Its holder was present when it last heard a peer.
func (r *Format4Record) Convert(self seat.Index, settings topology.Settings) (record Record) {
	for i := range seat.Full.All() {
		earlier, converted := &r.Seats[i], &record.Seats[i]
		converted.OrderSerial, converted.Limit = earlier.OrderSerial, cmp.Or(r.SeatLimits[i], r.Limit, settings.GetMaxAbsence())
		if age := max(earlier.Silence, earlier.HeartbeatAge); i != self && !r.Unseen.Has(i) && age < unknownAge {
			converted.PresenceMS, converted.MinAge, converted.TickIndex = r.ClockMS-age.Milliseconds(), earlier.Silence, earlier.LogIndex
			if !r.Unseen.Has(self) {
				record.Seats[self].PresenceMS = max(record.Seats[self].PresenceMS, converted.PresenceMS)
			}
		}
	}
	return record
}
