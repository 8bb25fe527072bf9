package sharestore

// RetryMissingShards follows the arrival of earlier log entries, which may hold the records that an old shard file lacked.
// It reports whether a missing shard has become pending.
func (s *Store) RetryMissingShards() (hasChanged bool) {
	for _, number := range s.ListMissing() {
		if local := s.getLocal(number); local.hasFile {
			if _, err := s.ListRecords(s.State.Shards[number], local.epoch, 1); err == nil {
				s.missing.removeShard(number)
				s.pending.addShard(number)
				hasChanged = true
			}
		}
	}
	return hasChanged
}
