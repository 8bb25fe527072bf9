package main

import "github.com/dilmun-keyvault/dilmun/client"

// batchSorter restores the order of the batches of a creation. Its zero value is ready for use.
type batchSorter struct {
	nextIndex int
	// pending is indexed by the index of a batch's first key.
	pending map[int][]client.Key
}

// addBatch returns the keys that now follow those of its earlier results without a gap.
func (s *batchSorter) addBatch(firstIndex int, batch []client.Key) (keys []client.Key) {
	if s.pending == nil {
		s.pending = map[int][]client.Key{}
	}
	s.pending[firstIndex] = batch
	for next := s.pending[s.nextIndex]; len(next) > 0; next = s.pending[s.nextIndex] {
		delete(s.pending, s.nextIndex)
		keys, s.nextIndex = append(keys, next...), s.nextIndex+len(next)
	}
	return keys
}
