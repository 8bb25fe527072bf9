# An idle node's third log kept its space

A model tester found this on real processes, in the [fix for overwritten logs](bug-copy-overwrites-running-logs.md).

**How it showed.** Another program filled the volume of an idle group with a retained log. All 6 members raised the critical alert `disk_reserve` until the next change, although their third logs held more than the reserve. That change succeeded.

**Cause.** Only a commit measured the free space.

**Fix.** The check that runs once per second does too, unless it finds a log missing or overwritten.

**Cost.** One `statfs` per second.

**Test.** `TestShadowOfAnIdleStoreYieldsItsSpace` failed before.
