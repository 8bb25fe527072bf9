# Refresh stops although 4 members reach each other

Models found these cases as testers (bug 4.3). Each broke P7.

| how it showed | cause | fix |
| --- | --- | --- |
| One link from an isolated member to a follower remained. Shares reached 433 s at an interval of 90 s. | The follower refused each plan of 4, and the leader could not invite the fifth member. | A member that reaches more members replaces a leader that reaches at most 4. A peer is live only if the link works both ways. |
| With 2 members down and one at a round trip of 1.1 s, an epoch lasted up to 82 s at an interval of 30 s. | The leader closed the plan after 1 s, and the participants refused it. | The leader waits up to 10 s for an offer that the plan needs. Later rounds may take twice as long as the last offer. |
| With that fix, a round trip of 1.6 s still gave an epoch of 37 s. | The leader had seen the slow member return from a silence, and did not wait for it. The participants had not. | After a refusal, the leader waits for every live member. |
| In simulator seed 700224 on 6f5d503, no tick took effect, so no refresh began and live members expired. | A rotation replaced the key of a report that the leader had already verified. Each tick waited longer than a member key lasted. | The leader verifies the reports again after a change of the roster, and asks again. |

## Options

The refusal of a plan of 4 keeps one corrupt member from destroying a key, so it must not depend on the leader's links.

| option | verdict |
| --- | --- |
| Do not count a member that the leader cannot reach | A corrupt leader would stop sending to it. |
| Count a member only if it reaches 3 participants | With one cut link, a corrupt leader could destroy a key. |
| Distrust the leader while refresh is overdue | It acts late, and the same kind of leader can win again. |
| Elect a better connected member | Chosen. Two sets of 4 share a member, so a leader of 4 whose plan is refused has a neighbour that reaches 5. |

A model reviewed the design. It asked for the grace period of a returning peer, for the count of members that lack no shard, and for the backoff between campaigns.

## Tests

`scenario/links_test.go`. Without the fix, 3 of the 7 link matrices failed, as did the tests of slow members and the test of ticks.
`TestLeaderThatCutsItsLinksGetsNoSealsForAPlanOfFour` passes before and after: it guards the refusal.

## Cost

Two fields per heartbeat, and one election when the leader loses links. A fifth member that sends heartbeats and no offer delays a rotation by up to 10 s instead of 1 s.
A corrupt member can claim more links and so become the leader of a group with at most 4 live members; it could already force an election.
The slow member of the real run also raised `member_omitted`, probably because its reports miss the 600 ms for which a tick waits; that was not traced.
An exchange takes 3 round trips of its slowest participant. At a round trip of 1.6 s and an interval of 30 s, that uses up the slack: one of 2 runs still had an epoch of 35 s.
A fifth member whose round trip exceeds 10 s still stops refresh while its heartbeats arrive, which raises `refresh_overdue`.

A seed replays only on its own commit, so the cause of seed 700224 was reproduced by a scripted test.

## The slow fifth member

Another model checked by reading whether this open bug (`TestSlowFifthMemberKeepsAShortRefreshInterval`) has a fix. P7 requires both a refresh in each interval, and that it heals each member that stays up.
Healing takes round trips of that member, so for each interval some round trip breaks one of the two. Counting a slow member as down keeps the interval, but leaves its copies useful.
The argument holds. It does not justify the fixed 10 s at the default interval: that limit could grow, together with the time for which participants keep the seeds of an unfinished exchange.

Now a peer whose heartbeats take more than 5 s is unstable, as after a silence, so no plan requires it. Each member measures its own link, and whoever can delay that can also cause the silence.
A second model accepted that rule. It refuted the argument above in part: offers that are sent ahead would save 2 of the 3 round trips. So the rest is a limit of this protocol, and has no fix only if one round trip exceeds the interval.

One simulated run each of 950 s, at an interval of 900 s and with 2 members down, kept the interval without an election at round trips of 4.5, 5, 5.5 and 12 s. All raised `member_omitted`.
From 5 s on, the omitted shard was refreshed about every 20 s, as for any omitted member. At an interval of 120 s, round trips of 4.5 and 5.5 s stopped refresh; a member key then lasts 6 s and a log entry takes 2 s, so a rotation invalidated the reports of each tick.
`TestRefreshOmitsAFifthMemberThatWouldMissEveryRound` fails without the rule.
