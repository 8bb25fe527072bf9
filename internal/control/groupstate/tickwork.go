package groupstate

// A tick completes the due delays and schedules the erasures on each member's control goroutine, so it does a bounded part of them.
// The leader follows it with an early tick. That is an ordinary one, so all that protects a cancellation also precedes the rest.

const (
	// MaxTickKeyCount is the number of keys after which a tick starts no further shard, in each kind of work. It is part of the format.
	MaxTickKeyCount = 4096
	// shardCostInKeys stands for the copy of a shard's records, or the derivation of its weights.
	shardCostInKeys = 32
)

// DeferredShards holds, for each kind of work, 1 plus the first shard that the last tick has deferred, or 0.
type DeferredShards struct {
	Recovery uint32 `cbor:"1,keyasint,omitempty"`
	Deletion uint32 `cbor:"2,keyasint,omitempty"`
	Erasure  uint32 `cbor:"3,keyasint,omitempty"`
}

// HasDeferredWork reports whether the last tick has left work for the next one.
func (s *State) HasDeferredWork() bool { return s.Deferred != DeferredShards{} }

// processShards passes each nonempty result of listIndexes to process, until MaxTickKeyCount is reached.
// It starts at the shard that cursor names, so no stream of work in other shards starves one.
func (s *State) processShards(cursor *uint32, listIndexes func(number uint32) []int, process func(number uint32, indexes []int)) {
	first, keyCount := max(*cursor, 1)-1, 0
	*cursor = 0
	for offset := range uint32(len(s.Shards)) {
		number := (first + offset) % uint32(len(s.Shards))
		indexes := listIndexes(number)
		if len(indexes) == 0 {
			continue
		}
		if keyCount >= MaxTickKeyCount && s.boundsTickWork() {
			*cursor = number + 1
			return
		}
		keyCount += len(indexes) + shardCostInKeys
		process(number, indexes)
	}
}
