package coordinator

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// These constants are exported for the tests that need a whole group.
const (
	MinHedgeDelay     = minHedgeDelay
	InitialHedgeDelay = initialHedgeDelay
	MaxPenalty        = maxPenalty
	ClientFreeLoad    = clientFreeLoad
	QueueTimePerLoad  = queueTimePerLoad
)

func (s *Coordinator) AddLoad(peers seat.Set, delta int) { s.health.addLoad(peers, delta) }
