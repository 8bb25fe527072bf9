# The disk reserve never ended

A model tester found three cases on real processes. Within the reserve, one `CancelDeletion` stopped all ticks for good, a member with an empty disk could not rejoin, and the root certified no version.

**Cause.** The leader took no command and no candidate within the reserve. But members withhold their reports while a cancellation is omitted, and the log is compacted only once the absent member has reported all shards.

**Fix.** The leader also proposes what can end the reserve: rejoins, repairs, share claims, fences, applicable cancellations and candidates. A candidate's entry is free on the followers, like an order's.
The others come from the followers' budget, which now has a burst of 1/16 of the free space. The leader charges its own entries by the same rule, and so is not refused. No log rule changed. A second model reviewed the design.

| option | result |
| --- | --- |
| Followers admit each entry whose commands are valid and of those kinds | A corrupt leader can sign any number of its own rejoins and repairs. |
| The earlier budget, without a burst | By calculation, the 4,096 repairs of one member take about 50 minutes. |
| The leader derives the burst from its own disk, with entries of up to 9.5 KiB | In the simulator, the rejoined member led with an empty disk. Followers refused its entries, and 100 shards were not registered after 20 s. |
| Heartbeats carry the burst, and entries have 2 KiB unless one command needs more (chosen) | No entry is refused, with 1 KiB or with 1 MiB free. |

**Cost.** Three corrupt leaders can together take 3/16 of the free space, in each log file, before the earlier rate applies.

**Tests.** `TestCancellationWithinTheReserveApplies`, `TestMembersWithoutTheirDisksEndTheReserve` and `TestRootCertifiesVersionsWithinItsReserve` failed before. `TestReserveTakesNoOtherChange` checks the other side.
