# The CPU time of an ECDSA signature

## Problem

At 4b0bb5a8 a saturated core signed 1.25 times as much as in release 9fe3d9d, against a target of 2.2. The profile by `perf`, with the kernel, was flat: no function of ours had 5%.
The kernel took 26%, curve arithmetic 21%, the batches from helpers 19%, and allocation and collection 12%. With a member away, OT took 40%.

## Each change

All figures are from a shared Zen 5 virtual machine, whose speed varied by a factor of 2 within an hour. So a small change has only a benchmark of its own, or its share of a profile.

| commit | change | its own gain |
| --- | --- | --- |
| eb71815b | `modq` on 8 elements at once: limbs of 32 bits for sums, and of 26 bits for products | A VOLE by OT takes 0.82 of its time, as the median of 30 alternating pairs. The guess from the profile was 0.7. |
| eb71815b | A batch from helpers reduces each sum once, and is expanded in chunks of 16 VOLEs | 5.7 and 6.3 µs per VOLE against 7.4 and 7.5, of which X25519 takes about 3. |
| 1dd3d5df | Check 7 has one window per lane, and [doubles once](curve-lanes.md#check-7-by-windows) | 28 and 37 µs against 41 and 56. |
| 1e4d4c52 | Messages are encoded from a cached layout. No round allocates under `runtime/secret`. A token's VOLE is not copied again. | These had 1.5%, 0.9% and 1.6% of the saturated profile. |
| 3976a59b | Batches from helpers grow to 2,048 VOLEs | A batch's 35 X25519 operations and 38 messages were 12% of the saturated profile at 512, and are shared by up to 4 times as many VOLEs. |
| 3fd4f23b | The endomorphism's split in integers. A new batch no longer visits every token's VOLE. | These had 0.9%, and 1.7% with a member away. |
| d2aeadc3 | All processors run only if 8 goroutines wait, instead of one | At 500/s the nodes took 3.9 times the generator's CPU time before, in each of 3 runs, and 3.2 times in one run after. |
| 06b99c97 | The writes of queued tasks share a system call | 13 to 18% more per saturated core. |

**The largest gain at 500/s was a defect.** The reader that sampled the run queue had just made a worker runnable, so 80% of the samples had a waiting goroutine, and all 7 nodes kept all their processors.
No profile named it. It showed because `GOMAXPROCS=1` was a fifth cheaper than the adaptation that should have equalled it.

A batch exceeds 512 only after one of half its size has taken less than 125 ms, so distant groups keep small ones. A model's review asked for that, and for the start budget to count VOLEs.
At first each member announced its limit. c80901f0 removed that, because members of different releases do not work together.

## Results

`scripts/benchmark/per-core.sh table`, alternately with 9fe3d9d, with the nodes on 3 cores. Every signature was verified.

| | 9fe3d9d | now | ratio of medians | target |
| --- | --- | --- | --- | --- |
| **Zen 5 with AVX-512**, d4c87f7e, beside a test suite | | | | |
| per saturated core | 288, 318, 332 | 665, 805, 875 | 2.53 | 2.2 |
| the same, 6 up | 164, 165, 186 | 307, 330, 344 | 2.00 | 1.8 |
| ms at 500/s | 3.80, 3.64, 3.44 | 2.57, 2.56, 2.34 | 0.70 | 0.6, **missed** |
| the same, 6 up | 6.27, 6.04, 5.81 | 4.10, 3.96, 4.08 | 0.68 | 0.55, **missed** |
| **its portable build** | | | | |
| per saturated core | 322, 355, 344 | 453, 446, 401 | 1.30 | 1 |
| the same, 6 up | 68, 74, 75 | 101, 105, 109 | 1.42 | 1 |
| ms at 500/s | 3.41, 3.63, 3.31 | 3.19, 2.96, 3.47 | 0.94 | 1 |
| the same, 6 up | 12.4, 10.7, 13.3 | 10.8, 10.2, 9.5 | 0.82 | 1 |
| **Zen 3 without AVX-512**, fb3c9c01 | | | | |
| per saturated core | 394, 279, 281 | 450, 466, 463 | 1.65 | 1 |
| the same, 6 up | 169, 137, 129 | 187, 195, 204 | 1.42 | 1 |
| ms at 500/s | 3.13, 4.33, 3.90 | 3.19, 3.57, 3.11 | 0.82 | 1 |
| the same, 6 up | 5.8, 7.8, 8.6 | 5.9, 7.2, 5.4 | 0.76 | 1 |

With 6 up, 500/s saturates the Zen 5's 3 cores for 9fe3d9d, which refused 1 to 11%, and for both portable builds, which refused 38 to 54%.
The Zen 3's host took CPU time during the last two runs of 9fe3d9d. Against the first alone, a core signs 1.15 times as much, and **500/s costs the same**.
An earlier series there is discarded: other benchmarks ran beside the new build alone, and its host was contended. It gave 4.0 to 4.5 ms against 3.0 to 4.1, and 243 to 278 per core against 223 to 365.

`per-core.sh peak` offers 2,500/s to six one-core nodes. It ran on the Zen 5, with most other cores busy. Nothing was refused. The benchmark of 9fe3d9d has no passkeys.

| | 4b0bb5a8 | 38cb8b3b | target |
| --- | --- | --- | --- |
| ms per signature | 1.99, 1.99, 1.97 | 1.77, 1.75, 1.73 | 1.5, **missed** |
| Schnorr's p99, ms | 39, 46, 44 | 12, 18, 15 | 20 |
| ECDSA's p99, ms | 85, 88, 109 | 21, 32, 26 | 20, **missed** |

Three earlier runs, with 2 or 3 cores for the generator instead of 4, took 1.63 to 1.70 ms, and ECDSA's p99 was 29 to 121 ms. On the contended Zen 3 that load took 2.4 to 2.8 ms, and 11 to 19% of it was refused.

## Where the rest is

Percent of profiles with AVX-512. "The rest" is the request path, in functions below 1%.

| | saturated | 500/s | 6 up, saturated | 6 up, 500/s | `peak` |
| --- | --- | --- | --- | --- | --- |
| the signers' rounds, mostly curve arithmetic | 34 | 20 | 14 | 12 | 8 |
| making VOLEs | 11 | 7 | 44 | 36 | 23 |
| sockets and TLS | 14 | 24 | 17 | 21 | 18 |
| the scheduler and its sleeps | 10 | 13 | 4 | 7 | 4 |
| allocation and collection | 8 | 8 | 5 | 4 | 3 |
| passkeys, and Schnorr | | | | | 30 |
| the rest | 23 | 28 | 16 | 20 | 14 |

A signature at 500/s costs over twice as much as a saturated one. Each of its 24 messages then has its own system calls, most wake a process, and the work runs on cold caches. Only fewer messages would change that.
The benchmark also measures a new group, whose reserve grows: by its rules it makes about 32 VOLEs per signature, and 15 once the reserve is full.

In a VOLE by OT, AES takes 25%, SHA-256 15%, BLAKE3 9% and `modq` 16%. The first three run at the speed of their instructions, so a further gain needs other messages.

## Not adopted

| option | reason |
| --- | --- |
| No `StatusAccepted` | It is 4 of the nodes' 20 writes. Without it 500/s took 1.9, 2.4 and 2.9 ms against 2.6, 3.0 and 3.1. The coordinator needs it to tell a silent signer from one that waits. Sending it only for a session that lasts 2 ms is the best untried step. |
| AES on 8 interleaved registers | 110 and 115 ns per 128 blocks against 124 and 113, and no gain for a VOLE. The processor already overlapped them. |
| The OT's workspaces aligned to cache lines, and vector code for its masks and XORs | 1.6% of a VOLE. |
| A poll of the network between background tasks, on one processor | The runtime otherwise polls a busy processor only every 10 ms. In `peak`, ECDSA's p99 was 51 and 24 ms with it, and 29 and 62 without. |
| X25519 or AES-256 of our own | Computed: 1 to 2% each after the larger batches, for more cryptography without a library. |
| Rounds relayed by the coordinator | It halves the nodes' messages, but adds the client's round trip and changes the protocol. |
