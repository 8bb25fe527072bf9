# The status omitted a file that stopped key generation

A model tester found this on real processes, as the cost of an earlier fix.

**How it showed.** After a recovery order, one node could not read the file of the next new shard. The group generated no keys, and the status showed 7 current members without an alert.

**Cause.** The member only logged why it offered no update key.

**Fix.** It raises the alert `key_generation_blocked` with the file's name, until its next attempt succeeds. The text of `no_capacity` is a result of the log, which does not know the cause, and is unchanged.

**Cost.** None.

**Test.** `TestStatusNamesTheFileThatStopsKeyGeneration` failed before.
