# Three members in a crash loop delayed refresh

The simulator showed it when 3 members were killed 5 to 20 ms after each first vote: a shard was overdue within 33 s, at an interval of 10 s.

**Cause.** A certificate of 4 waits up to 2 s for each reachable peer's check of conflicts. A peer that had ignored one was skipped until it sent any vote, check or reply.
Each short process sent one, and its successors kept the peer reachable, so most entries waited 2 s.

Each option ran one seed per delay between the first vote and the kill, for 15 to 30 rounds of 3 s.

| option | result |
| --- | --- |
| Repeat the check at each restart | Worse: overdue with 0 to 20 ms. Each reply made the next entry wait again. |
| Await no unstable peer | Not run. A peer that returns from a partition is the likeliest holder of another certificate. |
| Await an unstable one again only after a check beyond or against the certified log | Passed with 0 to 50 ms. A second model's review found that it ignores a late reply with a conflict. |
| Also after such a reply | Overdue with 20 ms, because a reply names the candidate that both hold. |
| **The same, unless the position is on this member's candidate** | Chosen. Passed with 2, 10, 15, 20 and 30 ms. |

**Cost.** For 10 s after its return, a peer that has ignored a check is not awaited merely because it has voted or agreed.

**Tests.** `TestRefreshKeepsItsIntervalWhileThreeMembersCrashAfterTheirFirstVote` was expected to fail. `TestReturnedPeerIsAwaitedAgainOnlyIfItMayHoldAnotherCertificate` has each kind of message.
