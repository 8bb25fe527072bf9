# Choosing signers by their tail latency

[signing-policy.md](signing-policy.md) has the present rules, which replace some of these.

## Problem

A signature waits for the slowest of 4 signers. On round trips recorded between machines, the best 4 of 7 had a p50/p99 of 2.9/8.4 ms, and
a random 4 had 3.9/10.9. The coordinator avoided only members that missed the hedge delay, and that for 100 ms.

## Design

Each coordinator keeps one number per member, which rises by 1/4 of the difference to a higher sample and falls by 1/64 toward a lower one. A sample is
the time to a Schnorr output or to an ECDSA acceptance. An ECDSA output waits for all 4 signers, so it would blame each for the others.

- **The load stays spread.** Members within 1.25 times the fourth lowest value are equal. The excess above that counts as one queued request per
  250 µs, so slow members get work as soon as the fast ones have a queue.
- **An avoided member gives no samples**, so its value halves in 10 s, and it is tried again. Probes would not risk a request, but cost a wake-up each and do not wait for the CPU as a signature does.
- A member without a sample must not lower the reference. At first it counted as 0, and a new coordinator left the members that it had just used.

## Measurements

In virtual time, with a 1 ms round trip and 50 requests/s. Each reply has an exponential extra delay with a mean of 0.3 ms, or 2 ms on 3 slow members.
With no slow member, p50/p99 is 1.5/2.8 ms, which is the limit. An even share of the requests is 0.57.

| rise, fall, half-life, tolerance | p50 / p99, ms | share of a slow member | shares after they recover |
| --- | --- | --- | --- |
| before | 3.1 / 10.2 | 0.51 to 0.54 | |
| **1/4, 1/64, 10 s, 1.25** | 1.6 / 5.0 | 0.03 to 0.05 | 0.56 to 0.58 |
| 1/2, 1/64, 10 s, 1.25 | 1.6 / 5.4 | 0.03 to 0.04 | 0.56 to 0.58 |
| 1/4, 1/64, 30 s, 1.25 | 1.6 / 5.0 | 0.02 to 0.03 | 0.48 to 0.60 |
| 1/4, 1/32, 60 s, 1.25 | 1.6 / 5.0 | 0.01 to 0.04 | 0.15 to 0.70 |
| 1/8, 1/64, 30 s, 1.1 | 1.6 / 4.6 | 0.02 to 0.03 | 0.56 to 0.58 |

The guess was that a longer half-life would bring p99 to the limit. It does not, so the slow members' remaining share has another source, probably the penalty
of a fast member that missed a hedge delay. The constants matter little. The rule was not measured between separate machines.

## Outdated latencies after an overload

About 1 load scenario in 150 with 20 clients missed P9 in the simulator (seeds 42301, 73301 and 209501). The first guess, a window that
regrows too slowly, was wrong: every client kept its share of 12 credits or more. During the overload the clients recorded high latencies, and
afterwards most of them avoided the same 2 members, with costs of up to 300 queued requests. An avoided member gives no samples, and a client with 12 credits
never has a load that outweighs such a cost. So 5 members, or 71% of the capacity, served 80% load until the values had decayed.

The table has 10 seeds of a kill of 3 random members for 1.5 s with 20 clients, and the measurement above with 3 slow members.

| variant | missed P9 | worst p99 of a 0.5 s window from 2 s after the end | p99 with slow members |
| --- | --- | --- | --- |
| before | 5 of 10 | 1,010 ms | 5.1 ms |
| half-life of 2 s | not run | | 6.0 ms |
| half-life of 1 s | 0 of 10 | 47 ms | 6.5 ms |
| **no latency cost while the flow uses all its credits** | 0 of 10 | 37 ms | within the test's 6 ms |

A congested flow needs capacity more than a short tail, and its count of unanswered attempts still steers it away from a slow member.
A congested flow beside a member that is permanently slow was not measured, and neither were real processes.

## One busy client

The [state machine](signing-policy.md) replaced that rule by a faster decay of a large excess. Simulator seed 7300051 on ad3d212d shows what remains.
One client offered 80% of the capacity, and 6 members were cut off for 1.6 s. Its backlog and its fallbacks then kept the signers slow for 0.7 s, which left an excess of 85 to 90 ms on 3 members.
The flow had 44 credits, so the load of a signer cost at most 10 ms, and the excess needs over a second to fall that far.
The client signed 2,600 per second on 4 members, then 3,250 on 5, and refused 25 requests up to 0.15 s after the limit of 2 s.

Restoring the earlier rule would change the selection of every saturated client. [A narrower one](bug-saturated-client-avoids-members.md) fixes it.
The test pins the selection instead of the seed, which takes 10 s and draws other events after any change.
