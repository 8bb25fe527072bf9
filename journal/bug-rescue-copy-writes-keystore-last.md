# The rescue copy wrote a lost keystore last

A model tester found this on real processes, with about 4,000 shards.

**How it showed.** The keystore directory was removed under 4 running members. Their rescue copies had it only after 17 to over 45 s, so a kill after 10 s left 3 shares of every key. With 173 shards it was in time.

**Cause.** The copy synced every shard file and chunk first. That order matters only if the data is lost too, because the keystore may then replace that of a backup whose shard files it cannot open.

**Fix.** Beside an intact data directory, the keystore is written first. The tester's case was not run again.

If the data is lost too, the keystore follows the shard files, and precedes the chunks. Those files are now synced 64 at once, and their directory once.
For 4,096 files of 33 KiB on a busy virtual disk, `BenchmarkReplaceShardFiles` took 2.0, 2.1 and 2.8 s, against 7.6, 9.2 and 9.4 s in sequence.

Two further model testers then broke those fixes.

| find | fix |
| --- | --- |
| With 1,080 shards, one `rm -r` of both directories and a kill after 5 s left up to 3 of 4 members without a keystore. The node rewrote the removed files first, or had begun the copy before the keystore went. | A repair of the data ends once a path is lost, and a copy starts again once the keystore is. In 8 later rounds all 4 had their shares. Two of those still lacked the logs, and did not sign without an order. |
| With 4,096 shards the logs came after 12 to 44 s, behind 8,200 chunks in sequence. On all 7 members, a kill before that loses every key. | The chunks are synced 64 at once. [limits.md](limits.md) has the later runs. |
| The shipped unit killed a stopping node after 45 s, during its copy on a slow disk. | It waits 10 minutes. That was not run under systemd. |

**What remains.** The copy needs one write and sync per shard file and chunk, so its time grows with the shards, which is a [known issue](../docs/known-issues.md). One archive for all of them was not tried.

**Tests.** The four in `nodestore/keystorefirst_test.go` failed before their fixes. `TestChunksAreWrittenConcurrentlyAndEachOnce` tests the new function.
