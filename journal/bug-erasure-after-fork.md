# Bug 5.2: a deletion after a fork erases another user's key

A model found it by reading, and showed it on real processes. Four members acknowledged a key, and were restored from copies and rebooted.
The group gave the same slot to a second key. Its deletion erased the slot, so `import-keys` restored the first key as `deleted`.

**Cause.** A slot was erased once all keys that this branch knew in it were deleted.

**Fix.** A shard now has an erasure hold: for 30 days of running time, the slots that were free at the last shared entry are not erased. It starts at a recovery order,
or at a tick in which a member suspects a fork. A member does so while it raises `log_conflict`, and after a restart check in which 4 members lacked a proof.
It stores the latter, and passes it on in its answers, until a tick has recorded it. The hold reaches back to the lowest index that a seat has reported, so no creation waits for that tick.

**Wrong guesses.** The first design marked slots only at an order, and erased once all 7 seats had reported. In the script there is no order, and all 7 report on the surviving branch.
Discarding the spare keys would need no hold, but each power cut would waste shards, and one corrupt member could exhaust their number.

**Cost.** A power cut of 4 hosts looks like their restore. Keys in the slots that were then spare keep their shares until 30 days after it, although they are `deleted` and sign nothing. [New keys now avoid those slots](bug-power-cut-postpones-erasure.md).
One corrupt member can prolong a hold. The alert `erasure_postponed` shows each such case. Reports and restart answers have one more field, in format 4.

**Test.** `TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch` and `TestErasureOfASlotThatAnotherBranchMayUseIsPostponed` failed with the hold disabled.
`deletion_before_import_erases_other_key.py` and its control pass, once each. No test covers the hold that `log_conflict` starts.

**Open.** The slot is still erased if the import comes after the hold, or if no member has noticed the fork: after a restore that includes the witness, or before the branches of corrupt members meet.
A hold without an end, or for every slot, would give up erasure. `TestDeletionBeforeAnImportErasesNoKeyOfTheOtherBranch` is expected to fail.

A second model checked this argument that no fix exists. Both keys are the slot's secret plus a public tweak, so the shares of one are shares of the other.
After an unnoticed fork, each member has the disk and the messages of a run without a fork, in which the next refresh must erase them. After a noticed one, it has those of a run without a lost log, until the import.
Choosing slots by a hash would only lower the odds, since the surviving branch assigns every slot in the end. The same holds for a deletion that only the lost branch cancelled.
