# A lost cancellation erased a key (partly fixed)

A model found it by reading, and a test of the log's state showed it. A deletion was pending, and only a lost branch had its cancellation. After the recovery order the deletion completed, and the next refresh erased the key.

**Cause.** The erasure hold covered only slots that were free at the fork, and an import changed no known key.

**Fix.** The entry of a recovery order holds each pending deletion for 30 days of running time. The key is deleted on time, but keeps its shares.
An import makes it `disabled` if the other branch cancelled that deletion, and names it. A cancellation ends the hold. A second model reviewed the rule before it was built.
It then found that a log from before the scheduling counted as a cancellation. Comparing log indexes corrected only that case (`TestImportOfALogFromBeforeADeletionDoesNotCancelIt`).

A third model then showed two faults on real processes. A long lost branch cancelled a deletion that was scheduled after the fork, and a branch that had replaced a delay of 5 minutes by one of a year left the key deleted.
The state now identifies each scheduling by its entry and deadline, and the export must list that ID as cancelled. A later deletion of the lost branch takes over, with its whole delay. The second model reviewed this rule too.
`TestImportOfALongerBranchCancelsNoDeletionBetweenTwoOrders` and `TestImportRestoresADeletionThatTheLostBranchPostponed` failed before.
An import only names the cancellation of a request that the two branches applied separately.

**Cost.** Those keys are erased later, and a quorum of operators can undo their `key_deleted`. Format 4 has two more fields.

**Test.** `TestImportRestoresAKeyWhoseDeletionTheLostBranchCancelled` fails without the hold.

## Four more ways to lose the cancellation

Models found the first by reading, and showed the others on real processes. Another model reviewed these rules of format 4 before they were built.

| how it showed | fix | test that failed before |
| --- | --- | --- |
| 4 disks were restored without an order. No hold began, and the key was erased. | A tick that reports a possible fork holds each pending deletion. An import also cancels a pending one without a hold, by its ID. | `TestImportRestoresACancelledDeletionAfterAForkWithoutAnOrder`, `TestImportRestoresACancellationAfterAnUnnoticedFork` |
| An earlier release had applied the cancellation, or 16 schedulings followed it. | A held deletion that the log cannot list counts as cancelled, if that log goes past the hold's shared index and no longer has it. | `TestImportRestoresACancellationOfAnEarlierFormat`, `TestImportRestoresACancellationBeforeManyLaterDeletions` |
| The import of another branch had replaced the deletion. | The hold remembers the replaced IDs. | `TestImportRestoresACancellationAfterTheImportOfAnotherBranch` |

It was a wrong guess that such a hold lets a corrupt member postpone an erasure for good: a report renews no hold of a deleted key.
The reviewer found that a hold in a full shard raised no alert. `TestForkReportsPostponeAnErasureByOneHoldAtMost` covers both.
The finder's scripts pass, once each. On real processes, a restore of 4 disks lost the key before the fix, and not after it.

**Cost.** A key whose deletion is pending at a power cut is erased up to 30 days later, and one corrupt member can cause that for every deletion.
Where an import cannot know, it keeps the key as `disabled`, and names it. So a shorter log after a longer one of the same branch undoes that branch's later deletion.
A log that ends between the shared index and a scheduling from before format 4 undoes that too, as does an older and longer branch.

**Open.** If an earlier release also ran the recovery, there is no hold, and the import only names the key (`TestImportRestoresACancellationAfterARecoveryOrderOfAnEarlierFormat`).
Neither state then shows whether the deletion precedes the fork. Cancelling it anyway would undo every pending deletion from before the upgrade at the import of any old log. That was not built.

## An import undoes a deletion of an earlier release (partly fixed)

A model showed this cost on real processes. Release 6f5d503 scheduled a deletion after a restore, and the upgrade rebooted 4 machines, which held it.
The import of the lost log made the key `disabled`, even from `deleted`, although nobody had cancelled the deletion.

An earlier release stores no index of a scheduling, and forgets a cancellation after 10 minutes. A deletion from before the fork, whose key the lost branch restored and enabled, then leaves the same two states.
A rule that asks for evidence of the cancellation would erase that key without naming it, which is worse. Another model checked this argument, and found that it holds for the states only.

**Fix,** in format 4. The export lists each key with a `CancelDeletion` in the retained entries, or with a remembered change before them.
A key that is not listed keeps its deletion if the list provably reaches back to the fork. There are two proofs:

- The lost log has compacted nothing.
- Both branches certified one member key at the same group time, and the lost log has forgotten no request since. Format 1 does not record what it forgets, so a group of 51e2c67 lacks this proof.

A log that has applied an import gives no proof. Another model reviewed the rule before it was built.

**Tests.** `TestImportKeepsADeletionThatTheLostLogProvablyDidNotCancel` fails without the fix.
`TestImportRestoresALegacyCancellationWhateverTheLostLogRetains` fails without the comparison of the times, without the bound on forgotten requests, and without the remembered changes.
On real processes, 6f5d503 scheduled the deletion after a restore, and the upgrade rebooted all machines. The key became `disabled` before the fix, and stayed `pending_deletion` after it. With a lost cancellation it became `disabled`. Each ran once.

**Cost.** Each part of an import has up to about 320 more bytes, and 10 for each listed key.

**Failed attempts.**

| idea | why it would erase a key whose deletion was cancelled, or prove nothing |
| --- | --- |
| Trust the retained entries alone. | They reach back to the fork only if a member was stale. After a restore of older disks, the cancellation can be compacted. |
| Compare the log's base with the index of an order or a hold. | That index can belong to a later fork, as it does in this bug. |
| Prove a shared tick by `EntryTimes`. | The reviewing model refuted it: a record has the time of the last tick, and an outage shifts all times. |
| Prove a shared entry by the indexes that seats reported, or by a creation at the same index. | Two branches can repeat both. |

**Open.** A lost branch that has forgotten a request since the last shared member key gives no proof. With hours between rotations, that is each busy branch of over 10 minutes.
Take a backup, a cancellation, a compaction, a member that then stops, and a restore of the backup. Unless a key was rotated or created between the backup and the compaction, the lost log and the group's state are those of the bug's history.
There the command still makes the key `disabled`, fails, names it, and says to schedule such a deletion again.
`TestImportKeepsADeletionThatAnEarlierReleaseScheduledAfterTheFork` has both histories without a proof, and is expected to fail for this one.
