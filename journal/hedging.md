# Hedging, partitions and overload

[signing-policy.md](signing-policy.md) has the present rules, which replace some of these.

## Problem

A signature waits for the slowest of its 4 signers. A paused or cut-off one says nothing, so the
coordinator must guess when to ask others. Guessing early costs CPU, and under overload makes it worse.
The machine is that of [sdk-coordinator.md](sdk-coordinator.md).

## A delay, or always a fifth signer

A FROST partial signature is bound to its signer set and their nonces, so a fifth answer cannot replace a
missing one. To tolerate any one of 5 signers the coordinator must run all 5 sets of 4: 20 partial signatures.

70 nodes, 2,500 Schnorr signatures/s, while one random node after another is paused for 50 ms. Ranges cover 6 runs
of 4 s and both schemes. Commit 53d69c7 has the variants, as `bench --hedge-delay` and `--fifth-signer`.

| policy | p50, ms | p99 | p99.9 | node CPU, ms | client CPU |
| --- | --- | --- | --- | --- | --- |
| adaptive, at least 5 ms | 0.8-1.0 | 2.6-5.9 | 6.7-7.3 | 0.96-1.16 | 0.56-0.64 |
| fixed 2 ms | 0.8-1.0 | 2.6-3.3 | 3.7-6.2, once 12.6 | 0.92-1.09 | 0.55-0.62 |
| fixed 20 ms | 0.8-1.0 | 2.6-21 | 22 | 1.00-1.11 | 0.59-0.63 |
| fifth signer | 1.4-1.6 | 3.8-4.4 | 4.9-7.7 | 3.1-3.4 | 1.2-1.3 |

The fifth signer triples the CPU, and its tail is no better than a 2 ms delay's. (The adaptive row ran
first after each start, which may explain its CPU.) A fixed 2 ms is below the round trip between machines, where it would
spend the whole hedge budget. So the delay stays **adaptive**, the smoothed latency plus 4 deviations, and a
client's floor is now 2 ms. A member's stays at 5 ms.

With that, on 14 nodes at 1,000/s with 30% ECDSA, one zone was cut off, 2 s later a second paused, and 2 s
later a third killed. In 6 runs nothing was refused. Schnorr p99.9 was 5.4 to 8.1 ms, ECDSA p99.9 11.6 to 18.2 ms, and the slowest
request took 21 ms. A lost connection therefore gets no handling of its own: the hedge is soon enough.

An attempt counts as late only after 250 µs for each earlier one that all its signers still owe this
coordinator. Otherwise a large batch hedges its own tail.

## A partition that the client does not see

On separate machines, seats 0 to 2 were cut off from seats 3 to 6 while the client reached all 7. Nearly every
ECDSA request was refused for 3.5 s. All signers accepted, so none looked silent; only 1 of the 35 sets could
finish, and each request searched by itself. A member never has this problem, because it cannot reach the other side.

| option | verdict |
| --- | --- |
| Remember the sets that stalled | Up to 34 failed attempts before the right one. |
| Signers report silent peers after a fixed time | The time must suit both loopback and 30 ms between zones, and costs a timer per session. |
| **The coordinator asks when it hedges** | Chosen. Each signer names the peers from which it has had no round, and sets with such a pair are avoided for 2 s. |

A liar can exclude only sets that contain itself. In virtual time, 300 requests through that partition
need 13 hedges, and the slowest takes 21 ms (`TestClientFindsTheMajoritySideOfAPartition`).

## Overload

The first rule admitted 1,024 requests, or 64 once the mean latency exceeded 250 ms. That served Schnorr,
but 1,024 ECDSA requests are more than a small group finishes before the timeout. At 2,000/s on 7 one-core
nodes it served between 64 and 679 per second, and 152 requests ended as `no_quorum`.

| option | verdict |
| --- | --- |
| Signers shed load | One refusal wastes the other three signers' work. Kept only as a bound. |
| A limit that follows the latency | A stall of the client or one slow OT setup looks like overload, and causes refusals. |
| **A fixed window with a queue before it** | Chosen. Excess waits where it costs nothing. Refusals start only when requests have left the queue over 50 ms late for 300 ms, as in CoDel. |

The same ECDSA run then served 293 to 486 per second (414 instead of 294 on average; one run each, on a shared
host), and none ended as `no_quorum`. With 18,000 BIP-340 requests/s for 20 s on 7 nodes that share 4 cores, 6 runs:

| measure | result |
| --- | --- |
| served | 8,500 to 11,500 in every second |
| node CPU per served signature | 0.37 to 0.43 ms, against 0.36 ms of arithmetic, so little work is wasted |
| p99 of the time to a refusal | 22 to 29 ms, the generator's own delay included |
| p99 from 1 to 2 s after the overload | 2.5 to 8 ms |

## Overload from many clients

The window is per coordinator, and the guess was that each would shrink its own in time. On 280 nodes with 40 clients, the
loss of a zone overloaded the busiest group's ECDSA. It then signed nothing, and did not recover when the zone returned:
9,353 refusals. Sessions waited for VOLEs until they timed out, each had spent some by then, and each timeout
caused more attempts.

24 clients reproduce it on 7 nodes that share 4 cores, whose capacity is about 230 ECDSA signatures/s:

| policy | served per second at 800/s | at 450/s | after the load falls to 150/s |
| --- | --- | --- | --- |
| no shedding (3 runs) | 0 | | most still refused 7 s later |
| **a signer sheds by the wait of its oldest session** (3 runs and 1) | 66 to 221, about 145 | 150 to 267 | no refusal after 1 s |
| and no failover for 500 ms once all have accepted (2 and 1) | 72 to 222 | 148 to 215 | the same |
| and shedding from 16 sessions instead of 64 (2 and 1; the host stalled in one) | 0 to 188 | 92 to 216 | the same, or refusals in the stalled run |

The last two gained nothing and were dropped. Which requests are shed depends on a hash of the request, so the 4 signers mostly
agree and a retry is refused too. Their queues still differ, so some work is wasted: at 3.5 times the capacity, about 60% of it is served.
