# A member without a link to the leader fails changes

This bug is open. A model found it while it checked why 51fd311b had weakened `TestLeaderThatResignedDoesNotReturnForItsLinks`. Only the simulator has shown it.

**How it showed.** Each follower lacks the link to one other, and the leader resigns. A creation through the member that lacks the link to the successor gets `unavailable` after 30 s.

**Why the test had passed.** It always created through seat 0, which lacks the link to seat 3. The same faults, with one run for each follower as the submitter, gave:

| code | winner | creations that failed |
| --- | --- | --- |
| 82e9f125 | seat 4, or seat 2 when seat 6 submits | through seat 1, and through seat 6 |
| format 6 | seat 3 | through seat 0 |

Each failure was through the member without the link to that run's winner. So the release has the bug too, and format 6 only changed the winner.
With one cut link and no other fault, the leadership moves to a member with all links, and the creation succeeds in both.

**Cause.** A member that knows no leader sends its command to every peer. Only the leader queues it, and no peer relays it.

**Why it is not fixed.** The leader limits its queue for each sender. With a plain relay, a corrupt member could fill the share of every honest one, so a relay needs its own limit and a review of the protocol. None was built.

**Test.** `TestMemberWithoutALinkToTheLeaderCreatesAKey` selects the member after the election, and is expected to fail.
