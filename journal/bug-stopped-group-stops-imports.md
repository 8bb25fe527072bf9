# One stopped group stopped every import

A model tester killed one of 2 groups, and imported 10 labels of the other and one of that group. No key was stored, in each repetition.

**Cause.** A batch created no key before each of its lookups had an answer.

**Fix.** Each key proceeds by itself. Once the stall timeout has passed, a key that still gets `no_quorum` has that as its own result, and later keys do not wait again.
The call fails as a whole if the fleet has one group, or if no key of a batch has another result. A call is no longer halved if the group that it asks is down or overloaded.

**Rejected.** To end the call with an error after the other keys. Results are reported in order and 3 batches run at once, so no repetition of a long file would get beyond those.

**Cost.** A result can now be retryable without a lost shard, so the caller must check each.

**Tests.** `TestImportReservesSlotsBesideAStoppedGroup` and `TestLabelOfAStoppedGroupGetsItsOwnResult` fail without the fix.
