# The messages and sessions of an ECDSA signature with 4 members

## Problem

With exactly 4 members, a signature moves 223 kB of OT messages and about 38 small ones, in 22 writes. All that is not cryptography took 1.38 of 5.5 ms, and its share grew with each faster kernel.

**Result: it takes about 1.1 ms, which is 3 times its roofline. One defect was fixed, and the rest is flat.** No option that sends fewer messages had a measurable gain.

Figures are µs per signature over all nodes, saturated, on a shared Zen 5 without AVX-512, whose speed varied by a factor of 1.4 between runs. They are from the nodes' `/debug/pprof`, which charges the kernel's time to the system call
but does not divide it. `perf` was refused in the benchmark's user namespace. The *ratio* is the time outside `internal/crypto` over the time inside, which cancels most of the host's speed. It resolves about 5%.

## Roofline and profile

The profiles are of `degraded.sh` on 8 cores: at 2c33b8a6, and shortly before a5829c78 at 2,217 signatures/s.

| stage | before | after | roofline | how it was counted |
| --- | --- | --- | --- | --- |
| AES-GCM of TLS | 135 | 162 | 160 | 2 × 223 kB at 2.8 GB/s, which is Go's own benchmark here |
| writes, with the receiver's TCP | 304 | 265 | 115 | with warm caches 5 µs for each of 17 small ones, and 15 µs per 120 kB |
| reads | 72 | 83 | 70 | 3 µs each, and 11 µs per 120 kB |
| copies | 89 | 62 | 20 | the 3 that `crypto/tls` needs, at an assumed 30 GB/s |
| allocation and collection | 369 | 109 | | The first figure includes the portable GHASH, which allocated under `runtime/secret`. |
| the runtime's scheduler, and later the yields of OT | 77 | 102 | | |
| sessions, admission, the pool, TLS records, audit | 335 | 402 | | No function has more than 25. |
| total | 1,382 | 1,185 | 365 | |

Rows that no change touched differ by up to a fifth, which is the host. Entering `runtime/secret` costs 9 to 13, for clearing the stack, and the audit line about 10.

## Each change by itself

Each pair ran alternately, 3 times, with the 4 nodes and the generator on 2 cores.

| commit | change | ratio before | after | what the profiles show |
| --- | --- | --- | --- | --- |
| 019e1065 | Large send buffers come from the pool, and a large frame is not held. | 0.44, 0.47, 0.40 | 0.44, 0.41, 0.43 | A node allocates 17, 16 and 14 kB per signature instead of 42, 41 and 65. Copies take 77, 46 and 41 instead of 125, 95 and 73. |
| 33772c1a | Sessions share their expiry timers, and rounds stay on the stack. | 0.44, 0.41, 0.43 | 0.40, 0.45, 0.42 | 17, 11 and 13 kB, and one goroutine fewer per session. **The time is within the noise.** |
| a5829c78 | Of an ended session only a hash remains, and replies stay on the stack. | 0.48, 0.43, 0.47 | 0.40, 0.41, 0.46 | Allocation and collection take 101, 77 and 104 instead of 138, 146 and 120. The run with 77 had a fast host. |

The defect: a socket dropped a send buffer beyond 256 KiB after its write, and two held OT responses reach that. Growing it again was 43% of all allocated bytes.

## No gain

*In turn* means that one cluster switched between the variants every 400 ms for 44 s. The standard error was 2 to 4%.

| option | result |
| --- | --- |
| Small frames wait for a timer while 16 sessions are open and OT is queued | With 1 and 2 ms, writes took 132 and 135 instead of 172, but the members were idle for 18 and 20% instead of 10%. In turn, 1 and 3 ms signed 2,152 and 2,130 per second, against 2,257. The window of 32 sessions turns their delay into a lower rate. |
| No `StatusAccepted` at all | 2,247 per second against 2,257, in turn. Sending it only after 2 ms would save nothing here, because a session lasts 17 ms. |
| Tickets for congested sessions, which saves 10 of the 24 rounds' messages | Ratios of 0.40 and 0.42, against 0.41. The tokens cost about what the messages do. |
| A window of 64 sessions | 13% idle, against 10 and 13%. |
| Reno instead of BBR | 5.6 ms against 5.5. A write took the same time in a benchmark. |
| Passing a received OT message to the pool without its copy | Not built: an estimated 6 to 13. The cache misses would move to the copy out of TLS. |

Nothing is wasted on refusals or hedges: the clients refuse before they send, and in the two runs that were checked, over 99.7% of the accepted sessions had signed.
Small messages do not wait behind OT, which has [its own connection](transport.md).

**Wrong guess:** that 15% of idle time at saturation came from the window. Sampled every 20 ms, the busiest member used 193% of a core and the mean one 171%, and the busiest changed every few samples. More VOLEs in flight then left 4 to 7%.

## What stands in the way

- AES-GCM is 5% of a signature. `crypto/tls` accepts no other implementation, and its own has no VAES. A record layer of our own would gain an estimated 3%, far below the [15% rule](curve-arithmetic.md#what-stays).
- The last row of the profile is probably cache misses: OT runs between any two messages, and plain loads and unlocks have most of the samples. No hardware counter confirmed it.
- Huge pages for the heap gave a ratio of 0.51 against 0.54, or 2% of a signature, in one pair of runs. They were [rejected before](request-path.md#rejected).
