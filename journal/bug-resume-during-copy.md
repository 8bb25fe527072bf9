# Nodes resume while `cp` still overwrites their files

A model tester saw members lose their logs. Another model showed the loss of a key on real processes, and fixed it.

**How it showed.** The data directories of 7 running nodes were moved, and copied back over 12 s, logs last. A client created keys meanwhile.
All 7 lost their logs. After `fleet recover --from-snapshots`, 1 of 14 acknowledged keys did not sign.

**Cause.** A node took the files at its paths as soon as `shards.identity` and a keystore were there. It merged and erased its rescue copy, and voted.
`cp` then overwrote both logs in place with their state before the move. Shard files, chunks and keys are rewritten from memory, but a log is not.

**Fix.** The node waits until the keystore, the logs and the shard directory have not changed between two attempts, which are 3 s apart. While a log is absent it waits for 60 s without a change.
It keeps signing from memory, and keeps its rescue copy by the usual rule.

| option | verdict |
| --- | --- |
| Wait for both logs without a timeout | A directory that returns without a log would need a restart, which it did not before. |
| Watch the whole data directory | The node writes its audit log there while it waits. |
| Make the open files read-only | It does not stop root. |

**Cost.** After a copy, changes resume 3 s later, or 60 s if it lacks a log. A directory that is renamed back resumes as before.

**What remains.** A process cannot know that a copy has ended. One that stalls for 60 s before a log, or for 3 s within the last one, still overwrites it, and so does any write to the files of a running node.

**Tests.** `TestNodesWaitForTheLogsOfAnUnfinishedCopy` failed before. `TestCopyIsFinishedOnceItHasEachLogAndStopsChanging` covers the rule.
