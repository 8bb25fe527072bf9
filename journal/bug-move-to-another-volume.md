# A running node outdated files that were moved to another volume

A model found it by reading the [fix of bug 1.5](bug-running-node-loses-files.md), which caused it. Discarding the old volumes of 4 such members lost the keys.

**Cause.** Such a move is a copy and a removal. The node wrote the files back and resumed, and its next refresh erased the sealing keys of the moved shard files.

**Fix.** After a write-back, a node resumes only when 4 peers have reported for 2 s that they hold every shard, and have written nothing back. Its own heartbeats are then marked until it restarts.
The fourth member to notice a removal finds the other 3 silent or marked, so discarding every old volume loses at most 3 disks. The same rule replaces the unconditional wait after a full disk.
`log.db` alone is exempt, because its copy restores it. Another model reviewed the design.

**Rejected.** Always waiting for a restart: in the releases, a removal on one node needs no operator.

**Tests.** `TestFilesThatAreMovedToAnotherVolumeStayUsable` failed before. A tester's script that moves 4 nodes with `mv` passes with full and with healthy volumes.

**Cost, and open.** Without those 4 peers the node waits for its restart, which departs from P9 (`TestGroupResumesAfterARemovalOnFourMembers`).
For refresh and changes there is no fix, as the second model confirmed. A backup followed by a removal gives the same events as a move. If 4 such members resume, P7 makes them refresh, and P3 makes the copies useless.
A waiting node could keep signing from memory, like one that is cut off. That was not built.

**Limits.** A restart on the old volume, also after a crash, counts as the operator's choice of it. A refresh between the copy and the removal outdates the copy, as it must any backup.
A waiting node has no roster, so it accepts heartbeats on their TLS certificate alone, and a corrupt or replaced machine can be one of the 4.

## Partly open: earlier shares stay on the old volume

A model moved the files of 4 running nodes, restarted them on the new volume and refreshed a key. The files that they had written back still signed with the earlier epoch, against P3.
`TestMoveLeavesNoEarlierShareOnAnUnmountedVolume` is expected to fail. The remedy says to shred that keystore, which is no fix. Another model checked this argument:

- The node must write the files back, and cannot erase them when it stops. A move and a removal give it the same events, and after a removal those files are its only shares.
- Sealing them with a key on tmpfs would lose them at a reboot.
- The restarted node cannot reach an old volume that is unmounted, or hidden by the new one.

**Fix for an old path that stays reachable.** The node records the keystore that it wrote back beside its witness: the path, the file's inode and time, and a digest of its keys.
The next process erases that file once it is current and has synced its own files. It does so only if the file is unchanged, unlocked and not its own, and if its own keystore had exactly those keys at its start.
Without the last condition, a group that restarts on older backups would erase the only keys of a later shard. Another model read the change, and asked for the sync.

`TestMoveLeavesNoEarlierShareOnTheOldVolume` was an expected failure, and now passes. `node/writtenback_test.go` covers the conditions.
A move of 4 real nodes left 4 keystores before the fix, and none after it. A restart on the old paths, and a refresh between the copy and the removal, erased nothing. Each ran once.

Another model showed on real processes that a moved node which caught up, and was restarted before it was ready, left the old keystore: its keys no longer matched the record.
A node that matched at its start now stores its own digest when it stops (`TestMovedKeystoreIsRecognizedAfterARefreshAndAStop`). Storing only the match was rejected, because an older backup could be restored before the next start.

The old keystore also stays after a reboot, which removes the record, if a shard changed between the copy and the first start on the new volume, and if the node is killed between a later change and becoming ready. The cost is that the old volume is no backup once the moved node is current.
