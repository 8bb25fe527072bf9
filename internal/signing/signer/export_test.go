package signer

// These constants are exported for the tests that need a whole group.
const (
	MaxRememberedSessionCount = maxRememberedSessionCount
	PeerMemoryBudget          = memoryBudget
)
