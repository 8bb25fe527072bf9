# A shard with 3 shares blocked the printed abandonment

A model that tested the recovery orders saw it twice. The remedy printed `node replace --abandon-log`. Those orders ended the restart check but never applied, so the new machines stayed `rejoining`.

**Cause.** A replacement applies only once 4 other members hold every shard, because the former machine may have the fourth share. The remedy did not check that, and no command could force a pending order.

**Fix.** If all other members run and a shard still lacks 4 holders, the remedy names it, and the orders that give it up: `node declare-lost` and `node replace --force`. So does a leader that is already blocked.
Those commands now also force a pending replacement. Skipping the check for every abandonment would have been simpler, but would give up keys without saying so.

**Cost.** Three more orders, which exit non-zero without a quorum. The members that lack the shard stay `repairing`, so the status counts no quorum although the other shards sign.

**Tests.** `TestPrintedAbandonmentAppliesBesideAShardWithThreeShares` and `TestPendingReplacementOfALostNodeCanBeForced` fail without the fix. Both sequences of orders ran once on real processes.
