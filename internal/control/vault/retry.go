package vault

// RetryMissingShards follows the arrival of earlier log entries, which may hold the records that an old shard file lacked.
// It reports whether a missing shard has become pending.
func (v *Vault) RetryMissingShards() (hasChanged bool) {
	for _, number := range v.ListMissing() {
		if local := v.getLocal(number); local.hasFile {
			if _, err := v.ListRecords(v.State.Shards[number], local.epoch, 1); err == nil {
				v.missing.removeShard(number)
				v.pending.addShard(number)
				hasChanged = true
			}
		}
	}
	return hasChanged
}
