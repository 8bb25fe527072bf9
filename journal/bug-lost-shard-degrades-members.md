# A lost shard made every member report itself as degraded

A model found it by reading.

**Cause.** `Ring.LacksShares` counted a shard that is declared lost. Among fewer than 1,000 shards, each member without it then told its clients for good that it was degraded. They could no longer tell it from one that restarts.

**Fix.** Such a shard does not count, until a refresh ends its loss.

**Test.** `TestShardThatIsDeclaredLostIsNoLackOfShares` failed before. It was not run on real processes.
