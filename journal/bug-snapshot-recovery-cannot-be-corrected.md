# A recovery from a wrong snapshot, or with wrong keys, cannot be corrected

A model tester found this on real processes. Another model fixed it, and a third reviewed the design.

**How it showed.**

- All logs were lost, and the latest snapshot lacked a chunk. The order failed. The runbook's remedy, to move `signed-snapshot` away, left all 7 members `rejoining`.
- In the procedure for a lost group, an incomplete copy, another group's copy and two swapped member keys were each accepted. The order failed after 60 s, and so did its repetition with the right input.

**Cause.** A holder made the snapshot its log before it had loaded it, or checked its group. That log outranked every other state.
A new machine that took the state under a wrong key counted as the machine that it replaces, and obeyed no further order.

**Fix.**

- A holder first fetches the missing chunks from its peers, and changes its store only once the snapshot loads.
- A member without a log checks its snapshot, and reports one that is foreign or incomplete. The command refuses an incomplete one only if no other machine can have chunks, because several incomplete copies can make a whole one.
- For a lost group, the command requires the member key of each replacement request. A machine cannot rotate that before it has a log.

A guard on the holder alone, against a roster without its key, was considered. Four adopters with wrong keys would be stuck in the same way, and cannot see the roster before they adopt it.

**Cost.** A member that has lost its log reads its snapshot once more, and an incomplete one again every 5 s. A holder decodes it twice. A lost group's order can no longer omit the key of a machine, unless that is declared lost.

**What remains.** A group that the earlier release has left in this state needs its holders' `log.db` and `shards/log-copy.db` removed.
A sole copy that lacks only roster links has [its own fix](bug-sole-copy-without-roster-links.md).

**Tests.** `TestOrderAfterAnUnloadableSnapshotTakesTheEarlierOne`, `TestWrongCopyOfALostGroupIsRefusedAndCanBeCorrected` and `TestRecoveryOfALostGroupNeedsTheKeyOfEachRequest` failed before.
