package absence

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxClockMS is beyond every real clock, and keeps differences of clocks from overflowing.
const maxClockMS = 1 << 60

// wallClock dates a wall time. At most 3 clocks are wrong, so it uses the time on which 4 have last agreed,
// continued by the uptime. Before that it uses the latest clock that it sees, because a refusal is the safe error.
// Each clock is held as an offset from the uptime.
type wallClock struct {
	Clock
	tolerance      time.Duration
	isAgreed       bool
	agreedOffsetMS int64
	readings       [seat.Count]reading
	// stableAt is settleTime after a peer last became reachable.
	stableAt time.Duration
}

type reading struct {
	validUntil time.Duration
	// bestOffsetMS is that of the peer's agreed clock if isAgreed, and otherwise offsetMS.
	offsetMS, bestOffsetMS int64
	isAgreed               bool
	// isPrompt is false for a heartbeat that may have waited in a socket.
	isPrompt bool
}

func (c *wallClock) getOwnOffsetMS() int64 {
	return c.GetWallTime().UnixMilli() - c.GetUptime().Milliseconds()
}

func (c *wallClock) getOffsetMS() int64 {
	if c.isAgreed {
		return c.agreedOffsetMS
	}
	return c.getOwnOffsetMS()
}

func (c *wallClock) getClockMS() int64 { return c.getOffsetMS() + c.GetUptime().Milliseconds() }

func (c *wallClock) getReachable() seat.Set {
	now := c.GetUptime()
	return seat.Full.Filter(func(i seat.Index) bool { return now < c.readings[i].validUntil })
}

func (c *wallClock) addReading(from seat.Index, clockMS, agreedMS int64, isPrompt bool) {
	now := c.GetUptime()
	if now >= c.readings[from].validUntil {
		c.stableAt = now + settleTime
	}
	toOffset := func(timeMS int64) int64 { return min(max(timeMS, 0), maxClockMS) - now.Milliseconds() }
	r := reading{validUntil: now + settleTime, offsetMS: toOffset(clockMS), bestOffsetMS: toOffset(clockMS), isPrompt: isPrompt}
	if agreedMS != 0 {
		r.bestOffsetMS, r.isAgreed = toOffset(agreedMS), true
	}
	c.readings[from] = r
}

func (c *wallClock) advance(settings topology.Settings) {
	c.tolerance = max(settleTime+settings.GetTickPeriod(), settings.GetMaxAbsence()/100)
	offsets := append(make([]int64, 0, seat.Count), c.getOwnOffsetMS())
	for i := range c.getReachable().All() {
		if r := &c.readings[i]; r.isPrompt {
			offsets = append(offsets, r.offsetMS)
		}
	}
	slices.Sort(offsets)
	// The median is among any 4 adjacent ones of at most 7.
	for first := 0; first+seat.Threshold <= len(offsets); first++ {
		if offsets[first+seat.Threshold-1]-offsets[first] <= c.tolerance.Milliseconds() {
			c.isAgreed, c.agreedOffsetMS = true, offsets[len(offsets)/2]
		}
	}
}

// isUnanimous reports whether all reachable peers, at least one, agree with this member's clock.
func (c *wallClock) isUnanimous() bool {
	reachable, ownMS := c.getReachable(), c.getOwnOffsetMS()
	return reachable != 0 && reachable == reachable.Filter(func(i seat.Index) bool {
		leadMS := c.readings[i].bestOffsetMS - ownMS
		return max(leadMS, -leadMS) <= c.tolerance.Milliseconds()
	})
}

// computeAge returns the time since timeMS, or unknownAge if that is in the future of every clock.
func (c *wallClock) computeAge(timeMS int64) time.Duration {
	offsets, rank := append(make([]int64, 0, seat.Count), c.getOffsetMS()), 0
	if !c.isAgreed {
		hasAgreedPeer := false
		for i := range c.getReachable().All() {
			offsets, hasAgreedPeer = append(offsets, c.readings[i].bestOffsetMS), hasAgreedPeer || c.readings[i].isAgreed
		}
		// Three clocks that are ahead must not stop a quorum that has restarted and so has nothing else.
		if len(offsets) >= seat.Threshold && !hasAgreedPeer && c.GetUptime() >= c.stableAt {
			rank = seat.Threshold - 1
		}
		slices.Sort(offsets)
		slices.Reverse(offsets)
	}
	age := unknownAge
	for _, offsetMS := range offsets[:rank+1] {
		if ageMS := offsetMS + c.GetUptime().Milliseconds() - timeMS; timeMS > 0 && ageMS >= -c.tolerance.Milliseconds() {
			age = time.Duration(min(max(ageMS, 0), unknownAge.Milliseconds())) * time.Millisecond
		}
	}
	return age
}
