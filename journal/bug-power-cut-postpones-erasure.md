# A power cut postponed the erasure of deleted keys

A model found it by reading the [fix of bug 5.2](bug-erasure-after-fork.md), which caused it. After a reboot of 4 members, the next 8,000 keys of each curve took held slots,
and kept their shares for up to 30 days after a deletion. So did the keys of the last tick before it. Each further reboot started the 30 days again for all of them.

**Cause.** A power cut looks like a restore, and a lost branch may use any slot that was spare. A shard had one hold, whose end each report overwrote.

**Fix,** in log format 4. Another model reviewed the design.

- A creation takes held slots last. If only those are free, it waits up to 1 s for a new shard. The next one is generated when half of that is used. Held slots are ordinary ones again after 30 days.
- A report of a reboot names the member's certified index before it. A lost branch has that entry too, so earlier keys are not held. The member repeats its report until a hold has started at or before that index.
- A shard has a list of holds, each with its own end.

**Cost.** The first creation of a curve after such an event waits for a shard. That adds up to 8 beyond `spare_shards`. Without that bound, a corrupt member could exhaust the shard numbers.

**Tests.** `TestPowerCutPostponesTheErasureOfNoKeyFromBeforeOrAfterIt` and `TestLaterForkReportRenewsNoEarlierHold` failed before. `TestForkReportsCauseABoundedNumberOfNewShards` covers the bound.

**A tester's find in this fix.** If the leader survived the reboots, the hold began only at the next periodic tick, and covered the keys of up to 30 s. Another model showed that on real processes.
A heartbeat now asks for that tick, at most once in 10 s. `TestKeyAvoidsHeldSlotsAfterARebootThatKeepsTheLeader` failed before, and the finder's script passes.

**Rejected.** Generating the shard at once: the reboots in `TestOutageOfEightDaysExpiresEveryMemberUntilOneOrder` added so many that their overdue refreshes took too long.
Erasing only the tweak: it follows from the key's name and the slot's public key. Refusing creations until there is a new shard: generation needs all 7 members.

**Open.** If no shard can be generated in time, a new key takes a held slot (`TestFirstRefreshErasesAKeyThatWasCreatedAfterAPowerCut`). A member that misses the first tick can start a second hold, which covers the new shard.
The members have the same disks and messages as after a restore, where erasing that slot would destroy an acknowledged key.
With a member down no shard can be generated, so either the creation is refused, or its deletion erases late, or it may erase the other branch's key. A second model checked this argument.
