package retry

import (
	"cmp"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxHandshakeWait bounds how long a member that does not answer delays the dials of others.
	maxHandshakeWait = time.Second
	// A pause lasts up to pauseFactor times the delay of the preceding handshake. It is
	// short at a bare quorum, because the members that never left then sign every request.
	pauseFactor, maxFirstPause, maxPause = 64, time.Second, 5 * time.Second
)

// RedialPacer orders the handshakes with which a client returns to a group after an outage. Those of hundreds of clients take
// the members seconds, so each client first makes only those that complete its quorum. The others follow one at a time, after
// pauses that are negligible unless the members are busy. It is safe for concurrent use.
type RedialPacer struct {
	mutex sync.Mutex
	// startTimes holds the zero time for a member without a paced dial in progress.
	startTimes         [seat.Count]time.Time
	shortestHandshakes [seat.Count]time.Duration
	// outageTime is that of the last dial without a quorum.
	outageTime, pauseEndTime time.Time
}

// StartDial reports whether the client may now dial a member that has restarted.
func (p *RedialPacer) StartDial(member seat.Index, connected seat.Set, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	dialing := seat.Full.Filter(func(index seat.Index) bool { return !p.startTimes[index].IsZero() })
	overdue := dialing.Filter(func(index seat.Index) bool { return now.Sub(p.startTimes[index]) >= maxHandshakeWait })
	if connected.GetSize() < seat.Threshold {
		p.outageTime = now
	}
	if now.Sub(p.outageTime) < maxFirstPause+2*maxPause && overdue == 0 &&
		(connected|dialing).GetSize() >= seat.Threshold && (dialing != 0 || now.Before(p.pauseEndTime)) {
		return false
	}
	p.startTimes[member] = now
	return true
}

// EndDial follows every dial, also one without StartDial. duration is 0 if it has failed. drawFraction returns a random number from 0 to 1.
func (p *RedialPacer) EndDial(member seat.Index, duration time.Duration, connected seat.Set, now time.Time, drawFraction func() float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTimes[member] = (time.Time{}); duration == 0 {
		return
	}
	p.shortestHandshakes[member] = min(cmp.Or(p.shortestHandshakes[member], duration), duration)
	limit := maxPause
	if connected.GetSize() <= seat.Threshold {
		limit = maxFirstPause
	}
	if pause := min(pauseFactor*(duration-p.shortestHandshakes[member]), limit); pause > 0 {
		p.pauseEndTime = now.Add(pause/2 + time.Duration(drawFraction()*float64(pause/2)))
	}
}
