# The rescue copy had shredded logs

A model tester found this on real processes, beside the [fix for overwritten logs](bug-copy-overwrites-running-logs.md).

**How it showed.** After `shred -u` of both logs of 4 running members and a restart, the group needed `fleet recover`. After `rm` it continued.

**Cause.** A node verified only the logs that were still at their paths. It copied any other from its descriptor, although its third log was intact.

**Fix.** It verifies each log before it copies it, and takes the third log instead of one that lacks the last commit.

**Cost.** One more read of each log per rescue copy.

**Tests.** `TestShreddedLogsOfARunningNodeLoseNoCommit` failed before. `TestShreddingOfEveryDataDirectoryNeedsNoOrder` uses real processes.
