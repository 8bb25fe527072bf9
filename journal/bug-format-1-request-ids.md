# Bug 3.9: request IDs of release 51e2c67

[A later design](endorsed-steps.md) has replaced what this page describes.

A model found both faults by reading, and another showed them on real processes.

**A stopped group blocked the others.** A home group's members kept the other groups' lists of old request IDs only in memory.
After a restart they served no caller's request ID until every old group had a quorum.
The lists are final, so each member now stores them in `format-1/` in its data directory, under a digest. A damaged file is fetched again.
A member that has lost its disk still needs the other group, but its peers answer in its place. The cost is about 40 bytes per old creation.

**A smaller count was no `conflict`** if it ended on a batch boundary. The release did not record a call's count, so the node now checks that no further batch exists.
It skips that for a request that names a group: that is how the released client asks for one batch, and the two cannot be told apart.
A caller who used `ID` and `ID#1` for creations of its own, with 16 keys or more, must now name the group for both.

**Tests.** `TestRestartedGroupNeedsNoOtherGroupOfFormat1` and `TestRequestIDOfFormat1ConflictsWithASmallerCount`. Both scripts and their controls pass.

**What remains.** If batch 0 of an old call never got keys, its ID counts as new, although later batches may exist. `TestRepetitionReturnsABatchOfFormat1WithoutBatch0` shows it, and is expected to fail.
A lookup of `ID#1` is possible if each home stores all lists. It was not built, as a reviewing model advised: that batch can be missing too, and the retry of a call that failed as a whole would become a `conflict`.

An SDK of 51e2c67 on upgraded nodes has [a file of its own](bug-bulk-request-id-conflicts.md).
