package groupstate

import "github.com/dilmun-keyvault/dilmun/internal/model/topology"

// IsLost reports whether an order has declared the shard lost. Its next epoch ends that, because it takes 4 shares.
func (shard *Shard) IsLost() bool { return shard.LostEpoch == shard.Epoch }

// IsShardLost is false for a shard that does not exist.
func (s *State) IsShardLost(number uint32) bool {
	shard := s.GetShard(number)
	return shard != nil && shard.IsLost()
}

// markLostShards applies order unless the log has it. A lost shard gives no slot to a new key.
func (s *State) markLostShards(order topology.LostShards) {
	if order.IsEqual(s.getLoggedGroup().LostShards) {
		return
	}
	for _, number := range order.Shards {
		if shard := s.GetShard(number); shard != nil && shard.RecordIndex <= order.Index {
			shard.LostEpoch, shard.IsClosed = shard.Epoch, true
			s.effects.ChangedShards = append(s.effects.ChangedShards, number)
		}
	}
}
