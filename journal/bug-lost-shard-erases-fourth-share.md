# Declaring a shard lost erased its fourth share

A model tester found this on real processes. Node 3 was replaced, and 3 other members lost their shard files before the new node started.
About 1 s after `fleet declare-shards-lost`, the new node erased its former machine's keystore, and every key had 3 shares.
If the former machine was on another host, both forms of the reversal were refused instead.

**Cause.** The order makes a member `current` without the lost shards. Three places took that state for "holds every share":
the successor's erasure, the receipt that `node install` counts, and the check of a reversal. So did step 5 of the manual's replacement.

**Fix.** The successor erases per shard, once it and 3 peers hold that shard and it is not lost. It keeps watching while a shard is lost.
The marker beside the kept keystore now holds the shard count of the replacement, so that a later erasure leaves reused numbers alone.
A receipt is current only without a missing shard. Members name the former machines that may hold a lost shard, and that permits a reversal.

The other users of the state erase nothing. `node drain` and `fleet wait` concern signing, which a lost shard cannot do anyway, and the leader repeats the check of `node replace` per shard.

**Cost.** In a group with a lost shard, `node install` always archives, and `status` names each seat that was replaced in that shard's epoch, even if its former machine lacked the shard.

**Tests.** `TestFormerMachineReturnsAfterItsShardsWereDeclaredLost`, `TestFormerKeystoreKeepsALostShardUntilItIsHeld`, `TestReceiptIsNotCurrentWithoutALostShard`.

**Rejected.** Postponing the whole erasure while any shard is lost is simpler, but keeps the earlier shares of all other shards on the disk for good.
