package absence

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Format4Record is what ConvertFormat4 needs of the record of log formats 3 and 4.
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

// Format4Seat is what the log of those formats knew of a seat. BehindSinceMS is 0 if the seat lacked nothing.
type Format4Seat struct {
	ReplacementSerial uint64
	IsExpired         bool
	BehindSinceMS     int64
}

// ConvertFormat4 returns the evidence that both the log and the record give. The first release had no record, and r is then nil.
// The record's holder was present when it last heard a peer.
func ConvertFormat4(r *Format4Record, seats [seat.Count]Format4Seat, self seat.Index, settings topology.Settings) (record Record) {
	var heardMS int64
	for i := range seat.Full.All() {
		logged, converted := seats[i], &record.Seats[i]
		converted.PresenceMS, converted.Limit = logged.BehindSinceMS, settings.GetMaxAbsence()
		if r != nil {
			earlier, age := &r.Seats[i], max(r.Seats[i].Silence, r.Seats[i].HeartbeatAge)
			*converted = SeatRecord{
				MinAge: earlier.Silence, Limit: cmp.Or(r.SeatLimits[i], r.Limit, converted.Limit), TickIndex: earlier.LogIndex,
				// The earlier serial also counted replacements.
				OrderSerial: earlier.OrderSerial - min(earlier.OrderSerial, logged.ReplacementSerial),
			}
			if i != self && !r.Unseen.Has(i) && age < unknownAge {
				presenceMS := r.ClockMS - age.Milliseconds()
				converted.PresenceMS, heardMS = min(presenceMS, cmp.Or(logged.BehindSinceMS, presenceMS)), max(heardMS, presenceMS)
			}
		}
		if logged.IsExpired {
			converted.PresenceMS = 0
		}
	}
	if r != nil && !r.Unseen.Has(self) {
		record.Seats[self].PresenceMS = heardMS
	}
	return record
}
