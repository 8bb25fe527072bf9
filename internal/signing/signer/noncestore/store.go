// Package noncestore issues a signer's FROST nonces, and returns each at most once.
package noncestore

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// RestoreStock adds stockBatchSize nonces to a stock that has fewer. A batch shares one inversion, and loads the tables into the cache once.
	stockBatchSize = 8
	// maxNonceCount bounds the issued nonces beyond minNonceWindow per coordinator, so that idle clients cost a busy one none.
	// Beyond it, a client's window is minNonceWindow, which holds one offer.
	maxNonceCount  = 1 << 16
	minNonceWindow = wire.MaxOfferCount
	// A new generation's first batch has one nonce per usesPerNonce that the
	// coordinator used in the last one, and at least minBatchSize.
	usesPerNonce = 8
	minBatchSize = wire.SpareOfferCount
	// Announcements are limited because catch-up starts hundreds of generations per second.
	announcementInterval = 100 * time.Millisecond
	announcementBurst    = 4
	// announcedClientCount clients get a generation per announcementInterval. The others' nonces still serve every other
	// shard, and 400 batches at once would stop a group with 2 CPUs for most of a second.
	announcedClientCount = 10
)

type issuedNonce struct {
	secret *frost.SecretNonce
	// generation was prepared before secret was generated.
	generation uint64
}

type stockedNonce struct {
	issuedNonce
	commitment []byte
}

// window holds the unused nonces of one coordinator, by ID.
type window struct {
	nonces map[uint64]issuedNonce
	lastID uint64
	// useCount counts the nonces that were taken since the last generation was announced.
	useCount int
	// activeGeneration is that of the last batch.
	activeGeneration uint64
}

// Store holds a signer's secret nonces for one scheme. A nonce belongs to
// one boot, one coordinator and one generation, and exists only in memory.
type Store struct {
	host   *signer.Signer
	scheme keyid.Scheme
	bootID uint64

	activeGeneration, preparedGeneration atomic.Uint64
	isAnnouncementDue                    atomic.Bool
	announcements                        *rate.Limiter

	mutex sync.Mutex
	// windows has an entry for each member and each attached client.
	windows     map[signer.CoordinatorID]*window
	issuedCount int
	// stock holds nonces whose commitments have not been sent.
	stock             []stockedNonce
	announcedPrepared uint64
}

// New returns an empty Store for one Schnorr scheme.
func New(host *signer.Signer, scheme keyid.Scheme) *Store {
	issuer := &Store{
		host: host, scheme: scheme, bootID: wire.GenerateID(),
		announcements: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst),
		windows:       map[signer.CoordinatorID]*window{},
	}
	for coordinator := range signer.CoordinatorID(seat.Count) {
		issuer.windows[coordinator] = &window{nonces: map[uint64]issuedNonce{}}
	}
	return issuer
}

// getBootID differs between coordinators, so a client notices that its connection was replaced.
func (n *Store) getBootID(coordinator signer.CoordinatorID) uint64 {
	return n.bootID + uint64(coordinator)
}

// AddClient sends a new client one nonce, so that its first request takes one round trip. It asks for more when it uses that.
func (n *Store) AddClient(client signer.CoordinatorID) {
	n.mutex.Lock()
	n.windows[client] = &window{nonces: map[uint64]issuedNonce{}}
	n.mutex.Unlock()
	n.host.SendOffer(client, n.scheme, n.IssueFromStock(client))
	if prepared := n.preparedGeneration.Load(); prepared > n.activeGeneration.Load() {
		n.sendBatch(client, prepared, minBatchSize)
	}
}

// RemoveClient erases a client's nonces.
func (n *Store) RemoveClient(client signer.CoordinatorID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if w := n.windows[client]; w != nil {
		n.eraseNonces(w, func(uint64, issuedNonce) bool { return true })
		delete(n.windows, client)
	}
}

// TakeNonce removes a nonce, so that it is returned at most once. It returns nil
// if the nonce is unknown or must not be used with share.
func (n *Store) TakeNonce(coordinator signer.CoordinatorID, bootID, id uint64, share *keyring.Share) *frost.SecretNonce {
	// The ring switches shares before it calls its observer.
	n.raiseActiveGeneration(share.ActiveGeneration)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	w := n.windows[coordinator]
	if w == nil || bootID != n.getBootID(coordinator) || w.nonces[id].secret == nil {
		return nil
	}
	nonce := w.nonces[id]
	delete(w.nonces, id)
	n.issuedCount--
	w.useCount++
	// A nonce from before the share's epoch may have been copied with the
	// previous share. Its partial signature would reveal this one.
	if nonce.generation < share.MinGeneration || nonce.generation > share.ActiveGeneration {
		nonce.secret.Erase()
		return nil
	}
	return nonce.secret
}

func (n *Store) raiseActiveGeneration(generation uint64) {
	for known := n.activeGeneration.Load(); known < generation; known = n.activeGeneration.Load() {
		n.activeGeneration.CompareAndSwap(known, generation)
	}
}

func (n *Store) generateNonces(generation uint64, count int) []stockedNonce {
	nonces, secrets := make([]stockedNonce, count), make([]*frost.SecretNonce, count)
	commitments := make([]byte, 0, count*frost.CommitmentSize)
	// The store erases these itself. An allocation inside the call below would cost the runtime a record.
	for i := range secrets {
		secrets[i] = new(frost.SecretNonce)
	}
	// A copy of a nonce gives the share, together with the partial signature.
	erase.CallFrequent(func() {
		for _, secret := range secrets {
			secret.Generate(n.scheme.GetCurve())
		}
		commitments = frost.AppendCommitments(commitments, secrets...)
	})
	for i, secret := range secrets {
		nonces[i] = stockedNonce{issuedNonce{secret, generation}, commitments[i*frost.CommitmentSize:][:frost.CommitmentSize]}
	}
	return nonces
}

// issueNonces registers nonces of one generation and returns their encoded
// batch. It erases them and returns nil if the coordinator is a closed client.
func (n *Store) issueNonces(coordinator signer.CoordinatorID, generation uint64, nonces ...stockedNonce) []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	w := n.windows[coordinator]
	if w == nil {
		for _, nonce := range nonces {
			nonce.secret.Erase()
		}
		return nil
	}
	batch := wire.NonceBatch{
		BootID: n.getBootID(coordinator), ActiveGeneration: n.activeGeneration.Load(), Generation: generation, FirstID: w.lastID + 1,
	}
	// The coordinator now drops its earlier nonces. Attempts in flight may still use those of the generation that it knew.
	if known := w.activeGeneration; batch.ActiveGeneration > known {
		w.activeGeneration = batch.ActiveGeneration
		n.eraseNonces(w, func(_ uint64, nonce issuedNonce) bool {
			return nonce.generation != known && nonce.generation < batch.ActiveGeneration
		})
	}
	if coordinator.IsClient() && n.issuedCount > maxNonceCount+minNonceWindow*len(n.windows) {
		n.eraseNonces(w, func(id uint64, _ issuedNonce) bool { return id+minNonceWindow < batch.FirstID })
	}
	n.issuedCount += len(nonces)
	payload := batch.AppendEncoding(make([]byte, 0, wire.NonceBatchHeaderSize+len(nonces)*frost.CommitmentSize))
	for _, nonce := range nonces {
		w.lastID++
		w.nonces[w.lastID] = nonce.issuedNonce
		if evicted, isIssued := w.nonces[w.lastID-wire.NonceWindow]; isIssued {
			evicted.secret.Erase()
			delete(w.nonces, w.lastID-wire.NonceWindow)
			n.issuedCount--
		}
		payload = append(payload, nonce.commitment...)
	}
	return payload
}

// IssueFromStock returns a batch with one nonce of the active generation.
func (n *Store) IssueFromStock(coordinator signer.CoordinatorID) []byte {
	generation := n.activeGeneration.Load()
	var nonce stockedNonce
	n.mutex.Lock()
	for len(n.stock) > 0 && nonce.secret == nil {
		last := n.stock[len(n.stock)-1]
		n.stock = n.stock[:len(n.stock)-1]
		if last.generation == generation {
			nonce = last
		} else {
			last.secret.Erase()
		}
	}
	n.mutex.Unlock()
	if nonce.secret == nil {
		nonce = n.generateNonces(generation, 1)[0]
	}
	return n.issueNonces(coordinator, generation, nonce)
}

// RestoreStock refills the stock if it is below stockBatchSize. Concurrent calls may add one batch each.
func (n *Store) RestoreStock() {
	n.mutex.Lock()
	isLow := len(n.stock) < stockBatchSize
	n.mutex.Unlock()
	if isLow {
		nonces := n.generateNonces(n.activeGeneration.Load(), stockBatchSize)
		n.mutex.Lock()
		n.stock = append(n.stock, nonces...)
		n.mutex.Unlock()
	}
}

// SendOffers sends count commitments of the active generation.
func (n *Store) SendOffers(coordinator signer.CoordinatorID, count int) {
	n.sendBatch(coordinator, n.activeGeneration.Load(), count)
}

func (n *Store) sendBatch(coordinator signer.CoordinatorID, generation uint64, count int) {
	if payload := n.issueNonces(coordinator, generation, n.generateNonces(generation, count)...); payload != nil {
		n.host.SendOffer(coordinator, n.scheme, payload)
	}
}

// ChangeGeneration implements signer.Protocol.
func (n *Store) ChangeGeneration(prepared, active uint64) {
	n.preparedGeneration.Store(prepared)
	n.raiseActiveGeneration(active)
	if n.isAnnouncementDue.Swap(true) {
		return
	}
	clock := n.host.Scheduler
	now := clock.Now()
	clock.AfterFunc(n.announcements.ReserveN(now, 1).DelayFrom(now), func() { clock.Submit(n.announceGeneration) })
}

// announceGeneration sends every coordinator the active generation and the
// first batch of a new one. It erases the void generations, which were prepared and never activated.
func (n *Store) announceGeneration() {
	n.isAnnouncementDue.Store(false)
	if n.host.IsClosed() {
		return
	}
	n.mutex.Lock()
	coordinators := slices.Sorted(maps.Keys(n.windows))
	counts := make([]int, len(coordinators))
	active := n.activeGeneration.Load()
	prepared := max(n.preparedGeneration.Load(), active)
	n.eraseGenerations(func(generation uint64) bool {
		return generation < prepared && generation > active
	})
	if prepared > n.announcedPrepared {
		for i, coordinator := range coordinators {
			w := n.windows[coordinator]
			counts[i], w.useCount = min(max(w.useCount/usesPerNonce, minBatchSize), wire.MaxOfferCount), 0
		}
	}
	n.announcedPrepared = prepared
	n.mutex.Unlock()
	n.sendAnnouncements(prepared, coordinators, counts, seat.Count+announcedClientCount)
}

// sendAnnouncements serves limit coordinators now, and the others later unless a newer generation has its own announcement by then.
func (n *Store) sendAnnouncements(generation uint64, coordinators []signer.CoordinatorID, counts []int, limit int) {
	for i, coordinator := range coordinators[:min(limit, len(coordinators))] {
		n.sendBatch(coordinator, generation, counts[i])
	}
	if len(coordinators) > limit {
		n.host.Scheduler.AfterFunc(announcementInterval, func() {
			if !n.host.IsClosed() && n.preparedGeneration.Load() <= generation {
				n.sendAnnouncements(generation, coordinators[limit:], counts[limit:], announcedClientCount)
			}
		})
	}
}

// eraseGenerations requires the mutex.
func (n *Store) eraseGenerations(isObsolete func(generation uint64) bool) {
	for _, w := range n.windows {
		n.eraseNonces(w, func(_ uint64, nonce issuedNonce) bool { return isObsolete(nonce.generation) })
	}
}

// eraseNonces requires the mutex.
func (n *Store) eraseNonces(w *window, isObsolete func(id uint64, nonce issuedNonce) bool) {
	maps.DeleteFunc(w.nonces, func(id uint64, nonce issuedNonce) bool {
		if !isObsolete(id, nonce) {
			return false
		}
		nonce.secret.Erase()
		n.issuedCount--
		return true
	})
}

// EraseSecrets erases every nonce.
func (n *Store) EraseSecrets() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.eraseGenerations(func(uint64) bool { return true })
	for _, nonce := range n.stock {
		nonce.secret.Erase()
	}
	n.stock = nil
}
