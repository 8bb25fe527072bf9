package sharestore

import "github.com/dilmun-keyvault/dilmun/internal/base/erase"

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

// RetryUnreadableShards reads the unreadable shards again, up to the first that still is, because each such read may block for long.
// A passing read error then ends without a repair, which needs 4 peers. It reports whether a missing shard has become pending.
func (s *Store) RetryUnreadableShards() (hasChanged bool) {
	for isReadable := true; isReadable && len(s.unreadable) > 0; {
		number := s.unreadable[0]
		if s.unreadable = s.unreadable[1:]; !s.missing.hasShard(number) {
			continue
		}
		erase.CallFrequent(func() {
			secrets, err := s.ReadShard(number)
			defer secrets.Erase()
			if isReadable = err == nil; isReadable {
				s.missing.removeShard(number)
				s.pending.addShard(number)
				s.publishShard(number, secrets)
				hasChanged = hasChanged || s.pending.hasShard(number)
			}
		})
	}
	return hasChanged
}
