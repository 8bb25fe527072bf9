# Bug 5.3, second part: an import names no undone change

A model found it by reading. After a recovery order, a key that the lost branch had disabled was enabled again, and `import-keys` exited with 0.

**Cause.** An export held only the keys that the branch had created or named.

**Fix.** The state records the last entry that changed each key. An export also has the keys that were changed after the shared index, each with a digest of its state, owner and pending recovery.
The group compares that with its own record, and the command names each difference and fails. It restores nothing, because the owner may have changed the key again since.
A first design read the requests in the lost log. A reviewing model noted that ticks change keys too, and that entries can be compacted.

**Cost.** About 10 bytes of state per key that was ever changed, in format 4. Without a shared index, a key that was changed before the fork and again on the surviving branch is named too.

**Test.** `TestImportRestoresOrNamesAChangeOfTheOtherBranch` failed before. `TestImportNamesALostCancellationAndALostRecovery` covers a change by a tick, and one whose outcome is forgotten.

**Two later finds,** by a model on real processes. In both, the command exited with 0.

- A credential that one operator had revoked on the lost branch signed again. The command read no topology from that log. It now fails before any import, until the revocation is repeated.
  `TestRevocationOfADiscardedBranchIsListedUntilItIsRepeated` does not compile against the old code; the finder's script passes.
- A deletion that the branch had cancelled and scheduled 30 days later kept its first deadline. The digest omits deadlines, because each branch moves them. An export now has the deadline and the delay,
  and the group names a key with an earlier deadline or another delay. `TestImportNamesALostPostponementOfADeletion` and `TestImportNamesALostRestartOfARecovery` failed before.

**Not done.** Entries of earlier releases record no such index. Of their changes only the last 10 minutes are named, and the command warns of that. Without a lost log, nothing can name a change.
