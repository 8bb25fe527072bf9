package signing

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// nonceWindow bounds the secret nonces per coordinator: issuing a nonce
	// erases the one whose ID is lower by nonceWindow.
	nonceWindow  = 1024
	maxStockSize = 64
	// An idle client connection adds stockBatchSize nonces to a stock below
	// minStockSize. A batch shares one inversion, and loads the tables into the cache once.
	minStockSize   = 4
	stockBatchSize = 8
	// maxNonceCount bounds the issued nonces. Beyond it, a client's window is minNonceWindow.
	maxNonceCount  = 1 << 16
	minNonceWindow = 32
	// Beyond the oldest maxIdleClientCount clients, one that used no nonce of the last
	// generation gets none of the next until it asks.
	maxIdleClientCount = 64
	// A new generation's first batch has one nonce per usesPerNonce that the
	// coordinator used in the last one, and at least minBatchSize.
	usesPerNonce = 8
	minBatchSize = 2
	// Announcements are limited because catch-up starts hundreds of generations per second.
	announcementInterval = 100 * time.Millisecond
	announcementBurst    = 4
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

// nonceIssuer holds a signer's secret nonces for one scheme. A nonce belongs to
// one boot, one coordinator and one generation, and exists only in memory.
type nonceIssuer struct {
	service *Service
	scheme  keyid.Scheme
	bootID  uint64

	activeGeneration, preparedGeneration atomic.Uint64
	isAnnouncementDue                    atomic.Bool
	announcements                        *rate.Limiter

	mutex sync.Mutex
	// issued has an entry for each member and each attached client.
	issued      map[peerID]map[uint64]issuedNonce
	issuedCount int
	lastIDs     map[peerID]uint64
	useCounts   map[peerID]int
	// stock holds nonces whose commitments have not been sent.
	stock                              []stockedNonce
	announcedActive, announcedPrepared uint64
}

func newNonceIssuer(service *Service, scheme keyid.Scheme) *nonceIssuer {
	issuer := &nonceIssuer{
		service: service, scheme: scheme, bootID: generateID(),
		announcements: rate.NewLimiter(rate.Every(announcementInterval), announcementBurst),
		issued:        map[peerID]map[uint64]issuedNonce{}, lastIDs: map[peerID]uint64{}, useCounts: map[peerID]int{},
	}
	for coordinator := range peerID(seat.Count) {
		issuer.issued[coordinator] = map[uint64]issuedNonce{}
	}
	return issuer
}

// getBootID differs between clients, so a client notices that its connection was replaced.
func (n *nonceIssuer) getBootID(coordinator peerID) uint64 {
	if coordinator.isClient() {
		return n.bootID + uint64(coordinator)
	}
	return n.bootID
}

// addClient sends a new client its first nonces.
func (n *nonceIssuer) addClient(client peerID) {
	n.mutex.Lock()
	n.issued[client] = map[uint64]issuedNonce{}
	n.mutex.Unlock()
	n.sendActiveBatch(client, minClientPoolSize+refillBatchSize)
	if prepared := n.preparedGeneration.Load(); prepared > n.activeGeneration.Load() {
		n.sendBatch(client, prepared, minBatchSize)
	}
}

// removeClient erases a client's nonces.
func (n *nonceIssuer) removeClient(client peerID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.eraseNonces(client, func(uint64, issuedNonce) bool { return true })
	delete(n.issued, client)
	delete(n.lastIDs, client)
	delete(n.useCounts, client)
}

// takeNonce removes a nonce, so that it is returned at most once. It returns nil
// if the nonce is unknown or must not be used with share.
func (n *nonceIssuer) takeNonce(coordinator peerID, bootID, id uint64, share *keyring.Share) *frost.SecretNonce {
	// The ring switches shares before it calls its observer.
	n.raiseActiveGeneration(share.ActiveGeneration)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	nonce, isIssued := n.issued[coordinator][id]
	if bootID != n.getBootID(coordinator) || !isIssued {
		return nil
	}
	delete(n.issued[coordinator], id)
	n.issuedCount--
	n.useCounts[coordinator]++
	// A nonce from before the share's epoch may have been copied with the
	// previous share. Its partial signature would reveal this one.
	if nonce.generation < share.MinGeneration || nonce.generation > share.ActiveGeneration {
		nonce.secret.Erase()
		return nil
	}
	return nonce.secret
}

func (n *nonceIssuer) raiseActiveGeneration(generation uint64) {
	for known := n.activeGeneration.Load(); known < generation; known = n.activeGeneration.Load() {
		n.activeGeneration.CompareAndSwap(known, generation)
	}
}

func (n *nonceIssuer) generateNonces(generation uint64, count int) []stockedNonce {
	nonces, secrets := make([]stockedNonce, count), make([]*frost.SecretNonce, count)
	for i := range secrets {
		secrets[i] = frost.GenerateNonce(n.scheme.GetCurve())
	}
	commitments := frost.AppendCommitments(make([]byte, 0, count*frost.CommitmentSize), secrets...)
	for i, secret := range secrets {
		nonces[i] = stockedNonce{issuedNonce{secret, generation}, commitments[i*frost.CommitmentSize:][:frost.CommitmentSize]}
	}
	return nonces
}

// issueNonces registers nonces of one generation and returns their encoded
// batch. It erases them and returns nil if the coordinator is a closed client.
func (n *nonceIssuer) issueNonces(coordinator peerID, generation uint64, nonces ...stockedNonce) []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	issued := n.issued[coordinator]
	if issued == nil {
		for _, nonce := range nonces {
			nonce.secret.Erase()
		}
		return nil
	}
	batch := nonceBatch{
		bootID: n.getBootID(coordinator), activeGeneration: n.activeGeneration.Load(), generation: generation, firstID: n.lastIDs[coordinator] + 1,
	}
	if coordinator.isClient() && n.issuedCount > maxNonceCount {
		n.eraseNonces(coordinator, func(id uint64, _ issuedNonce) bool { return id+minNonceWindow < batch.firstID })
	}
	n.issuedCount += len(nonces)
	for _, nonce := range nonces {
		n.lastIDs[coordinator]++
		id := n.lastIDs[coordinator]
		issued[id] = nonce.issuedNonce
		if evicted, isIssued := issued[id-nonceWindow]; isIssued {
			evicted.secret.Erase()
			delete(issued, id-nonceWindow)
			n.issuedCount--
		}
		batch.commitments = append(batch.commitments, nonce.commitment...)
	}
	return batch.encode()
}

// issueFromStock returns a batch with one nonce of the active generation.
func (n *nonceIssuer) issueFromStock(coordinator peerID) []byte {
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

func (n *nonceIssuer) refillStock(count int) {
	nonces := n.generateNonces(n.activeGeneration.Load(), count)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, nonce := range nonces {
		if len(n.stock) < maxStockSize {
			n.stock = append(n.stock, nonce)
		} else {
			nonce.secret.Erase()
		}
	}
}

// restoreStock refills the stock if it is below minStockSize.
func (n *nonceIssuer) restoreStock() {
	n.mutex.Lock()
	isLow := len(n.stock) < minStockSize
	n.mutex.Unlock()
	if isLow {
		n.refillStock(stockBatchSize)
	}
}

func (n *nonceIssuer) sendActiveBatch(coordinator peerID, count int) {
	n.sendBatch(coordinator, n.activeGeneration.Load(), count)
}

func (n *nonceIssuer) sendBatch(coordinator peerID, generation uint64, count int) {
	payload := n.issueNonces(coordinator, generation, n.generateNonces(generation, count)...)
	if !coordinator.isClient() {
		n.service.sendPayload(seat.Index(coordinator), n.scheme, payload)
	} else if client := n.service.findClient(coordinator); client != nil && payload != nil {
		client.sendMessage(&message{kind: kindProtocol, scheme: n.scheme, payload: payload})
	}
}

func (n *nonceIssuer) changeGeneration(prepared, active uint64) {
	n.preparedGeneration.Store(prepared)
	n.raiseActiveGeneration(active)
	if n.isAnnouncementDue.Swap(true) {
		return
	}
	scheduler := n.service.scheduler
	now := scheduler.Now()
	scheduler.AfterFunc(n.announcements.ReserveN(now, 1).DelayFrom(now), func() { scheduler.Submit(n.announceGeneration) })
}

// announceGeneration sends every coordinator the active generation and the
// first batch of a new one. It erases superseded and void generations, but keeps
// the previously active one for attempts on other shards that are in flight.
func (n *nonceIssuer) announceGeneration() {
	n.isAnnouncementDue.Store(false)
	if n.service.isClosed.Load() {
		return
	}
	n.mutex.Lock()
	coordinators := slices.Sorted(maps.Keys(n.issued))
	counts := make([]int, len(coordinators))
	active := n.activeGeneration.Load()
	prepared := max(n.preparedGeneration.Load(), active)
	n.eraseGenerations(func(generation uint64) bool {
		return generation < prepared && generation != active && generation != n.announcedActive
	})
	if prepared > n.announcedPrepared {
		for i, coordinator := range coordinators {
			if useCount := n.useCounts[coordinator]; useCount > 0 || i < seat.Count+maxIdleClientCount {
				counts[i] = min(max(useCount/usesPerNonce, minBatchSize), maxBatchSize)
			}
		}
		clear(n.useCounts)
	}
	n.announcedActive, n.announcedPrepared = active, prepared
	n.mutex.Unlock()
	for i, coordinator := range coordinators {
		n.sendBatch(coordinator, prepared, counts[i])
	}
}

// eraseGenerations requires the mutex.
func (n *nonceIssuer) eraseGenerations(isObsolete func(generation uint64) bool) {
	for coordinator := range n.issued {
		n.eraseNonces(coordinator, func(_ uint64, nonce issuedNonce) bool { return isObsolete(nonce.generation) })
	}
}

// eraseNonces requires the mutex.
func (n *nonceIssuer) eraseNonces(coordinator peerID, isObsolete func(id uint64, nonce issuedNonce) bool) {
	maps.DeleteFunc(n.issued[coordinator], func(id uint64, nonce issuedNonce) bool {
		if !isObsolete(id, nonce) {
			return false
		}
		nonce.secret.Erase()
		n.issuedCount--
		return true
	})
}

func (n *nonceIssuer) eraseSecrets() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.eraseGenerations(func(uint64) bool { return true })
	for _, nonce := range n.stock {
		nonce.secret.Erase()
	}
	n.stock = nil
}
