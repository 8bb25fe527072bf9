# A node with overwritten logs waited for rescue space

A model tester found this on real processes, as a cost of the [fix for overwritten logs](bug-copy-overwrites-running-logs.md).

**How it showed.** A backup was copied over one running node, whose rescue volume was smaller than its logs. It stayed in `storage_failed` beside 6 current peers until it got space. Before that fix it rejoined.

**Cause.** With files at its paths, a node continued only through a rescue copy, and ignored its peers' proof.

**Fix.** If it cannot write that copy, it follows the [rule for missing files](missing-files.md): with its keystore in place and a proof from 4 peers, it continues from what is at its paths.

**Cost.** As after any such rejoin, it gives no proof itself until its restart.

**Test.** `TestNodeWithOverwrittenLogsRejoinsBesideAFullRescueVolume` failed before.
