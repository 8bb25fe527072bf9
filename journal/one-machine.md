# 280 nodes on one machine

## Problem

The fleet served 20,000 Schnorr signatures/s on 32 cores, but with a p99 of 36 to 42 ms against a target of 10.
Nodes and generator keep 26 cores busy, and the profile is flat ([sdk-coordinator.md](sdk-coordinator.md)). So the
tail is the wait for a core, and depends on who gets one.

All runs: an otherwise idle machine, 80,000 keys, 6 s after a warm-up, 6 runs of each variant in turn. Nothing was refused.

## Options

| variant | node CPU, ms | p50, ms | p99 of each run, ms |
| --- | --- | --- | --- |
| a session per node, generator at the highest priority (needs root) | 0.83 to 0.86 | 2.5 to 3.1 | 41, 16, 16, 14, 14, 17 |
| the same with a profile-guided build | 0.88 to 0.91 | 3.0 to 3.4 | 21, 18, 17, 17, 20, 19 |
| that with `GOGC=400` on the nodes | 0.86 to 0.93 | 2.8 to 3.9 | 46, 16, 20, 17, 17, 20 |
| that with `GOEXPERIMENT=simd` instead | 0.87 to 0.90 | 2.8 to 3.2 | 21, 19, 18, 15, 18, 19 |
| **A: nodes in the caller's session**, no priority | 0.88 to 0.93 | 1.6 to 2.2 | 26, 16, 12, 13, 11, 13 |
| A with a profile-guided build | 0.89 to 0.93 | 1.7 to 2.1 | 17, 14, 14, 13, 17, 10 |
| A with the generator in another session | 0.83 to 0.87 | 2.0 to 3.9 | 167, 11, 11, 11, 12, 11 |
| A, and a client keeps its signers up to a load of 1 | 0.84 to 0.88 | 1.5 to 1.9 | 26, 10, 9.4, 11, 14, 14 |
| **A, and up to a load of 4** | 0.83 to 0.86 | 1.5 to 1.9 | 41, 10, 15, 13, 9.2, 12 |
| **A, and 14 generator threads instead of 32** | 0.87 to 0.92 | 1.1 to 1.6 | 23, 10, 9.9, 6.8, 8.8, 8.4 |
| **all three** | 0.84 to 0.89 | 1.1 to 1.4 | 12, 7.5, 9.8, 5.9, 6.6, 6.8 |

The host took CPU time from the first run of the rows from A on.

## Decisions

**Sessions.** Linux divides the CPU equally among sessions, so the generator had the weight of one node in 281. The first
fix put every local node into the caller's session. `TestTraceWithIsolation` then failed under the race detector: its 7 nodes
competed with the other packages' tests, p50 was 205 ms, and 2 requests timed out at the start of a partition. The test is unchanged. Nodes
share the session only beyond 4 per core.

**Keeping signers** had been dropped once, because it adds queueing and could not close the gap alone. It saves 5% of the CPU. It now
applies only to Schnorr on a client, whose preferred 4 change each second from a random offset, so many clients still spread evenly. It was
not measured on separate machines.

**Generator threads** are a setting of the client's machine, so `fleet.sh` sets them and also reports the default.

**Profile-guided optimization** was the first guess, and gained nothing. The compiler inlines the field additions but not the multiplication. It
would also make the first build slower. `SCHED_BATCH` for the nodes saved about 5% of their CPU, and did not lower p99 (2 runs on a busy host).

## Repeated runs

On b8edd0e, p99 was 6.0, 5.4 and 37 ms with 14 generator threads, and 7.7, 5.7 and 17 ms by default: within 10 ms in 4 of 6 runs. On f924786, with the same Schnorr
code and the same CPU per signature, it was so in 2 of 8. With 25 of 32 cores busy, the target needs a host that takes almost no CPU time.

A later trace showed that most of the remaining tail is the generator's garbage collection: see [schnorr-cost.md](schnorr-cost.md#what-each-miss-consists-of).
