# A copy reached the second log while the node reopened it

A model tester found this on real processes, in the [fix for overwritten logs](bug-copy-overwrites-running-logs.md).

**How it showed.** One copy wrote over both logs of 4 members, of 300 MiB each, and reached the second while the node opened it. In both runs 2 nodes ended with `fatal error: fault`, and the group then needed `fleet recover`.

**Cause.** A node that had one intact log reopened it after 3 s, which is within the copy of a large log. bbolt reads the memory map of a file that it opens in a goroutine of its own, where no fault can be recovered. The third log ended with the process.

**Fix.** A node with an overwritten log opens neither until its files have not changed for 2 s. That time starts at the failure, so a log that is only damaged still costs 3 s.

**Rejected.** A rescue copy before each reopening would also cover a stalled copy, but needs the space of two logs for one damaged block.

**What remains.** A copy that stalls for 2 s can still resume at that moment. That and a kill are [one known issue](../docs/known-issues.md).

**Test.** `TestNodeReopensNoLogWhileACopyOverwritesTheOther` failed before.
