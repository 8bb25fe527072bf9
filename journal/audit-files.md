# Audit files that signing cannot erase

**Problem.** All lines shared 8 files of 16 MiB. After 200 s at 4,000 signatures per second, no member had `start_recovery` or any order, and no counter showed it.
The rotation library ordered its files by the time in their names, so after a clock that had run ahead it deleted the newest: 1,569 of 3,000 lines were left in `TestFilesOfEarlierReleasesStayAndDisplaceNoLine`.
A crash also lost change lines if the audit disk stalled and their [spool](bug-power-cut-loses-audit-lines.md) failed.

## Files

| question | options | choice |
| --- | --- | --- |
| Where do changes go? | Only to a file of their own, which silently ends every alert on `start_recovery` that reads `audit.jsonl`. Or to both. | Both. It costs one more write and 2 syncs per flush with changes. |
| One file for changes and orders? | A bulk creation writes a line per key, and would erase the orders as signing did. | One series each. |
| Are changes ever deleted? | Without a bound, a credential fills the data volume. | After 64 files, which is about 4 million lines. The deletion is counted, and raises an alert. |
| What orders the files? | The clock, or a number. | A number, which a hidden file keeps when a tool moves the rotated files away. The library is gone. |
| Files of earlier releases? | They hold the only copy of their changes. | Never deleted. The last one is recognized by a first line without `sequence`, and renamed. |

For a reader that merges the members' files, each line has `node` and `sequence`, an order has the version that it follows, and `skip_changes` marks a rejoin or an overflow.
The sequence of `sign` lines starts again in each process, because a crash loses the last ones, and a continued count would hide that.

## Lines across a crash

| option | verdict |
| --- | --- |
| A spool, and snapshots that wait for it | Built before. If the spool fails, either the lines or the snapshots are lost. |
| Replay from the group's log | It needs a state from before the oldest unsynced line, so a stalled audit disk would pin snapshots and entries. No entry gives a topology that was adopted and reversed without a quorum. |
| Rows in the log store | Chosen. A wrapper adds the unsynced lines to each commit, and deletes the synced ones. |

The commit that makes a change unrepeatable thereby carries its lines. It needs no sync of its own, the member knows nothing of it, and its failure is a failure of the log store.
Each change line is written to both log files once more; that cost was not measured. A failed write of the audit file is now repeated, where it dropped the changes before.

A second model reviewed this. It required that an empty commit stays empty, and that the rows are bounded.

**What remains.** Beyond 262,144 waiting lines, changes of keys are dropped, counted and marked. A crash between the sync of a line and that of the cursor repeats the line.
