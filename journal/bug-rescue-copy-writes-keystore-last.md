# The rescue copy wrote a lost keystore last

A model tester found this on real processes, with about 4,000 shards.

**How it showed.** The keystore directory was removed under 4 running members. Their rescue copies had it only after 17 to over 45 s, so a kill after 10 s left 3 shares of every key. With 173 shards it was in time.

**Cause.** The copy synced every shard file and chunk first. That order matters only if the data is lost too, because the keystore may then replace that of a backup whose shard files it cannot open.

**Fix.** Beside an intact data directory, the keystore is written first. The tester's case was not run again.

If the data is lost too, the keystore follows the shard files, and precedes the chunks. Those files are now synced 64 at once, and their directory once.
For 4,096 files of 33 KiB on a busy virtual disk, `BenchmarkReplaceShardFiles` took 2.0, 2.1 and 2.8 s, against 7.6, 9.2 and 9.4 s in sequence.

**What remains.** The node still reads its logs, shard files and chunks before the copy, and the time grows with the shards, which is a [known issue](../docs/known-issues.md). One archive for all shard files was not tried.

**Tests.** `TestLostKeystoreIsRescuedBeforeTheIntactShardFiles` and `TestSharesAreRescuedBeforeTheChunks` failed before.
