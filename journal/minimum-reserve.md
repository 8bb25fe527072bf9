# A minimum reserve, the pool's cost, and a slow member

The reserve followed the last 10 minutes, and only helpers filled it. So a group that lacked a member had no buffer for a burst, and an idle one had none at all.
The target's burst from idle takes 20,000 VOLEs per pair. Two other models reviewed the design before it was built. No message has changed.

All service figures are from `degraded.sh` on a Zen 5 without AVX-512, in windows of 5 to 9 s on a shared host. Differences below 10% are noise. No signature was invalid.

## Size

| option | result |
| --- | --- |
| 20,480 for every group with an ECDSA key | Not built. Each test and local cluster would make 860,000 VOLEs, which take 3 to 4 s, and a group that never signs would pay too. |
| 20,480 after the first signature | Not built. One signature a day would keep the whole cost below. |
| **2 VOLEs per 3 sessions of about a day, up to 20,480, in steps of 512** | Chosen. It never grows faster than the reserve did already, so a healthy group's first minutes cost nothing more. The target's rate reaches it in 2 minutes. Below 768 sessions there is none. |
| enough for an outage | An hour needs 1.7 GB. |

A member that starts adopts the first report of each peer, so a rolling restart keeps the minimum. Adopting every report would have filled the pairs that never sign, for an estimated 2% of a healthy group's CPU time.
**A group that has never signed, or whose members all restart at once, has no minimum until it signs.**

At full size and in virtual time, 80 idle minutes gave these costs. One pair ran OT, with a refresh every 10 s; S never lacked a batch that R held.

| idle group | VOLEs per pair and second | the group's cost | halves per peer, as R + as S |
| --- | --- | --- | --- |
| healthy | 14 | 2.5 ms of CPU time per second in process, and 0.2 MB/s | 22,528 + 22,528, so 43 MB per node |
| 4 to 6 members | 14 | 12 to 30 pairs: 2 to 4% of a core, and 3 to 7 MB/s (counted) | 28,600 + 37,300, so 32 to 53 MB per node |

So a healthy group that signs less than about 10 times per second pays more than 5% for its minimum. The memory stays within the former limits.

## Idle time

| signal | result |
| --- | --- |
| demand below a constant (the prototype) | It is right for one machine size. |
| the member's CPU load, or its empty queues | Not built. Each VOLE costs the peer as much, and fast members would fill their reserves at a slow member's expense. |
| a flag in the header | Not built. The header has no free bit for members of the last release. |
| **the round trip of the pair's own OT requests** | Chosen. It holds both background queues and the network. More than 10 ms above the minute's fastest means busy. |

An idle link replaces each used VOLE, and a member adds 256 per second. A busy link has 8 in flight, and what it has missed is not requested later.
The pace is fixed because all idle cores would send over 100 MB/s between regions. It fills 3 reserves in 4 minutes.

| | without the fill | with it |
| --- | --- | --- |
| 3,000/s for 2 s, after 8 s of load and 32 idle seconds; one run | 594 refused, p50 268 ms | **none refused**, p50 24 ms, p99 174 ms |
| 500/s, half ECDSA, while it fills: ms per signature | 2.67, 2.79, 2.91, 2.35 | 3.22, 3.00, 3.09, 2.84 |
| its p99 of ECDSA, ms | 4.9, 5.2, 6.6, 7.2 | 10.9, 3.0, 4.7, 3.9 |
| its p99 of Ed25519, ms | 2.7, 3.7, 4.1, 4.2 | 7.2, 2.5, 3.0, 2.9 |
| steal in those runs, % | 1, 1, 2, 0 | 4, 0, 1, 0 |

An earlier series had a worse p99 with the fill in 2 of 3 pairs (17.8 and 10.7 ms against 4.6 and 5.6), in runs with 10 and 4% of steal.

OT's VOLEs are used oldest first, so under load none is made only to be replaced. The cost is an estimated 0.7% of tokens at the target's peak, whose shard was refreshed in the 80 s since. Those requests take one more message delay.

## What the reviews found

| finding | resolution |
| --- | --- |
| S erases its oldest batches from OT without a report. Unredeemed tokens, or requests of 2 VOLEs, could push out a reserve that R still names, and each name would fail an attempt. The message `end` cannot report a prefix. | R erases a batch from OT after 28,672 later VOLEs, counting each message as 8. That also holds with an S of the last release. |
| Appending to a batch can give a VOLE the wrong index after a truncation, or leave a copy. | Nothing is appended. Consecutive batches are copied once into new memory, and erased. |
| Members that echo each other's minimum would keep it for ever. | Only the first report counts. |

Two members of the old code signed with two new ones through a saturation, a fill and a burst, with no further setup. The simulator hardly reaches 768 sessions, so a build with a constant minimum of 96 ran 70 seeds and 36 more with a thief. All passed.

## The pool's own cost

At saturation 18,033 signatures used 216,396 VOLEs, which is **12.000 each**; the other 11,792 that were made remained in the stock. Congested signers issue no tokens, and a refused request takes no VOLE.
Distant clients drop spare tokens a minute after a refresh. For 1,000 of them that is an estimated 13% of the target's VOLEs. It was not measured, and remains.

| change | gain by itself |
| --- | --- |
| a map for the tokens' VOLEs | 5.9 to 1.1 µs with 4,096 tokens per peer, and 0.32 to 0.49 µs with 20; a signature has 24 such lookups. A parallel array of hashes gave only 5.1. |
| OT writes into the outgoing frame | 212 kB less copying per signature, an estimated 0.5%. The incoming copy is 0.75% of the profile, and stays. |
| 208 VOLEs in flight instead of 128 | A pair over 66 ms is limited to 3,100/s instead of 1,940. In virtual time, 2,500/s left 945 sessions waiting after 1.5 s, and now none. More could overflow the transport's 4 MiB. |
| one refill for all waiting leases | It removes a quadratic loop; no gain was measurable. |
| merged batches | A full reserve has about 100 batches instead of 2,560. |

| all of them and the minimum, alternately | before | after |
| --- | --- | --- |
| saturated, per second | 2,143, 1,994, 2,179, 1,990 | 2,290, 2,006, 2,038, 2,127 |
| its ms per signature | 3.53, 3.68, 3.45, 3.74 | 3.32, 3.35, 3.57, 3.56 |
| 7 members at 1,500/s, half ECDSA: ms per signature | 1.47, 1.72, 1.55 | 1.46, 1.81, 1.52 |
| its p99 of ECDSA, ms; the second pair had 5% of steal | 5.9, 12.3, 5.3 | 5.3, 13.9, 5.8 |

The bookkeeping is now 2.2% of the profile, or 0.08 ms per signature. A member has 6 setups, each of which runs on one core at a time, so up to 6 cores run OT at once.

**Wrong guess:** fewer VOLEs in flight would stay in the cache. Limits of 32, 64 and 208 gave 1,636, 1,787 and 1,858 signatures per second, in one run each.

## A slow member

With one core for one member, the group saturated at 1,522, 1,454, 1,216 and 1,196 per second, against 1,898, 2,006, 2,038 and 2,127. That is 56 to 80%, and the cores were 29 to 41% idle.

| work | share of a member's CPU time | why it cannot move |
| --- | --- | --- |
| 3 VOLEs as S | 21% | **Wrong guess:** one side would be cheaper. Both expand the same trees: 7.54 s against 7.49 in one profile, and 8.61 against 8.79 in another. Each pair also needs both directions. |
| 3 VOLEs as R | 21% | A third member that made a half would get the slow member's share from its opening, and 3 corrupt members the key. |
| the rounds, with check 7 | 20% | They use its share, its nonce and χ. |
| its sockets, TLS and the runtime | the rest | They carry the above. |

So no work moves between members. It moves in time: OT with its messages is 52% of the profile, of which a busy member defers most while its reserve lasts.
