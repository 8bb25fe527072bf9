# A power cut loses the audit lines of acknowledged changes

A model found it on real processes, with ext4 on a device that drops unflushed writes. Another model fixed it.

**How it showed.** All 7 members had 26 of 45 lines for disabling and enabling a key, and none for an added credential. 2.6 kB of NUL bytes made the next line invalid JSON.

**Cause.** The audit log was never synced. A restart replays only the entries after the newest snapshot, which was durable long before their lines. An empty cursor file also discarded the last recorded topology.

**Fix.**

- A flush syncs its change lines, and then stores the cursor durably.
- A member keeps a snapshot in memory until the lines of its entries are synced, so a restart replays each entry that the file may lack. The sync alone would have left a window of 250 ms, which all members share.
- The first flush of a process removes what follows the last line break.

**Cost.** Up to 4 flushes per second take 3 syncs each, while changes arrive. No request waits for them. Sign lines cause no sync.

**A stalled audit disk.** After 5 s snapshots are stored again, because recovery depends on them, and a crash then lost the waiting lines. They now go to a spool file in the data directory first, which the next start queues.
`TestChangeStaysReplayableWhileTheAuditDiskStalls` failed before. During the stall, each snapshot after new changes rewrites all waiting lines.

**What remains.** If the spool cannot be written either, the node logs that and stores the snapshot, and a crash loses the lines. `TestChangeSurvivesACrashWhileTheAuditDiskStallsAndTheSpoolFails` is expected to fail.
Only the log entries could then keep them. Postponing the snapshot for that would let the audit disk stop rejoins and checkpoints, which `TestFailedSpoolPostponesNoSnapshot` forbids.
A file system that zeroes blocks in the middle of unsynced data can still leave an invalid sign line.

**Tests.** `TestPowerCutLosesOnlyTheLastSignLines` fails without the sync and without the truncation, and `TestNoSnapshotHidesAChangeThatTheAuditLogMayLose` without the postponement of signed snapshots.
The tester's script showed 23 of 45 lines before the fix, and all after it.

**A tester's find in this fix.** If a flush took longer than the tick period, each signed snapshot replaced the postponed one, so none was stored and `fleet checkpoint` failed.
A postponed snapshot now stays until it is stored. `TestLaterSnapshotDisplacesNoPostponedOne` and that model's script failed before.

**The spool omitted topology lines.** A model added and revoked a credential during a stall, and killed the node. Its restart compared only the newest topology with the cursor, and recorded neither change.
The spool now also holds those lines and their topology. It is written 1 s after a change of the topology if lines are still waiting, because no replay repeats such a change.
`TestReversedTopologyChangeSurvivesACrashWhileTheAuditDiskStalls` failed before, and the finder's script passes.

**A change, its reversal and a crash within that second left no line.** A model found that by reading. A change that finds unflushed topology lines now writes the spool itself, before the member stores the new topology.
`TestTopologyChangeIsSpooledBeforeItsReversalIsStored` failed before. Such a change costs the control plane 2 syncs on the data volume, and the encoding of all waiting lines. It did not run on real processes.
