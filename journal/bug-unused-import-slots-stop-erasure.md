# Unused import slots stopped all erasures of a group

Two model testers found it on real processes. While one reservation expired unused in each tick period, no deleted key lost its shares.

**Cause.** An erasure needs 5 reports that cover the last deletion. That index was one value for the group, and a tick set it to its own index before it looked for erasures.

**Fix.** From format 6, each shard has its own index, and a tick ends reservations after its erasures. Either alone is too little: the index leaves the import shard's own keys waiting, and the order lets a lagging report for one shard delay all.
The group's index stays as a floor for earlier deletions. An unused slot is erased one tick after its reservation ends.

`TestUnusedImportSlotsPostponeNoErasure` and `TestUnreportedDeletionPostponesOnlyTheErasuresOfItsShard` show the fault under format 5, and the fix under format 6.
