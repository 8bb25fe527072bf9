# One group's outage caused refusals in another

A model that tested the clients found it on real processes, also in 6f5d503. Group 0 was down, and an agent kept looking up labels whose home is group 1 and whose keys are in group 0.
With 3 paused members in group 1, it then refused 7% of the reads of that group's keys. Up to 44% of the lookups got `overloaded`.

| cause | fix |
| --- | --- |
| The lookups used up the client's failovers for group 1, and their `no_quorum` marked its members as failed. | Creations and lookups have their own budget, and that error marks no member. |
| A member waited for group 0 for as long as its caller did. | It gives up after 7/8 of the caller's remaining time. |

`TestOutageOfAnotherGroupPreventsNoFailover` failed before the fix, and `TestWriteReportsNoQuorumBeforeItsCallersDeadline` covers the second rule.
The finder's script passes; 2 of its 495 lookups still got `overloaded`.

**A tester's find in this fix.** Such lookups still used up the failovers of other lookups. A failover from a member that ignores probes may now use the group's ordinary budget.
`TestLookupLeavesPausedMembersDuringAnOutageOfAnotherGroup` failed before, and the tester's script passes.

**A distant client** still got `overloaded`, as another model found at round trips of 150 ms. Both tests failed before; no real processes were run with that delay.

| cause | fix | test |
| --- | --- | --- |
| An eighth of the timeout is less than the 3 round trips of a new connection. | The member gives up after 2/3. | `TestDistantClientLearnsOfTheOutageOfAnotherGroup` |
| A member "ignored probes" after 100 ms, so every distant one did, and the lookups used up the ordinary budget. | It takes 300 ms. | `TestLookupsOfADistantClientLeaveTheFailoversOfOtherCalls` |

The cost is that a lookup waits 1.17 s instead of 1.53 s for another group that has no quorum.
