# Nodes resume while `cp` still overwrites their files

A model tester saw members lose their logs. Another model showed the loss of a key on real processes, and fixed it.

**How it showed.** The data directories of 7 running nodes were moved, and copied back over 12 s, logs last. A client created keys meanwhile.
All 7 lost their logs. After `fleet recover --from-snapshots`, 1 of 14 acknowledged keys did not sign.

**Cause.** A node took the files at its paths as soon as `shards.identity` and a keystore were there. It merged and erased its rescue copy, and voted.
`cp` then overwrote both logs in place with their state before the move. Shard files, chunks and keys are rewritten from memory, but a log is not.

**Fix.** A running node creates no log at a path to which a copy may still write, and continues on no log that a copy may still have open.

- While a log is absent, it waits without a timeout. It keeps signing from memory and keeps its rescue copy. The proof of 4 peers or a restart also ends the wait, as after the removal of the whole directory.
- It waits until the keystore, the logs and the shard directory have not changed between two attempts, which are 3 s apart.
- It replaces each returned log by a new file from the rescue copy. It removes the returned one first, so that needs no further space.

The first fix had only the second point, and waited 60 s for an absent log. A second model reviewed it: with a copy that stalled for 80 s before the logs, all 7 members lost them and needed `--from-snapshots`.

| option | verdict |
| --- | --- |
| Wait 60 s for an absent log | Any timeout only narrows the window. |
| A new inode alone | `cp` opens a later file by its path, and truncates the node's own. |
| Verify the returned log | A file that lacks only unused pages is valid, and the node would soon use those. |
| Watch the whole data directory | The node writes its audit log there while it waits. |
| Make the open files read-only | It does not stop root. |

**Cost.** After a copy, changes resume 3 s later. If both logs of a running node are removed, it rejoins instead of restoring them; if that happens on 4 or more, changes wait for their restart. A directory that is renamed back resumes as before.

**Logs that are removed in sequence.** A model tester found a further cost. A node that has lost one log closes its member, and restores that log about 3 s later. If the other log was removed meanwhile,
the node waited without a member that could sign. With the removals 1 s apart on 5 nodes, the group signed nothing until their restart; release 82e9f125 resumed by itself. No key was lost.
Such a node no longer waits for the absent logs, because it now [outlasts a copy over them](bug-copy-overwrites-running-logs.md). With less than 512 MiB free it cannot, and still waits.
Suspending the member at the first loss would keep it signing, but not one that another error has closed. `TestNodesSignAfterTheirLogsAreRemovedInSequence` failed before.

**A wrong guess** was that no node can outlast a program that overwrites the logs on which it already runs, such as a second copy. A [later fix](bug-copy-overwrites-running-logs.md) does.

**Tests.** `TestNodesWaitForTheLogsOfAnUnfinishedCopy` and `TestStalledCopyCannotWriteToTheRestoredLogs` failed before. `TestCopyIsFinishedOnceItHasEachLogAndStopsChanging` and `TestRunningNodesWithoutLogsRejoinOrWaitForARestart` cover the rule.
A stall before the last block of each log did no harm on real processes, even before the fix.
