package groupclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

type memoryRow struct{ value []byte }

func (r *memoryRow) LoadRow(_ grouplog.Table, _ uint64, target any) bool {
	return codec.Unmarshal(r.value, target) == nil
}
func (r *memoryRow) PutRow(_ grouplog.Table, _ uint64, value []byte) { r.value = value }

func TestClockKeepsItsUptimeAcrossARestartUntilTheNextTick(t *testing.T) {
	for name, test := range map[string]struct {
		uptime     time.Duration
		hasNewTick bool
		expectedMS int64
	}{
		"ticks are missing":      {uptime: time.Minute, expectedMS: 61_000},
		"no tick is missing":     {uptime: 2 * time.Second, expectedMS: 1000},
		"a tick follows the row": {uptime: time.Minute, hasNewTick: true, expectedMS: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			state, row := &groupstate.State{}, &memoryRow{}
			Load(state, row, 0, 0).Save(time.Second, test.uptime)
			if test.hasNewTick {
				state.TickIndex++
			}
			require.Equal(t, test.expectedMS, Load(state, row, 0, 0).EstimateTimeMS(time.Second))
		})
	}
}

func TestCollectorReturnsReportsOrAsksForThem(t *testing.T) {
	quorum := seat.NewSet(0, 1, 2, 3)
	for name, test := range map[string]struct {
		reporters     seat.Set
		elapsed       time.Duration
		tickIndex     uint64
		expectedCount int
		expectedAsked seat.Set
	}{
		"all at once":                 {reporters: seat.Full, expectedCount: seat.Count},
		"a quorum at once":            {reporters: quorum},
		"a quorum, at the repetition": {reporters: quorum, elapsed: deadline.ResendInterval, expectedAsked: seat.Full &^ quorum},
		"a quorum after the timeout":  {reporters: quorum, elapsed: reportTimeout + 1, expectedCount: seat.Threshold},
		"3 after the timeout":         {reporters: quorum.Without(0), elapsed: reportTimeout + 1, expectedAsked: seat.NewSet(0, 4, 5, 6)},
		"outdated reports":            {reporters: seat.Full, elapsed: 2*reportTimeout + 1, expectedAsked: seat.Full},
		"another tick was applied":    {reporters: seat.Full, tickIndex: 1},
	} {
		t.Run(name, func(t *testing.T) {
			var c Collector
			_, asked := c.Advance(0, true, seat.Full, 0, 0)
			require.Equal(t, seat.Full, asked)
			for i := range test.reporters.All() {
				c.AddReport(&groupstate.Report{Seat: i})
			}
			reports, asked := c.Advance(test.tickIndex, false, seat.Full, 0, test.elapsed)
			require.Len(t, reports, test.expectedCount)
			require.Equal(t, test.expectedAsked, asked)
			require.Equal(t, reports == nil && test.tickIndex == 0, c.IsRunning())
		})
	}
}
