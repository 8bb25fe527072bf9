# A member without a link to the leader was never healed

A model found these cases as a tester, by cutting the links between one member and some peers, the leader among them.

| links left | how it showed |
| --- | --- |
| 1 or 2 | `key refresh` succeeded without the member, whose earlier copy then gave the new shares (S6). Scheduled refreshes omitted it too (P7, R6). |
| 3 to 5 | `key refresh` gave a false `no_quorum`. After [another fix](bug-slow-fourth-member.md) it took 31 s, and failed in 1 of 3 runs. |
| 5, with an empty disk | The member stayed `rejoining` (E4), with a wrong remedy. |

**Cause.** Only the leader refreshes a member or logs its rejoin, and a leader that reached 5 members was never replaced for its links.
A member awaited only the seats that it heard itself, so 4 could confirm a refresh without the seventh. A member without its own quorum never rotated its key.

**Fix.**

- A member whose links have lasted 5 s replaces a leader with fewer links. Rejoining peers count.
- Such a candidate ignores the leader's heartbeats for 500 ms. In the test with 1 link, one ended each of its pre-votes. An append still does.
- A refresh request also awaits each seat that a live peer reports as live, and names it after 30 s.
- A member also rotates its key if its live leader reports a quorum. We first guessed that the election would suffice; the test showed otherwise.
- The remedy of a rejoining member names the peers that it does not reach.

A model reviewed the design. It found that a leader that had resigned or was distrusted would win again at once, so a seat's links do not count for a minute after it led.

**Cost.** Three fields per heartbeat, and one election after a link of the leader fails. The election can come a minute late, and `key refresh` may fail meanwhile.
A corrupt member can claim links, or fail `key refresh` by reporting a stopped seat as live; it could already force elections and fail that request.
It can also pose as the leader of an isolated member. A copy from that absence then holds the key that the member uses for one lifetime after its return, as after a cut during a rotation.

**Open.** If no member reaches all that run, scheduled refreshes still omit one, and its rejoin can wait (`TestScheduledRefreshHealsMembersThatNoLeaderReachesTogether`).
That takes 4 cut links among 7 members, and fewer while some are down. No single leader can serve all then; relayed exchanges were not tried.
By reading, `key refresh` also misses a member that is 3 or more links away from each of 4 others.

**Tests.** `scenario/partiallinks_test.go`. Its tests of refresh and rejoin failed without the fix. `TestLeaderThatResignedDoesNotReturnForItsLinks` guards the backoff.
