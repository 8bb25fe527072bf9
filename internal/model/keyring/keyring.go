// Package keyring passes keys and shares from the control plane, its only
// writer, to the signing path and the API. No reader waits for the log or the disk.
//
// The ring also numbers the generations of the secrets that signing keeps in
// memory (nonces, pairwise OT setups), so that none serves two epochs of a shard.
package keyring

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ShareSize is the length of an encoded share.
const ShareSize = 32

// The errors of FindKey and DescribeShare.
var (
	// ErrUnassigned means that this member knows no key with the ID. It may be lagging, even if the slot has another key.
	ErrUnassigned = errors.New("no key has the ID")
	// ErrNoShare means that the shard is not yet applied or repaired on this member.
	ErrNoShare = errors.New("this member holds no share of the key")
	// ErrNotServing means that this member is starting, rolled back, expired or fenced.
	ErrNotServing = errors.New("this member does not sign at present")
)

// GenerationObserver owns the secrets that signing keeps in memory. Its methods
// run on the control plane's goroutine and must not block. Calls come in bursts
// during start-up and catch-up.
type GenerationObserver interface {
	// PrepareGeneration announces a generation that a running refresh will need.
	// Its secrets may be created and advertised now, and must not serve the shard
	// being refreshed before it is activated. An earlier generation that was never activated is void.
	PrepareGeneration(generation uint64)
	// ActivateGeneration reports that the last prepared generation is in use.
	// Setups that have served the shard's earlier epochs must be destroyed.
	ActivateGeneration(generation uint64)
}

// Share describes one share. Its value never leaves the ring: see Ring.UseShare.
type Share struct {
	Epoch uint64
	// A secret may be used with this share only if its generation is in the
	// range [MinGeneration, ActiveGeneration].
	MinGeneration, ActiveGeneration uint64
}

type shardShares struct {
	epoch, minGeneration uint64
	values               []byte
}

// Ring is safe for one writer and any number of readers.
type Ring struct {
	peerKeys        atomic.Pointer[[seat.Count]roster.Key]
	areSessionsHeld atomic.Bool
	sessionBeacons  atomic.Pointer[SessionBeacons]

	mutex            sync.RWMutex
	keys             map[uint32]*ShardKeys
	shares           map[uint32]shardShares
	isServing        bool
	isUnproven       bool
	activeGeneration uint64
	// latestKeys is the argument of the last SetKeys.
	latestKeys *ShardKeys
	// shardCount exceeds every shard in keys.
	shardCount uint32
	// lostShards holds the shards whose keys have IsLost.
	lostShards map[uint32]struct{}

	// The fields below belong to the writer.
	observer       GenerationObserver
	lastGeneration uint64
	preparedShard  uint32
}

// New returns an empty ring that is not serving.
func New() *Ring {
	r := &Ring{keys: map[uint32]*ShardKeys{}, shares: map[uint32]shardShares{}, lostShards: map[uint32]struct{}{}}
	r.peerKeys.Store(&[seat.Count]roster.Key{})
	return r
}

// SetObserver must be called before the writer starts.
func (r *Ring) SetObserver(observer GenerationObserver) { r.observer = observer }

// FindKey returns the public record of a key, or ErrUnassigned.
func (r *Ring) FindKey(id keyid.ID) (Key, error) {
	r.mutex.RLock()
	keys := r.keys[id.Shard]
	r.mutex.RUnlock()
	key, err := keys.FindKey(id)
	key.SessionBeacons = r.sessionBeacons.Load()
	return key, err
}

// ListKeys returns up to limit keys in order of shard and Key.Index, starting at the given position.
// If namespaces are given, it returns only their keys.
func (r *Ring) ListKeys(firstShard uint32, firstIndex, limit int, namespaces ...string) []Key {
	var keys []Key
	isListed := map[string]bool{}
	for _, name := range namespaces {
		isListed[name], isListed[""] = true, isListed[""] || name == topology.DefaultNamespace
	}
	for number := firstShard; len(keys) < limit; number, firstIndex = number+1, 0 {
		r.mutex.RLock()
		shard, shardCount := r.keys[number], r.shardCount
		r.mutex.RUnlock()
		if number >= shardCount {
			break
		}
		for index := firstIndex; shard != nil && index < shard.Slots.Len() && len(keys) < limit; index++ {
			if len(namespaces) == 0 || shard.Slots.IsInNamespaces(index, isListed) {
				key := shard.GetKey(index)
				key.SessionBeacons = r.sessionBeacons.Load()
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// DescribeShare describes this member's share of a key that FindKey has found, or
// returns ErrNoShare or ErrNotServing.
func (r *Ring) DescribeShare(id keyid.ID) (Share, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	shard, err := r.findShard(id)
	if err != nil {
		return Share{}, err
	}
	return Share{Epoch: shard.epoch, MinGeneration: shard.minGeneration, ActiveGeneration: r.activeGeneration}, nil
}

// UseShare calls operation with the value of a described share, under erase.CallFrequent. It returns false instead
// if that share has been replaced or dropped. operation must neither keep value nor call the ring, whose writer waits for it.
func (r *Ring) UseShare(id keyid.ID, described Share, operation func(value *[ShareSize]byte)) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	shard, err := r.findShard(id)
	if err != nil || shard.minGeneration != described.MinGeneration {
		return false
	}
	erase.CallFrequent(func() { operation((*[ShareSize]byte)(shard.values[int(id.Slot)*ShareSize:])) })
	return true
}

// findShard requires the mutex.
func (r *Ring) findShard(id keyid.ID) (shardShares, error) {
	shard := r.shares[id.Shard]
	switch {
	case !r.isServing:
		return shard, ErrNotServing
	case int(id.Slot)*ShareSize >= len(shard.values):
		return shard, ErrNoShare
	}
	return shard, nil
}

// IsServing reports whether this member may sign.
func (r *Ring) IsServing() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isServing
}

// IsShardLost returns ShardKeys.IsLost, or false for an unknown shard.
func (r *Ring) IsShardLost(shard uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.keys[shard] != nil && r.keys[shard].IsLost
}

// HasAllKeys reports whether this member may say that a key does not exist. One that signs by an operator's order may not.
func (r *Ring) HasAllKeys() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.isServing && !r.isUnproven
}

// LacksShares reports whether this member cannot sign, or cannot for more than 1 in 1,000 shards.
// The newest shard counts only once it has a key, because every member installs its shares some time after its record.
// A shard that is declared lost does not count, because no other member is a better signer for it.
func (r *Ring) LacksShares() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	missingCount := len(r.keys) - len(r.shares)
	if newest := r.keys[r.shardCount-1]; newest != nil && !newest.IsLost && newest.Slots.Len() == 0 && r.shares[newest.Shard].values == nil {
		missingCount--
	}
	for shard := range r.lostShards {
		if r.shares[shard].values == nil {
			missingCount--
		}
	}
	return !r.isServing || missingCount*1000 > len(r.keys)
}

// SetUnproven publishes whether the member's disk may have been restored.
func (r *Ring) SetUnproven(isUnproven bool) { r.applyChange(func() { r.isUnproven = isUnproven }) }

// SetSessionsHeld publishes whether the member has a recovery order whose entry has yet to end all sessions.
func (r *Ring) SetSessionsHeld(areHeld bool) { r.areSessionsHeld.Store(areHeld) }

// SetSessionBeacons publishes those of the certified log.
func (r *Ring) SetSessionBeacons(beacons *SessionBeacons) { r.sessionBeacons.Store(beacons) }

// AreSessionsHeld reports whether no session key may sign, because the records may lack its revocation.
func (r *Ring) AreSessionsHeld() bool { return r.areSessionsHeld.Load() }

// IsPeerAuthorized reports whether one of provenKeys is the current member key
// of a seat that is neither expired, fenced, lost nor being replaced.
func (r *Ring) IsPeerAuthorized(peer seat.Index, provenKeys []roster.Key) bool {
	return r.peerKeys.Load()[peer].IsProvenBy(provenKeys)
}

// GetAuthorizedPeers returns the seats that have an authorized member key.
func (r *Ring) GetAuthorizedPeers() seat.Set {
	keys := r.peerKeys.Load()
	return seat.Full.Filter(func(peer seat.Index) bool { return keys[peer] != roster.Key{} })
}

// SetPeerKeys publishes the authorized member keys. A zero key refuses the seat.
func (r *Ring) SetPeerKeys(keys [seat.Count]roster.Key) { r.peerKeys.Store(&keys) }

// SetServing starts or stops signing.
func (r *Ring) SetServing(isServing bool) {
	if r.IsServing() != isServing {
		r.applyChange(func() { r.isServing = isServing })
	}
}

// SetKeys publishes the public data of a shard.
func (r *Ring) SetKeys(keys *ShardKeys) {
	r.applyChange(func() {
		r.keys[keys.Shard], r.latestKeys, r.shardCount = keys, keys, max(r.shardCount, keys.Shard+1)
		if delete(r.lostShards, keys.Shard); keys.IsLost {
			r.lostShards[keys.Shard] = struct{}{}
		}
	})
	if observer, isKeyObserver := r.observer.(KeyObserver); isKeyObserver {
		observer.ObserveKeys(keys.Shard)
	}
}

// PrepareShard starts the generation that the shard's next epoch will use. The
// caller has created its offered update key by then, so a copy of memory that
// contains this generation also contains that key.
func (r *Ring) PrepareShard(shard uint32) {
	r.lastGeneration++
	r.preparedShard = shard
	if r.observer != nil {
		r.observer.PrepareGeneration(r.lastGeneration)
	}
}

// InstallShares switches the shard to a copy of shares and to a new generation,
// and zeroes the previous shares.
func (r *Ring) InstallShares(shard uint32, epoch uint64, shares []byte) {
	if r.lastGeneration == r.activeGeneration || r.preparedShard != shard {
		r.PrepareShard(shard)
	}
	installed := shardShares{epoch: epoch, minGeneration: r.lastGeneration, values: slices.Clone(shares)}
	r.applyChange(func() {
		clear(r.shares[shard].values)
		r.shares[shard] = installed
		r.activeGeneration = r.lastGeneration
	})
	if r.observer != nil {
		r.observer.ActivateGeneration(r.lastGeneration)
	}
}

// DropShares zeroes the shard's shares.
func (r *Ring) DropShares(shard uint32) {
	r.applyChange(func() {
		clear(r.shares[shard].values)
		delete(r.shares, shard)
	})
}

func (r *Ring) applyChange(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}
