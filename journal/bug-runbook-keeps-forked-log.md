# The runbook's step that discards a forked log keeps it

A model tester found it on real processes. Another model fixed it.

**How it showed.** After the step, the node logged that it restored `log.db`, and had its former log again.

**Cause.** The step was older than the second copy of the log. The tests removed both files, by their own list.

**Fix.** The step names `shards/log-copy.db`.

**Tests.** `TestRunbookDiscardsTheLogOfABranch` takes the files from the page, and failed before. It runs the step without a fork. The test of the recovery from snapshots takes its commands from the page too.
`TestEachCommandAndFlagOfTheRunbookExists` checks the names in the other procedures, whose tests have their own copies of the commands.
