# A timed-out creation got `no_quorum` from 7 running members

A model found it with `TestCreationOverloadIsRefusedAndTakesNoUnclaimedKey`, under the race detector on 4 cores beside 9 busy processes.

**Cause.** Key generation outlasted the members' 30 s. The SDK [returns their `unavailable`](bug-slow-fourth-member.md#the-members-timeout) then, but did not if another member had answered `overloaded`.
It counted the timeouts as outages, and advised to bring members back.

**Fix.** An `overloaded` no longer hides the members' timeout. That has no cost.

**Test.** `TestTimeoutOfTheMembersBesideOverloadedOnesIsNoOutage` fails without the fix.

The test that showed it is unchanged, and still fails on so little CPU time, because it requires that the about 20 admitted shards are generated within 30 s.
Under the race detector it took 15 s on 4 cores, and 29 to 35 s beside a second cluster.
