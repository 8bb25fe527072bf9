# Shard files that are lost during a refresh, or below the page cache

Models that tested the fix of bug 1.5 reported five leads. A model reproduced three of them, and found two more faults.

| lead | verdict |
| --- | --- |
| Removing the files of 7 running nodes lost one shard in 17 rounds. | **Confirmed.** The record is sealed to the offered key, which was only in the file. A shard with a record to apply was not rewritten at all, and a failed save dropped both epochs. |
| A stop within a minute of the removal of shard files alone. | **Found.** They were rewritten at a stop only if the log was removed too. |
| The scrub reads the page cache. | **Confirmed** in the simulator. The keystore's scrub had the same fault. |
| A full disk leaves a node without `log.db`. | **Confirmed** with a copy that fails for another reason. The file that was one commit behind was removed before the copy. |
| Refreshes continue after `shards/` is moved away. | Refuted. The log's copy moves with it, so the node closes its stores within 1 s. All keys signed after each of 3 rounds in which 7 directories were moved for 4 refresh intervals. |
| Power loss within a commit of both log files. | No fault in 25 pairs of old, torn and new files. No real power was cut. |

The shard store now keeps each sealed file in memory, and a rewrite uses those bytes. They include both update keys, and the sealing key erases them like the file.
Keeping only the update keys was rejected: it adds secrets to erase, and the key ring has no shares of a shard that is behind the log.
The scrub evicts the cache first, and rewrites an unreadable block. A stop checks every file. A log file that is behind gets the difference in one transaction.

These tests failed without the fixes: `TestRefreshCompletesAfterAllShardFilesWereRemovedBeforeItsRecord`, `TestRemovalDuringASaveKeepsThePreviousEpoch`, `TestCloseRewritesAShardFileThatWasRemovedAlone`,
`TestScrubReadsTheDeviceAndNotTheCache` and `TestMirrorUpdatesAFileThatIsOneCommitBehindWithoutACopy`. No test covers the unreadable block.
On real processes with a refresh interval of 3 s, 25 removals of all 7 nodes' logs and shards lost no key.

It costs 33 kB of memory per shard, and one read of each shard file and sealing key from the device per minute.

## Two faults of that fix

Another model showed both on real processes, with damage on 4 nodes within one minute. Each lost keys.

- A stop rewrote shard files, but not sealing keys. It now scrubs the whole keystore (`TestCloseRewritesADamagedKeystore`).
- On a full disk the rewrite failed, and closing the stores dropped the copy in memory. A damaged file is now overwritten in its own blocks (`TestDamagedFileIsRestoredOnAFullDisk`).
  The copies also outlive the reopening, unless the directory was moved or unmounted: a refresh would then outdate the originals.

Both tests failed without their fixes. Both scripts pass, and so does a variant whose files are gone while the disk is full.
Such a file is still lost if the node stops before space is freed.

**A stop right after freeing space.** Another model freed the space and stopped the node before its next attempt to reopen the stores, so nothing was written back.
A stop now makes one such attempt. `TestStopReopensTheStoresOnce` failed without that, and the finder's script passes. A stop after a storage error takes as long as a start.
