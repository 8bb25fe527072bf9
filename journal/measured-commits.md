# The commits behind the manual's figures

Each figure of [performance.md](../docs/performance.md) was measured on an ancestor of release 6f5d503.

| run | commit |
| --- | --- |
| peak: 2,000/s with 30% ECDSA | fae6cb3 |
| the same for 3 minutes | 46f5a21 |
| 3 times the peak | fae6cb3 |
| the same for 30 s | 46f5a21 |
| a zone killed, with 50% ECDSA, 40 s | 46f5a21 |
| two nodes down, one beyond its group's reserve, 20 s | 46f5a21 |
| 1,400/s from 4 clients | 27b0cf5 |
| 1,400/s from 400 clients, `GOGC=off` | 27b0cf5 |
| `ecdsa.sh` and `cost.sh` | eff0c3b |
| `overload-cells.sh \| overload.sh` | 6d709fa |
| `recovery.sh` | 9c7fdcf |

## What the bug fixes since 6f5d503 cost

7 nodes and the generator ran on one idle machine of 32 cores, with 3,000 keys and 1,000 signatures/s, 30% of them ECDSA, for 25 s. The versions ran alternately, 3 times each. Nothing was invalid or refused.

| measure | 6f5d503 | bb86809 |
| --- | --- | --- |
| CPU of the nodes per signature, in ms | 1.79, 1.74, 1.98 | 1.84, 1.93, 2.09 |
| p99 of Ed25519, in ms | 3.3, 3.1, 3.8 | 3.2, 3.5, 4.1 |
| p99 of ECDSA, in ms | 5.6, 5.2, 6.2 | 5.4, 5.9, 7.0 |

The new code took more CPU in each pair, by 3 to 11%, but its median lies within the release's range. We did not trace the difference.
Five more pairs, with df9b436 on a disturbed host, gave 1.65 to 2.11 ms against the release's 1.91 to 2.44, lower in each pair. So these runs show no cost beyond their noise.

Three pairs with 5f0d896 gave 1.71, 1.74 and 1.57 ms against 1.71, 1.79 and 1.65. Each created key took 0.87, 0.82 and 0.87 ms against 0.80, 0.81 and 0.81, about 7% more.

At f66329d the main job ran once on a shared machine of 32 cores: 28 nodes, 300,000 keys, and 2,000 signatures/s with 30% ECDSA for 3 minutes, with one node killed at the start.
None of the 360,000 was invalid or refused, and the nodes took 1.92 ms of CPU for each.

That job then ran alternately on 6f5d503 and f6c290c, 3 times each, on an idle machine. No run had an invalid or refused signature among its 360,000.

| measure | 6f5d503 | f6c290c |
| --- | --- | --- |
| CPU of the nodes per signature, in ms | 2.35, 2.43, 2.22 | 2.21, 2.20, 2.31 |
| CPU per created key, in ms | 0.95, 0.90, 0.87 | 0.95, 0.87, 0.94 |
| median rate of creation, in keys/s | 21,556 | 20,214 |
| p99 of Ed25519, in ms | 3.7, 3.3, 3.2 | 3.3, 3.1, 3.3 |
| p99 of ECDSA, in ms | 5.8, 5.3, 5.0 | 5.3, 5.0, 5.3 |

The same comparison with 39e61e9, again without an invalid or refused signature. The host was noisier, and the new code was **slower in each pair**, by about 8% of CPU time in the median. We did not trace the difference.

| measure | 6f5d503 | 39e61e9 |
| --- | --- | --- |
| CPU of the nodes per signature, in ms | 2.29, 2.72, 2.66 | 2.86, 2.92, 2.87 |
| CPU per created key, in ms | 0.94, 0.97, 0.95 | 1.04, 1.02, 1.04 |
| median rate of creation, in keys/s | 20,611 | 19,102 |
| p99 of Ed25519, in ms | 3.4, 4.0, 3.9 | 4.5, 4.2, 4.5 |
| p99 of ECDSA, in ms | 5.4, 6.2, 6.2 | 7.0, 6.7, 7.1 |

## A tenth of the fleet, shortly before 6f5d503

This is a tenth of the fleet: 28 nodes on 14 machines of 3 cores, 300,000 keys (Zipf 0.99), and a refresh interval of 20 minutes. Each of 4 generators runs this,
and `dilmun bench --merge` combines the results:

```sh
dilmun bench --key-file keys.jsonl --rate 2000 --generator-count 4 --generator-index $I --start-at $UNIX_TIME --result $I.json
```

The floor is the p99 of the slowest of 4 parallel TCP echoes from the generators to the servers, during the same run. The target for p99 is the floor, and twice
that for ECDSA. Cells are p99 in ms, of 3 runs of 20 s unless the row gives a duration.

| run | floor | Schnorr | ECDSA | refused |
| --- | --- | --- | --- | --- |
| peak: 2,000/s with 30% ECDSA | 6.3 to 21 | **7.6 to 31** | 12 to 36 | 0 |
| the same for 3 minutes | 8.5 | **15.8** | **19.6** | 0 |
| 3 times the peak | 9.1 to 21 | **18 to 37** | **40 to 58** | 0 |
| the same for 30 s | 17.8 | **46** | **71** | **44** of 180,000 |
| a zone killed, with 50% ECDSA, 40 s | 7.6 | **10.5** | **17.2** | 0 |
| two nodes down, one beyond its group's reserve, 20 s | 7.5 | **10.5** | 15.0 | 0 |
| 1,400/s from 4 clients | 6.8, 6.7, 4.8 | 6.4, **8.6, 5.9** | | 0 |
| 1,400/s from 400 clients, `GOGC=off` | 12.4, 6.2, 7.1 | **19.7, 10.2, 11.1** | | 0 |

In the worst runs at the peak, a generator's machine stalled. At 3 times the peak, **ECDSA can be slow or refused for up to 2 s while the members replace their keys**, here once per minute.
The servers send 115 Mbit/s at the peak, and 376 with two nodes down. The highest resident size was 148 MB.
[The journal](tail-latency.md#one-network) has each run.

## What the bug fixes since 82e9f125 cost

28 nodes and the generator ran on one machine of 32 cores: `bench --keys 300000 --rate 2000 --kill 3`, with 30% ECDSA. The versions ran alternately, for 40 s each. Nothing was invalid or refused.

| measure, in 3 runs | 82e9f125 | c1f796d5 |
| --- | --- | --- |
| nodes' CPU time per signature, ms | 2.25, 2.26, 2.57 | 3.01, 2.03, 2.18 |
| p99 of Ed25519, ms | 5.3, 6.0, 19.1 | 69.1, 5.1, 5.4 |
| p99 of ECDSA, ms | 9.2, 9.7, 34.0 | 113.2, 8.5, 9.3 |
| created keys per second, in thousands | 17.3, 15.1, 23.3 | 21.4, 21.7, 16.1 |
| time that the cores waited for the host, s | 129, 287, 134 | 369, 10, 194 |

The worst run is one of c1f796d5, and the host withheld the most CPU time in it. The runs show no cost for signing, but cannot exclude one of 10%.
Each `bug-*.md` has the cost of its own fix.

One run of c1f796d5 for 3 minutes, on a quiet machine, gave 360,000 signatures, none invalid or refused. The p99 was 1.8 ms for Schnorr and 3.1 ms for ECDSA, at 1.30 ms of CPU time per signature.
