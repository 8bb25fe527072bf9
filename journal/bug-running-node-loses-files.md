# Bug 1.5: a running node does not notice that its files are gone

A model found it on real processes. Three nodes stayed `current` without their files, so `node replace` erased the fourth share. Nothing compared the open files with their paths.

A node now does that after each write and once per second. It reads each shard file and keystore record once per minute and before a replacement, and rewrites lost ones from memory.

Other models found three faults in the first fix, of which the first lost all keys:

| fault | correction |
| --- | --- |
| The node closed a removed `log.db` or keystore, which deleted the only copy. | It copies the open file back first, and zeroes the removed keystore. |
| It wrote shard files under the mount point of an unmounted volume, which defeated the guard of `adopt-state`. | It writes only if `log.db` is in place or has no name left. |
| It overwrote the shard files of another node's volume. | It verifies the directory's identity first. |

The tests are in `scenario/custody_test.go`, `sharestore/scrub_test.go`, `keystore/scrub_test.go` and `kv/openfile_test.go`. Each fails without its part of the fix. The four scripts pass with their variants and controls.

It costs two `stat` calls per write, and a node whose file was removed does not sign for about 3 s.
A keystore that another one replaces is not kept.

**During a storage failure.** A model filled the data disks of real processes, and then removed the keystore, or the shard files and both logs. Nothing was written back, even after space was freed.
A storage failure closes the log and the keystore, and a member without a log does not write the shard files that it still has in memory.
The node now keeps a second descriptor of the keystore and of both logs, and copies a removed one back before each attempt to reopen them, until that succeeds.
`TestFilesThatAreRemovedDuringAStorageFailureAreWrittenBack` failed before, and the model's script passes for both cases. The cost is that the volume of a `storage_failed` node stays busy until the node stops, and that removing a log frees no space.

Another model then found two faults on real processes. An incomplete copy of the keystore was freed with its keys; it is now zeroed (`TestFailedRestoreLeavesNoCopyOfTheKeys`).
`node install` erased a running `storage_failed` node, which held no lock; it now keeps one on its keystore file (`TestRetainedKeystoreCannotBeErased`). Both tests failed before.
It also found a regression: `mv` from a full volume to a larger one looks like a removal, so 4 nodes resumed on the old volumes and outdated the moved files.
After such a write-back a node now [waits](bug-move-to-another-volume.md) for 4 unaffected peers or its restart.
That change in turn lost keys, because the waiting node rewrote only absent shard files, and no damaged ones. It now rewrites both (`TestDamagedFileIsRestoredWithTheRemovedOnes`).

**A keystore that is damaged during a storage failure.** A model zeroed sealing keys of 4 real nodes whose data volumes were full, which lost the keys: closing the keystore had dropped them from memory.
A failed node now keeps its keystore open between the attempts, and scrubs it before each and at a stop. `TestSealingKeyThatIsDamagedDuringAStorageFailureIsRewritten` fails without that, and the finder's script passes.
Damage in the instant between closing and reopening the keystore is still missed.

**A keystore that is damaged and removed.** A model ran `shred -u` on the keystores of 4 running nodes, which lost the keys. The scrub skips a removed file, and closing it cleared the memory and copied the empty file back.
Closing now repairs the removed file from memory first, and a failed repair keeps its key in memory. `TestCloseRestoresAKeystoreThatWasDamagedAndRemoved` and `TestRemovalDuringARepairLosesNoKey` fail without that, and the finder's script passes.

**A keystore that is renamed and then removed.** Another model showed that this fix is incomplete: `shred -u` renames the file before it removes it, and lost 3 of 7 keystores in 1 of 3 runs. `mv`, and `rm` 2 s later, lost all in 4 of 4 runs.
A node that noticed the renaming cleared its memory and closed both descriptors. It now keeps the keys and the descriptors, and writes nothing while the file has a name. A later removal is handled like any other.
The keys are cleared when the file returns or any keystore opens at the path, so before a member can refresh. Another model reviewed the design.
`TestKeystoreThatIsRenamedAndThenRemovedIsWrittenBack` and `TestMovedKeystoreIsRestoredFromMemoryAfterItsRemoval` failed before.
On 7 real nodes, one run each of these passed: the finder's script, `shred -u` at once and 5 s after `mv`, renaming back, and a restart on the new path after a renaming or after a copy and a removal.

The cost is that a renamed keystore stays locked, and a lazily unmounted volume busy, until the node stops. Moving a renamed keystore on to another volume now [leaves a copy](bug-move-to-another-volume.md), as a direct move does.
A file that is damaged while renamed and then renamed back is not repaired, because another process may have updated it.

**A data directory that is renamed and then removed.** A model ran `mv`, and `rm -r` 2 s later, on 7 real nodes. All were `rejoining`, and the key did not sign after a restart.
A node that noticed the renaming dropped its log descriptors and the shard files in its memory, and opened the empty path after 3 s.

It now keeps both, and writes nothing while the files have a name. A later removal is handled like any other. It opens the empty path only under the [rule for removals](bug-move-to-another-volume.md), so at most 3 members give up their files.
One renamed log file needs no wait, because the other restores it. A log that the node itself has renamed to `.corrupt` or `.replaced` is not kept. Another model reviewed the design.

`TestDataDirectoryThatIsRenamedAndThenRemovedIsWrittenBack` was an expected failure, and now passes. `node/renameddata_test.go` also checks the shares and the log, a removal in several steps, and corrupt logs.
On 7 real nodes the finder's steps lost the key before the fix. After it, one run each of these passed: those steps, a removal after 10 s on 4 nodes, the shard directory alone, a stop right after the removal, renaming back, and one node that rejoins by itself.

The cost is that such a node is `storage_failed` instead of `rejoining` without those 4 peers, and that a lazily unmounted volume stays busy meanwhile.
A kill within 3 s of the removal still precedes the write-back. Files that others have replaced at their paths are not kept.

**Hard links, returned files and symbolic links.** Another model showed three more losses on 7 real nodes. A second model reviewed the fixes.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| `cp -al data`, a refresh, `rm -r data` | The logs kept a name, so the removal counted as a renaming, beside outdated shard files. | A log counts as removed once `/proc/self/fd` marks its opened link as deleted, also at a stop. | `TestRemovedDirectoryIsWrittenBackDespiteHardLinksToItsLogs` |
| Shard files removed while their directory or one log was renamed | The node reopened its stores without the shard files in its memory. | It keeps them unless another log is at the path. Only a stored sealing key lets it write one, so no erased share returns. | `TestShardFileIsRestoredOnlyBesideAnOriginalLog` |
| `rm -r` of the target of a symbolic link | `mkdir` fails on a dangling link. | A write-back creates the target. A start still refuses such a link, because its volume may be unmounted. | `TestRemovedTargetOfASymlinkIsWrittenBack` |

Each test fails without its fix, and the finder's script passes for each case. The cost is that a move by `ln` and `rm` now leads to a write-back and a wait, like a move to another volume.
As with a plain path, a write-back after a lazy unmount lands under the mount point. macOS still takes the first trigger for a renaming.

**Open: both logs are overwritten.** The same model ran `shred -u` on the logs of all 7 nodes. They wrote the overwritten content back and stayed `rejoining`. No fix was built, for these reasons:

- Shard files and sealing keys are in memory as bytes, but the log is not. bbolt maps the file, so the second descriptor and the map show the overwritten pages.
- `shred` overwrites before it removes, so a copy at the first sign of a fault can be too late.
- A third file is shredded with the other two. An unnamed one would escape, but adds a third write and sync to each commit.

A fix is possible: that unnamed file, or a copy of every row in memory. Both change the commit path, and there was no time to test that.
`TestLogSurvivesTheShreddingOfBothFiles` is expected to fail. It also checks that the shares are written back.

## A stop right after the removal of a symbolic link's target

A model found that the fix for dangling links missed a stop that came before the node noticed the removal. The logs were written back, the shard files were not, and all 7 nodes stayed `repairing`.
A stop now writes the shard files back after every removal of the log's copy, which costs one more read of them. `TestStopWritesBackTheShardsOfARemovedSymlinkTarget` failed before that.
The same model found that such a stop also lost removed shard files if only `log.db` was renamed. It now follows the rule of a reopening there too (`TestStopWritesBackAShardBesideARenamedLog`, which failed before).

## A removal beside a renamed keystore

That model also renamed the keystores of 7 running nodes, removed their data, and returned the keystores after the stop. The keys were lost, because the write-back opened the keystore by its path.
It now reads the sealing keys of the renamed one from memory, and erases none in that file. `TestRemovedShardsAreWrittenBackBesideARenamedKeystore` failed before the fix, which costs nothing.
