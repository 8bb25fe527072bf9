package keyring

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// KeyObserver is an optional extension of GenerationObserver, under the same rules.
type KeyObserver interface {
	// ObserveKeys reports that the public data of a shard has been published.
	ObserveKeys(shard uint32)
}

// GetPreparedShard returns the shard of the last prepared generation. Only the
// writer and the methods of the GenerationObserver may call it.
func (r *Ring) GetPreparedShard() uint32 { return r.preparedShard }

// GetGroup returns the group of the published shards, or 0 if there is none.
func (r *Ring) GetGroup() uint16 {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, keys := range r.keys {
		return keys.Group
	}
	return 0
}

// HasKeys reports whether a slot of the shard is assigned to the scheme.
func (r *Ring) HasKeys(shard uint32, scheme keyid.Scheme) bool {
	r.mutex.RLock()
	keys := r.keys[shard]
	r.mutex.RUnlock()
	return keys != nil && keys.Slots.HasScheme(scheme)
}
