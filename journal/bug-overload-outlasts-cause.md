# Overloads and outages that outlast their cause (bug 4.13)

A model collected these from this journal. Each was run again at fe4df4c or later, most with `scripts/benchmark/overload.sh`, on a group with 2 cores. The table is from before the fixes below.

| case | result in 3 runs | verdict |
| --- | --- | --- |
| 4 members killed under 120 SDKs | From 2 s after the restart, 0 refusals in 4 runs on one machine. On another, 65 to 174 (6f5d503: 0 to 15), whose host delayed those runs 12 times as much. | Repeats on a disturbed host |
| The agent's gRPC at 10 times the capacity | Goodput 30 to 35%, and 399 to 36,405 timeouts. 6f5d503 had 24 to 29%. | Open, untraced |
| `key refresh` under ECDSA at 60% load | It took 2 s, and refused 0, 79 and 94 requests (6f5d503: 0, 0 and 20). | Open, untraced |
| An HTTP/1.1 flood of 8,000 per second | Almost no goodput, and failures for 2 to 6 s after it. | Open |
| The member path at 10 times the capacity | Goodput 16 to 47%. All others got `overloaded`. | Open |
| The member path with 3 paused members | No refusal. | Does not repeat |
| 400 new clients sign at once | 51 to 62% succeed, and nearly all others get `no_quorum`. By reading, a client cannot tell a member whose handshakes are late from a paused one. | Open |
| 120 new clients at a third of the capacity | 0, 0 and 42 refusals of 3,000. | Milder than before |
| 330 requests per second beside another credential's JSON flood | No refusal. | Does not repeat |
| One TypeScript thread at 10 times the capacity | Its generator lags 2 to 6 s, and refusals last as long. | Open |

`key refresh` beside 400 clients at 700 requests per second did not repeat in 3 runs: it took 13, 11 and 11 s, and nothing was refused.
The third was `refresh 700 --scheme ed25519 --clients 400`, on a busy host. All 12,600 requests were signed, with a p99 of 139 ms. The duration is the same as first reported, but the refusals and the failure did not recur.

## The member path: fixed

The SDK sent its whole surplus, so it and the members spent their CPUs on refusals. Once 4 members have answered `overloaded` within 0.5 s, `routing` now bounds a credential's signatures in flight, and refuses the rest itself.
Unlike the [deleted throttle](member-path.md#cost), it has no queue and no effect before that. A second model reviewed it. `TestClientRefusesItsSurplusWithoutAskingAMember` failed without it.

| 10,000 per second for 5 s, then 500; alternating runs | before | after |
| --- | --- | --- |
| signed per second in the last 3 s of the surge | 453, 331, 456 | 1,484, 1,472, 1,407 |
| refused after the surge | 326, 474, 388 | 15, 8, 20 |

The cost is two short locks per signature on that path. A burst within 0.5 s of such an overload may be refused.

**A regression of this fix,** which a model found on real processes: beside a hot key, 12 to 16 of 20 small batches of idle keys were refused, because only a key without a running call could use the second window.
Now every key but the busiest can. `TestHotKeysThrottleNoBatchOfAnotherKey` failed before, and the finder's script passes, with 0 or 1 of 20.

A reviewing model found that 3 corrupt members could keep an active throttle at its smallest window. Prolonging it now takes 4 refusing members too.

## The fair share: fixed

`TestCredentialGetsItsShareBesideAFlood` lost 191 requests. A flow could borrow twice its demand plus 1, and was charged its demand minus 1. So 100 flows had 300 uncharged credits, and their requests filled the signers' queues.
While several credentials sign, a flow now borrows up to twice its demand minus 1, and is charged for all but one. The guess that signers must serve credentials in turn was wrong.

| refused in 3 s, in the simulator | 100 flows, 500/s | 100, 667/s | 200, 500/s | 30, 667/s |
| --- | --- | --- | --- | --- |
| before | 191 | 495 | 1,221 | 141 |
| the flood's delay starts at a quarter of the backlog | 0 | 13 | 236 | 0 |
| no borrowing once the other credential has 32 in flight | 10 | 181 | 415 | 98 |
| no borrowing at all, which would starve a heavy client among light ones | 0 | 0 | 0 | 0 |
| **borrowed credits are charged** | 0 | 0 | 0 | 0 |

The cost: beside another credential, one of many light clients has 1 credit instead of 3, so a request that overlaps another waits for one reply.
120 overloading clients beside a light credential got 39,010 and 37,601 signatures in 10 s before, and 35,543 and 41,214 after.

## Hundreds of new clients: the error code is fixed

With the group on 1 core, 164 to 226 of 400 got `no_quorum`. The guess in the first table was wrong: almost all had met the reset with which a busy listener [drops a handshake](connection-limits.md#connections-that-have-waited-too-long).
Probing later, to save handshakes, left 135 to 279. The listener now first sends the TLS warning `user_canceled`, which released SDKs and peers ignore. For 1.75 s that member counts as reachable, though it is still asked last.

In 3 runs none got `no_quorum`. 96 to 138 succeeded, against 115 to 138, and the others got `overloaded`. On 2 idle cores all 400 succeeded even before.
`TestDroppedHandshakesAreOverloadAndNoOutage` failed without the rule. The warning is not authenticated, so it only selects between two retryable codes.

## Traced, and open

The first table took its figures from the flooding process, which was itself up to 7 s behind. In these runs a second process sent 50 requests per second with the same credential. Each figure is one run.

| case | finding | failed attempt |
| --- | --- | --- |
| The agent's gRPC | The second process had no timeout at 10,000 to 30,000 per second, and no refusal from 2 s after the surge. The flooded connection's calls time out. | Refusing at a socket backlog of 100 ms, as a node does: 37,228 timeouts instead of 41,249, and more refusals afterwards. The agent must read a call to refuse it. |
| An HTTP/1.1 flood | The second process had no failure from 1 s after it. At 4,000 per second on 1 core, the group signed 8 to 128 per second, and 3,100 of 20,000 requests got `unavailable`. | Dropping handshakes after 100 ms instead of 300: 72 to 236 per second, but 7,685 `unavailable`. |
| `key refresh` under ECDSA | It costs 0.9 s of CPU time, and no VOLE came from OT. At 60% load, 2 idle cores refused nothing in 3 runs, and 1 core 121 and 97 requests, only while it ran. | No early shedding: 69 and 0. The queue also serves the newest first, and [recovery](signing-policy.md) needs both rules. |
| One TypeScript thread | At 30,000 per second it was 1.5 s behind. Every refusal was `overloaded`, and none came from 2 s after the surge. | None. The calls wait in the application's event loop, before the SDK gets them. |

`TestBusyListenerReadsTheRequestOfANewClient` and `TestSteadyLoadOutlastsAShortSlowdown` show the second and third. The others have no deterministic test, because the simulator has no model of HTTP/2's or Node.js's CPU time.

## Lookups of labels: fixed for one client

One SDK sent 2,000 lookups per second to a group on 2 cores. In the fourth second 62 were answered, and the others got `overloaded` at their deadline. Lookups now wait [as signatures do](backlog-rule.md), with 256 in flight per group.
That second then had 1,081 answers, and refusals took 43 ms at the median. Each figure is one run on a busy machine. [The cost of a refusal](cost-of-a-refusal.md) has the fix for many clients, and later figures of all interfaces.
