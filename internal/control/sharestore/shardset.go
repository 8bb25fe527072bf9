package sharestore

import "slices"

// shardSet holds shard numbers in ascending order. A member that lacks all shards lists them in each heartbeat.
type shardSet []uint32

func (s shardSet) hasShard(number uint32) bool {
	_, isFound := slices.BinarySearch(s, number)
	return isFound
}

func (s *shardSet) addShard(number uint32) {
	if index, isFound := slices.BinarySearch(*s, number); !isFound {
		*s = slices.Insert(*s, index, number)
	}
}

func (s *shardSet) removeShard(number uint32) {
	if index, isFound := slices.BinarySearch(*s, number); isFound {
		*s = slices.Delete(*s, index, index+1)
	}
}
