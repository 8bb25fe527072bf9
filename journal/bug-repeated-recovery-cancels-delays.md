# A repeated recovery order cancelled every pending delay

A model tester found this with real processes.

**How it showed.** A node rebooted after `fleet recover` was stored, and before the log had it. The runbook's repetition then cancelled all pending deletions and owner recoveries, although no log was lost.

**Cause.** The log took any gap in the serials for an order that it would never see, and so for a lost branch. But the skipped order was in the same document.

**Fix.** From log format 6, the log unites the skipped orders' lost logs and shared indexes with the last one's. A missing or concurrent order still counts as a loss.
The first design also awaited the seats that a skipped order had abandoned. A second model's review noted that a quorum of 4 may need such a seat, and the last order already abandons all that it does not name.

**Cost.** None.

**Test.** `TestRepeatedRecoveryOrderOnlySuspendsADeletion` failed before the fix.
