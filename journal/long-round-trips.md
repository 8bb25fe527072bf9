# ECDSA across a long round trip

## Problem

With 30 ms between all members, an ECDSA signature needs 2 round trips, or 61 ms. p50 was 67 ms, but p99 was 220 to 260 ms,
and 160 ms even at 30 signatures/s. Loopback had never shown this.

One group ran in a network namespace, where a user-space delay line held each packet for 15 ms (MTU 9,000, BBR). The load was the group's share
of the peak: 500 signatures/s with 30% ECDSA, for 10 s. Variants ran in turn on an otherwise idle machine.

## Two causes

- A round of a few hundred bytes shared its connection with batches of VOLEs of 216 kB, and waited while TCP paced them out. This
  delayed sessions that never waited for a VOLE themselves.
- A VOLE is replaced after its session has ended, one more round trip later. At this rate that exceeds a stock of 8, and about a fifth of the sessions waited.

The first guess, TCP's slow start after an idle period, was only a part: without it, p99 was still 190 ms.

| variant | ECDSA p99 at 30 ms | Schnorr and ECDSA p99 on loopback at 1,000/s |
| --- | --- | --- |
| before | 237, 219, 259 | 4.4 to 4.8 and 9.2 to 10.4 |
| a connection for precomputation | 148, 170, 213 | 4.6 to 5.1 and 9.1 to 10.0 |
| 3 more VOLEs per open session | 272, 191, 270 | |
| both | 81, 82, 82, and later 87, 82, 89 | 6.1 to 6.2 and 12.7 to 14.0 |
| both, and 12 VOLEs in flight instead of 6 | 78, 78, 80 | |
| both, counting only sessions older than 15 ms | 107, 139, 88 | 4.2 to 4.6 and 8.7 to 9.5 |

Neither fix works alone. Together they made the tail worse on a fast network: the number of open sessions jumps there, and each
jump started a burst of refills. So **only sessions older than 15 ms count, with 4 VOLEs each**; [release-measurement.md](release-measurement.md#30-ms-between-zones) has that result.
12 in flight gained 3 ms, but with a 2 ms round trip and an MTU of 1,500 it raised Schnorr's p99 from 13-17 to 27-48 ms, behind the bursts in the saturated delay line. It was dropped.
With 6, that delay line still showed 1 to 8 ms more, before the 15 ms rule.

The cost is 6 more connections per node, and their heartbeats.

## Overload

A deep stock also cost throughput under overload, where many sessions are open for another reason. Beyond 64 sessions the stock is 8 again.
The table also has the changes to [shedding](hedging.md#overload-from-many-clients). 24 clients sent 800 ECDSA requests/s to 7 nodes on 4 cores, whose capacity is about 230.

| variant | served per second, mean of each run |
| --- | --- |
| shed by the longest wait for any peer | 205, 188, 178, and later 182, 182, 166 |
| by the second longest, so that one corrupt peer cannot cause it | 123, 107, 115 |
| by the longest, but only while 2 peers are awaited | 143, 164, 152 |
| **that, with the small stock under overload** | 142, 175, 212 |
| that rule with neither fix above, in the same runs | 148, 187, 219 |

Waits for a silent peer do not count (ec874f8): 2 or 3 paused coordinators had made the others refuse up to 38 of 50 requests.

### One slow member that also coordinates

The guess that "2 peers are awaited" keeps one member from causing refusals was wrong: at 30 ms, some session nearly always waits for a second peer.
A model that reviewed c1c7441 showed it in virtual time. One member sends each peer a response every 90 ms and coordinates 300 requests/s, and
the other 6 coordinate 300/s for 3 s. That is 4 times a group's peak. At half of that load, neither the first nor the last variant refused any.

| variant | refused, of the others' 900 |
| --- | --- |
| c1c7441 | 650 |
| shed by the second longest wait, which serves a third less in overload | 111 |
| 12 VOLEs in flight, which raises Schnorr's p99 | 0 |
| omit the sessions of the peer that coordinates the most (1c08c04) | 4 |
| **that, except when the new session is that peer's** | 0 |

Neither of the last two changes anything for clients that coordinate for themselves. A second review found the gap in 1c08c04: nothing shed the omitted peer's own
sessions. With one member starting 1,000 a second and cancelling none, while the others coordinate 100 requests (fixed signers, and rotating ones):

| variant | served | most sessions on a signer |
| --- | --- | --- |
| c1c7441 | 35, 54 | 199, 229 |
| 1c08c04 | 98, 74 | 1,608, 760 |
| **the last variant** | 100, 100 | 202, 230 |
