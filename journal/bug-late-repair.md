# A late repair replaced the update key of a current shard

The simulator found it in 2 of 5,000 seeds on 97e22008 (7403572 and 7403917). A restored member repaired one shard twice.

**Cause.** After a rejoin, the retained log made an old shard file current while its repair ran. The repair's result then replaced the update key, and the next refresh was sealed to the previous one.

**Fix.** `finishRepair` discards the result for a shard that is no longer missing. If the old file later fails its check, the shard is missing again, and a new repair starts.

**Test.** `TestLateRepairLeavesACurrentShardAlone` was expected to fail, and now passes.
