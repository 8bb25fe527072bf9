package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestNoncePoolIsBounded(t *testing.T) {
	var pool noncePool
	for index := range uint64(wire.NonceWindow / wire.MaxOfferCount) {
		pool.addBatch(&wire.NonceBatch{FirstID: index * wire.MaxOfferCount, Commitments: make([]byte, wire.MaxOfferCount*frost.CommitmentSize)}, 0)
	}
	require.Len(t, pool.active, maxPoolSize)
}

func TestNoncePoolIgnoresEveryReplacedConnection(t *testing.T) {
	const bootID = 1 << 40
	var pool noncePool
	for _, connection := range []uint64{1, 2, 3, 1, 3} {
		pool.addBatch(&wire.NonceBatch{BootID: bootID + connection, Commitments: make([]byte, frost.CommitmentSize)}, 0)
	}
	require.Len(t, pool.active, 2)
}
