# Bug 3.7: no replacement ends the wait of a restored member behind compaction

A model found it on real processes. Three machines were lost, and a fourth was restored from before its peers' compaction. Each `node replace` failed, and the group stayed down with 4 current shares.

**Cause.** An answer to the restart check counts only once the member has that peer's log. Pages no longer existed, and a rejoin needs 4 other members.

**Fix.** The remedy no longer lists those peers as silent, and so names the replacements. Once the check waits for nothing else, the member downloads a peer's signed snapshot and the entries after it.
It verifies them from its own roster, and accepts no state before its own last entry. It stays unproven, keeps its record of absences, and then completes the usual check.
Offering `adopt-state` instead would have cost an order that gives up nothing.

**Cost.** A crash during the download leaves a member without a log, whose remedy is `adopt-state`. A shard that was refreshed since the copy has only 3 shares; the member keeps its file.

**Tests.** `TestReplacementsEndTheWaitOfARestoredMemberBehindCompaction` failed before the fix. `TestSnapshotFetchKeepsChangesAndShardFiles` follows the remedies.
A copy of the script that passes `--abandon-log` passed once.

**A gap of the first fix.** A model that tested it found that the member took no source whose member key had rotated since its copy. Any peer's claim now starts the download, which is verified anyway.
The command also ignored the member's request while that was `catching_up`. `TestSnapshotFetchFollowsTheRotationsOfItsSources` and `TestMemberBehindCompactionAsksForAnAbandonmentWhileCatchingUp` failed before that.

**Two gaps of the second fix.** A model that tested it on real processes rebooted the 3 peers too. The restored member's old roster did not authorize them, so it answered none of their restart queries.
They waited for 4 members and named no replacement, which the command took for a contradiction. The member now answers its snapshot sources while its own check is incomplete, as a rejoining one answers anybody.

Without their reboot, `declare-intact` succeeded and nothing signed, because the order prevented the download. That now starts once signing has needed a source for 5 s, so a false heartbeat interrupts only signing that its sender could stop anyway.
The cost is a pause of that member's signing during the download. A second model reviewed both rules before they were built.

`TestRebootedPeersOfARestoredMemberAskForTheAbandonment` and `TestRestoredMemberWithAnOldRosterSignsAfterDeclareIntact` failed before. The finder's script passed once in each case.
