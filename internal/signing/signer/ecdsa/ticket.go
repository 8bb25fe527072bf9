package ecdsa

import (
	"container/list"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxTicketCount bounds the unused tickets of all coordinators together. Beyond it the oldest is erased.
const maxTicketCount = 16384

// ticket is a nonce whose commitment a coordinator holds. The commitment is also
// its name, which no other coordinator can guess.
type ticket struct {
	nonce *dkls.Nonce
	// generation was active before nonce was generated.
	generation uint64
}

// ticketStore holds a signer's unused nonces, in memory only, and returns each at most once.
type ticketStore struct {
	seat seat.Index

	mutex sync.Mutex
	// stock holds nonces of stockGeneration whose commitments have not been sent. They share a vector pass and an inversion.
	stock           []*dkls.Nonce
	stockGeneration uint64
	// issued holds a ticket per element, oldest first.
	issued  list.List
	tickets map[transcript.Commitment]*list.Element
}

// drawNonce returns a nonce of a generation that the ring has activated.
func (t *ticketStore) drawNonce(group *[32]byte, generation uint64) *dkls.Nonce {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.stock) == 0 || t.stockGeneration != generation {
		t.eraseStockLocked()
		t.stock, t.stockGeneration = new(dkls.GenerateNonces(group, t.seat))[:], generation
	}
	nonce := t.stock[0]
	t.stock = t.stock[1:]
	return nonce
}

// issueTicket stores a new nonce and returns its commitment.
func (t *ticketStore) issueTicket(group *[32]byte, generation uint64) transcript.Commitment {
	nonce := t.drawNonce(group, generation)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.issued.Len() == maxTicketCount {
		t.removeTicketLocked(t.issued.Front()).nonce.Erase()
	}
	t.tickets[nonce.Commitment] = t.issued.PushBack(ticket{nonce, generation})
	return nonce.Commitment
}

// takeTicket removes a ticket. It returns nil if the ticket is unknown or must not be used with share.
func (t *ticketStore) takeTicket(commitment transcript.Commitment, share *keyring.Share) *dkls.Nonce {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.tickets[commitment]
	if element == nil {
		return nil
	}
	// A nonce from before the share's epoch may have been copied. With 3 corrupt signers, its signature would reveal the key.
	taken := t.removeTicketLocked(element)
	if taken.generation < share.MinGeneration {
		taken.nonce.Erase()
		return nil
	}
	return taken.nonce
}

func (t *ticketStore) removeTicketLocked(element *list.Element) ticket {
	removed := t.issued.Remove(element).(ticket)
	delete(t.tickets, removed.nonce.Commitment)
	return removed
}

func (t *ticketStore) eraseStockLocked() {
	for _, nonce := range t.stock {
		nonce.Erase()
	}
	t.stock = nil
}

func (t *ticketStore) eraseSecrets() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.eraseStockLocked()
	for t.issued.Len() > 0 {
		t.removeTicketLocked(t.issued.Front()).nonce.Erase()
	}
}
