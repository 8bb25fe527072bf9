# A slow fourth member gave a change a false `no_quorum`

`TestRefreshWithEachSetOfThreePaused` failed in CI, and a model traced it. `RefreshKey` got "fewer than 4 members confirmed the same result" from 4 current members.

**Cause.** While a call waits for a fourth member, it asks the other 3 again every 250 ms. It took 35 responses as proof that the members disagree, whoever had sent them.
So any change failed if exactly 4 members ran and one answered 3 s after the others.
The [wait for stalled members](bug-slow-disk-prevents-healing.md) made that gap common: one member still waited for 3 paused peers, and the 3 that had just resumed did not.
In 335 traced calls of that test, the two largest counts were 31 and 36. Both had the members of the failure in CI: 3 answered from 2.2 or 2.6 s on, and the fourth at 4.7 s.

**Fix.** Members count as disagreeing only once each usable one has also responded 5 times. `routing.Run` serves the Go SDK, the agent and the nodes.

**Cost.** If the members really disagree, and another answers probes but no request, a change fails after 35 s instead of about 3 s. Released SDKs keep the bug.

**Test.** `TestWriteWaitsForASlowFourthMember` gives the same error without the fix.

**A stalled fourth disk** still gives `no_quorum` (`TestChangeWaitsForTheStalledDiskOfAFourthMember`). A model argued that a stall of 2.1 s and a dead disk look the same when a change without a quorum must be refused.
Another model checked that. It holds, but such a member does differ from a paused one, because it answers probes. Counting it would move the refusal beside a dead disk from 2 s to 35 s, which was not built.

## The members' timeout

Another model found that `key refresh` beside one stalled member ended after 30 s with "3 of its 7 members are reachable". Each member's `unavailable` counted as its outage.
A change that has kept its quorum for those 30 s now returns the members' error, which names the seat. That has no cost. `TestTimeoutOfTheMembersIsNoOutage` fails without it.
The first version still returned the `no_quorum` of a member that was cut off, as a third model found. The test now has such a member.
