package coordinator

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// These constants are exported for the tests that need a whole group.
const (
	MinHedgeDelay      = minHedgeDelay
	InitialHedgeDelay  = initialHedgeDelay
	MinFailoverTimeout = minFailoverTimeout
	MaxHedgeBurst      = maxHedgeBurst
	MaxPenalty         = maxPenalty
	ClientFreeLoad     = clientFreeLoad
	QueueTimePerLoad   = queueTimePerLoad
)

func (s *Coordinator) AddLoad(peers seat.Set, delta int) { s.health.addLoad(peers, delta) }

func (s *Coordinator) CountQueuedRequests(scheme keyid.Scheme) int {
	return s.queues[scheme].runningCount + len(s.queues[scheme].waiting)
}
