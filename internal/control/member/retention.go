package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// repairAlertDelay is the time for which a member may report missing shards without an alert.
const repairAlertDelay = 10 * time.Minute

// retentionMonitor finds the seats that stop the compaction and do not count as absent: they report missing shards, or are vacant after a skipped share check.
type retentionMonitor struct {
	tickIndex      uint64
	settledIndexes [seat.Count]uint64
	// advancedAt is the uptime of the last tick at which a seat was absent, or advanced its settled index.
	advancedAt   [seat.Count]time.Duration
	stalledSeats seat.Set
}

func (r *retentionMonitor) observeState(state *groupstate.State, now time.Duration) {
	if state.TickIndex == r.tickIndex {
		return
	}
	for i, member := range state.Seats {
		if r.tickIndex == 0 || member.SettledIndex != r.settledIndexes[i] || member.BehindIndex != 0 || member.IsVacant && member.SettledIndex == 0 {
			r.settledIndexes[i], r.advancedAt[i] = member.SettledIndex, now
		}
	}
	r.tickIndex = state.TickIndex
	r.stalledSeats = seat.Full.Filter(func(i seat.Index) bool { return now-r.advancedAt[i] > repairAlertDelay })
}
