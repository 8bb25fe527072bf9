# Lookups collapse under load, and a lagging member denies a cancellation

Two models found these on real processes, a third fixed them, and a fourth reviewed the design. Both came from fixes since 6f5d503.

**How they showed.** At 800 lookups of unused labels per second, almost all timed out, and another credential's signatures waited.
Behind a link delay of 1.5 s, a member answered the new owner's `CancelRecovery` with `permission_denied`.

**Cause.** The log decides neither [a lookup](bug-lookups-fill-the-log.md) nor [that denial](bug-stripped-cancellation.md), so each needs a current state.
For a lookup, each of the 4 members that an SDK asks called 4 members, with no limit. For the denial, a member only had to have caught up at some time.

**Fix.** A read barrier, `requests.Barrier`. The member asks its peers for their applied indexes, and refuses only when it has reached those of 3 that are in service.
All waiting requests share one query. A cancellation goes to the leader meanwhile. Lookups take at most half of a member's pending requests, and no longer count as waiting creations.

Trusting an SDK's own 4 attestations was rejected: a node cannot tell a released SDK from a client that asks one member. A limit alone would have kept the 20 calls.

One run of 15 s each, with 7 nodes and the clients on 4 cores:

| offered per second | version | lookups answered per second | median signature of another credential |
| --- | --- | --- | --- |
| 800 | 6f5d503 | 796 | 20 ms |
| 800 | before | 35 | 240 ms |
| 800 | after | 800 | 9 ms |
| 2,000 | 6f5d503 | 251 | 30 ms |
| 2,000 | before | 4 | 280 ms |
| 2,000 | after | 872 | 23 ms |

**Cost.** Two new control messages, and one or two round trips for each such refusal. A member that lags answers only once it has caught up, or `unavailable` after 5 s.

**What remains.** At 2,000 per second a third of the lookups still time out instead of getting `overloaded`, as on 6f5d503. So do a ninth of those of a used label.

**Tests.** `TestThreeLaggingMembersHideNoLabel`, `TestLookupsOfUnusedLabelsShareQueriesAndNeedOnlyThreeHonestPeers` and `TestLaggingMemberDeniesNoCancellationOfTheNewOwner` fail with the barrier disabled.
`TestLookupInTheHomeGroupAsksNoOtherNode` fails with the earlier calls. Both testers' scripts failed before the fix and pass after it.
