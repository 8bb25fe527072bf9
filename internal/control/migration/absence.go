package migration

import (
	"cmp"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// AbsenceRecord is what ConvertAbsences needs of a member's own measurements in log formats 3 and 4.
type AbsenceRecord struct {
	ClockMS int64 `cbor:"1,keyasint"`
	Seats   [seat.Count]struct {
		_ struct{} `cbor:",toarray"`
		// OrderSerial counts readmissions and replacements.
		OrderSerial uint64
		// Silence is the running time since the seat was admitted and present. HeartbeatAge includes downtime, and is 100 years if unknown.
		Silence      time.Duration
		LogIndex     uint64
		HeartbeatAge time.Duration
	} `cbor:"2,keyasint"`
	// Unseen holds the seats that nobody has seen since a stop beyond the limit.
	Unseen     seat.Set                  `cbor:"3,keyasint"`
	Limit      time.Duration             `cbor:"9,keyasint,omitempty"`
	SeatLimits [seat.Count]time.Duration `cbor:"10,keyasint,omitzero"`
}

// ConvertAbsences returns the evidence that both the log and the record give. The earlier formats had no record, and r is then nil.
// The record's holder was present when it last heard a peer.
func ConvertAbsences(r *AbsenceRecord, state *groupstate.State, self seat.Index, settings topology.Settings) (record absence.Record) {
	var heardMS int64
	for i := range seat.Full.All() {
		logged, converted := &state.Seats[i], &record.Seats[i]
		if converted.Limit = settings.GetMaxAbsence(); logged.BehindIndex != 0 {
			converted.PresenceMS = logged.BehindSinceMS
		}
		if r != nil {
			earlier, presenceMS := &r.Seats[i], int64(0)
			if i != self && !r.Unseen.Has(i) {
				presenceMS = max(0, r.ClockMS-max(earlier.Silence, earlier.HeartbeatAge).Milliseconds())
			}
			heardMS = max(heardMS, presenceMS)
			*converted = absence.SeatRecord{
				PresenceMS: min(presenceMS, cmp.Or(converted.PresenceMS, presenceMS)), MinAge: earlier.Silence, Limit: cmp.Or(r.SeatLimits[i], r.Limit, converted.Limit),
				TickIndex: earlier.LogIndex, OrderSerial: earlier.OrderSerial - min(earlier.OrderSerial, state.Roster.Serials[i]),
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
