# The refresh after a replacement voids the fourth share

A model found it on real processes. Three members lost their shard files before a new machine had repaired. After the reversal, one shard had only 3 shares.

**Cause.** A replacement marks every shard for an early refresh, which began at once. It made the former machine's intact share obsolete while the seat had no other.

**Fix.** That refresh waits until a new machine has repaired the shard. It does not wait if the order says that the former machine was declared lost, or abandons its log.

**Wrong guesses.** The first design waited for every vacant seat. A reviewing model showed that successive replacements could then leave 4 former machines with shares of one epoch.
The first build also waited for abandoned machines, which `TestSnapshotFetchKeepsChangesAndShardFiles` refused.

**Cost.** A replaced machine's share stays valid until that repair, `key refresh` or the schedule, and the early refresh after another member's repair waits too. P7 still holds.
A scheduled or requested refresh during the vacancy voids the former share, as P7 requires.

**Tests.** `TestFormerMachineKeepsItsShareUntilItsSuccessorHasOne` failed before the fix. `TestVacantSeatPostponesNoRefreshAfterAnotherReplacement` and `TestReplacementOfALostMachinePostponesNoRefresh` cover the limits of the wait.
