// Package groupclock estimates the group's time between two ticks of the log, and
// collects the reports for the next tick. Start with Clock. Both types are passive.
package groupclock

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

// Store is the part of grouplog.Store that a Clock uses.
type Store interface {
	LoadRow(table grouplog.Table, number uint64, target any) bool
	PutRow(table grouplog.Table, number uint64, value []byte)
}

// Clock measures a member's uptime since the last tick, across restarts.
type Clock struct {
	state *groupstate.State
	store Store
	row   uint64
	// tickAt is the uptime at which the last tick was applied. It is negative
	// if earlier boots contribute more than this one has run.
	tickAt, saveAt time.Duration
}

type storedUptime struct {
	_         struct{} `cbor:",toarray"`
	TickIndex uint64
	Elapsed   time.Duration
}

// Load returns the clock of state, which owns one row of grouplog.TableLocal.
func Load(state *groupstate.State, store Store, row uint64, now time.Duration) *Clock {
	c := &Clock{state: state, store: store, row: row, tickAt: now}
	var stored storedUptime
	if store.LoadRow(grouplog.TableLocal, row, &stored) && stored.TickIndex == state.TickIndex {
		c.tickAt -= stored.Elapsed
	}
	return c
}

// ObserveTick reports that the state has just applied a tick.
func (c *Clock) ObserveTick(now time.Duration) { c.tickAt = now }

// GetTimeSinceTick returns the member's uptime since the last tick.
func (c *Clock) GetTimeSinceTick(now time.Duration) time.Duration { return now - c.tickAt }

// EstimateTimeMS returns a lower bound of the group's time, from no wall clock of this member.
func (c *Clock) EstimateTimeMS(now time.Duration) int64 {
	return c.state.TimeMS + c.GetTimeSinceTick(now).Milliseconds()
}

// Save writes only while ticks are missing.
func (c *Clock) Save(tickPeriod, now time.Duration) {
	if elapsed := c.GetTimeSinceTick(now); elapsed > 2*tickPeriod && deadline.AdvanceIfDue(&c.saveAt, now, tickPeriod) {
		c.store.PutRow(grouplog.TableLocal, c.row, codec.Marshal(storedUptime{TickIndex: c.state.TickIndex, Elapsed: elapsed}))
	}
}
