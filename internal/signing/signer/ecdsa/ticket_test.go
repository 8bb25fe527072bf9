package ecdsa

import (
	"container/list"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

var testGroup = new([32]byte)

func newTestStore() *ticketStore {
	return &ticketStore{tickets: map[transcript.Commitment]*list.Element{}}
}

func TestTicketServesOnceAndOnlyEpochsThatAreNotNewer(t *testing.T) {
	store := newTestStore()
	for minGeneration, isAllowed := range map[uint64]bool{4: true, 5: true, 6: false} {
		commitment := store.issueTicket(testGroup, 5)
		nonce := store.tickets[commitment].Value.(ticket).nonce
		require.Equal(t, isAllowed, store.takeTicket(commitment, &keyring.Share{MinGeneration: minGeneration}) != nil)
		require.Equal(t, isAllowed, nonce.Commitment == commitment, "a refused nonce is erased")
		require.Nil(t, store.takeTicket(commitment, &keyring.Share{}))
	}
}

func TestStockOfAnEarlierGenerationIsErased(t *testing.T) {
	store := newTestStore()
	store.drawNonce(testGroup, 5)
	stolen := store.stock
	require.NotEmpty(t, stolen)
	require.NotZero(t, *store.drawNonce(testGroup, 6))
	for _, nonce := range stolen {
		require.Zero(t, *nonce)
	}
}

func TestHoardedTicketsAreBounded(t *testing.T) {
	store := newTestStore()
	oldest, second := store.issueTicket(testGroup, 1), store.issueTicket(testGroup, 1)
	oldestNonce := store.tickets[oldest].Value.(ticket).nonce
	for range maxTicketCount - 1 {
		store.issueTicket(testGroup, 1)
	}
	require.Len(t, store.tickets, maxTicketCount)
	require.Zero(t, *oldestNonce)
	require.Nil(t, store.takeTicket(oldest, &keyring.Share{}))
	require.NotNil(t, store.takeTicket(second, &keyring.Share{}))
	store.eraseSecrets()
	require.Empty(t, store.tickets)
}
