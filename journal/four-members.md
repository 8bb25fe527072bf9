# ECDSA with exactly 4 members

## Problem

Once its reserve is spent, a group with exactly 4 members makes 12 VOLEs by OT for each ECDSA signature. That case refused first under rising load, and when a region was lost.
Without AVX-512, 82e9f125 took 6.3 to 6.6 ms per signature on a Zen 3, against a roofline of 1.6, and left a quarter of its cores idle. The aims were twice its rate, 0.4 times its p99, and no healthy case more than 5% worse.

| stage | decision | its own gain, on a Zen 5 without AVX-512 |
| --- | --- | --- |
| OT | [ot-kernels-avx2.md](ot-kernels-avx2.md) | 160 to 70 µs per VOLE, so 1.1 ms per signature |
| check 7 and the rounds | [curve-avx2.md](curve-avx2.md) | 0.77 to 0.46 ms |
| scheduling | [background-work.md](background-work.md) | idle time from 19% to about 5%; p99 from 13 to 4 ms |
| messages and sessions | [ecdsa-messages.md](ecdsa-messages.md) | 0.15 to 0.2 ms, estimated |
| the reserve, and a slow member | [minimum-reserve.md](minimum-reserve.md) | a burst of 3,000/s for 2 s is no longer refused |

## All series against 82e9f125

`degraded.sh`, 3 alternating runs of 8 s each on an otherwise idle Zen 3. Cells are ratios within each pair. No signature was invalid, and the new code refused none of the busy key's.

| commit | saturated rate | its CPU time, ms | p99 at 500/s: ECDSA | Ed25519 | host |
| --- | --- | --- | --- | --- | --- |
| 068d86d1 | 2.47, 2.46, 2.25 | 3.0, 3.0, 3.1 | 0.30, 0.38, 0.39 | 0.25, 0.32, 0.30 | quiet |
| 9aa5fead | 2.13, 2.37, **1.95** | 4.0, 3.4, 3.8 | 0.39, 0.40, **0.54** | 0.30, 0.34, **0.63** | It took up to 9% in the first run of 82e9f125 and in the last of the new code. |
| cd9e04f4 | 2.32, 2.56, 2.05 | 3.3, 3.1, 3.5 | 0.33, 0.36, 0.31 | 0.26, 0.31, 0.34 | quiet |

In the saturated runs of the last two series, OT made 98 to 100% of the VOLEs that were used. At 500/s it made a third more, for the minimum reserve.
The last series also ran a variant with one background worker per core. It signed 2,495, 1,935 and 1,983 per second, and Ed25519's p99 was 2.7 to 2.9 ms instead of 1.9 to 2.4. So the spare workers stay.

The timing test passed on 9aa5fead with and without AVX-512, at 30 s per subject.

## Healthy groups

`MEMBER_COUNT=7 degraded.sh` on 16 cores. Each cell is the CPU time per signature and the worst scheme's p99, both in ms.

| Zen 3, 3 alternating runs | 82e9f125 | 9aa5fead; the host took up to 2% in the last |
| --- | --- | --- |
| 100/s, half ECDSA | 3.43, 3.23, 3.58; 3.8, 2.9, 3.6 | 3.09, 2.55, 3.12; 3.2, 2.5, 3.6 |
| 500/s, Schnorr | 1.19, 1.10, 1.15; 3.2, 2.0, 2.4 | 1.09, 0.78, 1.07; 2.9, 1.7, 3.8 |
| 500/s, half ECDSA | 2.56, 2.60, 2.46; 4.5, 4.3, 4.1 | 2.23, 1.74, 2.33; 3.7, 2.7, 13.9 |
| 2,500/s, half ECDSA | 2.28, 2.25, 1.96; 56, 37, 28 | 1.62, 1.40, 1.48; 35, 22, 37 |

An earlier series, of 45ce6b27, lost over 100 s to the host in one run of each commit. In its other runs, 100/s took 3.2 ms against 3.1, with a p99 of 4.4 and 4.5 against 4.3 and 3.3.

With AVX-512, only a shared Zen 5 was available, where runs of one build differ by a third. Four alternating runs gave medians of 0.88 ms against 0.78 for Schnorr, 1.72 against 1.62 for the mix, and 0.94 against 0.96 at 2,500/s.
The p99 was lower in half of those pairs. Five earlier pairs ran beside another benchmark, and one run of the new code refused 2,201 requests at 2,500/s while the host took 9%.
So both builds then ran at the same time, 4 times, and changed their cores in turn:

| cd9e04f4 over 82e9f125 | CPU time | p99 |
| --- | --- | --- |
| 500/s, Schnorr | 1.02, 1.00, 1.05, 1.02 | 0.95, **1.28, 2.12, 1.38** |
| 500/s, half ECDSA | 1.04, 0.98, 1.03, 1.03 | **1.19**, 0.87, **2.12, 1.63** |

**That misses the limit of 5%, by up to 4 ms, and was not traced.** The candidates are the smaller stock of nonces per connection, the third copy of the log, and that fewer tasks start a second processor.
A full minimum reserve also costs an idle group 2.5 ms of CPU time per second, which exceeds 5% below about 10 signatures per second. Nodes of 8 cores took 15% more at 2,500/s in [one noisy series](background-work.md), which was not repeated.

## What stands in the way

- OT and its hashes take about 1.5 ms in a saturated group, against 0.84 on an idle core. One extension for 8 VOLEs would save an estimated 0.17 ms, and needs a second protocol.
- System calls take 0.35 ms and the library's AES-GCM 0.16, for 220 kB. Another 0.4 ms is flat.
- 8 to 13% of the cores stay idle, because each signature needs all 4 members and the busiest one changes every few tens of ms.

## Release 82e9f125 against 9fe3d9d

`per-core.sh compare`: ratios to release 9fe3d9d, from 3 alternate runs with 3,000 Zipf keys. CPU time is that of all nodes.
The noisy Zen 3's cells use the release's best run. Runs: [Schnorr](request-path.md#against-9fe3d9d) and [ECDSA](ecdsa-cost.md#results).

| | Zen 5 with AVX-512 | target | Zen 3 without | portable build there |
| --- | --- | --- | --- | --- |
| Ed25519 per saturated core | 1.99 | 1.8 | 1.02 | 1.01 |
| BIP-340 | **1.64** | 1.8 | 1.00 | **0.90** |
| ECDSA | 2.53 | 2.2 | 1.18 | 1.21 |
| with a member away, beyond the [reserve](../docs/ecdsa.md#stock-and-reserve) | 2.00 | 1.8 | 1.15 | 1.02 |
| Ed25519 at 500/s, CPU time | **0.77** | 0.75 | 0.89 | 0.97 |
| BIP-340 | **0.88** | 0.75 | 0.92 | 0.88 |
| ECDSA | **0.70** | 0.6 | **1.02** | **1.02** |
| with a member away | **0.68** | 0.55 | **1.01** | **1.01** |
| the Go SDK (`sdk-cost.sh`), whose [roofline](sdk-cost.md#roofline) is 0.6 | **0.94 to 1.0** | 0.7 | | |
| the agent | 0.68 to **0.71** | 0.7 | 0.70 | |
