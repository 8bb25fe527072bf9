# CI failed 7 tests at 5f0d896

CI failed in its race step, although the same commit had passed locally. That local run took 65 results from Go's test cache and compiled little, so it was a lighter load. A model traced the failures.

**One was a fault of its test.** `TestSyncIsPendingUntilTheFlushEndsOrTimesOut` ended while a flush still wrote to its temporary directory. Repeated runs showed it at once. It now waits, and passed 500 runs.

**Six were tests on real processes.** The output that was kept has only the first: `no_quorum: 1 members of group 0 are voting`, with 6 nodes connected and no change of the leader, 2 minutes into the step.
A freeze of the clusters' file system for 6 s gave that message at the same line. The other 5 tests passed beside that freeze, so their cause is an inference: one stall of the machine hit the clusters that ran at that time.
A first guess was the CPU load of a cold build. With a cold cache and over 100 runnable threads, no test failed in the step's first 5 minutes. That build left 4 GB of unwritten pages on the disk that all nodes share.

The product's answer was right: a change needs 4 disks, and its outcome was reported as unknown. `.ci/run` now keeps temporary files in memory, and [runs the storage tests on the disk too](test-changes.md#temporary-files-of-ci).
That does not help against a pause of the whole machine, or against other load: with a load average above 150, 3 tests of the race step failed on refusals.
