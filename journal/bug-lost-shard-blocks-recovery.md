# A lost shard blocked every recovery order

A model tester found this on real processes. After `fleet declare-shards-lost` and a power cut, `fleet recover` refused to continue without a silent member, because the lost shard had fewer than 4 holders.
Only `--allow-no-shares` continued, and that waives the check for every other shard too.

**Cause.** The share survey did not know lost shards.

**Fix.** It counts every surveyed member for a shard that is declared lost, unless an uncertified record shows that the shard has 4 shares again. The command and the members read that one result.
The order erases no share, so a silent member can still return with the fourth.

**Test.** `TestRecoveryOrderNeedsNoHolderOfALostShard`.
