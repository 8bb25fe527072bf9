# A member that fetched the log from a follower was shown as `expired`

A model found it as a tester, on real processes. Two members had links only to followers, and fetched every entry from them.
After `max_absence`, `dilmun status` showed them as `expired` and asked for an order, and some members raised `member_expired`.
Once the links returned, they were admitted without an order. The admission was right, and the status was false (M1, R3).

**Cause.** Such a member reports to no leader, so the log counts it as behind. Its peers verify which index it holds, and sent that to their own peers only.
A member that reached neither it nor one of its peers measured the absence from the log alone, and `dilmun status` believes any member with the longest log.

**Fix.** A heartbeat also passes on the indexes that its sender has heard. Only the status of an unreachable seat reads them, so no rule of admission has changed.
The indexes return to their senders, so each is limited to the sender's certified index. A false one would otherwise hide an absence indefinitely.
Letting the client believe the member's own index was not built: that index is unverified, and both sides of a partition without a quorum can have the same one.

**Cost.** A second model reviewed the design. It found two delays of the flag for an unreachable seat. On its return a seat is judged by its own proof, as before.

- A corrupt member's false index now reaches all members, and delays the flag until `max_absence` after its last claim.
- An index outlives the peer that verified it. If that peer stops and the group certifies no further tick, nobody flags the seat until the next tick. It would be admitted by that index too.

**Tests.** `TestMemberThatFetchesFromAFollowerExpiresOnlyAfterItsStop` fails without the fix, and `TestFalseHeldIndexDoesNotOutlastItsSender` guards the limit.
The tester's script passes with the fix.
