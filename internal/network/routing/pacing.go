package routing

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// Class groups the requests that have a similar latency and the same timeouts.
type Class uint8

// The classes of requests.
const (
	// Read is answered from one member's memory.
	Read Class = iota
	// SchnorrSign takes one round trip among the members.
	SchnorrSign
	// ECDSASign takes several round trips among the members.
	ECDSASign
	// Write goes through the group's log.
	Write
	classCount
)

const (
	// DefaultQuorumTimeout keeps the refusal of a group without a quorum within 2 s,
	// also for a busy client whose goroutines wait 250 ms to be scheduled.
	DefaultQuorumTimeout = 1750 * time.Millisecond
	// writeTimeout bounds a Write while its group has a quorum.
	writeTimeout = 35 * time.Second
	// failoverDelay is the silence after which a member seems to have stopped. Three fit into the quorum timeout.
	failoverDelay = 400 * time.Millisecond

	// maxOverloadedCount is the number of Overloaded members at which their group counts as overloaded.
	maxOverloadedCount = 3

	minBackoff = 20 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

var minHedgeDelays = [classCount]time.Duration{
	Read: 20 * time.Millisecond, SchnorrSign: 15 * time.Millisecond, ECDSASign: 50 * time.Millisecond, Write: 100 * time.Millisecond,
}

// refusal is the last Overloaded with which a group ended a call.
type refusal struct {
	err  *apierror.Error
	key  keyid.ID
	time time.Time
}

type refusalScope struct {
	group uint16
	class Class
}

// findRefusal returns the group's last refusal of the call's class, and its age, which is huge if there was none.
func (e *execution[Response]) findRefusal() (last refusal, age time.Duration) {
	if stored, isStored := e.router.refusals.Load(refusalScope{e.Group, e.Class}); isStored && e.OnlyNode == nil {
		last = stored.(refusal)
	}
	return last, time.Since(last.time)
}

// checkRefusal repeats a refusal until its RetryAfter has passed, which costs the group nothing. A
// request for another key may pass as a hedge, so that a hot key does not block the others.
func (e *execution[Response]) checkRefusal() error {
	last, age := e.findRefusal()
	if last.err == nil || age >= min(last.err.RetryAfter, DefaultQuorumTimeout) || last.key != e.Key && e.router.Budget.TakeHedge() {
		return nil
	}
	return last.err
}
