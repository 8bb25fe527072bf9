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

**No member reaches all.** That takes 4 cut links among 7 members, and scheduled refreshes then omitted one member for ever. Leaders now take turns.
Heartbeats carry sets of links instead of counts. A member with a link that the leader lacks replaces it at once if it has the leader's links too, and otherwise after 1 to 1.6 turns.

| option | verdict |
| --- | --- |
| Relay the exchange, the rotation and the rejoin through a peer | Not built. It would also serve `key refresh`, but needs routes and end-to-end authentication. |
| A former leader rests for 2 turns | A model's review refuted it: 3 other candidates can take turns for ever. |
| **The wait is shortest for the seat that no leader has reached for the longest time** | Chosen. Members need not agree on that seat. |

Two faults showed with 4 candidates. Members that saw the omission replaced the leader every 20 s, as before, so no turn ended; they now leave a missing link to this rule.
And of two members that campaigned at once, the first led for a second, which counted as its turn; a seat is now covered only after half a turn.
In one run each of 3 intervals, the member with one link then had its leader at least every 70 s at an interval of 120 s, and every 320 s at 600 s.

The changed elections made `TestFourMembersSwitchEpochsTogetherBesideThreeLossyOnes` fail: `member_omitted` lasted 20 s after an omission, also once that had been repeated. It now ends with the repetition.

**Limits.** A member that has restarted has forgotten the omissions, and refreshes at the even pace in its first turn. `member_omitted` lapses while the member's neighbour leads.
By reading, `key refresh` misses a member that is 3 or more links away from each of 4 others.

**Tests.** `scenario/partiallinks_test.go`. Its tests of refresh and rejoin failed without the fix. `TestLeaderThatResignedDoesNotReturnForItsLinks` guards the backoff.
