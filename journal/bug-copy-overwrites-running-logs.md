# A copy overwrote the logs of a running node

A second model found this while it reviewed an [earlier fix](bug-resume-during-copy.md), which said that no node can prevent it.

**How it showed.** A backup of both logs was written over those of 7 running nodes, as a second `cp` does. All 7 ended in `rejoining`, and no log had the keys that were created after the backup.

**Cause.** A node holds its keys, shard files and chunks in memory, but of its logs only descriptors. Those outlast a removal, but not a write to the same inode.

**Fix.** The process keeps a third copy of the log in a file without a name, `kv.Shadow`. It gets each commit after both named files have it, and is never synced.
Once per second the node checks that both files have its last commit. After a storage error, and at a stop, it reads them whole. One that is damaged or lacks that commit counts as [missing](missing-files.md):
if both do, the node writes the shadow to its rescue copy, waits until the files stop changing, and restores them as new inodes. The keystore's counter still decides which log stays, so the right files can be copied over an empty log.

A commit now also refuses a file whose transaction ID is too high. Before, it would have built on a copy from a store with more commits.

| option | verdict |
| --- | --- |
| Read-only files | They do not stop root. The immutable flag needs a capability. |
| A write lease, which delays each `open` until the node has left the inode | Readers break it too, so a backup would wait and then end the protection. Only Linux has it. |
| File names that change with each commit | Every procedure and tool names `log.db`. |
| A named third file outside the data directory | It would outlast a kill, and then undo the runbook's removal of a forked log. |
| The rows in memory | A retained log can have 1 GB, and a node's memory is locked. |

Only the shadow was built.

**Cost.** `BenchmarkCommitWithShadow`, on one core beside other load, in ms per commit without and with it: 0.90 and 1.04, 1.70 and 1.89, 1.62 and 1.53.
A start copies and verifies the log, in 0.21 to 0.23 s per 256 MiB, and a stop reads both files. The shadow takes the space of a third log, and up to 32 MiB of mapped pages.
The node deletes it once less than 512 MiB are free, so it never causes the disk reserve.

A model tester then compared builds with and without the shadow on real processes, alternately, beside other load:

| | without | with |
| --- | --- | --- |
| 40,000 sign-ups on 10 cores: ms of CPU time each | 5.61, 5.70, 5.41 | 5.88, 5.94, 5.49 |
| their rate per second | 1,294, 1,272, 1,363 | 1,227, 1,196, 1,336 |
| their p99 in ms | 311, 332, 295 | 332, 340, 313 |
| their highest resident size in MB | 168, 165, 170 | 181, 187, 201 |
| a log of 1,059 MiB, padded with unused rows, on 2 cores: s until ready | 4.66 (the first start), 0.98, 1.03 | 1.54, 1.80, 1.75 |
| s to stop | 0.02 | 0.34 to 0.38 |
| highest resident size in MB | 1,128 to 1,131 | 1,129 to 1,133 |

That machine had a fast disk, and memory for all three files. With less, a start may wait while the device writes the shadow.

**What remains.** Without that space there is no protection. A kill in the 3 s before the rescue copy has the effect of a copy over a stopped node.
So does a new copy in the moment between the restoration and the next shadow, which lasts as long as opening the log. No test has hit that.
The tester found four gaps, now fixed: [a full rescue volume](bug-overwritten-node-waits-for-rescue-space.md), [a copy during the reopening](bug-copy-reaches-a-log-as-it-reopens.md), [shredded logs](bug-shredded-logs-are-rescued-as-they-are.md) and [an idle node's space](bug-idle-third-log-keeps-its-space.md).

**Under load.** A script ran `cp -a` of an earlier data directory 4 times over each of 4 live members, across a refresh, while a client created keys. In 2 runs all 22 keys signed after a restart.
Without the fix all 4 lost their logs, in 1 run.

**Tests.** `TestBackupThatIsCopiedOverRunningNodesLosesNoKey` failed before, on real processes. `TestCopyOverTheLogsOfARunningNodeLosesNoCommit` covers 8 timings and contents, and `TestCopyOverAnEmptyLogIsKept` and `TestShadowYieldsItsSpace` the two exceptions.

## A nearly full data volume

The shadow now moves to the rescue directory, if that volume has the space for three logs beside the 512 MiB. The move copies the log once, between two commits, at the speed of a start's copy.
`TestCopyOverTheLogsOnASmallVolumeLosesNoCommit` failed before. If both volumes are nearly full, only memory is left, which the table above rejects. That stays a [known issue](../docs/known-issues.md).

## A kill before the rescue copy

No fix was found. After the kill, the files equal those of a stopped node on which an operator has put a backup, which the runbook asks for and the node must accept.
A named third log would have to be ignored in that case, so no start could use it by itself. Naming the shadow at the first sign of a copy would shorten the 3 s to the 1 s of the check, and end neither case.
