# A member without a link to the leader fails changes

A model found it while it checked why 51fd311b had weakened `TestLeaderThatResignedDoesNotReturnForItsLinks`. Only the simulator has shown it.

**How it showed.** Each follower lacks the link to one other, and the leader resigns. A creation through the member that lacks the link to the successor gets `unavailable` after 30 s.

**Why the test had passed.** It always created through seat 0, which lacks the link to seat 3. The same faults, with one run for each follower as the submitter, gave:

| code | winner | creations that failed |
| --- | --- | --- |
| 82e9f125 | seat 4, or seat 2 when seat 6 submits | through seat 1, and through seat 6 |
| format 6 | seat 3 | through seat 0 |

Each failure was through the member without the link to that run's winner. So the release has the bug too, and format 6 only changed the winner.
With one cut link and no other fault, the leadership moves to a member with all links, and the creation succeeds in both.

**Cause.** A member that knows no leader sends its command to every peer. Only the leader queues it, and no peer relays it.

**Fix.** A follower that knows the leader relays the client requests that a peer sends it (`member/relay.go`). There is no new message.
The leader limits its queue for each sender, so with a plain relay a corrupt member could fill the share of every honest one. A follower therefore relays 64 requests per peer and 250 ms.
The leader drops a command 2 s after its last repetition, so 3 corrupt members hold at most 1,728 of a follower's 4,096 entries.

**Review.** A second model accepted the design, on the condition that only a request that fits the leader's queue is relayed, without other fields, and only from an authorized peer.
It noted that a request can pass between two followers with different stale leaders, within that limit, until their terms converge. Other commands, such as a repair's, are not relayed.

**Test.** `TestMemberWithoutALinkToTheLeaderCreatesAKey` selects the member after the election. It was an expected failure. No test covers the limit.
