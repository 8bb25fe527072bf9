package routing

import (
	"time"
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
)

var minHedgeDelays = [classCount]time.Duration{
	Read: 20 * time.Millisecond, SchnorrSign: 15 * time.Millisecond, ECDSASign: 50 * time.Millisecond, Write: 100 * time.Millisecond,
}
