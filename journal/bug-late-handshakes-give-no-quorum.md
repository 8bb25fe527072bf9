# New clients of a saturated group get `no_quorum` (narrowed)

A model found it on real processes. With a healthy group on one core, 132 to 235 of 300 new clients got `no_quorum` for `GetKey`, and 175 to 294 for `EnableKey`. With 50 clients none did.

**Cause.** By reading, a listener sends its busy alert only once it has read the handshake. Until then it looks like a paused member, whose kernel also accepts the connection.

**Failed attempt.** The start of a member's TLS handshake counted as a busy alert too. In one run `GetKey` still had 51 such errors and `EnableKey` 300.
Some of those came from the members themselves, which no longer heard their peers in time.

A second attempt counted a waiting handshake as busy while another member had sent the alert. That passes the test below, and not the real case: of 300 new clients, 86 and 119 got `no_quorum` for `GetKey`,
against 56, and over 280 for `EnableKey` either way. Most had no alert from any member within their timeout. So it was not kept: only the kernel answers such a client, as it does for a paused member.

## Narrowed

A completed handshake now counts as a busy alert, until the node answers a request. So does a waiting one beside another member's alert, which is the second attempt above. `TestLateHandshakesOfABusyGroupAreNoOutage` passes.
The earlier runs may have starved their clients too: on 2 cores, calls with a timeout of 1.75 s took up to 7 s. These had 5 or 6, and the group 1.

| `no_quorum` | 300 `GetKey` | 300 `EnableKey` | 400 `Sign` | 600 `GetKey` |
| --- | --- | --- | --- | --- |
| before | 52 | 104 | 24 | 424 |
| **now**, two runs | 13, 0 | 4, 1 | 7, 0 | 84, 8 |
| failed: accepts have their own CPU budget | 8 | 0, but 259 timed out after 30 s | 15 | 262 |
| failed: no redial for 0.5 s after an alert | 0 | 0, but it took 24 s | 0 | 9 |

With their own budget, the accepts fed so many drops that the members had no time for their log. It stayed open that a client that gets no byte from any member within its timeout cannot tell them from paused ones.

## The fix

Accepts waited in one order with the key exchanges, and a dropped client dialed again at once. Now a key exchange waits for its turn after the hello is parsed, with its own budget, and the newest goes first.
One whose client has left takes no turn. After every 4, the process serves its open connections. The client gets the busy alert 0.3, 1.3 and 2.3 s after its hello, and keeps its connection. The direct dialer passes each alert to the policy, where it counts for 1.65 s.

| `no_quorum`; successes, in single runs with the group on one core | 300 `GetKey` | 300 `EnableKey` | 400 `Sign` | 600 `GetKey` | 1,000 `GetKey` |
| --- | --- | --- | --- | --- | --- |
| before | 0; 124 | 0; 300 in 12.6 s | 0; 61 | 12; 0 | 0; 27 |
| failed: a handshake starts at once while the budget lasts | 22; 106 | 119; 181 | | 352; 17 | 490; 2 |
| only if its hello is younger than 20 ms | 0; 170 | 0; 300 in 6.6 s | 0; 264 | 0; 34 | 489; 15 |
| and a poll of the network before each turn | 0; 22 | 0; 300 in 4.7 s | 0; 400 | 0; 41 | 112; 61 |
| **kept: a poll per 4 turns**, `no_quorum` in 2 or 3 runs | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | **28**, 0, **5** | 0, 0 |

The wrong guess was that the budget shows a busy process. Seven on one core never exhaust it, so their handshakes waited in the scheduler, without an alert.

`TestWaitingClientHearsOfTheNodeAndKeepsItsConnection` and `TestNewestHandshakeWhoseClientWaitsGetsTheTurn` fail with the drop and the old order, and `TestMembersWhoseHandshakesWaitAreNoOutage` without the dialer's report.

**Still open:** with 600 at once a few clients hear from no member, probably because their connections are still in the kernel's backlog. The runs before the change had no `no_quorum` up to 400 either,
so on real processes only the gain in successes is established. `TestNewClientHearsOfTheNodeBehindAFloodOfDials` is expected to fail.

## An eviction could lose its alert

`TestWaitingHandshakeEndsWithAnAlertAtItsEviction` failed in CI with the race detector, and then in 30 of 3,000 runs. The eviction woke the waiting handshake, which closed the socket before the alert was sent.
The alert now comes first, and 3,000 runs passed.
