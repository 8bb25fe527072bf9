# Wake-ups at a group's share of the peak

## Problem

At 350 Schnorr and 150 ECDSA signatures/s per group, a node sleeps most of the time. A prototype had shown that `GOMAXPROCS=1` is 20% cheaper for ECDSA.
The targets were that gain without capping a node at one core, no worse p99, and 0.75 of 5de5922's CPU time for Schnorr.

**Result: ECDSA, the peak's mix and requests through a member cost 16 to 20% less. Schnorr from the SDK gains 5%, and misses its target.** Without AVX-512 that only
makes up for the [deleted AVX2 product](curve-arithmetic.md#the-product-with-avx2-is-deleted), so the ratio to 5de5922 is 1.0. Its p99 is up to 0.4 ms above that release's, about half of it from that deletion. Through a member, p99 is about 10% higher, and was 40% higher in one run.

## Roofline

A Schnorr signature needs 4 wake-ups, 4 reads, 4 writes and 195 µs of curve work with warm caches ([schnorr-cost.md](schnorr-cost.md#roofline)). Go's poller adds a read that ends in
`EAGAIN` and 2 `epoll_pwait` to each wake-up. An idle group receives about 300 heartbeats/s, which is 0.9 per signature. ECDSA adds 12 messages between the signers, so it has at most 16 wake-ups.

| context switches per signature | floor | 5de5922 | now |
| --- | --- | --- | --- |
| Schnorr, 1 client | 4.9 | 7.0 | 5.4 |
| ECDSA | at most 18 | 64 | 21 |

So Schnorr had few wake-ups to lose: its requests already run on the socket's reader. This is its profile before the change, with AVX-512 on a busy machine, of 1.2 to 1.4 ms:

| part | % |
| --- | --- |
| curve work and hashes, with cold caches | 38 |
| writes, which on loopback include the receiver's TCP; reads | 12; 4 |
| scheduler, half of it the poller | 12 |
| control plane, without its share of the scheduler | 8 |
| allocation; collection; audit log | 5; 1; 2 |

The rest has no function above 1%. A ratio of 0.75 would need the whole scheduler, control plane and allocator to be free. The wrong guess was that the scheduler is Schnorr's largest cost too.

## Adapting `GOMAXPROCS`

While a processor is idle, the runtime wakes a second thread for each goroutine that becomes runnable. Package `processors` keeps a leaky bucket of the process's CPU time,
which drains at half a core. The node runs on one processor once that is empty, and on all from an excess of 2 ms. Readers, workers and the control plane take the samples, so there is no timer.

The runtime takes the processor from a long task only after 10 to 20 ms, or at the next timer if its monitor thread sleeps. So a disk sync, or a control message larger than a heartbeat, starts all processors beforehand.
A node that its machine gives less than half a core stays on one processor, and an announced task still starts the others.

Groups of each variant ran **at the same time** on an otherwise idle Zen 3 of 32 cores, without AVX-512, with `GOMAXPROCS=4`. Cells are the nodes' ms per signature in 3 runs of 6 to 10 s, and then
the worst scheme's p99 in ms. All but the first column have the VOLEs from helpers and the shared timers below. The host took CPU time in the third ECDSA run.

| load | 5de5922 | fixed at 4 | **adaptive** | all from 0.5 ms | fixed at 1 |
| --- | --- | --- | --- | --- | --- |
| Schnorr, 350/s | 1.01, 0.95, 1.02 | 1.06, 1.01, 1.08 | 1.03, 0.94, 1.02 | 1.02, 0.95, 1.04 | 0.98, 0.93, 1.00 |
| | 2.1, 1.8, 2.3 | 2.2, 1.9, 2.3 | 2.2, 1.9, 2.2 | 2.3, 1.9, 2.4 | 2.4, 1.9, 2.7 |
| ECDSA, 150/s | 9.8, 9.4, 11.5 | 6.1, 5.6, 7.3 | 4.9, 4.5, 5.8 | 5.4, 4.9, 6.5 | 4.6, 4.3, 5.5 |
| | 5.5, 5.4, 15 | 5.8, 5.2, 14 | 5.7, 5.3, 17 | 6.3, 5.5, 14 | 6.0, 5.6, 19 |
| both, 500/s | 3.74, 3.62, 3.56 | 2.63, 2.56, 2.44 | 2.22, 2.09, 2.03 | 2.45, 2.42, 2.30 | 2.09, 2.01, 1.96 |
| | 10.4, 11.3, 9.3 | 7.8, 9.9, 9.5 | 8.1, 11.0, 11.2 | 7.7, 12.5, 9.9 | 8.7, 10.9, 11.3 |
| Schnorr through a member | 2.64, 2.60, 2.68 | 2.74, 2.66, 2.75 | 2.28, 2.20, 2.25 | 2.43, 2.32, 2.38 | 2.18, 2.14, 2.19 |
| | 5.0, 4.7, 7.5 | 5.7, 4.3, 6.2 | 5.9, 4.8, 7.0 | 6.2, 5.0, 7.4 | 6.3, 5.8, 7.9 |

A second series, on a quiet host:

| load | 5de5922 | fixed at 4 | **adaptive** |
| --- | --- | --- | --- |
| Schnorr, 1 client | 0.91, 0.88, 0.97 | 0.98, 0.96, 1.04 | 0.93, 0.92, 0.99 |
| | 1.8, 1.7, 1.9 | 1.9, 1.8, 2.1 | 1.9, 1.9, 2.0 |
| 40 clients | 1.05, 1.07, 1.22 | 1.13, 1.13, 1.31 | 1.05, 1.06, 1.24 |
| | 1.8, 1.8, 1.9 | 1.9, 1.8, 2.1 | 2.0, 1.9, 2.3 |
| through a member | 2.13, 2.38, 2.75 | 2.24, 2.47, 2.87 | 1.83, 2.01, 2.38 |
| | 3.4, 4.1, 4.8 | 3.4, 3.9, 5.0 | 3.8, 4.3, 5.3 |

`scripts/benchmark/share.sh 8s` ran the versions in turn, but the host took 26 to 99 s of CPU time in 3 of its 6 runs. The undisturbed runs of 5de5922 gave 0.97 and 0.96 ms for one client, 1.14 for 40, 2.36 and 2.31 through a member,
9.7 and 9.1 for ECDSA, and 3.39 and 3.31 for both. The one of the new version gave 1.04, 1.16, 2.15, 4.4 and 1.97. Its p99 was 2.1 ms against 1.6 to 1.8 for Schnorr, 4.6 against 3.3 through a member, and level with ECDSA.
Its disturbed runs had an ECDSA p99 of 49 and 7 ms, and that of 5de5922 had 23. On a saturated development machine, one processor also had the longer ECDSA tail: 16 ms against 11 to 14.

## Other changes, each by itself

These groups ran at the same time on a busy machine with AVX-512, which resolves about 2%. There the adaptation gained 3 to 8% for Schnorr, and an idle group used 38 ms/s instead of 51.

| change | ms before | after | verdict |
| --- | --- | --- | --- |
| ECDSA sessions expire in steps of 100 ms. Each timer woke the node and the runtime's monitor thread. | 5.87, 5.76 | 5.67, 5.44 | Kept: 4%, and 20 context switches instead of 26. |
| A sample of the CPU time every 8 calls or 20 ms, instead of every 2 ms | | | Kept. `getrusage` had been 1.6% of Schnorr's profile. |
| Nonces in batches of 32 instead of 8 | 1.11, 1.05 | 1.09, 1.05 | No gain. |
| In batches of 4, for a shorter p99 (second series above) | 0.93, 0.92, 0.99 | 0.94, 0.92, 0.99 | No gain in p99 either. |
| Heartbeats every 500 ms instead of 250; 40 clients, as in the next rows | 1.32, 1.35, 1.29 | 1.27, 1.29, 1.28 | 3% does not pay for slower failure detection. |
| The audit log written every second instead of every 250 ms | the same | 1.32, 1.30, 1.27 | 2% does not pay for losing 4 times the records in a crash. |
| `GOGC=400` | the same | 1.30, 1.29, 1.28 | 2% does not pay for the memory. |
| Clients ping an idle connection every 5 s instead of every 2 | the same | 1.32, 1.33, 1.31 | No gain. |

The erasure forces collections only for work of the control plane, such as a refresh, so none was in these profiles.

## Check 7 in vector lanes: not built

It was [built and reverted later](cpu-per-signature.md#check-7), and the processor count [changed](cpu-per-signature.md#the-processor-count).

After these changes its sum of 8 products is 24% of an ECDSA profile. One product per lane repeats the doublings in each, which gives about 1,850 vector multiplications in place of 7,400 scalar ones. At their
costs in the nonce code that halves the time, for an estimated 12% of the service. The prototype measured 8%. Both miss the [15% rule](curve-arithmetic.md#what-stays), and it would need
a second constant-time doubling, addition and table lookup, for AVX-512 only.

## OT steps on one processor

With 4 members at 150 ECDSA signatures/s, signing rounds waited behind OT steps. Those now call `PrepareLongTask`. On a machine of 8 cores with AVX-512, in 3 alternate runs,
p99 was 5.1, 4.7 and 5.1 ms at 5de5922, 8.0, 6.8 and 7.9 ms without the call, and 6.0, 5.9 and 7.4 ms with it. It costs about 3% of the CPU time. [Yields](background-work.md) later replaced that call.
