# Bug 3.8: a group that never starts fails every order

A model found it by reading, and another showed it on real processes. After the enrollment of a group whose machines never ran, each order exited with 1, no replaced node could be installed on its machine, and no later group created a key.

**Cause.** Nothing told such a group from one that is cut off and signs for a revoked credential.

**Fix.** Before its first key, an added group has the log of group 0 record its start, and then logs the topologies of 4 members that report the record.
So an order needs no group for which 4 members of group 0 have logged the order and no start. An order for that group's own members still needs it.
A reviewing model showed that a key is no evidence of the record, because one corrupt member can create it. So each member stores that it has seen the record.

**Cost.** A command and a state field of log format 4. A member of an added group that loses its disk needs group 0 once before it takes part in a creation.
The old failure returns after a recovery order in group 0, or if anybody who reaches its API port records a false start. An unnoticed restore of 4 of its disks can lose a record, and an order can then skip a group with keys that is cut off.

**What remains.** A group that a release up to 6f5d503 enrolled can have keys without a record, so every order still needs it. `fleet wait` and `key list` need every group too. `TestOrderSucceedsBesideAnUnstartedGroupOfARelease` is expected to fail.
A reviewing model checked the argument: while fewer than 4 of its members answer, such a group looks the same as one that is cut off and signs for a revoked credential.

A model later found more refusals. `fleet checkpoint` failed until group 0 had the enrollment; a log without it now counts as one without the start (`TestHandoverNeedsAnUnstartedGroup`).
Every order needed the group after `declare-lost` and `readmit` of one of its members; a readmission no longer counts (`TestLaterOrderSkipsAnUnstartedGroupAfterAnUndoneOrderForItsMember`). Both tests failed before.
Orders still need the group after a replacement in it, because a confirmation lets the hosts erase the former machine, and after a recovery order in group 0, which may have lost the record.
A reviewing model checked that no fix exists for the latter. A withdrawn replacement no longer counts, though `fleet push` fails until the group shows that it has not applied it. No fix was tried for a member that is declared lost.
`TestOrderSkipsAnUnstartedGroupAfterARecoveryOrder` is expected to fail for an adoption in group 0, and while a member of the unstarted group is declared lost.

**Tests.** `TestOrderSucceedsBesideAGroupThatNeverStarted` failed before the fix. `TestLateGroupAppliesTheOrdersThatSkippedIt` is new. The script passed once, and so did a creation in a third group beside an unstarted second one.
