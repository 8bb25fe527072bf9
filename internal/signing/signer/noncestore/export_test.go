package noncestore

import (
	"cmp"

	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
)

// These constants are exported for the tests that need a whole group.
const (
	MinBatchSize      = minBatchSize
	AnnouncementBurst = announcementBurst
	MinNonceWindow    = minNonceWindow
)

func (n *Store) GetStore() *Store { return n }

func (n *Store) GetActiveGeneration() uint64 { return n.activeGeneration.Load() }

func (n *Store) CountIssued(coordinator signer.CoordinatorID) int {
	return len(cmp.Or(n.windows[coordinator], &window{}).nonces)
}

func (n *Store) GetLastID(coordinator signer.CoordinatorID) uint64 {
	return n.windows[coordinator].lastID
}

func (n *Store) ExhaustCapacity() { n.issuedCount += maxNonceCount }

func (n *Store) IssueNonce(coordinator signer.CoordinatorID, generation uint64) []byte {
	return n.issueNonces(coordinator, generation, n.generateNonces(generation, 1)...)
}

// AddIdleClients counts clients that each hold minNonceWindow nonces, without the cost of generating them.
func (n *Store) AddIdleClients(count int) {
	for index := range count {
		n.windows[signer.CoordinatorID(1<<32+index)] = &window{nonces: map[uint64]issuedNonce{}}
	}
	n.issuedCount += count * minNonceWindow
}
