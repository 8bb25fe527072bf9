# The rescue copy wrote a lost keystore last

A model tester found this on real processes, with about 4,000 shards.

**How it showed.** The keystore directory was removed under 4 running members. Their rescue copies had it only after 17 to over 45 s, so a kill after 10 s left 3 shares of every key. With 173 shards it was in time.

**Cause.** The copy synced every shard file and chunk first. That order matters only if the data is lost too, because the keystore may then replace that of a backup whose shard files it cannot open.

**Fix.** Beside an intact data directory, the keystore is written first. The tester's case was not run again.

**What remains.** The node still reads its logs, shard files and chunks before the copy. If the data is lost too, the copy takes as long as before, which is a [known issue](../docs/known-issues.md). One sync for all files would shorten it, and was not tried.

**Test.** `TestLostKeystoreIsRescuedBeforeTheIntactShardFiles` failed before.
